package dev.dunlin.sim.check;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Judges the versions whose changes came with no end, from what subscribers are told alone.
 *
 * <p>Only the last versions before a skip may come so, since {@code AFTER} one of them is refused.
 * No subscriber of any relation may therefore rest at such a version, or between it and the skip.
 */
final class Doubts {
  /** Versions skip by about a million at least, and no run has this many epochs. */
  private static final long SKIP_MIN = 500_000;

  private final NavigableSet<Long> ended = new TreeSet<>();
  private final NavigableSet<Long> unended = new TreeSet<>();

  /** A subscriber was told that this version is complete. */
  void ended(long version) {
    ended.add(version);
    requireSkipBetween(unended.floor(version), version);
  }

  /** A subscriber got changes of this version, and then a later version. */
  void passed(long version) {
    unended.add(version);
    requireSkipBetween(version, ended.ceiling(version));
  }

  private static void requireSkipBetween(@Nullable Long doubted, @Nullable Long complete) {
    Invariant.SUBSCRIPTIONS_RESUME.require(
        doubted == null || complete == null || complete - doubted >= SKIP_MIN,
        () -> "version %s got no end, though %s did before any skip".formatted(doubted, complete));
  }
}
