package dev.dunlin.engine.shard;

import dev.dunlin.dataflow.Eviction;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.segment.LsmTree;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The memory that all caches of a node's shards share: the filters and indexes of their segments,
 * and what operators keep of their stores. A shard may take more than an even share while the
 * others leave room.
 */
public final class CacheBudget {
  private final LongSupplier bytesMax;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong unevictableBytes = new AtomicLong();
  private volatile int shardCount = 1;

  public CacheBudget(LongSupplier bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Any thread may call. */
  public void shareAmong(int shards) {
    shardCount = Math.max(1, shards);
  }

  /**
   * What operators have kept of their caches when they were asked for more than they could free.
   */
  public long unevictableBytes() {
    return unevictableBytes.get();
  }

  Account open(LsmTree state, ShardFlow flow) {
    return new Account(state, flow);
  }

  /** One shard's part. Used on its worker. */
  final class Account {
    private final LsmTree state;
    private final ShardFlow flow;
    private volatile long heldBytes;
    private long keptBytes;
    private volatile Optional<Eviction.Pinned> pinned = Optional.empty();

    private Account(LsmTree state, ShardFlow flow) {
      this.state = state;
      this.flow = flow;
    }

    /** As of the last weighing. Any thread may ask. */
    long heldBytes() {
      return heldBytes;
    }

    long shareBytes() {
      return bytesMax.getAsLong() / shardCount;
    }

    /** Weighs the caches, evicts what is too much, and says how much the shard then holds. */
    long settle(long otherBytes) {
      long operatorBytes = flow.bytes();
      hold(otherBytes + operatorBytes + state.cacheBytes());
      long excessBytes = Math.min(usedBytes.get() - bytesMax.getAsLong(), heldBytes - shareBytes());

      // A little more goes, so that the next epochs need not evict again.
      Eviction eviction =
          excessBytes > 0 ? flow.shrink(excessBytes + shareBytes() / 8) : Eviction.NONE;
      operatorBytes -= eviction.freedBytes();
      hold(heldBytes - eviction.freedBytes());
      pinned = eviction.pinned();
      keep(eviction.freedBytes() < excessBytes ? otherBytes + operatorBytes : 0);

      // Every write asks the filters, so operators cannot push them below half of the share.
      state.limitCache(Math.max(shareBytes() / 2, shareBytes() - otherBytes - operatorBytes));
      return heldBytes;
    }

    /** Weighs the caches of a shard that is only kept warm, and says whether they may stay. */
    boolean fitInSpareRoom() {
      hold(flow.bytes() + state.cacheBytes());
      state.limitCache(shareBytes() / 2);
      // The rest is for the running shards to grow into until the next cut.
      return usedBytes.get() <= bytesMax.getAsLong() / 8 * 7;
    }

    /**
     * The operator that kept the most in the last eviction, if the shard had to evict. Any thread
     * may ask.
     */
    Optional<Eviction.Pinned> pinned() {
      return pinned;
    }

    void close() {
      hold(0);
      keep(0);
    }

    private void keep(long bytes) {
      unevictableBytes.addAndGet(bytes - keptBytes);
      keptBytes = bytes;
    }

    private void hold(long bytes) {
      usedBytes.addAndGet(bytes - heldBytes);
      heldBytes = bytes;
    }
  }
}
