package dev.dunlin.sim.fault;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Member;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.NodeProcess;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The person who drains and removes nodes, and asks again until the roster shows it. */
final class Operator {
  private static final long ASK_MICROS = 2_000_000;

  private final Cluster cluster;
  private final RandomGenerator random;
  private final Set<NodeId> leaving = new TreeSet<>();

  Operator(Cluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  boolean isBusy() {
    return members().anyMatch(member -> leaving.contains(member.id()));
  }

  /** The members, destroyed ones among them, less those that are being drained. */
  long membersStaying() {
    return members()
        .filter(member ->
            !leaving.contains(member.id()) || cluster.machine(member.address()).isRetired())
        .count();
  }

  void drain(NodeId node) {
    leaving.add(node);
    keepAsking(node, database -> database.drain(node));
  }

  void removeAfter(long micros, NodeId node) {
    leaving.add(node);
    cluster
        .scheduler()
        .after(micros, () -> keepAsking(node, database -> database.remove(node, true)));
  }

  private void keepAsking(NodeId node, Consumer<Database> request) {
    if (cluster.rosters().newest().member(node).isEmpty()) {
      return;
    }
    askAny("to let go of " + node, request);
    cluster.scheduler().after(ASK_MICROS, () -> keepAsking(node, request));
  }

  void askAny(String what, Consumer<Database> request) {
    List<NodeProcess> running = cluster.processes();
    if (!running.isEmpty()) {
      NodeProcess asked = running.get(random.nextInt(running.size()));
      cluster.scheduler().note(() -> asked.machine() + " is asked " + what);
      request.accept(asked.database());
    }
  }

  private Stream<Member> members() {
    return cluster.rosters().newest().members().stream();
  }
}
