package dev.dunlin.engine.shard;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** About how much memory one shard holds. Its worker keeps count, and the hub reads the totals. */
public final class Footprint {
  /** Weighing visits every operator, so it waits for changes of this part of the state. */
  private static final int CHANGED_PART = 100;

  private static final int LOADED_PART = 8;
  private static final int UNWEIGHED_TURNS_MAX = 8;

  /** The changes that are kept until an epoch can no longer be read. */
  private final NavigableMap<Long, Long> changeBytesByEpoch = new TreeMap<>();

  private final LongSupplier scales;
  private final LongConsumer onChange;
  private long changeBytes;
  private long unweighedBytes;
  private int unweighedTurns;
  private volatile long stateBytes;
  private volatile long recentBytes;

  /**
   * {@code scales} weigh the shard's tables and operators. {@code onChange} hears the size of each
   * input.
   */
  Footprint(LongSupplier scales, LongConsumer onChange) {
    this.onChange = onChange;
    this.scales = scales;
  }

  public long stateBytes() {
    return stateBytes;
  }

  public long recentBytes() {
    return recentBytes;
  }

  void addLoaded(long bytes) {
    onChange.accept(bytes);
    unweighedBytes += bytes;
    if (unweighedBytes > stateBytes / LOADED_PART) {
      weighState();
    }
  }

  void addChanges(long epoch, long bytes) {
    onChange.accept(bytes);
    if (bytes > 0) {
      changeBytesByEpoch.merge(epoch, bytes, Long::sum);
      changeBytes += bytes;
      unweighedBytes += bytes;
    }
  }

  /** Called a few times a second. */
  void forgetBefore(long version) {
    while (!changeBytesByEpoch.isEmpty() && changeBytesByEpoch.firstKey() <= version) {
      changeBytes -= changeBytesByEpoch.pollFirstEntry().getValue();
    }
    if (unweighedBytes > stateBytes / CHANGED_PART || ++unweighedTurns >= UNWEIGHED_TURNS_MAX) {
      weighState();
    }
  }

  void weighState() {
    stateBytes = scales.getAsLong();
    unweighedBytes = 0;
    unweighedTurns = 0;
  }

  /** {@code recoveryBytes} are kept until a cut is safe. */
  void publish(long recoveryBytes) {
    recentBytes = changeBytes + recoveryBytes;
  }
}
