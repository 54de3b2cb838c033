package dev.dunlin.tree;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Says when a spare sends a hop that it has ready: only if no other runner's own part of that hop
 * comes in time. While they stay late, it does not wait. See journal/terms-that-outlive-owners.md.
 */
final class Hedges {
  /**
   * The owner's word follows all its other messages, so a spare allows it a millisecond to fold and
   * send so many bytes of rows. See journal/bytes-between-nodes.md.
   */
  private static final double BYTES_PER_MILLI = 128 << 10;

  private final Crew crew;
  private final Trees.Outbox out;
  private final Consumer<Outgoing> release;

  /** In the order in which they got ready. */
  private final Deque<Outgoing> waiting = new ArrayDeque<>();

  /** When an owner of usual speed has sent all the hops that this spare has had ready. */
  private double sentByMillis = Double.NEGATIVE_INFINITY;

  private boolean isOwnerLate;
  private boolean isTimerSet;

  Hedges(Crew crew, Trees.Outbox out, Consumer<Outgoing> release) {
    this.crew = crew;
    this.out = out;
    this.release = release;
  }

  void hold(Outgoing ready) {
    if (!isUnsent(ready)) {
      return;
    }
    sentByMillis =
        Math.min(
            Math.max(sentByMillis, (double) ready.readyAtMillis) + (double) ready.bytes() / BYTES_PER_MILLI,
            (double) (ready.readyAtMillis + crew.racing.askMillis()));
    ready.dueAtMillis = ready.readyAtMillis + crew.hedgeMillis((long) sentByMillis - ready.readyAtMillis);
    if (isOwnerLate) {
      release.accept(ready);
    } else {
      waiting.add(ready);
      setTimer();
    }
  }

  void noteSentByMate(Round round, Stop stop) {
    round.noteSentByMate(stop);
    Outgoing own = round.outgoing(stop);
    isOwnerLate &= own != null && out.nowMillis() >= own.dueAtMillis;
  }

  void releaseAll() {
    releaseDueBy(Long.MAX_VALUE);
  }

  private void releaseDueBy(long millis) {
    while (!waiting.isEmpty()
        && (waiting.getFirst().dueAtMillis <= millis || !isUnsent(waiting.getFirst()))) {
      Outgoing first = waiting.removeFirst();
      if (isUnsent(first)) {
        isOwnerLate = true;
        millis = Long.MAX_VALUE;
        release.accept(first);
      }
    }
  }

  private static boolean isUnsent(Outgoing outgoing) {
    return outgoing.isHeld() && !outgoing.round.isSentByMate(outgoing.stop);
  }

  private void setTimer() {
    if (!isTimerSet && !waiting.isEmpty()) {
      isTimerSet = true;
      out.schedule(
          Math.max(1, waiting.getFirst().dueAtMillis - out.nowMillis()),
          () -> {
            isTimerSet = false;
            releaseDueBy(out.nowMillis());
            setTimer();
          });
    }
  }
}
