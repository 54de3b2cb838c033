package dev.dunlin.node;

import dev.dunlin.checkpoint.CheckpointSettings;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.segment.MergePolicy;
import dev.dunlin.segment.SegmentSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;

/**
 * Real nodes in one JVM, with real sockets on free ports and real files. If a node fails on a
 * broken invariant, {@link #close} throws it.
 */
public final class TestCluster implements AutoCloseable {
  private static final Duration READY_WAIT = Duration.ofSeconds(90);
  private static final Duration PORTS_WAIT = Duration.ofMinutes(3);

  /** Held here, because a logger that nobody holds forgets its level. */
  private static final Logger NODE_LOG = Logger.getLogger("dev.dunlin.node");

  static {
    NODE_LOG.setLevel(Level.SEVERE);
  }

  private final Path directory;
  private final Layout layout;
  private final BuildSettings builds;
  private final PortReservation ports;
  private final List<Address> addresses;
  private final RunningNode[] nodes;
  private final Map<Integer, Long> diskReserves = new ConcurrentHashMap<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  private Optional<Path> credentials = Optional.empty();
  private Lifetimes lifetimes = Lifetimes.DEFAULT;
  private CheckpointSettings checkpoints = CheckpointSettings.DEFAULT;

  private TestCluster(Path directory, int count, Layout layout, BuildSettings builds) {
    this(directory, PortReservation.pick(count), layout, builds);
  }

  private TestCluster(Path directory, PortReservation ports, Layout layout, BuildSettings builds) {
    this.builds = builds;
    this.directory = directory;
    this.layout = layout;
    this.ports = ports;
    addresses = ports.addresses();
    nodes = new RunningNode[addresses.size()];
  }

  /**
   * Starts the nodes of folders that exist, at the addresses that those were made for. Tests that
   * need the same addresses take turns, also from other processes.
   */
  public static TestCluster open(Path directory, List<Address> addresses) {
    TestCluster cluster =
        new TestCluster(
            directory,
            awaitPorts(addresses),
            new Layout(3, Layout.GRID_WIDTH_DEFAULT, false),
            BuildSettings.DEFAULT);
    // The writes and changes in a stored folder get older with each day.
    cluster.lifetimes = new Lifetimes(Duration.ofDays(3650), Duration.ofDays(3650));
    return start(cluster);
  }

  /** Starts nodes with their folders in {@code directory}, and waits until they take writes. */
  public static TestCluster start(Path directory, int count) {
    return start(directory, count, BuildSettings.DEFAULT);
  }

  public static TestCluster start(Path directory, int count, BuildSettings builds) {
    return found(
        new TestCluster(directory, count, new Layout(3, Layout.GRID_WIDTH_DEFAULT, false), builds));
  }

  /** Its blocks, memtables and builds' steps have only a few rows. */
  public static TestCluster startWithTinySegments(Path directory, int count) {
    BuildSettings usual = BuildSettings.DEFAULT;
    CheckpointSettings files = CheckpointSettings.DEFAULT;
    TestCluster cluster =
        new TestCluster(
            directory,
            count,
            new Layout(1, Layout.GRID_WIDTH_DEFAULT, false),
            new BuildSettings(
                SegmentSettings.TINY.stepRows(), 1, usual.hotLeadRows(), usual.copyRowsMax()));
    cluster.checkpoints =
        new CheckpointSettings(
            files.pieceBytes(),
            files.packedBytesMax(),
            files.packBytes(),
            files.historyBytesPerSecond(),
            files.cutsKept(),
            MergePolicy.TINY,
            SegmentSettings.TINY);
    return found(cluster);
  }

  public static TestCluster start(Path directory, int count, Layout layout) {
    return found(new TestCluster(directory, count, layout, BuildSettings.DEFAULT));
  }

  public static TestCluster start(Path directory, int count, Path credentials) {
    TestCluster cluster =
        new TestCluster(
            directory,
            count,
            new Layout(3, Layout.GRID_WIDTH_DEFAULT, false),
            BuildSettings.DEFAULT);
    cluster.credentials = Optional.of(credentials);
    return found(cluster);
  }

  private static PortReservation awaitPorts(List<Address> addresses) {
    long start = System.nanoTime();
    while (System.nanoTime() - start < PORTS_WAIT.toNanos()) {
      Optional<PortReservation> reserved = PortReservation.tryReserve(addresses);
      if (reserved.isPresent()) {
        return reserved.get();
      }
      pause();
    }
    throw new AssertionError(addresses + " are still in use after " + PORTS_WAIT);
  }

  private static TestCluster found(TestCluster cluster) {
    try {
      FoundingOrder.give(cluster.options(0).directory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return start(cluster);
  }

  private static TestCluster start(TestCluster cluster) {
    try {
      cluster.startStopped();
      return cluster;
    } catch (RuntimeException | AssertionError e) {
      cluster.stopAll();
      cluster.ports.close();
      throw e;
    }
  }

  public int size() {
    return nodes.length;
  }

  public int port(int node) {
    return addresses.get(node).port();
  }

  /** Every node's host:port, for the Java client. */
  public List<String> addresses() {
    return addresses.stream().map(Address::toString).toList();
  }

  public Database database(int node) {
    return nodes[node].database();
  }

  public String jdbcUrl(int node) {
    return "jdbc:postgresql://" + addresses.get(node) + "/dunlin?user=admin";
  }

  public Connection connect(int node) throws SQLException {
    return DriverManager.getConnection(jdbcUrl(node));
  }

  public NodeOptions options(int node) {
    return new NodeOptions(
        directory.resolve("node-" + node),
        addresses.get(node),
        addresses.get(node),
        addresses,
        Optional.empty(),
        Optional.empty(),
        2,
        Optional.of(layout.shardsPerNode()),
        Optional.of(layout.nodesPerShard()),
        Optional.of(layout.gridWidth()),
        Optional.of(layout.standby()),
        Optional.ofNullable(diskReserves.get(node)),
        credentials,
        List.of(),
        Settings.DEFAULT
            .withEpochMillis(5)
            .withCheckpointMillis(200)
            .withCheckpoints(checkpoints)
            .withBuilds(builds)
            .withLifetimes(lifetimes));
  }

  /** Applies from the node's next start. */
  public void setDiskReserve(int node, long bytes) {
    diskReserves.put(node, bytes);
  }

  /** Stops a node with no warning to the others. */
  public void stop(int node) {
    if (nodes[node] != null) {
      nodes[node].close();
      nodes[node] = null;
    }
  }

  public void stopAll() {
    IntStream.range(0, size()).forEach(this::stop);
  }

  /** Stops a node if it runs, starts every stopped node, and waits until all take writes. */
  public void restart(int node) {
    stop(node);
    startStopped();
  }

  /** Starts every stopped node from its folder, and waits until all take writes. */
  public void startStopped() {
    List<Thread> starters = new ArrayList<>();
    for (int index = 0; index < size(); index++) {
      int node = index;
      if (nodes[node] == null) {
        starters.add(Thread.ofPlatform().daemon().start(() -> startNode(node)));
      }
    }
    try {
      await(() -> starters.stream().noneMatch(Thread::isAlive));
    } finally {
      starters.forEach(Thread::interrupt);
    }
    awaitReady();
  }

  /** Has the stopped nodes go on from the copies that were put in their folders' places. */
  public void acceptCopies() throws IOException, InterruptedException {
    for (int node = 0; node < size(); node++) {
      FolderCopies.accept(options(node).directory(), true, false);
    }
  }

  public void awaitReady() {
    // Twice: a node that never stopped may have looked ready before it heard of the others.
    for (int pass = 0; pass < 2; pass++) {
      await(() -> Arrays.stream(nodes).allMatch(node -> node.database().status().ready()));
    }
  }

  @Override
  public void close() {
    stopAll();
    ports.close();
    throwIfFailed();
  }

  private void startNode(int node) {
    try {
      nodes[node] = RunningNode.start(options(node), this::failed);
    } catch (IOException | InterruptedException | RuntimeException e) {
      failed(e);
    }
  }

  private void failed(Throwable failure) {
    // Said at once, because the test may now wait for an answer that never comes.
    NODE_LOG.log(Level.SEVERE, "a node failed", failure);
    failures.add(failure);
  }

  private void throwIfFailed() {
    if (!failures.isEmpty()) {
      throw new AssertionError("a node failed", failures.peek());
    }
  }

  private void await(BooleanSupplier condition) {
    long start = System.nanoTime();
    while (failures.isEmpty() && !condition.getAsBoolean()) {
      if (System.nanoTime() - start > READY_WAIT.toNanos()) {
        throw new AssertionError("the nodes are not ready after " + READY_WAIT);
      }
      pause();
    }
    throwIfFailed();
  }

  private static void pause() {
    try {
      Thread.sleep(5);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
