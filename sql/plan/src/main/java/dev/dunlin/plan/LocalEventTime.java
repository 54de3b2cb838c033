package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.DateTimeParser;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Zones;
import java.time.ZoneId;
import java.util.Optional;

/**
 * A TIMESTAMP column that is its table's event time. The retention takes its values for readings of
 * one zone's clocks, so a reading of clocks further west would expire early. Every way of writing a
 * time whose zone is known goes through here.
 */
public record LocalEventTime(Field column, RetentionZone zone, boolean isRevision) {
  public static Optional<LocalEventTime> of(Relation.Table table) {
    return table.options().retention().flatMap(kept -> of(table, kept.column()));
  }

  /** Empty unless the column at this place is one. */
  public static Optional<LocalEventTime> of(Relation.Table table, int place) {
    return table
        .options()
        .retention()
        .filter(kept ->
            kept.column() == place
                && table.fields().get(place).type().kind() == Type.Kind.TIMESTAMP)
        .map(kept ->
            new LocalEventTime(
                table.fields().get(place),
                kept.zone(),
                table.options().revision().orElse(-1) == place));
  }

  /**
   * The zone in which a writer's instants become values of a column. That is the writer's own, as
   * in PostgreSQL, unless they would then expire early.
   */
  public static ZoneId zoneFor(Relation.Table table, int place, ZoneId writer) {
    return of(table, place).map(time -> time.zoneFor(writer)).orElse(writer);
  }

  public ZoneId zoneFor(ZoneId writer) {
    return RetentionZone.of(writer, false).offsetSeconds() < zone.offsetSeconds()
        ? Zones.named(zone.name())
        : writer;
  }

  /** The value for a time that is read in UTC, unless it would then expire early. */
  public long ofUtcReading(long micros) {
    return zone.offsetSeconds() <= 0 ? micros : ofInstant(micros);
  }

  /** A revision must not fall when summer time ends, so it keeps one offset all year. */
  public long ofInstant(long instant) {
    return isRevision
        ? instant + zone.offsetSeconds() * Timestamps.SECOND
        : Zones.toLocal(Zones.named(zone.name()), instant);
  }

  /**
   * Refuses a text that says it was read further west. A TIMESTAMP drops the offset, and to convert
   * it only here would make a later comparison with the same text miss the row.
   */
  public void checkText(String text) {
    if (DateTimeParser.offsetSecondsIn(text).orElse(Integer.MAX_VALUE) < zone.offsetSeconds()) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER,
              "column \"%s\" holds times of the zone %s, so \"%s\" would lose its offset and expire early"
                  .formatted(column.name(), zone.name(), text))
          .withDetail("Write the time in that zone, or with no offset, or as a timestamptz.");
    }
  }
}
