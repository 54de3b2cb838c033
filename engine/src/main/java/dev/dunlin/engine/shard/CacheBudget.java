package dev.dunlin.engine.shard;

import dev.dunlin.dataflow.Eviction;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.segment.StateTree;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The memory that all caches of a node's shards share: the filters and indexes of their segments,
 * and what operators keep of their stores. A shard may take more than an even share while the
 * others leave room.
 */
public final class CacheBudget {
  /** Shards that are only kept warm have a right to this part of it, unless that is very little. */
  private static final int WARM_PART = 3;

  private final LongSupplier bytesMax;
  private final AtomicLong warmBytes = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile int shardCount = 1;

  public CacheBudget(LongSupplier bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Any thread may call. */
  public void shareAmong(int shards) {
    shardCount = Math.max(1, shards);
  }

  Account open(StateTree state, ShardFlow flow) {
    return new Account(state, flow);
  }

  /** One shard's part. Used on its worker. */
  final class Account {
    private final StateTree state;
    private final ShardFlow flow;
    private long heldBytes;

    /** What it has of that by right, as a shard that is kept warm. */
    private long claimedBytes;

    private volatile Optional<Eviction.Pinned> pinned = Optional.empty();

    private Account(StateTree state, ShardFlow flow) {
      this.state = state;
      this.flow = flow;
    }

    long shareBytes() {
      long all = bytesMax.getAsLong();
      return (all - Math.min(warmBytes.get(), all / WARM_PART)) / shardCount;
    }

    /** Weighs the caches, evicts what is too much, and says how much the shard then holds. */
    long settle(long otherBytes) {
      claim(0);
      long operatorBytes = flow.bytes();
      hold(otherBytes + operatorBytes + state.cacheBytes());
      long excessBytes = Math.min(usedBytes.get() - bytesMax.getAsLong(), heldBytes - shareBytes());

      // A little more goes, so that the next epochs need not evict again.
      Eviction eviction =
          excessBytes > 0 ? flow.shrink(excessBytes + shareBytes() / 8) : Eviction.NONE;
      operatorBytes -= eviction.freedBytes();
      hold(heldBytes - eviction.freedBytes());
      pinned = eviction.pinned();

      // Every write asks the filters, so operators cannot push them below half of the share.
      state.limitCache(Math.max(shareBytes() / 2, shareBytes() - otherBytes - operatorBytes));
      return heldBytes;
    }

    /**
     * Weighs the caches of a shard that is only kept warm, and says whether they may stay. Running
     * shards fill any room with past windows, so it would get none if it always gave way.
     *
     * @param usefulBytesMin with a right to less, it would only fill and evict by turns
     * @param mayEvict whether it is between two increments, and so may make them fit
     */
    boolean fitWarm(long usefulBytesMin, boolean mayEvict) {
      long all = bytesMax.getAsLong();
      long rightBytes = all / WARM_PART / shardCount;
      rightBytes = rightBytes < usefulBytesMin ? 0 : rightBytes;
      hold(flow.bytes() + state.cacheBytes());
      // The rest is for the running shards to grow into until the next cut.
      boolean isCrowded = usedBytes.get() > all / 8 * 7;
      if (isCrowded && mayEvict && rightBytes > 0 && heldBytes > rightBytes) {
        hold(heldBytes - flow.shrink(heldBytes - rightBytes + rightBytes / 8).freedBytes());
      }
      state.limitCache(isCrowded && rightBytes > 0 ? rightBytes / 2 : shareBytes() / 2);
      claim(Math.min(heldBytes, rightBytes));
      return !isCrowded || (rightBytes > 0 && heldBytes <= 2 * WARM_PART * rightBytes);
    }

    /**
     * The operator that kept the most in the last eviction, if the shard had to evict. Any thread
     * may ask.
     */
    Optional<Eviction.Pinned> pinned() {
      return pinned;
    }

    void close() {
      claim(0);
      hold(0);
    }

    private void claim(long bytes) {
      warmBytes.addAndGet(bytes - claimedBytes);
      claimedBytes = bytes;
    }

    private void hold(long bytes) {
      usedBytes.addAndGet(bytes - heldBytes);
      heldBytes = bytes;
    }
  }
}
