package dev.dunlin.expr;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.Supplier;

/**
 * The time zone in which expressions are being made. What depends on it is written with the zone as
 * an argument, so a finished expression means the same in any session and on any node.
 */
public final class SessionZone {
  private static final ScopedValue<ZoneId> CURRENT = ScopedValue.newInstance();

  private static final ScopedValue<ZoneId> OF_LITERALS = ScopedValue.newInstance();

  private SessionZone() {}

  public static <T> T within(ZoneId zone, Supplier<T> step) {
    return within(zone, zone, step);
  }

  /**
   * As in PostgreSQL, a plain view computes in its reader's zone, but its author's gave its
   * literals.
   */
  public static <T> T within(ZoneId zone, ZoneId ofLiterals, Supplier<T> step) {
    return ScopedValue.where(CURRENT, zone.normalized())
        .where(OF_LITERALS, ofLiterals.normalized())
        .call(step::get);
  }

  /** The zone of a quoted time that names none. */
  public static ZoneId ofLiterals() {
    return OF_LITERALS.orElse(ZoneOffset.UTC);
  }

  public static ZoneId current() {
    return CURRENT.orElse(ZoneOffset.UTC);
  }
}
