package dev.dunlin.store;

import dev.dunlin.core.disk.Scratch;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that a node's shards may fill with state before they spill, and the disk that they
 * spill to. One may take more than an even share while the others leave room. Any thread may call.
 */
public final class StateBudget {
  final Scratch disk;
  private final long bytesMax;
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile int shardCount = 1;

  public StateBudget(long bytesMax, Scratch disk) {
    this.disk = disk;
    this.bytesMax = bytesMax;
  }

  public void shareAmong(int shards) {
    shardCount = Math.max(1, shards);
  }

  long bytesMax() {
    return bytesMax;
  }

  void add(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  /** How much a shard of this size has to give up. */
  long excess(long shardBytes) {
    return Math.min(usedBytes.get() - bytesMax, shardBytes - bytesMax / shardCount);
  }

  /** Whether it is time to learn which rows are in use. */
  boolean isNear() {
    return usedBytes.get() > bytesMax / 8 * 7;
  }

  /** How far spilling is behind: up to 0 within the budget, and from 1 on if it must not wait. */
  double lag() {
    return 16.0 * (double) (usedBytes.get() - bytesMax) / (double) bytesMax;
  }
}
