package dev.dunlin.engine.message;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;

/**
 * The time of day as the owners' clocks have it. More than half of them say that it is no earlier
 * than one bound, and more than half that it is no later than the other.
 */
public record ClusterTime(long earliestMicros, long latestMicros) {
  public static final ClusterTime UNKNOWN = new ClusterTime(0, Long.MAX_VALUE);

  /** {@code counts} says how many clocks show each time. */
  public static ClusterTime of(NavigableMap<Long, Long> counts) {
    return counts.isEmpty() ? UNKNOWN : new ClusterTime(middle(counts), middle(counts.reversed()));
  }

  /** A shard's clock moves only as far as a majority requires, in either direction. */
  public long correct(long clockMicros) {
    return Math.clamp(clockMicros, earliestMicros, latestMicros);
  }

  private static long middle(NavigableMap<Long, Long> counts) {
    long toSkip = (counts.values().stream().mapToLong(Long::longValue).sum() - 1) / 2;
    Iterator<Map.Entry<Long, Long>> entries = counts.entrySet().iterator();
    Map.Entry<Long, Long> entry = entries.next();
    while (toSkip >= entry.getValue()) {
      toSkip -= entry.getValue();
      entry = entries.next();
    }
    return entry.getKey();
  }
}
