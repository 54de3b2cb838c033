package dev.dunlin.engine.machine.shard;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Lets the steps of a horizon grow while rows are overdue, for as long as they keep to the {@link
 * StepBudget}, and their rows take little memory. It only advises {@link HorizonPace}.
 */
final class DrainPace {
  private static final double FACTOR_MAX = 32;

  /**
   * Its epoch has no write, so a step delays results only by what it leaves of the next epoch's
   * time. It may therefore take this many times as long as a build's.
   */
  private static final double ALLOWANCES = 2;

  /** All rows that come of a step are to fill this part of what a pass may hold, at most. */
  private static final int PASS_PART = 4;

  /** A step is proposed before the last one has finished, so it grows by less than it shrinks. */
  private static final double GROWTH = 1.5;

  private record Closed(double atMillis, double openMillis, long handledBytes, boolean hasStep) {}

  private final Deque<Closed> unfinished = new ArrayDeque<>();
  private double lastClosedMillis;
  private final StepBudget budget = new StepBudget();
  private double ordinaryOpenMillis;
  private double factor = 1;
  private boolean hasBacklog;
  private boolean mayGrow = true;

  /** How many times the usual rows the next step may take. */
  double factor() {
    return factor;
  }

  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Whether the last plan's steps fell short of the clock. */
  void setBacklog(boolean isBehind) {
    hasBacklog = isBehind;
    factor = isBehind ? factor : 1;
  }

  /** A step whose rows cannot all be read ahead would read whole stores on the worker. */
  void setMayGrow(boolean hasRoom) {
    mayGrow = hasRoom;
  }

  /** {@code handledBytes} are those of the shard's {@link Footprint}. */
  void closed(long nowNanos, long handledBytes, boolean hasStep) {
    double nowMillis = (double) nowNanos / 1e6;
    unfinished.add(new Closed(nowMillis, nowMillis - lastClosedMillis, handledBytes, hasStep));
    lastClosedMillis = nowMillis;
  }

  /** The oldest closed epoch has finished. */
  void finished(long nowNanos, long handledBytes, long passBytesMax) {
    Closed epoch = unfinished.removeFirst();
    double millis = (double) nowNanos / 1e6 - epoch.atMillis();
    if (!epoch.hasStep()) {
      budget.noteOrdinary(millis, factor > 1);
      ordinaryOpenMillis = epoch.openMillis();
    } else if (hasBacklog) {
      double cost =
          Math.max(
              budget.extraMillis(millis) / (ALLOWANCES * budget.allowedMillis(ordinaryOpenMillis)),
              (double) (handledBytes - epoch.handledBytes()) * PASS_PART / (double) passBytesMax);
      double growth = !mayGrow ? 1 / GROWTH : cost * GROWTH <= 1 ? GROWTH : 1;
      factor = Math.clamp(factor * (cost > 1 ? Math.max(0.5, 1 / cost) : growth), 1, FACTOR_MAX);
    }
  }
}
