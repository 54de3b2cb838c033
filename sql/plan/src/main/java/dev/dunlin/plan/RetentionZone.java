package dev.dunlin.plan;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.value.Zones;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.List;

/**
 * The time zone in which a retention reads a TIMESTAMP column. A row must never leave early, so a
 * zone counts with its westernmost offset of the year.
 *
 * @param isNamed whether the user named it. If not, it is the westernmost of UTC and the zones of
 *     the sessions that set the retention
 */
public record RetentionZone(String name, int offsetSeconds, boolean isNamed) {
  public static final RetentionZone UTC = new RetentionZone("UTC", 0, false);

  public static RetentionZone of(ZoneId zone, boolean isNamed) {
    ZoneRules rules = zone.getRules();
    List<ZoneOffsetTransition> past = rules.getTransitions();
    int offsetSeconds =
        past.isEmpty()
            ? rules.getOffset(Instant.EPOCH).getTotalSeconds()
            : past.getLast().getOffsetAfter().getTotalSeconds();
    for (ZoneOffsetTransitionRule yearly : rules.getTransitionRules()) {
      offsetSeconds = Math.min(offsetSeconds, yearly.getOffsetAfter().getTotalSeconds());
    }
    return new RetentionZone(Zones.name(zone), offsetSeconds, isNamed);
  }

  /** The zone after a statement that came with another. */
  RetentionZone then(RetentionZone next) {
    return next.isNamed || wouldExpireEarly(next) ? next : this;
  }

  /**
   * Whether it was only assumed, and would take the local times of a zone for older than they are.
   */
  public boolean wouldExpireEarly(RetentionZone writer) {
    return !isNamed && writer.offsetSeconds < offsetSeconds;
  }

  void write(WireWriter out) {
    out.writeString(name).writeInt(offsetSeconds).writeBoolean(isNamed);
  }

  static RetentionZone read(WireReader in) {
    return new RetentionZone(in.readString(), in.readInt(), in.readBoolean());
  }
}
