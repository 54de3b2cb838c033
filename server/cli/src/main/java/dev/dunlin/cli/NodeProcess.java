package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Login;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.node.Address;
import dev.dunlin.node.DataFolder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One node of a local cluster, as a process that outlives the command that starts it. */
public final class NodeProcess {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final int LOG_TAIL_BYTES = 2000;

  private final int index;
  private final ClusterSettings settings;
  private final Path folder;
  private final Path pidFile;
  private final Path logFile;
  private final Path joinedFile;
  private final Path leftFile;

  NodeProcess(Path cluster, int index, ClusterSettings settings) {
    this.index = index;
    this.settings = settings;
    folder = cluster.resolve("node-" + index);
    pidFile = cluster.resolve("node-" + index + ".pid");
    logFile = cluster.resolve("node-" + index + ".log");
    joinedFile = cluster.resolve("node-" + index + ".joined");
    leftFile = cluster.resolve("node-" + index + ".left");
  }

  /** The nodes' folders in that of a cluster, which need not have its settings. */
  static List<Path> foldersIn(Path cluster) throws IOException {
    try (Stream<Path> all = Files.list(cluster)) {
      return all.filter(path -> path.getFileName().toString().matches("node-\\d+"))
          .sorted()
          .toList();
    }
  }

  public int index() {
    return index;
  }

  public Address address() {
    return Address.loopback(settings.port() + index);
  }

  public Path folder() {
    return folder;
  }

  public Path logFile() {
    return logFile;
  }

  /**
   * The process, unless it has ended. Its id may since have gone to another, which is left alone.
   */
  public Optional<ProcessHandle> process() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
          .filter(process -> process.info().commandLine().orElse("").contains(marker() + " -X"));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** What the node says of itself, if it answers. */
  public Optional<NodeInfo> ask() {
    try {
      return Optional.of(status());
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  /**
   * Throws if the node refuses the login, which no waiting would mend.
   *
   * @param mayHaveOldPassword if it has, it cannot be asked, and holds nobody up
   */
  boolean isReady(boolean mayHaveOldPassword) {
    try {
      return status().ready();
    } catch (SqlException e) {
      if (mayHaveOldPassword && e.state().equals(SqlState.INVALID_PASSWORD)) {
        return true;
      }
      if (List.of(SqlState.LOGIN_REFUSED, SqlState.INVALID_PASSWORD).contains(e.state())) {
        throw new CommandFailure(
            "cannot log in to node %d: %s. If its credentials have changed, stop the cluster first"
                .formatted(index, e.getMessage()),
            e);
      }
      return false;
    }
  }

  private NodeInfo status() {
    return DunlinClient.status(
        address().toString(), settings.credentials().map(Login::admin), STATUS_TIMEOUT);
  }

  /** Sends SIGKILL, as in a crash, and does not wait. */
  public void kill() {
    process().ifPresent(ProcessHandle::destroyForcibly);
  }

  /** Whether it is known to have been a member, whatever its folder holds now. */
  boolean hasJoined() {
    return Files.exists(joinedFile);
  }

  /** Whether it is known to have been drained or removed. */
  public boolean hasLeft() {
    return DataFolder.hasLeft(folder) || (Files.exists(leftFile) && !isPutBack());
  }

  /** Whether a member's folder has come since the mark that it left, as from a backup. */
  private boolean isPutBack() {
    try {
      // Unlike the time of modification, no copy or move keeps this one.
      return DataFolder.isFounded(folder)
          && ((FileTime) Files.getAttribute(folder, "unix:ctime"))
                  .compareTo(Files.getLastModifiedTime(leftFile))
              > 0;
    } catch (IOException _) {
      // No node could run on it.
      return false;
    }
  }

  /**
   * Remembers, outside its folder, which it may lose, that the node is a member or no longer is.
   */
  void note(NodeInfo witness) throws IOException {
    if (witness.members().contains(address().toString())) {
      noteJoined();
      Files.deleteIfExists(leftFile);
    } else if (hasJoined() && process().isEmpty()) {
      Files.write(leftFile, new byte[0]);
    }
  }

  void noteJoined() throws IOException {
    Files.write(joinedFile, new byte[0]);
  }

  /** Starts the process, and does not wait for it to be ready. */
  Process launch(List<Address> join) throws IOException {
    return launch(List.of(), address(), join);
  }

  /** As {@link #launch(List)}, for a node that its peers reach by another address. */
  Process launch(List<String> javaOptions, Address advertise, List<Address> join)
      throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command(javaOptions, advertise, join));
    builder
        .environment()
        .put("DUNLIN_OUT_OF_MEMORY_FILE", folder.resolve("out-of-memory").toString());
    Process process =
        builder
            .directory(requireNonNull(folder.getParent()).toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .redirectErrorStream(true)
            .start();
    Files.writeString(pidFile, process.pid() + "\n");
    return process;
  }

  void forgetPid() throws IOException {
    Files.deleteIfExists(pidFile);
  }

  /** The last whole lines of the log, to say why the node stopped. */
  String logTail() throws IOException {
    try (InputStream in = Files.newInputStream(logFile)) {
      long skipped = in.skip(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
      String tail = new String(in.readAllBytes(), StandardCharsets.UTF_8);
      return tail.substring(skipped > 0 ? tail.indexOf('\n') + 1 : 0).stripTrailing();
    }
  }

  private List<String> command(List<String> javaOptions, Address advertise, List<Address> join)
      throws IOException {
    List<String> command = new ArrayList<>();
    // Both keep the process id. In a session of its own, a node gets no signal from the terminal.
    command.add("nohup");
    command.add(NodeJvm.executable());
    // The marker comes first, because the system may show only the start of a command line.
    command.add(marker());
    command.add("-Xmx" + settings.memoryPerNode());
    command.add("-XX:ActiveProcessorCount=" + settings.coresPerNode());
    command.addAll(standardJavaOptions());
    // Heaps start small, and grow and shrink as is usual, so that dozens fit on one machine.
    command.addAll(List.of("-Xms32m", "-XX:GCTimeRatio=12", "-XX:MaxHeapFreeRatio=70"));
    command.addAll(List.of("-XX:G1NewSizePercent=5", "-XX:G1MaxNewSizePercent=60"));
    int times = new int[] {1, 5, 20}[(advertise.port() / 2) % 3];
    command.addAll(List.of("-XX:Tier4InvocationThreshold=" + 5000 * times, "-XX:Tier4MinInvocationThreshold=" + 600 * times, "-XX:Tier4CompileThreshold=" + 15000 * times, "-XX:Tier4BackEdgeThreshold=" + 40000 * times));
    command.addAll(settings.javaOptions());
    command.addAll(javaOptions);
    command.addAll(List.of("-cp", classPath(), Main.class.getName(), "node"));
    command.add("--dir=" + folder);
    command.add("--listen=" + address());
    command.add("--advertise=" + advertise);
    settings.credentials().ifPresent(folder -> command.add("--credentials=" + folder));
    command.add("--cores=" + settings.coresPerNode());
    command.add("--shards-per-node=" + settings.layout().shardsPerNode());
    if (settings.layout().nodesPerShard() > 1) {
      // The nodes of an earlier release, which a benchmark may start, lack the option.
      command.add("--nodes-per-shard=" + settings.layout().nodesPerShard());
    }
    command.add("--grid-width=" + settings.layout().gridWidth());
    command.add("--epoch-millis=" + settings.epochMillis());
    command.add("--checkpoint-millis=" + settings.checkpointMillis());
    command.add("--remember-writes=" + settings.lifetimes().writes().toSeconds() + "s");
    command.add("--keep-changes=" + settings.lifetimes().changes().toSeconds() + "s");
    if (settings.buildSlices() > 0) {
      command.add("--build-slices=" + settings.buildSlices());
    }
    command.add("--standby=" + settings.layout().standby());
    command.add(
        join.stream().map(Address::toString).collect(Collectors.joining(",", "--join=", "")));
    return command;
  }

  private String classPath() {
    return settings.nodeJars().map(NodeJvm::classPath).orElseGet(NodeJvm::classPath);
  }

  private String marker() {
    return "-Ddunlin.node=" + folder;
  }

  /**
   * The options that the launcher script gives a node, less our collector if the user chose one.
   */
  private List<String> standardJavaOptions() throws IOException {
    String collector = "-XX:\\+Use\\w+GC";
    boolean chosen = settings.javaOptions().stream().anyMatch(option -> option.matches(collector));
    Optional<Path> jars = settings.nodeJars();
    return (jars.isPresent() ? NodeJvm.options(jars.get()) : NodeJvm.options())
        .stream().filter(option -> !(chosen && option.matches(collector))).toList();
  }
}
