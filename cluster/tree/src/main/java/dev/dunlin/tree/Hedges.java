package dev.dunlin.tree;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Says when a spare sends a hop that it has ready: only if no other runner's own part of that hop
 * comes in time. While they stay late, it does not wait. See journal/terms-that-outlive-owners.md.
 */
final class Hedges {
  private final Crew crew;
  private final Trees.Outbox out;
  private final Consumer<Outgoing> release;

  /** In the order in which they got ready. */
  private final Deque<Outgoing> waiting = new ArrayDeque<>();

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
    isOwnerLate &= own != null && out.nowMillis() - own.readyAtMillis >= crew.hedgeMillis();
  }

  void releaseAll() {
    releaseReadyBy(Long.MAX_VALUE);
  }

  private void releaseReadyBy(long millis) {
    while (!waiting.isEmpty()
        && (waiting.getFirst().readyAtMillis <= millis || !isUnsent(waiting.getFirst()))) {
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
          Math.max(1, waiting.getFirst().readyAtMillis + crew.hedgeMillis() - out.nowMillis()),
          () -> {
            isTimerSet = false;
            releaseReadyBy(out.nowMillis() - crew.hedgeMillis());
            setTimer();
          });
    }
  }
}
