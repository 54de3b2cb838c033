package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.value.Timestamps;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of the true time. With a node down, one wrong clock can set a bound of the
 * {@link ClusterTime}. So the bounds on which a majority last agreed are carried forward by the
 * node's monotonic clock, for as long as the later ones allow for them.
 *
 * <p>The event loop tells it what it hears. Any thread may ask.
 */
public final class AgreedTime {
  /** A clock that is no further ahead is left alone. */
  private static final long LEAD_MICROS_MAX = 2 * Timestamps.SECOND;

  /** A monotonic clock that is further from the earlier bound does not confirm it. */
  private static final long JUMP_MICROS_MAX = 60 * Timestamps.SECOND;

  /** After a longer gap, a late clock is too likely to be a second wrong one. */
  private static final long GAP_MICROS_MAX = Timestamps.DAY;

  /** Twice the rate at which NTP may slew a monotonic clock. */
  private static final long DRIFT_MICROS_PER_MILLI = 1;

  /** Bounds that contradict the earlier ones may only be old, as a guest's are after a pause. */
  private static final long SETTLING_MILLIS = 5_000;

  /** At each hearing, so that a shift fades once a clock is slewed right. No write is as quick. */
  private static final long SLEW_MICROS = 50;

  /** The true time was between these two when the monotonic clock showed {@code atMillis}. */
  private record Bounds(long earliest, long latest, long atMillis, boolean isAgreed) {
    Bounds at(long nowMillis) {
      long millis = Math.max(0, nowMillis - atMillis);
      return new Bounds(
          earliest + millis * (1000 - DRIFT_MICROS_PER_MILLI),
          latest + millis * (1000 + DRIFT_MICROS_PER_MILLI),
          nowMillis,
          isAgreed);
    }

    boolean holds(long micros) {
      return earliest <= micros && micros <= latest;
    }

    boolean allowsFor(Bounds other) {
      return Math.max(earliest, other.earliest)
          <= Math.min(latest, other.latest) + ClusterTime.SPREAD_MICROS_MAX;
    }
  }

  private final AtomicLong shiftMicros = new AtomicLong();
  private volatile @Nullable Bounds known;
  private volatile boolean isOwnClockFast;
  private long settledAtMillis = Long.MIN_VALUE;

  /** From the monotonic clock to the time on which a majority last agreed, or 0. */
  private long agreedOffsetMicros;

  /** The clocks were read, in whole seconds, between two times of the monotonic clock. */
  public void hear(ClusterTime time, long readAfterMillis, long nowMillis) {
    if (time.equals(ClusterTime.UNKNOWN)) {
      return;
    }
    Bounds read =
        new Bounds(
            time.earliestMicros(),
            time.latestMicros() + Timestamps.SECOND,
            readAfterMillis,
            time.isAgreed());
    Bounds heard = new Bounds(read.earliest, read.at(nowMillis).latest, nowMillis, read.isAgreed);
    Bounds last = known;
    Bounds carried = last == null ? heard : last.at(nowMillis);
    if (heard.allowsFor(carried)) {
      known =
          new Bounds(
              heard.isAgreed
                  ? heard.earliest
                  : Math.clamp(carried.earliest, heard.earliest, time.latestMicros()),
              heard.isAgreed
                  ? heard.latest
                  : Math.clamp(carried.latest, heard.earliest, heard.latest),
              nowMillis,
              heard.isAgreed || carried.isAgreed);
    } else {
      isOwnClockFast = false;
      settledAtMillis = nowMillis + SETTLING_MILLIS;
      known = heard;
    }
  }

  /**
   * To be called on hearing. A monotonic clock stands still while its machine sleeps, so old bounds
   * cannot show that a clock is fast.
   */
  public void judge(long ownMicros, long nowMillis) {
    Bounds bounds = known;
    if (bounds != null && bounds.at(nowMillis).holds(ownMicros)) {
      shiftMicros.updateAndGet(shift -> shift - Math.clamp(shift, -SLEW_MICROS, SLEW_MICROS));
    }
    isOwnClockFast =
        bounds != null
            && nowMillis >= settledAtMillis
            && ownMicros > bounds.at(nowMillis).latest + LEAD_MICROS_MAX;
  }

  /**
   * Makes up for an agreement that this process has never seen. An earlier bound that lies before
   * the logged time of views comes from a slow clock, so the later bound is the one to count on.
   */
  public void recall(ClusterTime time, long loggedMicros, long nowMillis) {
    long gapMicros = time.latestMicros() - loggedMicros;
    if (agreedOffsetMicros == 0
        && time.earliestMicros() < loggedMicros - ClusterTime.SPREAD_MICROS_MAX
        && gapMicros >= 0
        && gapMicros <= GAP_MICROS_MAX) {
      agreedOffsetMicros = time.latestMicros() - 1000 * nowMillis;
    }
  }

  /**
   * Gives a whole second that the true time has lately reached, or 0 if nothing says which bound is
   * right. A monotonic clock can jump too, so what it has counted since the last agreement only
   * serves to confirm one of them.
   */
  public long reachedMicros(ClusterTime time, long nowMillis) {
    if (time.isAgreed()) {
      agreedOffsetMicros = time.earliestMicros() - 1000 * nowMillis;
    }
    long counted = (agreedOffsetMicros + 1000 * nowMillis) / Timestamps.SECOND * Timestamps.SECOND;
    if (Math.abs(time.latestMicros() - counted) <= LEAD_MICROS_MAX) {
      return Math.clamp(counted, time.earliestMicros(), time.latestMicros());
    }
    return Math.abs(time.earliestMicros() - counted) <= JUMP_MICROS_MAX ? time.earliestMicros() : 0;
  }

  /**
   * This node's own time, shifted if that is wrong. The bounds are of whole seconds and may fall,
   * so the shift stays until the time leaves them. Throws if nothing says which clocks are wrong.
   */
  public long correct(LongSupplier ownClock, long nowMillis) {
    Bounds last = known;
    // Read last, or a pause of this thread would make the clock seem slow.
    long ownMicros = ownClock.getAsLong();
    if (last == null) {
      return ownMicros;
    }
    if (!last.isAgreed) {
      throw new SqlException(
              SqlState.UNAVAILABLE, "the time is not known, since the nodes' clocks disagree")
          .withDetail("Set the clocks right, or start the nodes that are down.");
    }
    Bounds bounds = last.at(nowMillis);
    boolean isWrong = ownMicros < bounds.earliest || (isOwnClockFast && ownMicros > bounds.latest);
    long fresh = isWrong ? bounds.earliest - ownMicros : 0;
    return ownMicros
        + shiftMicros.updateAndGet(shift -> bounds.holds(ownMicros + shift) ? shift : fresh);
  }
}
