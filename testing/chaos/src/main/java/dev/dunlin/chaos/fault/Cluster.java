package dev.dunlin.chaos.fault;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.Patience;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Recorder;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The node processes of a run. It notices any that ends without being asked to. */
public final class Cluster implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final int LOG_TAIL_LINES = 12;
  private static final String ADVICE_ON_DAMAGE = "aside and start the node again";

  /** A JVM that SIGTERM ends gives 143. */
  private static final Set<Integer> STOP_STATUSES = Set.of(0, 143);

  final Launcher launcher;
  final Network network;
  private final Recorder recorder;
  private final boolean hasProxies;
  private final int founders;
  private final int places;
  private final Set<Integer> members = new TreeSet<>();
  private final Map<Integer, Process> running = new TreeMap<>();
  private final Set<Integer> damaged = new HashSet<>();
  private boolean closed;

  /** Of {@code places} ports, the first {@code founders} are used at the start. */
  public Cluster(Launcher launcher, int founders, int places, Recorder recorder) {
    this(launcher, founders, places, recorder, true);
  }

  /** Unless it {@code hasProxies}, its links are direct: they cost less, and cannot be cut. */
  Cluster(Launcher launcher, int founders, int places, Recorder recorder, boolean hasProxies) {
    this.hasProxies = hasProxies;
    this.launcher = launcher;
    this.founders = founders;
    this.places = places;
    this.recorder = recorder;
    network = new Network(places, launcher.firstPort());
  }

  /** Where clients reach each node that may ever run. Their links are never cut. */
  public List<String> addresses() {
    return IntStream.range(0, places).mapToObj(this::address).toList();
  }

  /** Starts the founders, and waits until they take writes. */
  public void found() throws IOException, InterruptedException {
    Optional<String> refusal = launcher.command("found", "--dir=" + launcher.folder(0));
    if (refusal.isPresent()) {
      throw new BenchException("the cluster did not start: " + refusal.get());
    }
    IntStream.range(0, founders).forEach(members::add);
    for (int node : members) {
      start(node, members());
    }
    if (!Patience.await(() -> !ended().isEmpty() || whyNotWhole().isEmpty())
        || !ended().isEmpty()) {
      throw new BenchException(
          "the cluster did not start: "
              + ended().stream().findFirst().map(this::logTail).or(this::whyNotWhole).orElse(""));
    }
  }

  List<Integer> members() {
    return List.copyOf(members);
  }

  /** The nodes that keep a shard's log. A write needs {@code quorum}, with the owner among them. */
  record Keepers(int owner, List<Integer> followers, List<Integer> witnesses, int quorum) {
    List<Integer> others() {
      return Lists.concat(followers, witnesses);
    }
  }

  /** Those of the shard that is this far through the list, from 0 to under 1. */
  Keepers keepersOfShard(double fraction) throws IOException {
    try (Connection connection = Jdbc.connect(address(members().getFirst()), "socketTimeout=5")) {
      long offset =
          (long)
              (fraction * (double) Jdbc.number(connection, "SELECT count(*) FROM dunlin.shards"));
      String shard =
          "(SELECT * FROM dunlin.shards ORDER BY shard_id LIMIT 1 OFFSET %d) AS shard"
              .formatted(offset);
      return new Keepers(
          membersWhere(connection, shard, "node_id = owner").getFirst(),
          membersWhere(connection, shard, "node_id IN (second_replica, third_replica)"),
          membersWhere(connection, shard, "node_id::text = ANY (string_to_array(witnesses, ', '))"),
          (int) Jdbc.number(connection, "SELECT log_quorum FROM " + shard));
    } catch (SQLException e) {
      throw new IOException("a whole cluster did not list its shards", e);
    }
  }

  private List<Integer> membersWhere(Connection connection, String shard, String condition)
      throws SQLException {
    List<Integer> found = new ArrayList<>();
    for (int node : members) {
      String matches =
          "SELECT count(*) FROM dunlin.nodes, %s WHERE address = '%s' AND (%s)"
              .formatted(shard, network.advertised(node), condition);
      if (Jdbc.number(connection, matches) > 0) {
        found.add(node);
      }
    }
    return found;
  }

  /** Whether some shard is to get another owner. A shadow may take long, with no new roster. */
  boolean hasMoves() {
    try (Connection connection = Jdbc.connect(address(members().getFirst()), "socketTimeout=5")) {
      return Jdbc.number(connection, "SELECT count(successor) FROM dunlin.shards") > 0;
    } catch (SQLException e) {
      throw new BenchException("a whole cluster did not list its shards", e);
    }
  }

  /** The places at which a node could join. */
  List<Integer> vacant() {
    return IntStream.range(0, places).filter(node -> !members.contains(node)).boxed().toList();
  }

  String address(int node) {
    return "127.0.0.1:" + (launcher.firstPort() + node);
  }

  /** Starts a member again, or a new node. */
  void start(int node) throws IOException {
    members.add(node);
    start(node, members.stream().filter(other -> other != node).toList());
  }

  /** Sends SIGKILL to all at once, and waits until they have ended. */
  void kill(List<Integer> nodes) throws InterruptedException {
    end(nodes, Process::destroyForcibly);
  }

  /** Sends SIGTERM, and waits until the node has handed its shards over and ended. */
  void stop(int node) throws InterruptedException {
    for (Process process : end(List.of(node), Process::destroy)) {
      if (!STOP_STATUSES.contains(process.exitValue())) {
        reportCrash(node, process);
      }
    }
  }

  /** Gives the processes that were still running. One that hangs is killed outright. */
  private List<Process> end(List<Integer> nodes, Consumer<Process> signal)
      throws InterruptedException {
    List<Process> killed = new ArrayList<>();
    synchronized (this) {
      for (int node : nodes) {
        Process process = running.remove(node);
        if (process != null) {
          if (process.isAlive()) {
            signal.accept(process);
            killed.add(process);
          } else if (members.contains(node)) {
            reportCrash(node, process);
          }
        }
      }
    }
    for (Process process : killed) {
      if (!process.waitFor(Patience.LIMIT)) {
        process.destroyForcibly().waitFor();
      }
    }
    nodes.forEach(network::refuse);
    return killed;
  }

  /** Sends a signal, such as STOP, to those of the nodes that run. */
  void signal(String name, List<Integer> nodes) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + name + processIds(nodes)).start().waitFor();
  }

  /** Of those of the nodes that run, each after a space. */
  synchronized String processIds(List<Integer> nodes) {
    return nodes.stream()
        .map(running::get)
        .filter(Objects::nonNull)
        .filter(Process::isAlive)
        .map(process -> " " + process.pid())
        .collect(Collectors.joining());
  }

  /** Of each process that runs, so far. */
  synchronized Map<Integer, Duration> cpuTimes() {
    Map<Integer, Duration> times = new TreeMap<>();
    running.forEach((node, process) ->
        times.put(node, process.info().totalCpuDuration().orElse(Duration.ZERO)));
    return times;
  }

  /** From now on, each sync of the node's disk takes so much longer. */
  void delaySyncs(int node, Duration delay) throws IOException {
    Path draft = syncDelayFile(node).resolveSibling("sync-delay.draft");
    Files.writeString(draft, Long.toString(delay.toMillis()));
    Files.move(draft, syncDelayFile(node), StandardCopyOption.ATOMIC_MOVE);
  }

  private Path syncDelayFile(int node) {
    return launcher.folder(node).resolveSibling("node-" + node + ".sync-delay");
  }

  /** The node has left the cluster, or is about to, and so may end by itself. */
  void forget(int node) {
    members.remove(node);
  }

  /** Flips a bit in a stopped node's folder, and says where. */
  String flipBit(int node, Random random) throws IOException {
    damaged.add(node);
    return Folders.flipBit(launcher.folder(node), random);
  }

  /** The members whose processes have ended by themselves. */
  synchronized List<Integer> ended() {
    return running.entrySet().stream()
        .filter(entry -> !entry.getValue().isAlive() && members.contains(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Records any crash, and starts the node again, as a supervisor would. */
  void reviveCrashed() throws IOException, InterruptedException {
    for (int node : ended()) {
      if (damaged.remove(node) && logTail(node).contains(ADVICE_ON_DAMAGE)) {
        recorder.say("  node " + node + " refuses its damaged folder, which is emptied as it asks");
        forget(node);
        Folders.delete(launcher.folder(node));
      }
      kill(List.of(node));
      start(node);
    }
  }

  /** Empty if each member is ready, and knows of all members up and all shards whole. */
  Optional<String> whyNotWhole() {
    for (int node : members) {
      try {
        if (!DunlinClient.status(address(node), STATUS_TIMEOUT).ready()) {
          return Optional.of("node " + node + " is not ready");
        }
        Optional<String> flaw = flawKnownTo(node);
        if (flaw.isPresent()) {
          return Optional.of("node " + node + " says that " + flaw.get());
        }
      } catch (SqlException | SQLException e) {
        return Optional.of("node " + node + " does not answer: " + e.getMessage());
      }
    }
    return Optional.empty();
  }

  /** Kills every node. Any thread may call it, and nothing can be started afterwards. */
  @Override
  public synchronized void close() {
    closed = true;
    running.values().forEach(Process::destroyForcibly);
    running.values().forEach(process -> process.onExit().join());
    running.clear();
    network.close();
  }

  private Optional<String> flawKnownTo(int node) throws SQLException {
    try (Connection connection = Jdbc.connect(address(node), "socketTimeout=5")) {
      long known = Jdbc.number(connection, "SELECT count(*) FROM dunlin.nodes");
      long settled =
          Jdbc.number(connection, "SELECT count(*) FROM dunlin.nodes WHERE up AND NOT draining");
      long flawed =
          Jdbc.number(
              connection, "SELECT count(*) FROM dunlin.shards WHERE complete < 3 OR NOT active");
      return Optional.of(
              "%d of %d members are up and staying, and %d shards are not whole"
                  .formatted(settled, known, flawed))
          .filter(_ -> known != members.size() || settled != known || flawed > 0);
    }
  }

  private synchronized void start(int node, List<Integer> join) throws IOException {
    if (closed) {
      throw new BenchException("the run was stopped");
    }
    Path hosts = launcher.folder(node).resolveSibling("node-" + node + ".hosts");
    Files.writeString(hosts, hasProxies ? network.hosts(node) : "127.0.0.1 localhost\n");
    if (hasProxies) {
      network.listen(node);
    }
    running.put(
        node,
        launcher.launch(
            node,
            List.of(
                "-Djdk.net.hosts.file=" + hosts, "-Ddunlin.syncDelayFile=" + syncDelayFile(node)),
            network.advertised(node),
            join.stream().map(network::advertised).toList()));
  }

  private void reportCrash(int node, Process process) {
    recorder.breach(
        Promise.NODES_DO_NOT_CRASH,
        "node %d ended with status %d. %s".formatted(node, process.exitValue(), logTail(node)));
  }

  String logTail(int node) {
    Path file = launcher.logFile(node);
    try {
      List<String> lines =
          Files.readAllLines(file).stream()
              .filter(line -> !line.matches("\\s+at (io\\.netty|java\\.base).*"))
              .toList();
      return "The end of "
          + file
          + ":\n"
          + String.join(
              "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
    } catch (IOException e) {
      return "Its log cannot be read: " + e;
    }
  }
}
