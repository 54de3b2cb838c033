package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.node.Address;
import dev.dunlin.node.NodeOptions;
import dev.dunlin.node.RunningNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dunlin node}. */
@Command(name = "node", description = "Run one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
  /**
   * With 5, a wide log commits on five of nine keepers, and so stops less often when many nodes die
   * at once. That is off because it sends and syncs each record twice more. With 3, no log is wide.
   * Set it on every node, to compare them. See journal/wide-log.md.
   */
  private static final String LOG_QUORUM_PROPERTY = "dunlin.logQuorum";

  /**
   * With 2, a shard's second spare runs only while the first does not keep up, and with 1 neither
   * does. Among 800 nodes, 2 saved about 15% of the CPU time and of the packets. That is off
   * because results then wait for a replay when a shard loses all its runners. Set it on every
   * node, where the network is short. See journal/how-many-runners.md.
   */
  private static final String RUNNERS_PROPERTY = "dunlin.runners";

  @Option(names = "--dir", required = true, paramLabel = "D", description = "The node's folder.")
  private @Nullable Path directory;

  @Option(
      names = "--join",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "For a new folder: any live member. To found a cluster: all its nodes, at least 3, and see `dunlin found`.")
  private List<Address> join = new ArrayList<>();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "For clients and peers. Default: 127.0.0.1:6432.")
  private Address listen = Address.loopback(ClusterOptions.PORT_DEFAULT);

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where the others reach this node. Default: as --listen.")
  private @Nullable Address advertise;

  /**
   * Turns on TLS and logins. It is off so that a cluster on loopback needs no set-up, and any other
   * address requires it. Turn it on for loopback too if others use the machine. A new link then
   * takes 2 to 3 ms of CPU in place of 0.6, and the cost for an event was too small to measure. See
   * journal/credentials-and-tls.md.
   */
  @Option(
      names = "--credentials",
      paramLabel = "C",
      description = "The folder that `dunlin init` made. Needed beyond loopback.")
  private @Nullable Path credentials;

  @Option(
      names = "--tls-name",
      split = ",",
      paramLabel = "HOST",
      description = "Other names by which clients call this node, such as a load balancer's.")
  private List<String> tlsNames = new ArrayList<>();

  @Option(names = "--zone", paramLabel = "Z", description = "Replicas are spread over zones.")
  private @Nullable String zone;

  @Option(
      names = "--machine",
      paramLabel = "NAME",
      description = "The same for nodes that fail together. Default: the advertised host.")
  private @Nullable String machine;

  @Option(names = "--cores", paramLabel = "K", description = "Worker threads. Default: all cores.")
  private int cores = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--shards-per-node",
      paramLabel = "N",
      description =
          "Founders must agree. Default: 1 for each core, and at least 3. Past 64 nodes, 1 for each 4 cores.")
  private @Nullable Integer shardsPerNode;

  @Option(
      names = "--nodes-per-shard",
      paramLabel = "N",
      description =
          "2 or 3: only one node in so many owns a shard, and the others keep replicas. All serve clients. Founders must agree. Default: 3 past 64 nodes of up to 3 cores, and otherwise 1.")
  private @Nullable Integer nodesPerShard;

  @Option(
      names = "--grid-width",
      paramLabel = "N",
      description = "The most nodes that one hop chooses among. Founders must agree. Default: 32.")
  private @Nullable Integer gridWidth;

  @Option(
      names = "--epoch-millis",
      paramLabel = "MS",
      description =
          "The least time for which an epoch stays open. Default: 0, which is 20 on up to 8 nodes and more on more.")
  private long epochMillis = Settings.DEFAULT.epochMillis();

  @Option(
      names = "--checkpoint-millis",
      paramLabel = "MS",
      description = "The least time between checkpoints. Default: ${DEFAULT-VALUE}.")
  private long checkpointMillis = Settings.DEFAULT.checkpointMillis();

  @Option(
      names = "--remember-writes",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long a repeat of a write gets its first answer. Default: 24h.")
  private Duration rememberWrites = Lifetimes.DEFAULT.writes();

  @Option(
      names = "--keep-changes",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How far back a subscriber can resume. Default: 1h.")
  private Duration keepChanges = Lifetimes.DEFAULT.changes();

  /**
   * Lets a test with few rows meet paced builds and hot keys. It is off because it only adds epochs
   * to a small build, by a cost that was not measured. Turn it on only in tests. See
   * journal/paced-builds.md.
   */
  @Option(
      names = "--build-slices",
      paramLabel = "N",
      description = "For tests: build every view in this many steps, however small its tables are.")
  private @Nullable Integer buildSlices;

  /**
   * Gains nothing, so never turn it on. It is accepted because released rosters and command lines
   * have it. The shadows that it once ran took 1.8 times the CPU of the warm replicas that every
   * shard has now. See journal/warm-replicas.md.
   */
  @Option(
      names = "--standby",
      description = "No effect: every shard has a warm heir. Founders must agree.")
  private @Nullable Boolean standby;

  @Option(
      names = "--disk-reserve-mb",
      paramLabel = "MB",
      description =
          "Refuse writes with less room than this. Default: a tenth of the disk, from 32 to 1024.")
  private @Nullable Integer diskReserveMegabytes;

  /**
   * Runs until the node has left the cluster, or a signal ends the process. That needs no tidying
   * up, as a crash needs none, but a hand-over spares the cluster a failover.
   */
  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> RunningNode.halt(failure));
    NodeOptions options =
        new NodeOptions(
            requireNonNull(directory),
            listen,
            Objects.requireNonNullElse(advertise, listen),
            join,
            Optional.ofNullable(machine),
            Optional.ofNullable(zone),
            cores,
            Optional.ofNullable(shardsPerNode),
            Optional.ofNullable(nodesPerShard),
            Optional.ofNullable(gridWidth),
            Optional.ofNullable(standby),
            Optional.ofNullable(diskReserveMegabytes).map(megabytes -> (long) megabytes << 20),
            Optional.ofNullable(credentials),
            tlsNames,
            Settings.DEFAULT
                .withEpochMillis(epochMillis)
                .withCheckpointMillis(checkpointMillis)
                .withLogQuorum(
                    Integer.getInteger(LOG_QUORUM_PROPERTY, Settings.DEFAULT.logQuorum()))
                .withRunnerCount(
                    Integer.getInteger(RUNNERS_PROPERTY, Settings.DEFAULT.runnerCount()))
                .withLifetimes(new Lifetimes(rememberWrites, keepChanges))
                .withBuilds(
                    buildSlices == null ? BuildSettings.DEFAULT : BuildSettings.slow(buildSlices)));
    try (RunningNode node = RunningNode.start(options)) {
      Runtime.getRuntime().addShutdownHook(new Thread(node::handOver, "handover"));
      CodeCache.ofLauncher().ifPresent(CodeCache::trainWhenIdle);
      node.awaitLeaving();
    }
    return 0;
  }
}
