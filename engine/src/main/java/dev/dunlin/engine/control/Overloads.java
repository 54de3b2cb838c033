package dev.dunlin.engine.control;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.CpuPeriod;
import dev.dunlin.engine.machine.catalog.Shares;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Logs the suspension of the views that are over their {@link Shares}, once this node's shards fall
 * behind for want of CPU. That is before writes are refused, since those first wait for a second.
 * Like every order, it rests on what one node saw, and counts the same everywhere once it is
 * logged.
 */
final class Overloads {
  /** In a lasting overload, admission holds results at between 600 and 1,200 ms. */
  private static final long LATE_MILLIS = 400;

  /** A build's step may make one epoch late, and its pacer then takes smaller ones. */
  private static final long LATE_FOR_BUILDS_MILLIS = 2_000;

  private static final long PERIOD_MILLIS = 200;

  /** A shard that spends less of its time in operators is waiting for something else. */
  private static final double OCCUPIED_PART = 0.6;

  /** One that gets less of a core meanwhile is paused or starved. Three may share a core. */
  private static final double CORE_PART = 0.15;

  /** Asks each of the node's shards for its CPU time, and gives each answer on the event loop. */
  interface Scales {
    /** Returns how many answers will come. */
    int weigh(Consumer<CpuPeriod> answer);
  }

  /** Gives {@link Shares#over}, unless no view has a share. */
  interface Accounts {
    Optional<Function<CpuPeriod, List<RelationId>>> open(boolean withAllBuilds);
  }

  private final LongSupplier clockMillis;
  private final Accounts accounts;
  private final Scales scales;
  private final Consumer<RelationId> suspend;

  /** One closed epoch at a time is timed until it finishes. */
  private long timedEpoch;

  private long timedFromMillis;
  private boolean isLate;
  private long lateFromMillis;
  private long weighedAtMillis;
  private int answersOut;

  /** The epochs up to this one may still run views whose suspension has been ordered. */
  private long relievedAfter;

  private long closed;

  Overloads(
      LongSupplier clockMillis, Accounts accounts, Scales scales, Consumer<RelationId> suspend) {
    this.accounts = accounts;
    this.clockMillis = clockMillis;
    this.scales = scales;
    this.suspend = suspend;
  }

  /** To be called whenever an epoch may have closed or finished. */
  void advance(long closedNow, long finished) {
    closed = closedNow;
    long nowMillis = clockMillis.getAsLong();
    time(finished, nowMillis);
    if (!isLate
        || answersOut > 0
        || finished < relievedAfter
        || nowMillis < weighedAtMillis + PERIOD_MILLIS) {
      return;
    }
    weighedAtMillis = nowMillis;
    accounts
        .open(nowMillis >= lateFromMillis + LATE_FOR_BUILDS_MILLIS)
        .ifPresent(over -> answersOut = scales.weigh(period -> judge(period, over)));
  }

  private void time(long finished, long nowMillis) {
    boolean wasLate = isLate;
    boolean isOverdue = timedEpoch > 0 && nowMillis - timedFromMillis > LATE_MILLIS;
    if (finished >= timedEpoch) {
      isLate = isOverdue && finished < closed;
      timedEpoch = finished < closed ? closed : 0;
      timedFromMillis = nowMillis;
    } else {
      isLate |= isOverdue;
    }
    lateFromMillis = wasLate ? lateFromMillis : nowMillis;
  }

  private void judge(CpuPeriod period, Function<CpuPeriod, List<RelationId>> over) {
    answersOut--;
    if (!isLate
        || closed < relievedAfter
        || period.elapsedNanos() < TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS / 2)
        || (double) period.occupiedNanos() < OCCUPIED_PART * (double) period.elapsedNanos()
        || (double) period.totalNanos() < CORE_PART * (double) period.elapsedNanos()) {
      return;
    }
    for (RelationId view : over.apply(period)) {
      suspend.accept(view);
      relievedAfter = closed + 2;
    }
  }
}
