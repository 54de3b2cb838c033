package dev.dunlin.engine.api;

import java.time.Duration;
import java.util.stream.Stream;

/**
 * The least time for which a node's shards keep what is no part of any table or view.
 *
 * @param writes how long a repeat of a write gets the first one's answer
 * @param changes how far back a subscriber can resume
 */
public record Lifetimes(Duration writes, Duration changes) {
  public static final Lifetimes DEFAULT = new Lifetimes(Duration.ofDays(1), Duration.ofHours(1));

  /**
   * A write is sent again for up to this long, and a failover's gaps are filled from the changes.
   */
  private static final Duration LEAST = Duration.ofMinutes(1);

  private static final Duration MOST = Duration.ofDays(3660);

  public boolean areInRange() {
    return Stream.of(writes, changes)
        .allMatch(each -> each.compareTo(LEAST) >= 0 && each.compareTo(MOST) <= 0);
  }
}
