package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.MemberInfo;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code dunlin cluster}. */
@Command(name = "cluster", description = "Run a cluster of node processes on this machine.")
final class ClusterCommand {
  private static final String DIRECTORY = "The cluster's folder.";

  @Spec private @Nullable CommandSpec spec;

  /**
   * A row of the status. What only a member, or a running or answering node, has is null otherwise.
   */
  record NodeState(
      int node,
      String address,
      String state,
      @Nullable Integer id,
      @Nullable Boolean up,
      @Nullable Integer owned,
      @Nullable Integer copying,
      @Nullable Long pid,
      @Nullable Long version,
      @Nullable Long heapUsedBytes) {}

  record ClusterState(String directory, boolean ready, List<NodeState> nodes) {}

  @Command(
      name = "start",
      description = "Start the nodes that are not running, and return once they take writes.")
  void start(@Mixin ClusterOptions options) throws IOException, InterruptedException {
    if (options.directory == null) {
      throw new ParameterException(
          requireNonNull(spec).subcommands().get("start"), "Missing required option: '--dir=D'");
    }
    LocalCluster cluster =
        LocalCluster.start(
            options.directory, options, requireNonNull(spec).commandLine().getErr()::println);
    List<NodeProcess> members = cluster.members();
    Address first = members.getFirst().address();
    out()
        .printf(
            "%d nodes take writes, on ports %d to %d. Connect with either of:%n"
                + "  psql -h %s -p %d%n  dunlin sql --connect %s%nThe console is at %s%n",
            members.size(),
            first.port(),
            members.getLast().address().port(),
            first.host(),
            first.port(),
            first,
            cluster.consoleAddress());
    cluster
        .settings()
        .credentials()
        .ifPresent(folder -> out().print(InitCommand.howToLogIn(folder)));
    out().flush();
  }

  @Command(name = "stop", description = "Stop every node. The data stays.")
  void stop(
      @Option(names = "--dir", required = true, paramLabel = "D", description = DIRECTORY)
          Path directory)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(directory);
    out().printf("Stopped %d of %d nodes.%n", cluster.stop(), cluster.members().size());
  }

  @Command(name = "status", description = "Show each node's state.")
  void status(
      @Option(names = "--dir", required = true, paramLabel = "D", description = DIRECTORY)
          Path directory,
      @Option(names = "--json", description = "Print one JSON object.") boolean json)
      throws IOException {
    LocalCluster cluster = LocalCluster.open(directory);
    List<Optional<NodeInfo>> answers =
        cluster.nodes().parallelStream()
            .map(node -> node.process().flatMap(_ -> node.ask()))
            .toList();
    Optional<NodeInfo> newest =
        answers.stream()
            .flatMap(Optional::stream)
            .max(Comparator.comparingLong(NodeInfo::rosterNumber));
    List<NodeState> nodes =
        cluster.nodes().stream()
            .map(node -> state(node, answers.get(node.index()), newest))
            .toList();
    if (json) {
      boolean ready =
          nodes.stream().map(NodeState::state).allMatch(Set.of("ready", "left")::contains);
      ClusterState state = new ClusterState(cluster.directory().toString(), ready, nodes);
      out().println(JsonMapper.shared().writeValueAsString(state));
      return;
    }
    String row = "%4s  %-16s  %-10s  %4s  %-3s  %5s  %7s  %8s  %10s  %8s%n";
    out()
        .printf(
            row, "node", "address", "state", "id", "up", "owned", "copying", "pid", "version",
            "heap MB");
    for (NodeState node : nodes) {
      out()
          .printf(
              row,
              node.node(),
              node.address(),
              node.state(),
              Objects.toString(node.id(), "-"),
              node.up() == null ? "-" : node.up() ? "yes" : "no",
              Objects.toString(node.owned(), "-"),
              Objects.toString(node.copying(), "-"),
              Objects.toString(node.pid(), "-"),
              Objects.toString(node.version(), "-"),
              node.heapUsedBytes() == null ? "-" : node.heapUsedBytes() >> 20);
    }
  }

  private static NodeState state(
      NodeProcess node, Optional<NodeInfo> info, Optional<NodeInfo> newest) {
    Optional<ProcessHandle> process = node.process();
    Optional<MemberInfo> member =
        newest.stream()
            .flatMap(witness -> witness.roster().stream())
            .filter(one -> one.address().equals(node.address().toString()))
            .findAny();
    String state = process.isPresent() ? "silent" : "stopped";
    if (node.hasLeft()
        || (process.isEmpty() && member.isEmpty() && newest.filter(NodeInfo::ready).isPresent())) {
      state = "left";
    } else if (member.filter(MemberInfo::draining).isPresent() && info.isPresent()) {
      state = "draining";
    } else if (info.isPresent()) {
      state =
          info.get().ready()
              ? "ready"
              : member.filter(one -> one.owned() > 0).isPresent() ? "recovering" : "joining";
    }
    return new NodeState(
        node.index(),
        node.address().toString(),
        state,
        member.map(one -> one.node().number()).orElse(null),
        member.map(MemberInfo::up).orElse(null),
        member.map(MemberInfo::owned).orElse(null),
        member.map(MemberInfo::copying).orElse(null),
        process.map(ProcessHandle::pid).orElse(null),
        info.map(NodeInfo::version).orElse(null),
        info.map(NodeInfo::heapUsedBytes).orElse(null));
  }

  private PrintWriter out() {
    return requireNonNull(spec).commandLine().getOut();
  }
}
