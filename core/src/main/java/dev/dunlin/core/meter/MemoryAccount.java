package dev.dunlin.core.meter;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What one use of the heap holds, and may hold. Accounts form a tree, in which each counts all that
 * is below it. An account only counts: its user decides what to refuse. Any thread may use it.
 */
public final class MemoryAccount {
  /**
   * So that small requests are served while large ones fill the heap. Their own limits bound them.
   */
  private static final long ALWAYS_BYTES = 1 << 20;

  private final @Nullable MemoryAccount parent;
  private final long bytesMax;
  private final AtomicLong heldBytes = new AtomicLong();

  /** The root of a tree. */
  public MemoryAccount(long bytesMax) {
    this(null, bytesMax);
  }

  private MemoryAccount(@Nullable MemoryAccount parent, long bytesMax) {
    this.parent = parent;
    this.bytesMax = bytesMax;
  }

  /** The limits of an account's children may add up to more than its own. */
  public MemoryAccount newChild(long childBytesMax) {
    return new MemoryAccount(this, childBytesMax);
  }

  /** Counts the bytes in any case, and gives what the account now holds. */
  public long add(long bytes) {
    if (parent != null) {
      parent.add(bytes);
    }
    return heldBytes.addAndGet(bytes);
  }

  /** For an account with no children, whose one user measures it from time to time. */
  public void set(long bytes) {
    long more = bytes - heldBytes.getAndSet(bytes);
    if (parent != null) {
      parent.add(more);
    }
  }

  public long heldBytes() {
    return heldBytes.get();
  }

  public long bytesMax() {
    return bytesMax;
  }

  /** It is negative past the limit. */
  public long spareBytes() {
    return bytesMax - heldBytes();
  }

  public boolean isOverdrawn() {
    return spareBytes() < 0;
  }

  /** Whether the accounts above this one leave room for a request that holds so much of it. */
  public boolean admits(long requestBytes) {
    return requestBytes <= ALWAYS_BYTES
        || parent == null
        || (!parent.isOverdrawn() && parent.admits(requestBytes));
  }
}
