package dev.dunlin.sim.check;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.Underway;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Rosters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks {@link Invariant#ROSTERS_LEAVE_THE_REST_ALONE}. It judges what a roster changes from its
 * members and groups, and not from the terms that are under test.
 */
final class Continuity {
  /** A node's membership may be this many rosters ahead of what any event loop has adopted. */
  private static final int UNSEEN_ROSTERS_MAX = 3;

  private record Seen(NodeProcess process, Roster roster, Underway work) {}

  private final Cluster cluster;
  private final Consumer<String> tally;
  private final Map<Machine, Seen> last = new HashMap<>();

  Continuity(Cluster cluster, Consumer<String> tally) {
    this.cluster = cluster;
    this.tally = tally;
  }

  void adopted(Machine machine, Roster roster) {
    machine
        .process()
        .ifPresent(process -> {
          Seen now = new Seen(process, roster, process.underway());
          Seen before = last.put(machine, now);
          if (before != null
              && before.process().equals(process)
              && before.roster().number() + 1 == roster.number()
              && before.roster().histories().equals(roster.histories())) {
            compare(before, now);
          }
        });
  }

  private void compare(Seen before, Seen now) {
    Map<ShardId, Shard> earlier = new HashMap<>();
    before.roster().shards().forEach(shard -> earlier.put(shard.id(), shard));
    boolean keepsOwners =
        now.roster().hasGuests() || before.roster().places().equals(now.roster().places());
    boolean keepsRouting = before.roster().routing() == now.roster().routing();
    for (Shard shard : now.roster().shards()) {
      Shard old = earlier.get(shard.id());
      if (old == null || !old.active() || !shard.active()) {
        keepsOwners = false;
        continue;
      }
      keepsOwners &=
          old.owner().equals(shard.owner())
              && shard.complete().contains(shard.owner())
              && old.complete().contains(old.owner());
      if (old.hasKeepersOf(shard)
          && (old.formers().equals(shard.formers()) || shard.complete().size() == 3)
          && (old.witnesses().formers().equals(shard.witnesses().formers())
              || shard.witnesses().formers().isEmpty())
          && areUndisturbed(shard.logHolders(), old.term(), before.roster(), now.roster())) {
        String name = "shard " + shard.id().number();
        // A new routing term takes every wide log back from whichever replica leads it.
        if (shard.isLogHeldBy(now.process().database().status().node())
            && (keepsRouting || shard.witnesses().quorum() == 0)) {
          requireSame(
              "the log of " + name,
              before,
              now,
              before.work().logs().get(shard.id()),
              now.work().logs().get(shard.id()));
        }
        // A new routing term hides the states until its handshake is over.
        if (now.work().states().containsKey(shard.id())) {
          requireSame(
              "the state of " + name,
              before,
              now,
              before.work().states().get(shard.id()),
              now.work().states().get(shard.id()));
        }
      }
    }
    List<NodeId> owners = now.roster().shards().stream().map(Shard::owner).distinct().toList();
    if (keepsOwners
        && before.roster().hasGuests() == now.roster().hasGuests()
        && areUndisturbed(owners, before.roster().routing(), before.roster(), now.roster())) {
      requireSame(
          "the exchange",
          before,
          now,
          before.work().exchange().orElse(null),
          now.work().exchange().orElse(null));
    }
  }

  private void requireSame(
      String what, Seen before, Seen now, @Nullable Object was, @Nullable Object is) {
    if (was != null) {
      tally.accept("logs, states and exchanges that outlived a roster");
      Invariant.ROSTERS_LEAVE_THE_REST_ALONE.require(
          was.equals(is),
          () ->
              "%s started again on %s, from %s to %s"
                  .formatted(
                      what,
                      now.process().machine(),
                      Rosters.describe(before.roster()),
                      Rosters.describe(now.roster())));
    }
  }

  /** Whether these nodes have the same processes, and have lost no message to each other lately. */
  private boolean areUndisturbed(List<NodeId> nodes, long since, Roster before, Roster after) {
    if (!nodes.stream().allMatch(node -> processOf(before, node).equals(processOf(after, node)))) {
      return false;
    }
    List<Machine> machines = nodes.stream().map(node -> cluster.machine(after, node)).toList();
    return machines.stream()
        .noneMatch(one ->
            machines.stream()
                .anyMatch(other -> one.lostUnder(other) + UNSEEN_ROSTERS_MAX >= since));
  }

  private static Optional<Long> processOf(Roster roster, NodeId node) {
    return roster.member(node).map(Member::process);
  }
}
