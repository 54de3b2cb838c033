package dev.dunlin.node.postgres;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.node.TestCluster;
import dev.dunlin.testkit.RandomHistory;
import dev.dunlin.testkit.Step;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plays the histories of consecutive seeds, several at once, or shrinks those that have failed. */
public final class RandomCases {
  private static final Pattern PLAN_LIMIT =
      Pattern.compile("ERROR: the query's plan (has more|is nested)");
  private static final int FAILURES_MAX = 20;
  private static final int REASON_LENGTH_MAX = 3_000;

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** An epoch costs more with each live view, so several small clusters beat one large one. */
  private static final int CLUSTERS = Math.clamp(CORES / 4, 2, 4);

  /** All nodes' sessions share one thread for each core. With more, logins run out of time. */
  private static final int HISTORIES_PER_CLUSTER = Math.clamp(CORES, 2, 16);

  final Coverage coverage = new Coverage();
  final Queue<Long> failedSeeds = new ConcurrentLinkedQueue<>();
  private final List<TestCluster> clusters;

  /** What one thread does, with a PostgreSQL database of its own. */
  private interface Player {
    void play(int number, TestCluster cluster, Oracle oracle) throws InterruptedException;
  }

  RandomCases(List<TestCluster> clusters) {
    this.clusters = clusters;
  }

  /** Takes a folder for the nodes, and then a first seed and a number of cases, or some seeds. */
  public static void main(String[] arguments) throws Exception {
    List<Long> seeds = Stream.of(arguments[1].split(",", -1)).map(Long::valueOf).toList();
    // One cluster builds its views a few rows at a time, as it would over large tables.
    List<TestCluster> clusters =
        IntStream.range(0, CLUSTERS)
            .mapToObj(at ->
                TestCluster.start(
                    Path.of(arguments[0], "cluster-" + at),
                    3,
                    at == 1 ? BuildSettings.slow(3) : BuildSettings.DEFAULT))
            .toList();
    RandomCases cases = new RandomCases(clusters);
    if (arguments.length > 2) {
      cases.run(seeds.getFirst(), Long.parseLong(arguments[2]), HISTORIES_PER_CLUSTER);
    } else {
      cases.shrink(seeds);
    }
    clusters.forEach(TestCluster::close);
    System.exit(cases.failedSeeds.isEmpty() ? 0 : 1);
  }

  /** Starts histories until there have been this many cases, or too many failures. */
  void run(long firstSeed, long cases, int historiesPerCluster) throws Exception {
    long startNanos = System.nanoTime();
    AtomicLong seeds = new AtomicLong(firstSeed);
    atOnce(
        historiesPerCluster * clusters.size(),
        (_, cluster, oracle) -> {
          while (coverage.cases() < cases && failedSeeds.size() < FAILURES_MAX) {
            long seed = seeds.getAndIncrement();
            play(seed, cluster, oracle);
            if (seed % 250 == 0) {
              System.out.printf("seed %d: %d cases so far%n", seed, coverage.cases());
            }
          }
        });
    System.out.printf(
        "%s%n%d cases from seeds %d to %d in %d s. Failed seeds: %s%n",
        coverage,
        coverage.cases(),
        firstSeed,
        seeds.get() - 1,
        (System.nanoTime() - startNanos) / 1_000_000_000,
        failedSeeds.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  /** Only a history that is played to its end counts. */
  private void play(long seed, TestCluster cluster, Oracle oracle) throws InterruptedException {
    Coverage counts = new Coverage();
    Optional<Throwable> failure = failureOf(RandomHistory.of(seed), cluster, oracle, counts);
    if (failure.isEmpty()) {
      coverage.addAll(counts);
    } else if (kind(failure.get()).equals(SqlState.UNAVAILABLE)) {
      // On a machine that is short of cores, a node can be voted out for its silence.
      coverage.add("histories given up while a node was out", 1);
      Thread.sleep(1_000);
      cluster.awaitReady();
    } else if (PLAN_LIMIT.matcher(failure.get().toString()).find()) {
      coverage.add("histories given up for a plan over the limits", 1);
    } else {
      failed(seed, "failed: " + reason(failure.get()));
    }
  }

  private void shrink(List<Long> seeds) throws Exception {
    atOnce(seeds.size(), (number, _, oracle) -> shrink(seeds.get(number), oracle));
  }

  /** Leaves out ever shorter runs of steps, for as long as the rest fails in the same way. */
  private void shrink(long seed, Oracle oracle) throws InterruptedException {
    List<Step> steps = RandomHistory.of(seed);
    for (TestCluster cluster : clusters) {
      Optional<Throwable> failure = failureOf(steps, cluster, oracle, coverage);
      if (failure.isEmpty()) {
        continue;
      }
      for (int length = steps.size() / 2; length > 0; length /= 2) {
        for (int end = steps.size(); end > 0; end -= length) {
          List<Step> fewer = new ArrayList<>(steps);
          fewer.subList(Math.max(0, end - length), end).clear();
          Optional<Throwable> again = failureOf(fewer, cluster, oracle, coverage);
          if (again.map(RandomCases::kind).equals(failure.map(RandomCases::kind))) {
            steps = fewer;
            failure = again;
          }
        }
      }
      String script = steps.stream().map(Step::sql).collect(Collectors.joining("\n"));
      failed(seed, "shrunk: " + reason(failure.orElseThrow()) + "\n" + script);
      return;
    }
    System.out.printf("seed %d passed%n", seed);
  }

  private void failed(long seed, String report) {
    failedSeeds.add(seed);
    System.out.printf("seed %d, %s%n", seed, report);
  }

  private void atOnce(int count, Player player) throws Exception {
    List<Callable<Void>> tasks = new ArrayList<>();
    for (int at = 0; at < count; at++) {
      int number = at;
      tasks.add(() -> {
        try (Oracle oracle = new Oracle()) {
          player.play(number, clusters.get(number % clusters.size()), oracle);
        }
        return null;
      });
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(count)) {
      for (Future<Void> done : threads.invokeAll(tasks)) {
        done.get();
      }
    }
  }

  private static Optional<Throwable> failureOf(
      List<Step> steps, TestCluster cluster, Oracle oracle, Coverage coverage)
      throws InterruptedException {
    try (Referee referee = new Referee(cluster, oracle, coverage)) {
      referee.play(steps);
      return Optional.empty();
    } catch (InterruptedException e) {
      throw e;
    } catch (AssertionError | Exception e) {
      return Optional.of(e);
    }
  }

  private static String kind(Throwable failure) {
    return failure instanceof SQLException error
        ? error.getSQLState()
        : failure.getCause() != null ? kind(failure.getCause()) : failure.getClass().getName();
  }

  private static String reason(Throwable failure) {
    String text = failure + (failure.getCause() == null ? "" : ", from " + failure.getCause());
    return text.substring(0, Math.min(text.length(), REASON_LENGTH_MAX));
  }
}
