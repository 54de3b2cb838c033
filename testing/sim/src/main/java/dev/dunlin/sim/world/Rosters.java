package dev.dunlin.sim.world;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.BiConsumer;

/** Every roster that any node has adopted, as nobody inside the cluster could know them. */
public final class Rosters {
  private final Scheduler scheduler;
  private final List<BiConsumer<Machine, Roster>> watchers = new ArrayList<>();
  private Roster newest;
  private long changedMicros;
  private long unsettledAtMicros;

  Rosters(Scheduler scheduler, Roster founding) {
    this.scheduler = scheduler;
    newest = founding;
  }

  void refound(Roster founding) {
    newest = founding;
  }

  public Roster newest() {
    return newest;
  }

  /** A move or a split takes a while to prepare, but another roster must still follow. */
  public long stillForMicros() {
    return newest.isRearranging() ? 0 : scheduler.nowMicros() - changedMicros;
  }

  /** {@code watcher} hears of each adoption by each node. */
  public void watch(BiConsumer<Machine, Roster> watcher) {
    watchers.add(watcher);
  }

  /**
   * Whether every shard of the newest has three complete replicas, and only veterans as witnesses.
   */
  public boolean isWhole() {
    return newest.shards().stream()
        .allMatch(shard ->
            shard.active()
                && shard.complete().size() == Founding.GROUP_SIZE
                && shard.witnesses().areSettled());
  }

  /** When a routing term last began, or a node was taken in. */
  long unsettledAtMicros() {
    return unsettledAtMicros;
  }

  private boolean hasOnlyKnownProcesses(Roster next) {
    return next.members().stream()
        .filter(Member::isUp)
        .allMatch(member ->
            newest.member(member.id()).map(Member::process).equals(Optional.of(member.process())));
  }

  void adopted(Machine machine, Roster roster) {
    if (roster.number() > newest.number()) {
      if (roster.routing() > newest.routing() || !hasOnlyKnownProcesses(roster)) {
        unsettledAtMicros = scheduler.nowMicros();
      }
      newest = roster;
      changedMicros = scheduler.nowMicros();
      scheduler.note(() -> describe(roster));
    }
    watchers.forEach(watcher -> watcher.accept(machine, roster));
  }

  /**
   * As in {@code 4:1*,2*>,0/3}: shard 4's group, * if complete, > for the successor, then formers.
   * A + marks a witness, a - a former keeper of a wide log, and {@code (4 of 7)} the quorum.
   */
  public static String describe(Roster roster) {
    StringJoiner text = new StringJoiner(" ", "ROSTER " + roster.number() + " ", "");
    for (Member member : roster.members()) {
      text.add(
          "%s=%s%s%s"
              .formatted(
                  member.address(),
                  member.id().number(),
                  member.isUp() ? "" : "(down)",
                  member.draining() ? "(draining)" : ""));
    }
    text.add("|");
    for (Shard shard : roster.shards()) {
      StringJoiner nodes =
          new StringJoiner(
              ",",
              shard.id().number() + ":",
              (shard.witnesses().quorum() == 0
                      ? ""
                      : "(%d of %d)".formatted(shard.witnesses().quorum(), shard.keepers().size()))
                  + (shard.active() ? "" : "(waits)")
                  + (shard.splitting() ? "(splitting)" : ""));
      for (NodeId node : shard.logHolders()) {
        nodes.add(
            markOf(node, shard)
                + node.number()
                + (shard.isVeteran(node) ? "*" : "")
                + (shard.successor().equals(Optional.of(node)) ? ">" : ""));
      }
      text.add(nodes.toString());
    }
    return text.toString();
  }

  private static String markOf(NodeId node, Shard shard) {
    if (shard.keepers().contains(node)) {
      return shard.group().contains(node) ? "" : "+";
    }
    return shard.formers().contains(node) ? "/" : "-";
  }
}
