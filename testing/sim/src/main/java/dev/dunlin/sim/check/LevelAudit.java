package dev.dunlin.sim.check;

import dev.dunlin.overlay.LevelRange;
import dev.dunlin.overlay.Levels;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Level;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Rosters;
import java.util.function.Consumer;

/** Holds each roster's levels against the releases that really run. */
final class LevelAudit {
  private final Cluster cluster;
  private final Consumer<String> tally;
  private long lastRoster;
  private int floor;

  LevelAudit(Cluster cluster, Consumer<String> tally) {
    this.cluster = cluster;
    this.tally = tally;
  }

  void adopted(Machine machine, Roster roster) {
    if (roster.number() > lastRoster) {
      check(roster);
    }
    machine
        .process()
        .filter(process -> process.database().status().ready())
        .map(process -> process.database().catalog().level())
        .ifPresent(level ->
            Invariant.LEVEL_ONLY_RISES_BY_ROSTER.require(
                Level.servingAt(floor).isAtLeast(level),
                () -> "%s has %s above the floor %s".formatted(machine, level, floor)));
  }

  private void check(Roster roster) {
    Levels levels = roster.levels();
    Invariant.LEVEL_ONLY_RISES_BY_ROSTER.require(
        levels.floor() >= floor, () -> "%s follows the floor %s".formatted(levels, floor));
    if (lastRoster > 0 && levels.floor() > floor) {
      tally.accept("raises of the level");
    }
    lastRoster = roster.number();
    floor = levels.floor();
    for (Member member : roster.members()) {
      if (member.isUp()) {
        LevelRange release = cluster.releaseOf(member.process());
        Invariant.NAMED_NODES_RUN_AT_THE_LEVEL.require(
            release.contains(floor) && release.newest() == levels.newestOf(member.id()),
            () ->
                "%s runs at %s under %s in %s"
                    .formatted(member.address(), release, levels, Rosters.describe(roster)));
      }
    }
  }
}
