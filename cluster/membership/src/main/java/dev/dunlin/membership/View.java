package dev.dunlin.membership;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** One roster as this process sees it. */
final class View {
  /** This many candidates hear each change request, so that one failure among them costs little. */
  static final int CANDIDATES_ASKED = 3;

  /** With fewer machines, too few would be left to judge one, so each node counts as a machine. */
  private static final int MACHINES_MIN = 4;

  final Self self;
  final Roster roster;
  final long adoptedMillis;
  final boolean isActive;

  /**
   * Whether the roster drops a voter. That may shrink the majority, but only for those who know of
   * it, so nobody acts on it or reports it. The next is decided at once, which shows that a
   * majority has stored this one.
   */
  final boolean isInterim;

  /**
   * All members, in the order in which they should propose: those that are up first. It is by hash,
   * so that the first few seldom fail together. It only saves duels, and gives nobody any right.
   */
  final List<Member> candidates;

  /** The members that are up, in that order. */
  final List<Member> up;

  /** This node, if the roster names its process. */
  final Optional<Member> seat;

  final VoteRouter voteRouter;
  final List<Member> voters;

  private final long machineCount;
  private final Map<String, Member> byAddress = new HashMap<>();
  private final Map<NodeId, Member> byId = new HashMap<>();

  View(Self self, Roster roster, boolean isInterim, Predicate<String> hasFailed) {
    this.isInterim = isInterim;
    this.self = self;
    this.roster = roster;
    adoptedMillis = self.now();
    isActive = roster.isActive();
    voters = roster.voters();
    for (Member member : roster.members()) {
      byAddress.put(member.address(), member);
      byId.put(member.id(), member);
    }
    candidates =
        roster.members().stream()
            .sorted(
                Comparator.comparing((Member member) -> !member.isUp())
                    .thenComparingLong(
                        member -> Hashing.combine(roster.cluster(), member.id().number())))
            .toList();
    up = candidates.stream().filter(Member::isUp).toList();
    machineCount = roster.members().stream().map(Member::machine).distinct().count();
    seat = memberAt(self.address()).filter(member -> member.process() == self.process());
    voteRouter = new VoteRouter(this, hasFailed);
  }

  Optional<Member> memberAt(String address) {
    return Optional.ofNullable(byAddress.get(address));
  }

  Optional<Member> member(NodeId id) {
    return Optional.ofNullable(byId.get(id));
  }

  /** What a member fails together with. */
  String machineOf(NodeId id) {
    return member(id)
        .map(machineCount >= MACHINES_MIN ? Member::machine : Member::address)
        .orElseThrow();
  }

  long machineCount() {
    return machineCount >= MACHINES_MIN ? machineCount : roster.members().size();
  }

  boolean isUp(NodeId id) {
    return member(id).filter(Member::isUp).isPresent();
  }

  /** Whether the roster lets this process of that address act. */
  boolean names(String address, long process) {
    return memberAt(address).filter(member -> member.process() == process).isPresent();
  }

  boolean isVoter(String address) {
    return memberAt(address).filter(member -> !roster.resting().contains(member.id())).isPresent();
  }

  int majority() {
    return voters.size() / 2 + 1;
  }

  /** Whether enough members are up to witness a join: see {@link Quorum#witnesses}. */
  boolean mayGrow() {
    return voters.size() != Founding.GROUP_SIZE || up.size() == Founding.GROUP_SIZE;
  }

  void send(String address, Message.OfRoster message) {
    voteRouter.send(List.of(address), message);
  }

  void sendDirectly(String address, Message message) {
    self.post().accept(address, Letter.under(roster, message));
  }

  void sendToAll(Message.OfRoster message) {
    voteRouter.send(roster.members().stream().map(Member::address).toList(), message);
  }
}
