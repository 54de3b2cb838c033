package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.EventTime;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.value.Intervals;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Literals;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Windows of one size that start one slide apart on the clocks of a zone. If the slide divides an
 * hour and the zone's changes of the clocks, the size is time that passes, so an hour that the
 * clocks repeat has windows of its own. Otherwise both bounds are readings of the clocks, so a day
 * may have 23 or 25 hours.
 *
 * @param zone null for UTC, or for times that have no zone
 */
record TimeGrid(Interval slide, Interval size, Interval offset, @Nullable String zone) {
  /** A Monday that starts a year, so that weeks, months and years all start where they do. */
  private static final int ORIGIN_YEAR = 2001;

  private static final long ORIGIN = LocalDate.of(ORIGIN_YEAR, 1, 1).toEpochDay() * Timestamps.DAY;
  private static final int OVERLAP_MAX = 10_000;

  TimeGrid {
    boolean byMonths = slide.months() != 0;
    for (Interval span : List.of(slide, size, offset)) {
      if (byMonths ? span.days() != 0 || span.micros() != 0 : span.months() != 0) {
        throw SqlException.notSupported("a window that mixes months with days or hours");
      }
    }
    if (length(slide) <= 0 || length(size) <= 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER,
          "the size and the slide of a window must be greater than zero");
    }
    Limits.checkSize(
        Math.ceilDiv(length(size), length(slide)),
        OVERLAP_MAX,
        "a row's set of windows",
        "members");
  }

  /** In months, or else in microseconds. */
  static long length(Interval span) {
    if (span.months() != 0) {
      return span.months();
    }
    BigInteger micros = Intervals.length(span);
    if (micros.abs().compareTo(BigInteger.valueOf(Long.MAX_VALUE / 2)) > 0) {
      throw new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "interval out of range");
    }
    return micros.longValue();
  }

  /** Each row once for each window that holds its time, with that window's bounds. */
  Flow assign(Flow rows, Expr time, Expr start, Expr end, Symbols symbols) {
    Flow flow = rows;
    Expr first = bound(time, length(slide));
    long overlap = Math.ceilDiv(length(size), length(slide));
    if (overlap > 1) {
      Expr number = symbols.fresh(Type.BIGINT);
      flow = flow.repeat(Literals.bigint(overlap), number);
      Expr earlier =
          apply(PlanFunctions.SERIES_TIME, first, number, span(-length(slide)), text("UTC"));
      first = EventTime.markWindow(earlier, first, size);
    }
    if (length(size) % length(slide) != 0) {
      long slice =
          BigInteger.valueOf(length(size)).gcd(BigInteger.valueOf(length(slide))).longValue();
      flow = flow.filter(List.of(apply(Ops.GREATER, later(first), bound(time, slice))));
    }
    return zone == null || isEven()
        ? flow.extend(start, first).extend(end, later(start))
        : flow.extend(start, instant(first)).extend(end, instant(later(first)));
  }

  private boolean isEven() {
    return slide.months() == 0
        && Timestamps.HOUR % length(slide) == 0
        && (zone == null || Zones.movesInStepsOf(Zones.named(zone), length(slide)));
  }

  /** A {@link #floor} that shows the size of the windows, which decides how their groups expire. */
  private Expr bound(Expr time, long stride) {
    Expr floor = floor(time, stride);
    boolean isPlainBin = zone == null && slide.months() == 0 && stride == length(size);
    return isPlainBin ? floor : EventTime.markWindow(floor, time, size);
  }

  /** The last multiple of a stride at or before a time. It is an instant if the grid is even. */
  private Expr floor(Expr time, long stride) {
    // While the clocks repeat an hour, a bound within it has passed already.
    Expr local =
        zone == null
            ? time
            : apply(isEven() ? "timezone" : PlanFunctions.HIGHEST_READING, zoneName(), time);
    if (slide.months() != 0) {
      return floorOfMonths(apply("date_trunc", text("month"), local), stride);
    }
    Expr origin = new Expr.Literal(local.type(), ORIGIN + length(offset) % length(slide));
    Expr bin = apply("date_bin", span(stride), local, origin);
    return zone != null && isEven() ? apply("-", time, apply("-", local, bin)) : bin;
  }

  private Expr floorOfMonths(Expr month, long stride) {
    if (stride == 1) {
      return month;
    }
    Expr years = apply("extract", text("year"), month);
    Expr months =
        apply("+", apply("*", years, Literals.bigint(12)), apply("extract", text("month"), month));
    Expr since = apply("-", months, Literals.bigint(12L * ORIGIN_YEAR + 1 + offset.months()));
    Expr width = Literals.bigint(stride);
    Expr into = apply("%", apply("+", apply("%", since, width), width), width);
    return apply("-", month, apply("*", into, span(1)));
  }

  private Expr later(Expr start) {
    return apply("+", start, span(length(size)));
  }

  private Expr instant(Expr reading) {
    return apply(PlanFunctions.FIRST_READING, zoneName(), reading);
  }

  private Expr span(long length) {
    return new Expr.Literal(
        Type.INTERVAL,
        slide.months() != 0 ? new Interval((int) length, 0, 0) : new Interval(0, 0, length));
  }

  private Expr zoneName() {
    return text(requireNonNull(zone));
  }

  private static Expr text(String value) {
    return new Expr.Literal(Type.TEXT, value);
  }
}
