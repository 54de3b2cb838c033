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

  private SessionZone() {}

  public static <T> T within(ZoneId zone, Supplier<T> step) {
    return ScopedValue.where(CURRENT, zone.normalized()).call(step::get);
  }

  public static ZoneId current() {
    return CURRENT.orElse(ZoneOffset.UTC);
  }
}
