package dev.dunlin.cli;

import dev.dunlin.client.Login;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.node.Address;
import dev.dunlin.node.DurableFiles;
import dev.dunlin.node.Layout;
import dev.dunlin.node.NodeOptions;
import dev.dunlin.overlay.Founding;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/**
 * All the options of a local cluster, as its folder remembers them.
 *
 * @param nodeJars another build for the nodes to run. It alone is not remembered
 */
public record ClusterSettings(
    int nodes,
    int port,
    int coresPerNode,
    String memoryPerNode,
    Layout layout,
    int epochMillis,
    int checkpointMillis,
    Lifetimes lifetimes,
    int buildSlices,
    List<String> javaOptions,
    Optional<Path> credentials,
    Optional<Path> nodeJars) {
  private static final String FORMAT_VERSION = "1";
  private static final int NODES_MAX = 1000;

  public ClusterSettings {
    checkNodes(nodes);
    if (port < 1 || port > Address.PORT_MAX + 1 - nodes) {
      throw new CommandFailure("--port must be from 1 to " + (Address.PORT_MAX + 1 - nodes));
    }
    if (coresPerNode < 1 || epochMillis < 0 || checkpointMillis < 1) {
      throw new CommandFailure(
          "--cores-per-node and --checkpoint-millis must be at least 1, and --epoch-millis at least 0");
    }
    if (!lifetimes.areInRange()) {
      throw new CommandFailure(NodeOptions.LIFETIMES_RANGE);
    }
    if (!memoryPerNode.matches("[1-9][0-9]{0,6}[mMgG]")) {
      throw new CommandFailure("--memory-per-node must be a size such as 512m or 2g");
    }
  }

  static void checkNodes(int nodes) {
    if (nodes < Founding.GROUP_SIZE) {
      throw new CommandFailure("--nodes must be at least 3, because an input is saved on 3 nodes");
    }
    if (nodes > NODES_MAX) {
      throw new CommandFailure("--nodes must be at most " + NODES_MAX + " on one machine");
    }
  }

  long heapMib() {
    long number = Long.parseLong(memoryPerNode.substring(0, memoryPerNode.length() - 1));
    return memoryPerNode.matches(".*[gG]") ? number << 10 : number;
  }

  public List<Address> addresses() {
    return Address.loopbackRange(port, nodes);
  }

  /** Has this process's clients log in as this cluster needs, whatever the environment says. */
  void adoptLogin() {
    System.setProperty(Login.FOLDER_PROPERTY, credentials.map(Path::toString).orElse(""));
  }

  /** Refuses what a cluster that was founded with these settings cannot change to. */
  void checkChange(ClusterSettings wanted) {
    if (wanted.nodes < nodes) {
      throw new CommandFailure(
          "this cluster has had %d nodes, and --nodes can only grow: `dunlin drain` takes a node out"
              .formatted(nodes));
    }
    if (wanted.port != port || !wanted.layout.equals(layout)) {
      throw new CommandFailure(
          "this cluster was founded with --port %d %s, which cannot change: leave them out, or use a new --dir"
              .formatted(port, layout));
    }
  }

  static ClusterSettings read(Path file) throws IOException {
    Properties saved = new Properties();
    try (Reader in = Files.newBufferedReader(file)) {
      saved.load(in);
      if (!FORMAT_VERSION.equals(saved.getProperty("format-version"))) {
        throw new CommandFailure(file + " is damaged, or is from another version of Dunlin");
      }
      return new ClusterSettings(
          Integer.parseInt(saved.getProperty("nodes")),
          Integer.parseInt(saved.getProperty("port")),
          Integer.parseInt(saved.getProperty("cores-per-node")),
          saved.getProperty("memory-per-node", ""),
          new Layout(
              Integer.parseInt(saved.getProperty("shards-per-node")),
              Integer.parseInt(saved.getProperty("nodes-per-shard", "1")),
              Integer.parseInt(saved.getProperty("grid-width")),
              Boolean.parseBoolean(saved.getProperty("standby"))),
          Integer.parseInt(saved.getProperty("epoch-millis")),
          Integer.parseInt(saved.getProperty("checkpoint-millis")),
          new Lifetimes(
              duration(saved, "remember-writes-millis", Lifetimes.DEFAULT.writes()),
              duration(saved, "keep-changes-millis", Lifetimes.DEFAULT.changes())),
          Integer.parseInt(saved.getProperty("build-slices", "0")),
          saved.getProperty("java-options", "").lines().toList(),
          Optional.ofNullable(saved.getProperty("credentials")).map(Path::of),
          Optional.empty());
    } catch (IllegalArgumentException e) {
      throw new CommandFailure(file + " is damaged: " + e.getMessage(), e);
    }
  }

  void write(Path file) throws IOException {
    Properties saved = new Properties();
    saved.setProperty("format-version", FORMAT_VERSION);
    saved.setProperty("nodes", Integer.toString(nodes));
    saved.setProperty("port", Integer.toString(port));
    saved.setProperty("cores-per-node", Integer.toString(coresPerNode));
    saved.setProperty("memory-per-node", memoryPerNode);
    saved.setProperty("shards-per-node", Integer.toString(layout.shardsPerNode()));
    saved.setProperty("nodes-per-shard", Integer.toString(layout.nodesPerShard()));
    saved.setProperty("grid-width", Integer.toString(layout.gridWidth()));
    saved.setProperty("epoch-millis", Integer.toString(epochMillis));
    saved.setProperty("checkpoint-millis", Integer.toString(checkpointMillis));
    saved.setProperty("remember-writes-millis", Long.toString(lifetimes.writes().toMillis()));
    saved.setProperty("keep-changes-millis", Long.toString(lifetimes.changes().toMillis()));
    saved.setProperty("build-slices", Integer.toString(buildSlices));
    saved.setProperty("standby", Boolean.toString(layout.standby()));
    saved.setProperty("java-options", String.join("\n", javaOptions));
    credentials.ifPresent(folder -> saved.setProperty("credentials", folder.toString()));
    StringWriter text = new StringWriter();
    saved.store(text, "The options of `dunlin cluster start` for this folder");
    DurableFiles.replace(file, text.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static Duration duration(Properties saved, String name, Duration usual) {
    return saved.containsKey(name)
        ? Duration.ofMillis(Long.parseLong(saved.getProperty(name)))
        : usual;
  }
}
