package dev.dunlin.engine;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.engine.replica.epoch.Sizing;
import dev.dunlin.overlay.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows that this node can still reach a majority: it calls every voter that is up, and counts the
 * answers. One round is under way at a time, and serves all who asked before it began.
 */
final class RollCall {
  /** A message to a node that owns no shard may be lost with no new roster. */
  private static final long REPEAT_MILLIS = 250;

  /** A round costs a message on every link, so a larger cluster pauses between them. */
  private static final int PAUSES_IN_SLACK = 10;

  private final Loop eventLoop;
  private final Supplier<@Nullable Seat> seats;
  private final Set<NodeId> present = new HashSet<>();

  private long wanted;
  private long begun;
  private long answered;
  private long calledAtMillis = Long.MIN_VALUE / 2;
  private boolean isQueued;

  RollCall(Loop eventLoop, long process, Supplier<@Nullable Seat> seats) {
    this.eventLoop = eventLoop;
    this.seats = seats;
    // That is a random number, so an answer to an earlier process matches no round.
    begun = process >>> 2;
    wanted = begun;
    answered = begun;
  }

  /** Gives a test of whether a majority has answered a call that was made after this moment. */
  BooleanSupplier ask() {
    long round = begun + 1;
    wanted = round;
    queueRound();
    return () -> answered >= round;
  }

  /** Says whether the message ends a round. */
  boolean receive(Seat seat, NodeId from, WireReader in) {
    boolean isAnswer = in.readBoolean();
    long round = in.readLong();
    if (!isAnswer) {
      seat.send(from, message(seat, true, round));
      return false;
    }
    if (round != begun || answered == begun) {
      return false;
    }
    present.add(from);
    List<Member> voters = seat.roster.voters();
    if (2 * voters.stream().map(Member::id).filter(present::contains).count() <= voters.size()) {
      return false;
    }
    answered = round;
    queueRound();
    return true;
  }

  void tick() {
    Seat seat = seats.get();
    if (seat != null
        && answered < begun
        && eventLoop.nowMillis() - calledAtMillis >= REPEAT_MILLIS) {
      callAbsent(seat);
    }
    queueRound();
  }

  private void queueRound() {
    Seat seat = seats.get();
    if (seat == null || isQueued || answered < begun || wanted == begun) {
      return;
    }
    isQueued = true;
    long pauseMillis = Sizing.slackMillis(seat.roster) / PAUSES_IN_SLACK;
    long waitMillis = Math.min(pauseMillis, calledAtMillis + pauseMillis - eventLoop.nowMillis());
    if (waitMillis > 0) {
      eventLoop.schedule(waitMillis, this::beginRound);
    } else {
      eventLoop.execute(this::beginRound);
    }
  }

  private void beginRound() {
    isQueued = false;
    Seat seat = seats.get();
    if (seat != null) {
      begun++;
      present.clear();
      present.add(seat.self);
      callAbsent(seat);
    }
  }

  private void callAbsent(Seat seat) {
    calledAtMillis = eventLoop.nowMillis();
    byte[] call = message(seat, false, begun);
    for (Member voter : seat.roster.voters()) {
      if (voter.isUp() && !present.contains(voter.id())) {
        seat.send(voter.id(), call);
      }
    }
  }

  private static byte[] message(Seat seat, boolean isAnswer, long round) {
    return seat.seal(Envelope.ROLL_CALL, out -> out.writeBoolean(isAnswer).writeLong(round));
  }
}
