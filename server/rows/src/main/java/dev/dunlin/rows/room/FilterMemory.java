package dev.dunlin.rows.room;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.MemoryAccount;

/**
 * One kind of rows that a node's filtered subscriptions keep, such as those that they have shown.
 * They keep them for long, so each kind has a limit of its own, and leaves the sessions' memory to
 * statements.
 */
public final class FilterMemory {
  private final long bytesMax;
  private final MemoryAccount heldByAll;
  private int holderCount;

  public FilterMemory(MemoryAccount heldByAll) {
    this.heldByAll = heldByAll;
    bytesMax = heldByAll.bytesMax();
  }

  public Share open() {
    return new Share();
  }

  /** The last quarter is for those that hold less than their part of the rest. */
  private synchronized boolean add(Share share, long bytes) {
    long held = share.held + bytes;
    long total = heldByAll.heldBytes() + bytes;
    int count = holderCount + Long.signum(held) - Long.signum(share.held);
    long openToAll = bytesMax / 4 * 3;
    if (bytes > 0 && total > (held > openToAll / count ? openToAll : bytesMax)) {
      return false;
    }
    share.held = held;
    holderCount = count;
    heldByAll.add(bytes);
    return true;
  }

  /** What one subscription holds. */
  public final class Share implements AutoCloseable {
    private long held;

    private Share() {}

    /** Throws an error for the client if there is no room. Fewer than no bytes are given back. */
    public void add(long bytes) {
      if (!tryAdd(bytes)) {
        throw new SqlException(
                SqlState.OUT_OF_MEMORY,
                "this node has no memory left for the rows of subscriptions with a WHERE")
            .withDetail("Make it a materialized view, and subscribe to that.");
      }
    }

    /** The same, but it says false if there is no room. */
    public boolean tryAdd(long bytes) {
      return FilterMemory.this.add(this, bytes);
    }

    public long heldBytes() {
      return held;
    }

    @Override
    public void close() {
      add(-held);
    }
  }
}
