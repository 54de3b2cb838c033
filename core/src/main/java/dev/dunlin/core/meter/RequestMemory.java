package dev.dunlin.core.meter;

import java.util.concurrent.atomic.AtomicLong;

/**
 * What all of a node's requests hold together. Each kind has a limit of its own too, but those add
 * up to more than the heap. Any thread may use it.
 */
public final class RequestMemory {
  /** So that small requests are served while large ones fill it. Their own limits bound them. */
  private static final long ALWAYS_BYTES = 1 << 20;

  private final long bytesMax;
  private final AtomicLong heldBytes = new AtomicLong();

  public RequestMemory(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  public static RequestMemory unlimited() {
    return new RequestMemory(Long.MAX_VALUE);
  }

  /** What one kind of use holds. */
  public final class Account {
    private final AtomicLong own = new AtomicLong();

    private Account() {}

    /** Counts the bytes in any case, and gives what the account now holds. */
    public long add(long bytes) {
      heldBytes.addAndGet(bytes);
      return own.addAndGet(bytes);
    }

    public void set(long bytes) {
      heldBytes.addAndGet(bytes - own.getAndSet(bytes));
    }

    public long heldBytes() {
      return own.get();
    }

    /** Whether all accounts together leave room for a request that holds this much of them. */
    public boolean admits(long requestBytes) {
      return requestBytes <= ALWAYS_BYTES || heldBytes.get() <= bytesMax;
    }
  }

  public Account newAccount() {
    return new Account();
  }
}
