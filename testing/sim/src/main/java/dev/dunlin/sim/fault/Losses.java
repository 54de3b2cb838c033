package dev.dunlin.sim.fault;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Drive;
import dev.dunlin.sim.world.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps the loss of data inside the promise: fewer than three holders of a log fail before it is
 * whole again, and a majority of the members keeps its disks.
 */
final class Losses {
  private record Flaw(Machine machine, Drive drive, String file) {}

  private final Cluster cluster;
  private final Operator operator;
  private final Set<Machine> harmed = new LinkedHashSet<>();

  /** A bit that flips under a running node lies unseen until its next round, longer than a run. */
  private final List<Flaw> flaws = new ArrayList<>();

  /** The holders of each shard, in all rosters since the cluster was last whole. */
  private final Map<ShardId, Set<Machine>> holders = new TreeMap<>();

  private long rosterNumber;

  Losses(Cluster cluster, Operator operator) {
    this.cluster = cluster;
    this.operator = operator;
    note(cluster.rosters().newest());
    cluster.rosters().watch((_, roster) -> note(roster));
  }

  void add(Machine machine) {
    harmed.add(machine);
  }

  void addFlaw(Machine machine, Drive drive, String file) {
    flaws.add(new Flaw(machine, drive, file));
  }

  int size() {
    return harmed.size();
  }

  /** Whether these machines' data may go too. {@code isQuiet}: no other fault is in force. */
  boolean allows(List<Machine> machines, Fault fault, boolean isQuiet) {
    Set<Machine> all = new LinkedHashSet<>(harmed);
    all.addAll(machines);
    boolean isLastStraw = isMajorityTight(all, fault == Fault.DESTROY);
    boolean othersAreFit =
        isQuiet
            && cluster.machines().stream()
                .allMatch(other -> all.contains(other) || cluster.isSeated(other));
    if (2L * all.size() >= operator.membersStaying() || (isLastStraw && !othersAreFit)) {
      return false;
    }
    flaws.forEach(flaw -> all.add(flaw.machine()));
    return mostInAGroup(all) < Founding.GROUP_SIZE;
  }

  /** A restarted node's vote counts only beside a majority of the others, and too few are left. */
  boolean isMajorityTight() {
    return isMajorityTight(harmed, false);
  }

  private boolean isMajorityTight(Set<Machine> all, boolean oneIsGone) {
    return (oneIsGone || all.stream().anyMatch(Machine::isRetired))
        && all.size() >= operator.membersStaying() / 2;
  }

  private long mostInAGroup(Set<Machine> machines) {
    return holders.values().stream()
        .mapToLong(group -> group.stream().filter(machines::contains).count())
        .max()
        .orElseThrow();
  }

  private Set<Machine> inheritedHolders(ShardId shard) {
    return new HashSet<>(
        shard.lineage().stream()
            .map(holders::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(Set.of()));
  }

  private void note(Roster roster) {
    if (roster.number() <= rosterNumber) {
      return;
    }
    rosterNumber = roster.number();
    if (cluster.rosters().isWhole()
        && harmed.stream()
            .allMatch(machine ->
                cluster.isSeated(machine) || roster.memberAt(machine.address()).isEmpty())) {
      harmed.clear();

      holders.clear();
      flaws.removeIf(flaw -> !flaw.drive().list().contains(flaw.file()));
    }
    for (Shard shard : roster.shards()) {
      for (NodeId node : shard.logHolders()) {
        holders
            .computeIfAbsent(shard.id(), this::inheritedHolders)
            .add(cluster.machine(roster, node));
      }
    }
  }
}
