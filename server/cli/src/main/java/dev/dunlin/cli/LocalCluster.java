package dev.dunlin.cli;

import dev.dunlin.client.Login;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.node.Address;
import dev.dunlin.node.DataFolder;
import dev.dunlin.node.DurableFiles;
import dev.dunlin.node.FolderCopies;
import dev.dunlin.node.FoundingOrder;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Node processes on this machine, with their data, logs and process ids in one folder. */
public final class LocalCluster {
  static final String SETTINGS_FILE = "cluster.properties";
  private static final String LOCK_FILE = "cluster.lock";
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration PORT_WAIT = Duration.ofSeconds(3);
  private static final Duration STOP_WAIT = Duration.ofSeconds(15);
  private static final Duration ROSTER_WAIT = Duration.ofSeconds(60);
  private static final Duration NOTICE_EVERY = Duration.ofSeconds(15);

  /** The first start after an upgrade may convert all the state. */
  private static final Duration READY_WAIT = Duration.ofHours(1);

  private final Path directory;
  private final ClusterSettings settings;
  private final List<NodeProcess> nodes;

  private LocalCluster(Path directory, ClusterSettings settings) {
    this.directory = directory;
    this.settings = settings;
    nodes =
        IntStream.range(0, settings.nodes())
            .mapToObj(index -> new NodeProcess(directory, index, settings))
            .toList();
  }

  /** The cluster that was started in a folder, whether or not it runs. */
  public static LocalCluster open(Path directory) throws IOException {
    Path file = directory.resolve(SETTINGS_FILE);
    if (!Files.exists(file)) {
      throw new CommandFailure(
          "there is no cluster in " + directory + ": `dunlin cluster start` makes one");
    }
    return new LocalCluster(directory.toRealPath(), ClusterSettings.read(file));
  }

  /**
   * Starts the nodes of a folder that are not running and have not left, and returns once all take
   * writes. They run until {@link #stop}, even after this process ends.
   *
   * @param notices hears why it is taking long
   */
  public static LocalCluster start(Path directory, ClusterOptions options, Consumer<String> notices)
      throws IOException, InterruptedException {
    // Checks the options before anything is created.
    ClusterSettings fresh = options.withDefaults();
    fresh.credentials().ifPresent(Login::admin);
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new CommandFailure(directory + " is not a folder");
    }
    DurableFiles.createDirectories(directory);
    LocalCluster cluster;
    Map<NodeProcess, Process> launched;
    try (FileChannel _ = lock(directory)) {
      cluster = new LocalCluster(directory.toRealPath(), settingsFor(directory, options, fresh));
      launched = cluster.launchMissing();
    }
    cluster.awaitReady(launched, notices);
    return cluster;
  }

  public Path directory() {
    return directory;
  }

  public ClusterSettings settings() {
    return settings;
  }

  public List<NodeProcess> nodes() {
    return nodes;
  }

  /** The nodes that have not been drained or removed. */
  public List<NodeProcess> members() {
    return nodes.stream().filter(node -> !node.hasLeft()).toList();
  }

  String consoleAddress() {
    return (settings.credentials().isPresent() ? "https://" : "http://") + addresses().getFirst();
  }

  /** Every member's address, as host:port. */
  public List<String> addresses() {
    return members().stream().map(node -> node.address().toString()).toList();
  }

  /** Starts the nodes that are not running, and returns once all take writes. */
  public void restart() throws IOException, InterruptedException {
    Map<NodeProcess, Process> launched;
    try (FileChannel _ = lock(directory)) {
      launched = launchMissing();
    }
    awaitReady(launched, _ -> {});
  }

  /** Ends every node, keeps the data, and returns how many were running. */
  public int stop() throws IOException, InterruptedException {
    try (FileChannel _ = lock(directory)) {
      noteMembers();
      List<NodeProcess> running = nodes.stream().filter(n -> n.process().isPresent()).toList();
      running.forEach(node -> node.process().ifPresent(ProcessHandle::destroy));
      BooleanSupplier ended = () -> running.stream().allMatch(node -> node.process().isEmpty());
      if (!await(ended, STOP_WAIT)) {
        running.forEach(NodeProcess::kill);
        if (!await(ended, STOP_WAIT)) {
          throw new CommandFailure("some nodes still run after SIGKILL: is the disk stuck?");
        }
      }
      // A process loses its name a moment before it lets go of its port and its folder.
      await(() -> running.stream().allMatch(node -> node.address().isFree()), PORT_WAIT);
      for (NodeProcess node : nodes) {
        node.forgetPid();
      }
      return running.size();
    }
  }

  private static ClusterSettings settingsFor(
      Path directory, ClusterOptions options, ClusterSettings fresh) throws IOException {
    if (!Files.exists(directory.resolve(SETTINGS_FILE))) {
      return fresh;
    }
    LocalCluster before = open(directory);
    ClusterSettings wanted = options.over(before.settings);
    if (before.nodes.stream()
        .anyMatch(node -> DataFolder.isFounded(node.folder()) || node.process().isPresent())) {
      before.settings.checkChange(wanted);
    }
    if (!wanted.credentials().equals(before.settings.credentials())
        && before.nodes.stream().anyMatch(node -> node.process().isPresent())) {
      throw new CommandFailure("stop the cluster before you give it other --credentials");
    }
    return wanted;
  }

  private Map<NodeProcess, Process> launchMissing() throws IOException, InterruptedException {
    noteMembers();
    List<NodeProcess> missing =
        members().stream().filter(node -> node.process().isEmpty()).toList();
    for (NodeProcess node : missing) {
      if (!await(node.address()::isFree, PORT_WAIT)) {
        throw new CommandFailure(
            "node %d cannot listen on %s: stop what uses that port, or give a new cluster another --port"
                .formatted(node.index(), node.address()));
      }
    }
    refuseIfAllAreCopies(missing);
    settings.write(directory.resolve(SETTINGS_FILE));
    Map<NodeProcess, Process> launched = new LinkedHashMap<>();
    boolean isFounded = nodes.stream().anyMatch(node -> DataFolder.isFounded(node.folder()));
    // The marks lie beside the nodes' folders, so folders that were put back alone have none.
    if (nodes.stream().noneMatch(NodeProcess::hasJoined)) {
      for (NodeProcess node : nodes) {
        if (DataFolder.isFounded(node.folder())) {
          node.noteJoined();
        }
      }
    }
    // A cluster that has lost all these folders may live on in nodes that were joined by hand.
    if (!isFounded && nodes.stream().noneMatch(NodeProcess::hasJoined)) {
      FoundingOrder.give(nodes.getFirst().folder());
    }
    try {
      for (NodeProcess node : missing) {
        // A node that is not in its own list can only join, and never founds a second cluster.
        List<Address> join =
            members().stream()
                .filter(other -> !isFounded || !other.equals(node))
                .map(NodeProcess::address)
                .toList();
        launched.put(node, node.launch(join));
      }
    } catch (IOException e) {
      abandon(launched);
      throw e;
    }
    return launched;
  }

  /** They would wait for ever, unless a member that was joined by hand takes them in. */
  private void refuseIfAllAreCopies(List<NodeProcess> missing) throws IOException {
    for (NodeProcess node : members()) {
      if (!missing.contains(node) || !FolderCopies.isCopy(node.folder())) {
        return;
      }
    }
    if (!missing.isEmpty()) {
      throw new CommandFailure(
          "the nodes' folders in %s are copies, so they may be old. To go on from them, run `dunlin accept-copy --dir %s` and start again"
              .formatted(directory, directory));
    }
  }

  /** Nodes that were started beside running ones stay, since the majority may now need them. */
  private void abandon(Map<NodeProcess, Process> launched) {
    if (launched.keySet().containsAll(members())) {
      launched.values().forEach(Process::destroyForcibly);
    }
  }

  /** If a launched node ends meanwhile, this gives up, and says why. */
  private void awaitReady(Map<NodeProcess, Process> launched, Consumer<String> notices)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    Duration nextNotice = NOTICE_EVERY;
    while (!isReady(launched.keySet())) {
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      for (NodeProcess node : members()) {
        Process child = launched.get(node);
        if (child == null && node.process().isEmpty()) {
          // It was being killed as we looked for what to start.
          try (FileChannel _ = lock(directory)) {
            launched.putAll(launchMissing());
          }
        } else if (child != null && !child.isAlive() && isMissed(node, waited)) {
          abandon(launched);
          throw new CommandFailure(
              "node %d stopped. The end of %s:%n%s"
                  .formatted(node.index(), node.logFile(), node.logTail()));
        }
      }
      String state =
          "after %d s the nodes are running, but do not take writes yet: see their logs in %s"
              .formatted(waited.toSeconds(), directory);
      if (waited.compareTo(READY_WAIT) > 0) {
        throw new CommandFailure(state);
      }
      if (waited.compareTo(nextNotice) > 0) {
        failIfNoneHasACluster(launched);
        notices.accept(state);
        nextNotice = waited.plus(NOTICE_EVERY);
      }
      Thread.sleep(POLL);
    }
    awaitLeavers(launched);
  }

  /** A node that learns only now that it has left keeps its port and folder for a moment. */
  private static void awaitLeavers(Map<NodeProcess, Process> launched) throws InterruptedException {
    for (Map.Entry<NodeProcess, Process> entry : launched.entrySet()) {
      if (entry.getKey().hasLeft() && !entry.getValue().waitFor(STOP_WAIT)) {
        entry.getValue().destroyForcibly();
      }
    }
  }

  /**
   * Whether a node that has stopped is still a member. It may have been removed unnoticed, or have
   * been started because a backup was put back. Only the others' rosters can tell.
   */
  private boolean isMissed(NodeProcess stopped, Duration waited) throws IOException {
    noteMembers();
    if (stopped.hasLeft() || !stopped.hasJoined()) {
      return !stopped.hasLeft();
    }
    List<NodeProcess> running = nodes.stream().filter(n -> n.process().isPresent()).toList();
    List<List<String>> rosters =
        running.stream()
            .flatMap(node -> node.ask().stream())
            .map(NodeInfo::members)
            .filter(members -> !members.isEmpty())
            .toList();
    return rosters.stream().allMatch(members -> members.contains(stopped.address().toString()))
        && (rosters.size() == running.size() || waited.compareTo(ROSTER_WAIT) > 0);
  }

  /** A member that lives elsewhere would have called them by now. */
  private void failIfNoneHasACluster(Map<NodeProcess, Process> launched) {
    // In this order, since a node deletes the order only once it has a cluster.
    if (nodes.stream()
        .noneMatch(
            node -> FoundingOrder.isGiven(node.folder()) || DataFolder.isFounded(node.folder()))) {
      abandon(launched);
      throw new CommandFailure(
          "the cluster in %s has run before, but all its nodes' folders are gone. Put them back. To begin a new cluster, run `dunlin found --dir %s` and start again"
              .formatted(directory, members().getFirst().folder()));
    }
  }

  /**
   * All must be ready in one pass, the new processes first: the others are until they hear of
   * those. After a change of the password, only the new ones can be asked.
   */
  private boolean isReady(Set<NodeProcess> launched) throws IOException {
    for (NodeProcess node :
        members().stream().sorted(Comparator.comparing(one -> !launched.contains(one))).toList()) {
      if (!node.isReady(!launched.isEmpty() && !launched.contains(node))) {
        return false;
      }
    }

    noteMembers();
    return true;
  }

  /** Only a node that is ready has a roster that is sure to be recent. */
  private void noteMembers() throws IOException {
    Optional<NodeInfo> witness =
        nodes.stream()
            .filter(node -> node.process().isPresent())
            .map(NodeProcess::ask)
            .flatMap(Optional::stream)
            .filter(NodeInfo::ready)
            .findFirst();
    if (witness.isPresent()) {
      for (NodeProcess node : nodes) {
        node.note(witness.get());
      }
    }
  }

  /** Keeps two commands from starting or stopping the same nodes at once. */
  private static FileChannel lock(Path directory) throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  private static boolean await(BooleanSupplier condition, Duration limit)
      throws InterruptedException {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
