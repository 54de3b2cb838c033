package dev.dunlin.engine.control;

import dev.dunlin.core.RelationId;
import java.util.HashMap;
import java.util.Map;

/**
 * How long a view that was over its share waits for its rebuild. The wait doubles each time that it
 * is suspended again. A new coordinator starts from the shortest.
 */
final class ShareWaits {
  private static final long FIRST_MILLIS = 10_000;
  private static final long LONGEST_MILLIS = 3_600_000;

  /** {@code since} tells one suspension of a view from the next. */
  private record Wait(long since, long millis, long endsAtMillis) {}

  /** By a view's origin, which outlasts its rebuilds. */
  private final Map<RelationId, Wait> waits = new HashMap<>();

  /** A suspension's wait begins when it is first asked about. */
  boolean isOver(RelationId origin, long since, long nowMillis) {
    Wait wait = waits.get(origin);
    if (wait == null || wait.since() != since) {
      waits.values().removeIf(old -> old.endsAtMillis() + LONGEST_MILLIS < nowMillis);
      long millis =
          waits.containsKey(origin)
              ? Math.min(LONGEST_MILLIS, 2 * waits.get(origin).millis())
              : FIRST_MILLIS;
      wait = new Wait(since, millis, nowMillis + millis);
      waits.put(origin, wait);
    }
    return nowMillis >= wait.endsAtMillis();
  }
}
