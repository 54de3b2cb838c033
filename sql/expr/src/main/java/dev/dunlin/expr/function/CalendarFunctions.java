package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.DOUBLE;
import static dev.dunlin.core.Type.INTEGER;
import static dev.dunlin.core.Type.INTERVAL;
import static dev.dunlin.core.Type.TEXT;
import static dev.dunlin.core.Type.TIMESTAMP;
import static dev.dunlin.core.Type.TIMESTAMPTZ;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.value.DateTimeParser;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Intervals;
import dev.dunlin.expr.value.TimeReader;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Zones;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;

/** Functions that make times and intervals from their parts, or from text. */
public final class CalendarFunctions {
  /** What {@code to_date} and {@code to_timestamp} read, as a timestamp with no zone. */
  public static final String READ = "read_timestamp";

  /**
   * For a zone as {@code make_timestamptz} takes it, and a timestamp: when its clocks show that.
   */
  public static final String IN_ZONE = "made_in_zone";

  /** The parameters of {@code make_interval}, which are all zero unless they are given. */
  public static final List<String> INTERVAL_PARTS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

  private CalendarFunctions() {}

  static void addTo(FunctionTable table) {
    table
        .define(READ, TEXT, TEXT)
        .returns(TIMESTAMP, row -> TimeReader.read(row.text(0), row.text(1)));
    table
        .define("make_timestamp", INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
        .returns(TIMESTAMP, CalendarFunctions::timestamp);
    table
        .define(IN_ZONE, TEXT, TIMESTAMP)
        .returns(
            TIMESTAMPTZ, row -> Zones.toInstant(DateTimeParser.zone(row.text(0)), row.whole(1)));
    Type[] parts = {INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE};
    for (int count = 0; count <= parts.length; count++) {
      table
          .define("make_interval", Arrays.copyOf(parts, count))
          .returns(INTERVAL, CalendarFunctions::interval);
    }
    for (Type type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      table.define("age", type, type).returns(INTERVAL, row -> age(row.whole(0), row.whole(1)));
    }
    table
        .define(ZonedFunctions.AGE, TIMESTAMPTZ, TIMESTAMPTZ, TEXT)
        .returns(INTERVAL, row -> age(row.whole(0), row.whole(1), Zones.named(row.text(2))));
    table
        .define("justify_interval", INTERVAL)
        .returns(INTERVAL, row -> Intervals.canonical(row.interval(0)));
  }

  private static long timestamp(Arguments row) {
    long day = Timestamps.makeDate((int) row.whole(0), (int) row.whole(1), (int) row.whole(2));
    double seconds = row.real(5);
    if (row.whole(3) < 0
        || row.whole(4) < 0
        || row.whole(4) > 59
        || !(seconds >= 0 && seconds <= 60)) {
      throw Errors.outOfRange(TIMESTAMP);
    }
    long time = clock(row.whole(3), row.whole(4), seconds);
    if (time > Timestamps.DAY) {
      throw Errors.outOfRange(TIMESTAMP);
    }
    return Timestamps.checked(Timestamps.ofDate(day) + time);
  }

  private static Interval interval(Arguments row) {
    long[] parts = new long[INTERVAL_PARTS.size() - 1];
    Arrays.setAll(parts, at -> at < row.count() ? row.whole(at) : 0);
    return new Interval(
        Math.toIntExact(12 * parts[0] + parts[1]),
        Math.toIntExact(7 * parts[2] + parts[3]),
        clock(parts[4], parts[5], row.count() > parts.length ? row.real(parts.length) : 0));
  }

  private static long clock(long hours, long minutes, double seconds) {
    return Math.addExact(
        Math.multiplyExact(60 * hours + minutes, Timestamps.MINUTE),
        Floats.toLong(seconds * Timestamps.SECOND));
  }

  private static Interval age(long first, long second) {
    return age(first, second, ZoneOffset.UTC);
  }

  /** The instants say which is later. In an hour that comes twice, the clocks may disagree. */
  private static Interval age(long first, long second, ZoneId zone) {
    Interval span =
        between(
            Zones.toLocal(zone, Math.max(first, second)),
            Zones.toLocal(zone, Math.min(first, second)));
    return first < second ? Intervals.negate(span) : span;
  }

  /** Field by field. Days are borrowed from the month of the earlier time. */
  private static Interval between(long later, long earlier) {
    LocalDate to = LocalDate.ofEpochDay(Timestamps.date(later));
    LocalDate from = LocalDate.ofEpochDay(Timestamps.date(earlier));
    long micros = Math.floorMod(later, Timestamps.DAY) - Math.floorMod(earlier, Timestamps.DAY);
    int days = to.getDayOfMonth() - from.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months = 12 * (to.getYear() - from.getYear()) + to.getMonthValue() - from.getMonthValue();
    return new Interval(
        months - (days < 0 ? 1 : 0),
        days + (days < 0 ? from.lengthOfMonth() : 0),
        Math.floorMod(micros, Timestamps.DAY));
  }
}
