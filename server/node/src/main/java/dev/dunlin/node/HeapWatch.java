package dev.dunlin.node;

import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;

/**
 * The last defence against running out of memory, for whatever the engine's own counts miss. Only a
 * full collection tells live objects from garbage, and it stops the node. So one is asked for only
 * when the collector is about to need it anyway. What it finds also sizes the caches, which give
 * way to all that is not counted.
 */
final class HeapWatch implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(HeapWatch.class.getName());
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration REST_MIN = Duration.ofSeconds(1);

  /** It rests this many times as long as a collection took. */
  private static final int REST_FACTOR = 20;

  private static final double SUSPECT_SHARE = 0.9;
  private static final double FULL_SHARE = 0.75;

  /** With more than this alive, the collector cannot keep up without full collections. */
  private static final double ROOMY_SHARE = 0.55;

  /** Of the heap, which the caches take at their most. */
  private static final double CACHES_SHARE = 0.35;

  private static final double CACHE_SHARE_MIN = 0.4;

  /** For each pause. From their least, the caches are back at their most in ten minutes. */
  private static final double CACHE_SHARE_REGAINED = 0.0001;

  /**
   * The same, in 12 s, while the heap is roomy even with its garbage. The shortage is over then.
   */
  private static final double CACHE_SHARE_REGAINED_IF_ROOMY = 0.005;

  /** Those where objects end up, as opposed to the nurseries. */
  static final List<MemoryPoolMXBean> OLD_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private final Watcher watcher;
  private volatile boolean isNearlyFull;
  private volatile double cacheShare = 1;

  HeapWatch(Guard guard) {
    watcher =
        new Watcher(
            "heap-watch",
            guard,
            () -> isNearlyFull || usedShare() > SUSPECT_SHARE ? collect() : pause());
  }

  boolean isNearlyFull() {
    return isNearlyFull;
  }

  double cacheShare() {
    return cacheShare;
  }

  @Override
  public void close() {
    watcher.close();
  }

  private Duration pause() {
    setCacheShare(
        cacheShare
            + (usedShare() < ROOMY_SHARE ? CACHE_SHARE_REGAINED_IF_ROOMY : CACHE_SHARE_REGAINED));
    return PAUSE;
  }

  private void setCacheShare(double share) {
    cacheShare = Math.clamp(share, CACHE_SHARE_MIN, 1);
  }

  /** Returns how long to rest. */
  private Duration collect() {
    long startNanos = System.nanoTime();
    System.gc();
    double used = usedShare();
    setCacheShare(cacheShare - Math.max(0, used - ROOMY_SHARE) / CACHES_SHARE);
    if (isNearlyFull != used > FULL_SHARE) {
      isNearlyFull = !isNearlyFull;
      LOG.log(
          isNearlyFull ? Level.WARNING : Level.INFO,
          "%.0f%% of the heap is in use after a full collection: %s"
              .formatted(
                  100 * used,
                  isNearlyFull
                      ? "the cluster refuses all writes but deletes, and this node large reads. Drop views, add nodes, or restart it with more memory"
                      : "there is room again"));
    }
    return Duration.ofNanos(
        Math.max(REST_MIN.toNanos(), REST_FACTOR * (System.nanoTime() - startNanos)));
  }

  static double usedShare() {
    double share = 0;
    for (MemoryPoolMXBean pool : OLD_POOLS) {
      MemoryUsage usage = pool.getUsage();
      share = Math.max(share, (double) usage.getUsed() / usage.getMax());
    }
    return share;
  }
}
