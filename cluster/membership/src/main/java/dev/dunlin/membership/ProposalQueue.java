package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Descent;
import dev.dunlin.overlay.Facts;
import dev.dunlin.overlay.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A candidate's change requests under one roster. It says when to propose, and what. */
final class ProposalQueue {
  /**
   * Change requests are repeated while they stand, so one that is this old was withdrawn or is
   * stale.
   */
  private static final long PETITION_MILLIS = 700;

  private static final long RANK_MILLIS = 150;

  /** The longest that a verdict waits for those that seem about to follow it. */
  private static final long SETTLE_MILLIS = 300;

  private static final long RENEWAL_GAP_MILLIS = 200;

  /** Each roster ends the reports made under the last, so they need time to be made and to come. */
  private static final long ROUTINE_GAP_MILLIS = 500;

  private static final long GATHER_MILLIS = 150;
  private static final long REST_MILLIS_MAX = 8_000;

  /** A change that has been wanted for this long was probably held up by a partition. */
  private static final long HELD_UP_MILLIS = 1_200;

  private record Filed(ChangeRequest changeRequest, long millis) {}

  private record Case(Facts facts, List<NodeId> ailing, Optional<NodeId> toRest) {}

  private final View view;
  private final Drafter drafter;

  private final boolean isAmongFirst;

  private final int slowdown;

  private final Map<String, Filed> filed = new TreeMap<>();
  private @Nullable Case judged;
  private long wantedMillis = Self.NEVER;
  private long pressedMillis = Self.NEVER;
  private long servingMillis;

  ProposalQueue(View view, Drafter drafter) {
    this.view = view;
    this.drafter = drafter;

    slowdown = TimeoutScale.slowdown(view.roster.members().size());
    servingMillis = view.adoptedMillis;
    isAmongFirst = rank(List.of()) < View.CANDIDATES_ASKED;
  }

  void file(String address, ChangeRequest changeRequest) {
    Filed old = filed.get(address);
    if (old == null
        || old.changeRequest().process() != changeRequest.process()
        || old.changeRequest().sequence() < changeRequest.sequence()) {
      filed.put(address, new Filed(changeRequest, view.self.now()));
    }
  }

  void stillRecovering() {
    servingMillis = view.self.now();
  }

  /** The members that an operator is removing by force. */
  Set<NodeId> givenUp() {
    return filed.values().stream()
        .flatMap(entry -> entry.changeRequest().remove().stream())
        .filter(ChangeRequest.Removal::force)
        .map(ChangeRequest.Removal::node)
        .collect(Collectors.toSet());
  }

  boolean wantsChange() {
    return wantedMillis != Self.NEVER;
  }

  /** Whether it is time for this node to propose. */
  boolean review() {
    // The first candidates also look for the changes that nobody asks for, such as balancing.
    if (filed.isEmpty() && !isAmongFirst) {
      judged = null;
      wantedMillis = Self.NEVER;
      pressedMillis = Self.NEVER;
      return false;
    }
    long now = view.self.now();
    Evidence evidence = evidence();
    boolean isPressed = evidence.isUrgent() || evidence.needsRenewal();
    pressedMillis = isPressed ? Math.min(pressedMillis, now) : Self.NEVER;
    // Placing is costly, so it is not done again for each report that comes while they gather.
    if (!wantsChange() || now >= dueMillis(evidence)) {
      Case current =
          new Case(evidence.facts(List.of()), evidence.ailing(), drafter.toRest(view.roster));
      if (!current.equals(judged)) {
        judged = current;
        // A failure changes the roster for certain, and each further accuser changes the case.
        boolean changes =
            !current.facts().down().isEmpty()
                || drafter.draft(view.roster, evidence, List.of()).isPresent();
        wantedMillis = changes ? Math.min(wantedMillis, now) : Self.NEVER;
      }
    }
    return wantsChange() && now >= dueMillis(evidence);
  }

  /** How long to go on listening once there is a quorum. */
  long secondThoughtsMillis() {
    Verdict verdict = evidence().verdict;
    // When a partition heals, everyone still accuses everyone for a moment. And to choose an end
    // of a link, it helps to know which ends answer.
    boolean wasHeldUp = view.self.now() - pressedMillis > HELD_UP_MILLIS;
    if (wasHeldUp && !verdict.down().isEmpty()) {
      return PETITION_MILLIS;
    }
    return verdict.isContested() ? SETTLE_MILLIS : 0;
  }

  /** Whether a roster that is drafted now names a majority of the voters anew. */
  boolean seatsMajority() {
    return evidence().returnedCount() >= view.majority();
  }

  boolean hasNewcomers() {
    return view.mayGrow() && filed.keySet().stream().anyMatch(from -> !view.isVoter(from));
  }

  Optional<Amendment> draft(Predicate<String> isAbsent, boolean mayGrow, Descent descent) {
    List<NodeId> absent =
        view.up.stream().filter(member -> isAbsent.test(member.address())).map(Member::id).toList();
    return drafter
        .draft(view.roster, evidence(mayGrow), absent)
        .map(next -> Amendment.between(view.roster, next.with(descent)));
  }

  /** Why an amendment marks members down, as far as this desk knows. */
  List<String> grounds(Amendment amendment) {
    Evidence evidence = evidence();
    return amendment.changed().members().stream()
        .filter(member -> !member.isUp() && view.isUp(member.id()))
        .limit(Bulletin.CHANGES_SHOWN)
        .map(member -> member.address() + " is voted out: " + evidence.against(member))
        .toList();
  }

  private long dueMillis(Evidence evidence) {
    long due =
        Math.max(
            wantedMillis + GATHER_MILLIS,
            evidence.relievesSlowOwner()
                ? view.adoptedMillis + ROUTINE_GAP_MILLIS
                : restedMillis());
    if (pressedMillis != Self.NEVER) {
      due = pressedMillis + (evidence.verdict.isUnsettled() ? SETTLE_MILLIS : 0);
      if (!evidence.isUrgent()) {
        due = Math.max(due, view.adoptedMillis + RENEWAL_GAP_MILLIS);
      }
    }
    return due + RANK_MILLIS * (rank(evidence.verdict.down()) % View.CANDIDATES_ASKED);
  }

  /**
   * A roster starts a recovery anew. A large cluster may be long about one, so what can wait does
   * so until it serves, and then for as long again.
   */
  private long restedMillis() {
    long restMillis =
        slowdown == 1 ? 0 : Math.min(REST_MILLIS_MAX, 2 * (servingMillis - view.adoptedMillis));
    return view.adoptedMillis + Math.max(ROUTINE_GAP_MILLIS * slowdown, restMillis);
  }

  private long rank(List<NodeId> failed) {
    return view.candidates.stream()
        .takeWhile(member -> !member.address().equals(view.self.address()))
        .filter(member -> !failed.contains(member.id()))
        .count();
  }

  private Evidence evidence() {
    return evidence(true);
  }

  private Evidence evidence(boolean mayGrow) {
    long now = view.self.now();
    if (view.roster.number() == 1) {
      // A founder that is not named counts as wiped from then on, so its wish for a seat stands.
      filed.replaceAll((_, entry) ->
          now - entry.millis() > PETITION_MILLIS
              ? new Filed(entry.changeRequest().seatOnly(), now)
              : entry);
    }
    filed.values().removeIf(entry -> now - entry.millis() > PETITION_MILLIS);
    Map<String, ChangeRequest> changeRequests = new LinkedHashMap<>();
    filed.forEach((address, entry) -> changeRequests.put(address, entry.changeRequest()));
    if (!mayGrow || !view.mayGrow()) {
      changeRequests.keySet().removeIf(address -> !view.isVoter(address));
    }
    return new Evidence(view, changeRequests);
  }
}
