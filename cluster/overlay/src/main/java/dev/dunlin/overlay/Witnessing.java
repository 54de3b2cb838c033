package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives each active shard its {@link Witnesses}, and widens or narrows its log. It runs once the
 * replicas have been placed.
 *
 * <p>A log is wide where there are {@linkplain Roster#hasGuests guests}, two members more than
 * keepers, and a machine for each keeper. With fewer machines, the loss of two could take too many
 * veterans. If there is only one machine, its nodes stand in for machines.
 *
 * <p>No choice here can lose a record, since {@link Shard#canRecoverFrom} judges every recovery.
 * But a new keeper is no veteran, so a step that can wait is taken only with veterans to spare.
 */
final class Witnessing {
  /** Members beyond one shard's keepers, so that two failed ones can be replaced. */
  private static final int SPARE_MEMBERS = 2;

  /** To own a shard counts as keeping so many more logs. */
  private static final int OWNER_LOAD = 3;

  /** Each move begins a term, so a witness is not moved for a smaller gain in load. */
  private static final int LOAD_GAIN_MIN = 2;

  /** What speaks against a node as one shard's witness, the least first. */
  private enum Flaw {
    /** None, and it is the second keeper in a replica's zone, which every commit must reach. */
    BACKS_A_REPLICA,
    NONE,
    CROWDS_A_ZONE,
    /** Only of a newcomer. No commit waits for a slow witness, and a move begins a term. */
    SLOW,
    SHARES_A_MACHINE,
    DRAINING
  }

  private record Choice(NodeId node, Flaw flaw, int load) {
    static final Comparator<Choice> BEST_FIRST =
        Comparator.comparing(Choice::flaw).thenComparingInt(Choice::load);
  }

  private final Draft draft;
  private final int keeperCount;
  private final boolean hasOneMachine;

  /** 0 if the logs are to be narrow. */
  private final int quorumWanted;

  private final Map<String, Integer> zoneLimits = new HashMap<>();
  private final Map<NodeId, Integer> loads = new HashMap<>();
  private final Map<NodeId, Integer> owned = new HashMap<>();
  private final NavigableSet<NodeId> takersByLoad =
      new TreeSet<>(Comparator.comparingInt(this::loadOf).thenComparing(node -> node));

  Witnessing(Draft draft, int quorum) {
    this.draft = draft;
    keeperCount = 2 * quorum - 1;
    List<Member> staying =
        draft.members.values().stream().filter(member -> !member.draining()).toList();
    long machineCount = staying.stream().map(Member::machine).distinct().count();
    hasOneMachine = machineCount == 1;
    quorumWanted =
        quorum > Founding.GROUP_SIZE
                && draft.hasGuests()
                && staying.size() >= keeperCount + SPARE_MEMBERS
                && (hasOneMachine || machineCount >= keeperCount)
            ? quorum
            : 0;
    staying.stream()
        .collect(Collectors.groupingBy(Member::zone, Collectors.counting()))
        .forEach((zone, size) -> {
          int share = (int) Math.ceilDiv(size * keeperCount, staying.size());
          // A cluster goes on without a zone of under half its members, and so must each log.
          zoneLimits.put(zone, 2 * size < staying.size() ? Math.min(share, quorum - 1) : share);
        });
    for (Draft.Group group : draft.groups) {
      group.keepers().forEach(node -> loads.merge(node, 1, Integer::sum));
      loads.merge(group.owner(), OWNER_LOAD, Integer::sum);
      owned.merge(group.owner(), 1, Integer::sum);
    }
    takersByLoad.addAll(draft.takers());
  }

  void run() {
    List<Draft.Group> active = draft.groups.stream().filter(group -> group.active).toList();
    for (Draft.Group group : active) {
      // Without a quorum to want, witnesses are of use only until the wide terms are fenced.
      boolean areOfUse = quorumWanted > 0 || group.witnesses.veteransNeeded() > 0;
      for (NodeId witness : List.copyOf(group.witnesses.nodes)) {
        if (!areOfUse || !draft.canFollow(witness)) {
          unseat(group, witness);
        }
      }
      if (quorumWanted > 0) {
        fill(group);
      }
      chooseQuorum(group);
    }
    if (quorumWanted > 0 && draft.isActive()) {
      active.stream().filter(Draft.Group::hasSettledOwner).forEach(this::improve);
    }
  }

  /** More keepers need more veterans, so a wide log grows no further than it has them. */
  private void fill(Draft.Group group) {
    WitnessDraft witnesses = group.witnesses;
    while (group.keepers().size() < keeperCount
        && WitnessDraft.veteransNeededWith(witnesses.nodes.size() + 1, witnesses.quorum())
            <= Math.max(witnesses.veteransNeeded(), group.veteranCount())) {
      Optional<Choice> newcomer = bestNewcomer(group, null);
      if (newcomer.isEmpty()) {
        return;
      }
      seat(group, newcomer.get().node());
    }
  }

  /**
   * A log widens only once it could lose any two keepers and still recover. It narrows if a quorum
   * would be all of its keepers, since three of three then wait less.
   */
  private void chooseQuorum(Draft.Group group) {
    WitnessDraft witnesses = group.witnesses;
    if (quorumWanted == 0 || group.keepers().size() <= Math.max(quorumWanted, witnesses.quorum())) {
      if (witnesses.quorum() > 0) {
        witnesses.setQuorum(0);
      }
    } else if (witnesses.quorum() != quorumWanted
        && group.hasSettledOwner()
        && group.veteranCount()
            >= WitnessDraft.veteransNeededWith(witnesses.nodes.size(), quorumWanted)
                + SPARE_MEMBERS) {
      witnesses.setQuorum(quorumWanted);
    }
  }

  /** Replaces one witness, if another node would be much better. */
  private void improve(Draft.Group group) {
    List<Choice> worstFirst =
        group.witnesses.nodes.stream()
            .filter(group::canSpareKeeper)
            .map(node ->
                new Choice(node, flawOf(node, group, matesOf(group, node)), loadOf(node) - 1))
            .sorted(Choice.BEST_FIRST.reversed())
            .toList();
    for (Choice witness : worstFirst) {
      boolean isSurplus = group.keepers().size() > keeperCount;
      Optional<Choice> newcomer =
          bestNewcomer(group, witness.node())
              .filter(other -> !isSurplus && isWorthMoving(witness, other));
      if (newcomer.isPresent() || isSurplus || witness.flaw() == Flaw.DRAINING) {
        unseat(group, witness.node());
        newcomer.ifPresent(other -> seat(group, other.node()));
        chooseQuorum(group);
        return;
      }
    }
  }

  /** A change of owners alone moves no witness, or each would bring several more rosters. */
  private boolean isWorthMoving(Choice witness, Choice other) {
    return other.flaw() == witness.flaw()
        ? other.load() + LOAD_GAIN_MIN <= witness.load()
            && logCountOf(other) + LOAD_GAIN_MIN <= logCountOf(witness)
        : other.flaw().compareTo(witness.flaw()) < 0;
  }

  private int logCountOf(Choice choice) {
    return choice.load() - OWNER_LOAD * owned.getOrDefault(choice.node(), 0);
  }

  private Optional<Choice> bestNewcomer(Draft.Group group, @Nullable NodeId leaving) {
    List<NodeId> keepers = group.keepers();
    List<Member> mates = matesOf(group, leaving);
    Flaw leastFlaw =
        group.nodes.stream().anyMatch(replica -> needsBacking(zoneOf(replica), group, mates))
            ? Flaw.BACKS_A_REPLICA
            : Flaw.NONE;
    Choice best = null;
    for (NodeId node : takersByLoad) {
      Flaw flaw = flawOf(node, group, mates);
      if (!keepers.contains(node)
          && flaw.compareTo(best == null ? Flaw.SHARES_A_MACHINE : best.flaw()) < 0) {
        best = new Choice(node, flaw, loadOf(node));
        if (flaw == leastFlaw) {
          break;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** {@code mates} are the shard's other keepers. */
  private Flaw flawOf(NodeId node, Draft.Group group, List<Member> mates) {
    Member member = draft.member(node);
    if (member.draining()) {
      return Flaw.DRAINING;
    } else if (!hasOneMachine
        && mates.stream().anyMatch(mate -> mate.machine().equals(member.machine()))) {
      return Flaw.SHARES_A_MACHINE;
    } else if (member.slow() && !group.witnesses.nodes.contains(node)) {
      return Flaw.SLOW;
    } else if (needsBacking(member.zone(), group, mates)) {
      return Flaw.BACKS_A_REPLICA;
    }
    return countIn(member.zone(), mates) < zoneLimits.getOrDefault(member.zone(), 0)
        ? Flaw.NONE
        : Flaw.CROWDS_A_ZONE;
  }

  private boolean needsBacking(String zone, Draft.Group group, List<Member> mates) {
    return countIn(zone, mates) == 1
        && group.nodes.stream().anyMatch(replica -> zoneOf(replica).equals(zone));
  }

  private static long countIn(String zone, List<Member> members) {
    return members.stream().filter(member -> member.zone().equals(zone)).count();
  }

  private List<Member> matesOf(Draft.Group group, @Nullable NodeId leaving) {
    return group.keepers().stream()
        .filter(node -> !node.equals(leaving))
        .map(draft::member)
        .toList();
  }

  private String zoneOf(NodeId node) {
    return draft.member(node).zone();
  }

  private void seat(Draft.Group group, NodeId node) {
    group.witnesses.seat(node);
    addLoad(node, 1);
  }

  private void unseat(Draft.Group group, NodeId node) {
    group.witnesses.noteLeft(node);
    addLoad(node, -1);
  }

  private void addLoad(NodeId node, int change) {
    boolean isTaker = takersByLoad.remove(node);
    loads.merge(node, change, Integer::sum);
    if (isTaker) {
      takersByLoad.add(node);
    }
  }

  private int loadOf(NodeId node) {
    return loads.getOrDefault(node, 0);
  }
}
