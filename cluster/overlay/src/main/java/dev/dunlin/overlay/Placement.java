package dev.dunlin.overlay;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.NodeId;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes each roster from the one before. It edits, and never starts afresh, so a change moves only
 * what it must.
 */
public final class Placement {
  /**
   * The lost members may have gone on for a while. Their rosters must not outrank the salvaged one.
   */
  private static final long SALVAGE_JUMP = 1_000_000;

  /** The others must take a slow member's shards, so only one in this many is marked, or one. */
  private static final int MEMBERS_FOR_EACH_SLOW = 8;

  /** Where most members are guests. Each mark there leaves a shard with one spare. */
  private static final int MEMBERS_FOR_EACH_SLOW_OWNER = 16;

  /** A wide log commits on so many keepers, of twice as many less one. */
  public static final int LOG_QUORUM = 4;

  private static final int LOG_QUORUM_MAX = 8;

  private Placement() {}

  /**
   * The next roster, still with the old {@link Terms}. Empty if nothing would change and no renewal
   * is asked for.
   */
  public static Optional<Roster> next(Roster roster, Facts facts) {
    return next(roster, facts, LOG_QUORUM);
  }

  /** The same with another {@link #LOG_QUORUM}. With 3, every log is narrow. */
  public static Optional<Roster> next(Roster roster, Facts facts, int logQuorum) {
    check(
        logQuorum <= LOG_QUORUM_MAX, "a log's quorum of %d is over %d", logQuorum, LOG_QUORUM_MAX);
    Draft draft = new Draft(roster);
    // An owner reports only once its log is open. That is about the keepers before any edit.
    draft.groups.stream()
        .filter(group ->
            group.active && facts.complete().contains(new Facts.Replica(group.id(), group.owner())))
        .forEach(group -> group.witnesses.noteOpened());
    if (draft.histories.isPending()) {
      facts.commonEpoch().ifPresent(epoch -> draft.histories = draft.histories.forkAfter(epoch));
    }
    Set<NodeId> interrupted = updateMembers(draft, facts);
    draft.limitZones();
    draft.weigh(Splits.shardCountWanted(draft));
    new Repair(draft, facts, interrupted).run();
    if (draft.isActive()) {
      Splits.finish(draft, facts.warm(), interrupted);
      Splits.begin(draft, new Balance(draft, facts.warm(), interrupted).run());
      Standbys.arrange(draft);
    }
    new Witnessing(draft, logQuorum).run();
    // A keeper that has no disk left is let go even if it is a veteran that is needed.
    draft.groups.stream()
        .filter(group -> group.witnesses.veteransNeeded() > 0)
        .forEach(group -> group.active &= group.build().canRecoverFrom(draft::isUp));
    for (Member member : List.copyOf(draft.members.values())) {
      if (member.draining()
          && draft.groups.stream().noneMatch(group -> group.isHeldBy(member.id()))) {
        draft.members.remove(member.id());
      }
    }
    return facts.renew() || !draft.build(roster.number()).equals(roster)
        ? Optional.of(draft.build(roster.number() + 1))
        : Optional.empty();
  }

  /**
   * The operator's way back, when all members but the survivors are gone for good.
   *
   * @param force go on with replicas that are not known to have all of their shard
   * @throws IllegalArgumentException if no survivor holds some shard, or all of it
   */
  public static Roster salvage(Roster roster, boolean force, NodeId... survivors) {
    Draft draft = new Draft(roster);
    draft.members.keySet().retainAll(List.of(survivors));
    draft.members.replaceAll(
        (id, member) -> new Member(id, member.address(), member.machine(), member.zone()));
    for (Draft.Group group : draft.groups) {
      // A former lacks what was saved after it left.
      if (group.nodes.stream().noneMatch(draft.members::containsKey)) {
        throw new IllegalArgumentException(
            "no survivor is a replica of shard " + group.id().number());
      }
      Shard shard = group.build();
      boolean isWhole = shard.isWholeOn(draft.members::containsKey);
      if (!isWhole && !force && shard.complete().stream().anyMatch(draft.members::containsKey)) {
        throw new IllegalArgumentException(
            "the survivors may lack the last writes of shard %d: those were saved on one of its replicas and some of its other keepers, and too few of these survive. Recover the folders of its replicas or of more keepers, or use --force to give up whatever they lack"
                .formatted(group.id().number()));
      }
      if (!isWhole && !force) {
        throw new IllegalArgumentException(
            "no survivor has a complete copy of shard %d: its replicas among them were still copying, or had just restarted. Recover the folder of another replica, or use --force to give up whatever they lack"
                .formatted(group.id().number()));
      }
      group.nodes.retainAll(draft.members.keySet());
      group.formers.retainAll(draft.members.keySet());
      group.witnesses.forget(
          shard.logHolders().stream().filter(node -> !draft.members.containsKey(node)).toList());
      group.witnesses.veterans.clear();
      group.witnesses.noteChange();
      group.complete.clear();
      group.successor = null;
      group.active = false;
    }
    long number = roster.number() + SALVAGE_JUMP;
    draft.histories = draft.histories.beginIn(number);
    draft.resting = List.of();
    return Terms.assign(roster, draft.build(number), List.of())
        .with(new Descent(number, List.of()));
  }

  /** Returns the members whose process has ended, whether or not another has taken its place. */
  private static Set<NodeId> updateMembers(Draft draft, Facts facts) {
    Set<NodeId> interrupted = new HashSet<>(facts.down());
    Set<NodeId> slow = slowMembers(draft, facts);
    Set<NodeId> drained = newlyDrained(draft, facts);
    draft.members.replaceAll((id, member) ->
        new Member(
            id,
            member.address(),
            member.machine(),
            member.zone(),
            facts.down().contains(id) ? Member.DOWN : member.process(),
            member.draining() || drained.contains(id),
            !facts.down().contains(id) && (member.stopping() || facts.stop().contains(id)),
            slow.contains(id),
            !facts.down().contains(id) && facts.spent().getOrDefault(id, member.spent()),
            member.lastProcess()));
    for (Facts.Started started : facts.started()) {
      Optional<Member> known =
          draft.members.values().stream()
              .filter(member -> member.address().equals(started.address()))
              .findFirst();
      NodeId id = known.map(Member::id).orElseGet(() -> new NodeId(draft.nextNodeNumber++));
      if (known.isEmpty() || known.get().process() != started.process()) {
        interrupted.add(id);
      }
      draft.members.put(
          id,
          new Member(
              id,
              started.address(),
              started.machine(),
              started.zone(),
              started.process(),
              known.map(Member::draining).orElse(false),
              false));
    }
    for (NodeId id : new TreeSet<>(facts.remove().keySet())) {
      boolean isLastReplica =
          draft.groups.stream().anyMatch(group -> group.nodes.equals(List.of(id)));
      // Judged here, since replicas may have failed after the operator asked.
      boolean isAwaited =
          draft.groups.stream()
              .filter(group -> group.isHeldBy(id))
              .map(Draft.Group::build)
              .anyMatch(shard ->
                  shard
                      .awaitedBeside(node -> !node.equals(id) && !interrupted.contains(node))
                      .contains(id));
      boolean mayGo = !isLastReplica && (!isAwaited || facts.remove().getOrDefault(id, false));
      if (draft.members.containsKey(id) && !draft.isUp(id) && mayGo) {
        draft.members.remove(id);
        interrupted.add(id);
        if (isAwaited) {
          draft.beginHistory();
        }
        draft.groups.forEach(group -> {
          if (group.nodes.remove(id)) {
            group.witnesses.noteChange();
          }
          group.formers.remove(id);
          group.witnesses.forget(List.of(id));
          if (group.owner().equals(group.successor)) {
            group.successor = null;
          }
        });
      }
    }
    return interrupted;
  }

  /** Requests race, and each was checked alone. A drain that leaves too few would never end. */
  private static Set<NodeId> newlyDrained(Draft draft, Facts facts) {
    Set<NodeId> staying =
        draft.members.values().stream()
            .filter(member -> member.isUp() && !member.draining())
            .map(Member::id)
            .collect(Collectors.toCollection(HashSet::new));
    Set<NodeId> drained = new HashSet<>();
    for (NodeId id : new TreeSet<>(facts.drain())) {
      if (staying.size() - (staying.contains(id) ? 1 : 0) >= Founding.GROUP_SIZE) {
        staying.remove(id);
        drained.add(id);
      }
    }
    return drained;
  }

  /**
   * Those that are marked already come first. While a node stops, the others are all needed.
   *
   * <p>Among guests, marks that have long done their work must not keep a lagging owner waiting
   * until it stops all checkpoints. So one owner at a time comes before those.
   */
  private static Set<NodeId> slowMembers(Draft draft, Facts facts) {
    boolean isOneStopping = draft.members.values().stream().anyMatch(Member::stopping);
    List<Member> asking =
        draft.members.values().stream()
            .filter(member -> !facts.down().contains(member.id()))
            .filter(member -> member.slow() || !isOneStopping)
            .filter(member -> facts.slow().getOrDefault(member.id(), member.slow()))
            .sorted(Comparator.comparing(member -> !member.slow()))
            .toList();
    Set<NodeId> owners = draft.groups.stream().map(Draft.Group::owner).collect(Collectors.toSet());
    Stream<Member> nextToMove =
        asking.stream()
            .filter(member -> draft.hasGuests() && owners.contains(member.id()))
            .limit(1);
    return Stream.concat(nextToMove, asking.stream())
        .distinct()
        .limit(
            Math.max(
                1,
                draft.members.size()
                    / (draft.hasGuests() ? MEMBERS_FOR_EACH_SLOW_OWNER : MEMBERS_FOR_EACH_SLOW)))
        .map(Member::id)
        .collect(Collectors.toSet());
  }
}
