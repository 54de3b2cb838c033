package dev.dunlin.serve.system;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.api.Activity;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Power;
import dev.dunlin.serve.login.Principal;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * The SQL sessions of the whole cluster, for {@code pg_stat_activity} and {@code
 * pg_cancel_backend}.
 */
public record Backends(
    Principal principal, Function<OptionalLong, Map<NodeId, List<Activity>>> ask) {
  void fill(CatalogRows rows) {
    ask.apply(OptionalLong.empty())
        .forEach((node, sessions) -> sessions.forEach(session -> add(node, session, rows)));
  }

  /** Says whether there is such a session. */
  boolean cancel(long processId) {
    List<Activity> meant =
        ask.apply(OptionalLong.empty()).values().stream()
            .flatMap(List::stream)
            .filter(session -> session.processId() == processId)
            .toList();
    if (!meant.stream().allMatch(this::controls)) {
      throw Permissions.denied("to cancel another user's statement");
    }
    return !meant.isEmpty()
        && ask.apply(OptionalLong.of(processId)).values().stream()
            .anyMatch(found -> !found.isEmpty());
  }

  private void add(NodeId node, Activity session, CatalogRows rows) {
    rows.add()
        .set("datname", session.database())
        .set("pid", session.processId())
        .set("usename", session.user())
        .set("application_name", session.application())
        .set("backend_type", "client backend")
        .set("node_id", node.number());
    if (controls(session)) {
      rows.setTime("backend_start", session.startMicros())
          .setTime("query_start", session.queryStartMicros())
          .set("state", session.state())
          .set("query", session.query());
    } else {
      rows.set("query", "<insufficient privilege>");
    }
  }

  private boolean controls(Activity session) {
    return session.userId() == principal.id() || principal.user().has(Power.SUPERUSER);
  }
}
