package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.dataflow.Eviction;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.segment.LsmTree;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The memory that all caches of a node's shards share: the filters and indexes of their segments,
 * and what operators keep of their stores. A shard may take more than an even share while the
 * others leave room. Standbys have smaller shares, which running shards cannot take from them.
 */
public final class CacheBudget {
  /** A running shard's share is this many times a standby's. */
  private static final int RUNNING_PARTS = 3;

  /** Caches refill only while this part of the budget stays free. */
  private static final int SPARE_PART = 8;

  private final LongSupplier bytesMax;
  private final MemoryAccount used;
  private final AtomicLong unevictableBytes = new AtomicLong();
  private volatile int partCount = RUNNING_PARTS;

  /** With an account of its own. */
  public CacheBudget(LongSupplier bytesMax) {
    this(new MemoryAccount(Long.MAX_VALUE), bytesMax);
  }

  /** {@code bytesMax} is what the other uses of the heap leave to caches at present. */
  public CacheBudget(MemoryAccount used, LongSupplier bytesMax) {
    this.used = used;
    this.bytesMax = bytesMax;
  }

  /** Any thread may call. */
  public void shareAmong(int running, int standbys) {
    partCount = RUNNING_PARTS * Math.max(1, running) + standbys;
  }

  /**
   * What operators have kept of their caches when they were asked for more than they could free.
   */
  public long unevictableBytes() {
    return unevictableBytes.get();
  }

  private long partBytes() {
    return bytesMax.getAsLong() / partCount;
  }

  private long roomBytes() {
    return bytesMax.getAsLong() - used.heldBytes();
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
    private long heldAfterEviction;

    /** A search for past windows asks every operator, so one in vain is not soon repeated. */
    private boolean hadFewPastWindows;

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
      return RUNNING_PARTS * partBytes();
    }

    /**
     * Weighs the caches, evicts what is too much, and says how much the shard then holds. The
     * indexes of a long history fill all the room that they get, so they give way to operators. But
     * every write asks their filters, so they keep half of the share, or up to three quarters for
     * their key filters.
     */
    long settle(long otherBytes) {
      hold(otherBytes + flow.bytes() + state.cacheBytes());
      long floorBytes =
          Math.max(shareBytes() / 2, Math.min(state.cacheBytesNeeded(), shareBytes() / 4 * 3));
      long yieldingBytes = Math.max(0, state.cacheBytes() - floorBytes);
      long excessBytes = excessOver(shareBytes()) - yieldingBytes;
      Eviction eviction = resize(excessBytes, shareBytes(), yieldingBytes);
      pinned = eviction.pinned();
      keep(excessBytes > 0 && eviction.freedBytes() < excessBytes ? otherBytes + flow.bytes() : 0);
      state.limitCache(Math.max(floorBytes, shareBytes() - otherBytes - flow.bytes()));
      hold(otherBytes + flow.bytes() + state.cacheBytes());
      return heldBytes;
    }

    /**
     * Weighs a standby's caches, and says whether they may stay. It evicts only past windows, since
     * it would read anything else again for the next checkpoint.
     */
    boolean settleStandby() {
      hold(flow.bytes() + state.cacheBytes());
      var _ = resize(0, shareBytes(), 0);
      state.limitCache(
          Math.min(shareBytes() / 2, Math.max(partBytes() / 2, state.cacheBytes() + roomBytes())));
      // Beyond its share, it leaves room for the running shards to grow into until the next cut.
      return heldBytes <= partBytes() || roomBytes() >= bytesMax.getAsLong() / SPARE_PART / 2;
    }

    private long excessOver(long shareBytes) {
      return Math.min(-roomBytes(), heldBytes - shareBytes);
    }

    /**
     * Past windows go before the budget is used up, whatever the shard's share. Otherwise they
     * would push out what another shard needs in every epoch.
     */
    private Eviction resize(long excessBytes, long shareBytes, long yieldingBytes) {
      long stepBytes = shareBytes / SPARE_PART;
      long spareBytes = roomBytes() - bytesMax.getAsLong() / SPARE_PART;
      heldAfterEviction = Math.min(heldAfterEviction, heldBytes);
      long growthBytesMin = hadFewPastWindows ? stepBytes : stepBytes / 4;
      if (excessBytes <= 0 && (spareBytes >= 0 || heldBytes - heldAfterEviction < growthBytesMin)) {
        if (spareBytes + yieldingBytes > 0) {
          flow.regrow((spareBytes + yieldingBytes) / partCount * RUNNING_PARTS);
        }
        return Eviction.NONE;
      }
      // A little more goes, so that the next epochs need not evict again.
      Eviction eviction =
          flow.shrink(
              excessBytes > 0 ? excessBytes : Long.MIN_VALUE, Math.max(0, excessBytes) + stepBytes);
      hold(heldBytes - eviction.freedBytes());
      heldAfterEviction = heldBytes;
      hadFewPastWindows = excessBytes > 0 || eviction.freedBytes() < stepBytes / 4;
      return eviction;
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
      used.add(bytes - heldBytes);
      heldBytes = bytes;
    }
  }
}
