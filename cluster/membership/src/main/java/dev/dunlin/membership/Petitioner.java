package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.overlay.Member;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says what this node wants of the next roster to the first few candidates, and again until there
 * is one. If none of them acts or answers, it tries others, in the same order as everyone else.
 */
final class Petitioner {
  private static final long REPEAT_MILLIS = 250;
  private static final long UNHEARD_MILLIS = 600;
  private static final long NEXT_CANDIDATES_MILLIS = 1_500;

  /**
   * An operator's request.
   *
   * @param process the member's when that was asked. A later one is safe from the request
   */
  private record Removal(long process, boolean force, long untilMillis) {}

  private final Self self;
  private final Watch watch;
  private final Comeback comeback = new Comeback();

  /** Whom to drain, and until when to ask. */
  private final Map<NodeId, Long> drain = new TreeMap<>();

  private final Map<NodeId, Removal> remove = new TreeMap<>();

  private List<ShardId> complete = List.of();
  private List<ShardId> warm = List.of();
  private OptionalLong commonEpoch = OptionalLong.empty();
  private Fitness health = Fitness.WELL;
  private boolean isTrailing;
  private boolean stopping;
  private boolean slow;
  private int raiseTo;
  private long raiseUntilMillis = Self.LONG_AGO;
  private long sequence;
  private @Nullable ChangeRequest sent;
  private long sentMillis;
  private long heardMillis;

  Petitioner(Self self, Watch watch) {
    this.self = self;
    this.watch = watch;
  }

  void adopt(View view) {
    comeback.adopt(
        view, watch.hadLastingStalls(), health == Fitness.FULL || health == Fitness.SPENT);
    report(List.of(), List.of());
    commonEpoch = OptionalLong.empty();
    sent = null;
  }

  void report(List<ShardId> nowComplete, List<ShardId> nowWarm) {
    complete = List.copyOf(nowComplete);
    warm = List.copyOf(nowWarm);
  }

  void reportCommonEpoch(long epoch) {
    commonEpoch = OptionalLong.of(epoch);
  }

  void setFitness(Fitness now) {
    health = now;
  }

  /** Says whether that is news. */
  boolean setTrailing(boolean now) {
    boolean isNews = isTrailing != now;
    isTrailing = now;
    return isNews;
  }

  void setSlow(boolean isSlow) {
    slow = isSlow;
  }

  void stop() {
    stopping = true;
  }

  void drain(NodeId node, long untilMillis) {
    drain.put(node, untilMillis);
  }

  void remove(Member member, boolean force, long untilMillis) {
    remove.put(member.id(), new Removal(member.process(), force, untilMillis));
  }

  void raise(int level, long untilMillis) {
    raiseTo = level;
    raiseUntilMillis = untilMillis;
  }

  void noted() {
    heardMillis = self.now();
  }

  ChangeRequest next(View view, boolean needsSuccessor) {
    return current(view, needsSuccessor).numbered(++sequence);
  }

  void advance(View view, boolean needsSuccessor) {
    ChangeRequest changeRequest = current(view, needsSuccessor);
    long now = self.now();
    if (sent == null) {
      if (changeRequest.isEmpty()) {
        return;
      }
      heardMillis = now;
    } else if (changeRequest.equals(sent) && now - sentMillis < REPEAT_MILLIS) {
      return;
    }
    // An empty change request goes once, to withdraw the last.
    sent = changeRequest.isEmpty() ? null : changeRequest;
    sentMillis = now;
    view.voteRouter.send(
        audience(view, now - heardMillis), new Message.Plea(changeRequest.numbered(++sequence)));
  }

  private Set<String> audience(View view, long unheardMillis) {
    Set<String> audience = new LinkedHashSet<>();
    view.candidates.stream()
        .map(Member::address)
        .filter(address -> !watch.hasFailed(address))
        .limit(View.CANDIDATES_ASKED)
        .forEach(audience::add);
    if (unheardMillis >= UNHEARD_MILLIS) {
      long first =
          View.CANDIDATES_ASKED * (1 + (unheardMillis - UNHEARD_MILLIS) / NEXT_CANDIDATES_MILLIS);
      for (long rank = first; rank < first + View.CANDIDATES_ASKED; rank++) {
        audience.add(view.candidates.get((int) (rank % view.candidates.size())).address());
      }
    }
    return audience;
  }

  private ChangeRequest current(View view, boolean needsSuccessor) {
    Fitness fitness = health == Fitness.WELL && isTrailing ? Fitness.TRAILING : health;
    drain.keySet().removeIf(node -> view.member(node).map(Member::draining).orElse(true));
    drain.values().removeIf(untilMillis -> self.now() >= untilMillis);
    remove
        .entrySet()
        .removeIf(asked ->
            view.member(asked.getKey())
                .map(now -> now.isUp() && now.process() != asked.getValue().process())
                .orElse(true));
    remove.values().removeIf(asked -> self.now() >= asked.untilMillis());
    // A bare majority can vote nobody out. But an unfit node would only be voted out again, so it
    // stays away while it sees for itself that all of them run.
    boolean isNeeded =
        !view.isActive
            || (view.up.size() <= view.majority()
                && (fitness == Fitness.WELL || !watch.reachesAll(view.up)));
    boolean wantsSeat =
        view.seat.isEmpty()
            && !stopping
            && (fitness == Fitness.WELL || isNeeded)
            && comeback.isDue(self.now(), watch.reachesAll(), isNeeded);
    List<NodeId> lost = watch.lost();
    return new ChangeRequest(
        self.process(),
        0,
        wantsSeat
            ? Optional.of(
                new ChangeRequest.Seat(
                    self.origin().machine(), self.origin().zone(), self.origin().release()))
            : Optional.empty(),
        fitness,
        stopping && view.seat.filter(seat -> !seat.stopping()).isPresent(),
        view.seat.filter(seat -> seat.slow() != slow).isPresent(),
        needsSuccessor
            || !lost.isEmpty()
            || view.seat.filter(seat -> seat.spent() != (fitness == Fitness.SPENT)).isPresent(),
        lost,
        watch.complaints(),
        complete,
        warm,
        commonEpoch,
        List.copyOf(drain.keySet()),
        remove.entrySet().stream()
            .map(asked -> new ChangeRequest.Removal(asked.getKey(), asked.getValue().force()))
            .toList(),
        self.now() < raiseUntilMillis && raiseTo > view.roster.levels().floor() ? raiseTo : 0);
  }
}
