package dev.dunlin.serve.direct;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.MemberInfo;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.NodeId;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.overlay.Holdings;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What a node tells the Java client of itself and its cluster. */
final class NodeReports {
  private NodeReports() {}

  static Response pong(NodeStatus status, boolean namesCluster) {
    return new Response.Pong(
        status.wantsClients(),
        status.roster().number(),
        status.version(),
        namesCluster ? status.roster().cluster() : 0);
  }

  private static List<MemberInfo> describe(Roster roster) {
    Map<NodeId, Holdings> holdings = Holdings.of(roster);
    List<MemberInfo> members = new ArrayList<>();
    for (Member member : roster.members()) {
      Holdings held = requireNonNull(holdings.get(member.id()));
      members.add(
          new MemberInfo(
              member.id(),
              member.address(),
              member.isUp(),
              member.draining(),
              held.owned(),
              held.kept(),
              held.copying()));
    }
    return members;
  }

  static Response status(NodeStatus status) {
    Runtime runtime = Runtime.getRuntime();
    return new Response.Status(
        new NodeInfo(
            status.node(),
            status.ready(),
            status.version(),
            status.roster().number(),
            describe(status.roster()),
            ProcessHandle.current().pid(),
            runtime.availableProcessors(),
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos(),
            runtime.totalMemory() - runtime.freeMemory(),
            runtime.maxMemory()));
  }

  /** Only what any client needs in order to choose among the nodes. */
  static Response members(NodeStatus status) {
    List<MemberInfo> members =
        describe(status.roster()).stream()
            .map(member ->
                new MemberInfo(
                    member.node(),
                    member.address(),
                    member.up(),
                    member.draining(),
                    member.owned(),
                    0,
                    0))
            .toList();
    return new Response.Status(
        new NodeInfo(
            status.node(),
            status.ready(),
            status.version(),
            status.roster().number(),
            members,
            0,
            0,
            0,
            0,
            0));
  }
}
