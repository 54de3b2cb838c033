package dev.dunlin.cli;

import static java.util.Objects.requireNonNullElse;

import dev.dunlin.bench.analyst.Analyst;
import dev.dunlin.bench.analyst.Task;
import dev.dunlin.bench.tollgate.TrueSize;
import dev.dunlin.core.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The benchmark's options for the scenario {@code true-size}. */
final class TrueSizeOptions {
  private static final int SHARDS_DEFAULT = 2;
  private static final int REPLICAS = 3;
  private static final Duration PATIENCE_DEFAULT = Duration.ofMinutes(10);

  /** As among 800 nodes. */
  private static final int EPOCH_MILLIS = 190;

  /** The history must not be kept as an hour of changes and a day of outcomes too. */
  private static final Duration LIFETIMES = Duration.ofMinutes(1);

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "In true-size, the shards, each on three nodes of its own. Default: 2.")
  @Nullable Integer shards;

  @Option(
      names = "--share",
      paramLabel = "X",
      description =
          "In true-size, the part of the payments, their rate and the caches that a shard has. Default: 1.")
  @Nullable Double share;

  @Option(
      names = "--tasks",
      paramLabel = "TASK",
      split = ",",
      description =
          "In true-size, some of limit, recent, whole, slow, filter, aggregate, since, now, where, join, beside, twenty, shorten and cold. Default: all but cold.")
  @Nullable List<String> tasks;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "In true-size, the time after which a task has failed. Default: 10m.")
  @Nullable Duration patience;

  /**
   * Measures a retention that finds a full table, and gains no speed. It is off because a table
   * usually has its retention from the start. Turn it on to test a change of expiry. See
   * journal/true-size.md.
   */
  @Option(names = "--late-retention", description = "In true-size, load with no retention.")
  boolean isRetentionLate;

  boolean areGiven() {
    return isRetentionLate || Stream.of(shards, share, tasks, patience).anyMatch(Objects::nonNull);
  }

  TrueSize size() {
    return new TrueSize(
        requireNonNullElse(shards, SHARDS_DEFAULT),
        requireNonNullElse(share, 1.0),
        isRetentionLate);
  }

  Analyst.Plan plan() {
    Duration longest = requireNonNullElse(patience, PATIENCE_DEFAULT);
    if (longest.toSeconds() < 1) {
      throw new IllegalArgumentException("--patience must be at least a second");
    }
    return new Analyst.Plan(
        tasks == null
            ? Stream.of(Task.values()).filter(task -> task != Task.COLD).toList()
            : tasks.stream().map(Task::named).distinct().toList(),
        longest,
        Optional.empty());
  }

  /** Gives a local cluster the customer's shape, wherever no option says otherwise. */
  void shape(ClusterOptions cluster) {
    TrueSize size = size();
    cluster.nodes = requireNonNullElse(cluster.nodes, REPLICAS * size.shards());
    cluster.nodesPerShard = requireNonNullElse(cluster.nodesPerShard, REPLICAS);
    cluster.shardsPerNode = requireNonNullElse(cluster.shardsPerNode, 1);
    cluster.coresPerNode = requireNonNullElse(cluster.coresPerNode, 1);
    cluster.memoryPerNode = requireNonNullElse(cluster.memoryPerNode, size.heapMib() + "m");
    cluster.epochMillis = requireNonNullElse(cluster.epochMillis, EPOCH_MILLIS);
    cluster.keepChanges = requireNonNullElse(cluster.keepChanges, LIFETIMES);
    cluster.rememberWrites = requireNonNullElse(cluster.rememberWrites, LIFETIMES);
    // A heap cannot shrink as far as the caches should.
    cluster.javaOptions =
        Lists.concat(
            List.of("-Ddunlin.hotBytes=" + size.cacheBytes()),
            requireNonNullElse(cluster.javaOptions, List.of()));
  }
}
