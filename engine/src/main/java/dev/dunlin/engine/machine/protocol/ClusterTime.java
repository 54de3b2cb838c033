package dev.dunlin.engine.machine.protocol;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;

/**
 * The time of day as the nodes' clocks have it. More than half of the nodes that are up say that it
 * is no earlier than one bound, and more than half that it is no later than the other.
 */
public record ClusterTime(long earliestMicros, long latestMicros) {
  public static final ClusterTime UNKNOWN = new ClusterTime(0, Long.MAX_VALUE);

  /** Clocks that are no further apart agree. */
  public static final long SPREAD_MICROS_MAX = 10_000_000;

  private static final long DOUBT_MICROS_MAX = 3_600_000_000L;

  /**
   * {@code counts} says how many clocks show each time. Only owners report theirs, and after a
   * failover one node may own every shard.
   */
  public static ClusterTime of(NavigableMap<Long, Long> counts, long nodesUp) {
    long reported = counts.values().stream().mapToLong(Long::longValue).sum();
    long majority = Math.max(nodesUp, reported) / 2 + 1;
    return reported < majority
        ? UNKNOWN
        : new ClusterTime(reachedBy(majority, counts.reversed()), reachedBy(majority, counts));
  }

  /** A shard's clock moves only as far as a majority requires, in either direction. */
  public long correct(long clockMicros) {
    return Math.clamp(clockMicros, earliestMicros, latestMicros);
  }

  /** Whether most clocks agree. */
  public boolean isAgreed() {
    return latestMicros - earliestMicros <= SPREAD_MICROS_MAX;
  }

  /** Whether the bounds are so far apart that a wrong clock must have set one of them. */
  public boolean isInDoubt() {
    return latestMicros - earliestMicros > DOUBT_MICROS_MAX;
  }

  private static long reachedBy(long clockCount, NavigableMap<Long, Long> counts) {
    Iterator<Map.Entry<Long, Long>> entries = counts.entrySet().iterator();
    Map.Entry<Long, Long> entry = entries.next();
    for (long seen = entry.getValue(); seen < clockCount; seen += entry.getValue()) {
      entry = entries.next();
    }
    return entry.getKey();
  }
}
