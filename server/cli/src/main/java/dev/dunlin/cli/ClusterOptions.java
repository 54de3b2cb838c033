package dev.dunlin.cli;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.node.Address;
import dev.dunlin.node.Layout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of a local cluster, as a mixin. One that is not given keeps the value that the
 * cluster's folder remembers, or else takes its default.
 */
public final class ClusterOptions {
  private static final int NODES_DEFAULT = 5;
  static final int PORT_DEFAULT = 6432;
  private static final int CORES_PER_NODE_DEFAULT_MAX = 4;
  private static final String MEMORY_DEFAULT = "2g";

  /** Picked with a cluster's own, for nodes that a later start adds. */
  private static final int SPARE_PORTS = 3;

  @Option(names = "--dir", paramLabel = "D", description = "The cluster's folder.")
  @Nullable Path directory;

  @Option(names = "--nodes", paramLabel = "N", description = "At least 3. Default: 5.")
  @Nullable Integer nodes;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Node i listens on this port + i. 0 picks free ports. Default: 6432.")
  @Nullable Integer port;

  @Option(
      names = "--cores-per-node",
      paramLabel = "K",
      description = "Default: an even share of three quarters of the machine, from 1 to 4.")
  @Nullable Integer coresPerNode;

  @Option(
      names = "--memory-per-node",
      paramLabel = "SIZE",
      description = "The most heap for each node, such as 512m. Default: 2g.")
  @Nullable String memoryPerNode;

  @Option(
      names = "--shards-per-node",
      paramLabel = "N",
      description =
          "Fixed at the first start. Default: 1 for each core, and at least 3. Past 64 nodes, 1 for each 4 cores.")
  @Nullable Integer shardsPerNode;

  @Option(
      names = "--nodes-per-shard",
      paramLabel = "N",
      description =
          "2 or 3: only one node in so many owns a shard, and the others keep replicas. All serve clients. Fixed too. Default: 3 past 64 nodes of up to 3 cores, and otherwise 1.")
  @Nullable Integer nodesPerShard;

  @Option(
      names = "--grid-width",
      paramLabel = "N",
      description = "The most nodes that one hop chooses among. Fixed too. Default: 32.")
  @Nullable Integer gridWidth;

  @Option(
      names = "--epoch-millis",
      paramLabel = "MS",
      description =
          "The least time for which an epoch stays open. Default: 0, which is 20 on up to 8 nodes and more on more.")
  @Nullable Integer epochMillis;

  @Option(
      names = "--checkpoint-millis",
      paramLabel = "MS",
      description = "The least time between checkpoints. Default: 2000.")
  @Nullable Integer checkpointMillis;

  @Option(
      names = "--remember-writes",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long a repeat of a write gets its first answer. Default: 24h.")
  @Nullable Duration rememberWrites;

  @Option(
      names = "--keep-changes",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How far back a subscriber can resume. Default: 1h.")
  @Nullable Duration keepChanges;

  /**
   * Passed to each node. {@code NodeCommand.buildSlices} says why it is off, and when to use it.
   */
  @Option(
      names = "--build-slices",
      paramLabel = "N",
      description = "For tests: build in this many steps, and take any busy key for hot. 0 is off.")
  @Nullable Integer buildSlices;

  /** Passed to each node. {@code NodeCommand.standby} says why it is off, and when to use it. */
  @Option(names = "--standby", description = "No effect: every shard has a warm heir. Fixed too.")
  @Nullable Boolean standby;

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "An option for each node's JVM. May be repeated.")
  @Nullable List<String> javaOptions;

  /**
   * Passed to each node. {@code NodeCommand.credentials} says why it is off, and when to use it.
   */
  @Option(
      names = "--credentials",
      paramLabel = "C",
      description = "The folder that `dunlin init` made. Default: no TLS and no passwords.")
  @Nullable Path credentials;

  /** Only the benchmark sets it, with an option of its own. */
  Optional<Path> nodeJars = Optional.empty();

  /** Makes the settings of a new cluster. */
  ClusterSettings withDefaults() {
    int count = Objects.requireNonNullElse(nodes, NODES_DEFAULT);
    ClusterSettings.checkNodes(count);
    int share = Runtime.getRuntime().availableProcessors() * 3 / 4 / count;
    int cores =
        Objects.requireNonNullElse(coresPerNode, Math.clamp(share, 1, CORES_PER_NODE_DEFAULT_MAX));
    int firstPort = Objects.requireNonNullElse(port, PORT_DEFAULT);
    return over(
        new ClusterSettings(
            count,
            firstPort == 0
                ? Address.freeLoopbackRange(count + SPARE_PORTS).getFirst().port()
                : firstPort,
            cores,
            MEMORY_DEFAULT,
            Layout.of(
                cores,
                count,
                Optional.ofNullable(shardsPerNode),
                Optional.ofNullable(nodesPerShard),
                Layout.GRID_WIDTH_DEFAULT,
                false),
            Math.toIntExact(Settings.DEFAULT.epochMillis()),
            Math.toIntExact(Settings.DEFAULT.checkpointMillis()),
            Lifetimes.DEFAULT,
            0,
            List.of(),
            Optional.empty(),
            Optional.empty()));
  }

  /** Replaces the settings for which an option is given. */
  ClusterSettings over(ClusterSettings base) {
    return new ClusterSettings(
        Objects.requireNonNullElse(nodes, base.nodes()),
        port == null || port == 0 ? base.port() : port,
        Objects.requireNonNullElse(coresPerNode, base.coresPerNode()),
        Objects.requireNonNullElse(memoryPerNode, base.memoryPerNode()),
        new Layout(
            Objects.requireNonNullElse(shardsPerNode, base.layout().shardsPerNode()),
            Objects.requireNonNullElse(nodesPerShard, base.layout().nodesPerShard()),
            Objects.requireNonNullElse(gridWidth, base.layout().gridWidth()),
            Objects.requireNonNullElse(standby, base.layout().standby())),
        Objects.requireNonNullElse(epochMillis, base.epochMillis()),
        Objects.requireNonNullElse(checkpointMillis, base.checkpointMillis()),
        new Lifetimes(
            Objects.requireNonNullElse(rememberWrites, base.lifetimes().writes()),
            Objects.requireNonNullElse(keepChanges, base.lifetimes().changes())),
        Objects.requireNonNullElse(buildSlices, base.buildSlices()),
        Objects.requireNonNullElse(javaOptions, base.javaOptions()),
        Optional.ofNullable(credentials).map(Path::toAbsolutePath).or(base::credentials),
        nodeJars);
  }
}
