package dev.dunlin.bench.tollgate;

import java.time.Duration;

/**
 * A few of the customer's shards, in real time and with nothing shrunk.
 *
 * @param share below 1, each shard has only this part of the payments, their rate and the caches
 * @param isRetentionLate whether the history is loaded with no retention at all
 */
public record TrueSize(int shards, double share, boolean isRetentionLate) {
  public static final Duration RETENTION = Duration.ofHours(6);

  /** Hourly windows keep the rows for this much longer. */
  public static final Duration GRACE = Duration.ofHours(1);

  /** By how much the analyst shortens the retention. */
  public static final Duration OVERDUE = Duration.ofHours(1);

  /** No write brings an older payment, so none is refused after that. */
  static final Duration REACH = RETENTION.minus(OVERDUE).minusMinutes(15);

  private static final long SHARD_RATE = 5_625;
  private static final long HEAP_MIB = 2_400;
  private static final long HEAP_MIB_MIN = 1_024;

  /** What the caches may take of that heap. */
  private static final long CACHE_BYTES = 856L << 20;

  private static final int SHARDS_MAX = 267;
  private static final double SHARE_MIN = 0.0001;

  public TrueSize {
    if (shards < 1 || shards > SHARDS_MAX || !(share >= SHARE_MIN && share <= 1)) {
      throw new IllegalArgumentException(
          "true-size has from 1 to %d --shards, and a --share from 0.0001 to 1"
              .formatted(SHARDS_MAX));
    }
  }

  /** Events a second, at which as many payments arrive as leave. */
  public long rate() {
    return Math.max(1, Math.round(exactRate()));
  }

  /** The same with a share of 1. */
  public long fullRate() {
    return shards * SHARD_RATE;
  }

  /** The span of the history. */
  public Duration span() {
    return RETENTION.plus(GRACE);
  }

  public long payments() {
    return Math.round(exactRate() * (double) span().toSeconds());
  }

  public long heapMib() {
    return Math.max(HEAP_MIB_MIN, Math.round(share * HEAP_MIB));
  }

  public long cacheBytes() {
    return Math.round(share * CACHE_BYTES);
  }

  /** It has the cards and merchants in use. */
  Model model() {
    return new Model(RETENTION, Math.round(exactRate() * (double) RETENTION.toSeconds()));
  }

  private double exactRate() {
    return share * shards * SHARD_RATE;
  }
}
