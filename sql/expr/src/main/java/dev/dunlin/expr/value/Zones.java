package dev.dunlin.expr.value;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Time zones by name. Their rules are those of the Java runtime, never the machine's own zone. */
public final class Zones {
  /** Abbreviations, each with its hours east of Greenwich. They win over zones of the same name. */
  private static final String ABBREVIATIONS =
      "z 0 zulu 0 ut 0 utc 0 gmt 0 wet 0 bst 1 cet 1 cest 2 met 1 mest 2 eet 2 eest 3 hkt 8 jst 9 kst 9 "
          + "aest 10 aedt 11 nzst 12 nzdt 13 ast -4 adt -3 est -5 edt -4 cst -6 cdt -5 mst -7 mdt -6 pst -8 pdt -7 akst -9 akdt -8 hst -10";

  /** As POSIX has it, the hours in such a name count westward. */
  private static final Pattern POSIX =
      Pattern.compile("(?:[a-z]{3,}|<[-+:\\w]+>)?([+-]?)(\\d{1,2})(?::([0-5]\\d))?");

  private static final int OFFSET_HOURS_MAX = 15;

  /** Before a zone's name, this means the zone even if an abbreviation is spelt the same. */
  private static final String REGION_PREFIX = "posix/";

  private static final Map<String, String> IDS = ids();

  private static final Map<String, String> FORMAT_4_IDS = Map.of("msk", "+03:00", "sgt", "+08:00");

  private Zones() {}

  public static ZoneId named(String name) {
    ZoneId zone = find(name);
    if (zone == null) {
      throw unknown(name);
    }
    return zone;
  }

  /** A zone as {@code SET TIME ZONE} reads it, where CET, for one, has summer time. */
  public static Optional<ZoneId> ofSession(String name) {
    return Optional.ofNullable(find(REGION_PREFIX + name))
        .or(() -> Optional.ofNullable(find(name)));
  }

  /** A name that {@link #named} takes for this zone. */
  public static String name(ZoneId zone) {
    if (zone instanceof ZoneOffset east) {
      return east.getTotalSeconds() == 0
          ? "UTC"
          : "UTC" + ZoneOffset.ofTotalSeconds(-east.getTotalSeconds());
    }
    return zone.equals(find(zone.getId())) ? zone.getId() : REGION_PREFIX + zone.getId();
  }

  static SqlException unknown(String name) {
    return Errors.invalidParameter("time zone " + Errors.quote(name) + " not recognized");
  }

  public static @Nullable ZoneId find(String name) {
    String lower = Texts.lower(name);
    String id =
        FORMAT_4_IDS.containsKey(lower) && Meaning.FORMAT_4.applies()
            ? FORMAT_4_IDS.get(lower)
            : IDS.get(lower);
    if (id != null) {
      return ZoneId.of(id);
    }
    Matcher posix = POSIX.matcher(lower);
    if (!posix.matches() || Integer.parseInt(posix.group(2)) > OFFSET_HOURS_MAX) {
      return null;
    }
    int minutes =
        Integer.parseInt(posix.group(2)) * 60
            + (posix.group(3) == null ? 0 : Integer.parseInt(posix.group(3)));
    return ZoneOffset.ofTotalSeconds(minutes * (posix.group(1).equals("-") ? 60 : -60));
  }

  /** An interval used as a zone: its microseconds east of Greenwich, in whole seconds. */
  public static long offset(Interval span) {
    if (span.months() != 0 || span.days() != 0) {
      throw Errors.invalidParameter(
          "interval time zone "
              + Errors.quote(IntervalText.format(span))
              + " must not include months or days");
    }
    return span.micros() - span.micros() % Timestamps.SECOND;
  }

  /** What the zone's clocks show at an instant. */
  public static long toLocal(ZoneId zone, long micros) {
    return Timestamps.checked(micros + offsetAt(zone, micros));
  }

  /** The microseconds by which the zone's clocks are ahead of UTC at an instant. */
  static long offsetAt(ZoneId zone, long micros) {
    Instant instant = Instant.ofEpochSecond(Math.floorDiv(micros, Timestamps.SECOND));
    return zone.getRules().getOffset(instant).getTotalSeconds() * Timestamps.SECOND;
  }

  /** Adds the months and then the days by the zone's calendar, and the rest as time that passes. */
  public static long add(ZoneId zone, long micros, Interval span) {
    long moved = micros;
    if (span.months() != 0) {
      moved =
          toInstant(zone, Timestamps.add(toLocal(zone, moved), new Interval(span.months(), 0, 0)));
    }
    if (span.days() != 0) {
      moved =
          toInstant(zone, Timestamps.add(toLocal(zone, moved), new Interval(0, span.days(), 0)));
    }
    return Timestamps.checked(Math.addExact(moved, span.micros()));
  }

  /** When the zone's clocks show a time. If they skip it or repeat it, the later reading wins. */
  public static long toInstant(ZoneId zone, long micros) {
    LocalDateTime local = local(micros);
    ZoneOffsetTransition change = zone.getRules().getTransition(local);
    ZoneOffset offset =
        change != null && (change.isOverlap() || MoscowStandardTime.readsGapsAsAfter(zone))
            ? change.getOffsetAfter()
            : zone.getRules().getOffset(local);
    return Timestamps.checked(micros - offset.getTotalSeconds() * Timestamps.SECOND);
  }

  /** The highest time that the zone's clocks have shown by an instant. */
  public static long highestLocal(ZoneId zone, long micros) {
    long local = toLocal(zone, micros);
    ZoneOffsetTransition change = zone.getRules().getTransition(local(local));
    return change != null && micros >= change.toEpochSecond() * Timestamps.SECOND
        ? change.getDateTimeBefore().toEpochSecond(ZoneOffset.UTC) * Timestamps.SECOND - 1
        : local;
  }

  /** Whether a length divides every change of the zone's clocks in this century. */
  public static boolean movesInStepsOf(ZoneId zone, long micros) {
    ZoneRules rules = zone.getRules();
    return Stream.concat(
            rules.getTransitions().stream(),
            rules.getTransitionRules().stream().map(yearly -> yearly.createTransition(2100)))
        .filter(change -> change.getDateTimeAfter().getYear() >= 2000)
        .allMatch(change -> change.getDuration().toSeconds() * Timestamps.SECOND % micros == 0);
  }

  /** When the zone's clocks first reach a time, which they may skip or repeat. */
  public static long firstInstant(ZoneId zone, long micros) {
    ZoneOffsetTransition change = zone.getRules().getTransition(local(micros));
    if (change != null && change.isGap()) {
      return change.toEpochSecond() * Timestamps.SECOND;
    }
    ZoneOffset offset = zone.getRules().getOffset(local(micros));
    return Timestamps.checked(micros - offset.getTotalSeconds() * Timestamps.SECOND);
  }

  private static LocalDateTime local(long micros) {
    return LocalDateTime.ofEpochSecond(Math.floorDiv(micros, Timestamps.SECOND), 0, ZoneOffset.UTC);
  }

  private static Map<String, String> ids() {
    Map<String, String> ids = new HashMap<>();
    for (String id : ZoneId.getAvailableZoneIds()) {
      ids.put(Texts.lower(id), id);
      ids.put(REGION_PREFIX + Texts.lower(id), id);
    }
    String[] words = ABBREVIATIONS.split(" ", -1);
    for (int i = 0; i < words.length; i += 2) {
      ids.put(words[i], ZoneOffset.ofHours(Integer.parseInt(words[i + 1])).getId());
    }
    // These two have meant other offsets in the past.
    ids.put("sgt", "Asia/Singapore");
    ids.put("msk", MoscowStandardTime.register());
    // A session's zone is stored by its id, which must be one that Java knows by itself.
    ids.put(REGION_PREFIX + "msk", "Europe/Moscow");
    return ids;
  }
}
