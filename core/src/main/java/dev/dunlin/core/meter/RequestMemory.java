package dev.dunlin.core.meter;

import java.util.concurrent.atomic.AtomicLong;

/**
 * What all of a node's requests hold together. Each kind has a limit of its own too, but those add
 * up to more than the heap. It also counts the uses that cannot be refused, and requests get only
 * what those leave. Any thread may use it.
 */
public final class RequestMemory {
  /** So that small requests are served while large ones fill it. Their own limits bound them. */
  private static final long ALWAYS_BYTES = 1 << 20;

  private final long bytesMax;
  private final long jointBytesMax;
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong firmBytes = new AtomicLong();

  /** {@code jointBytesMax} is for requests and firm uses together. */
  public RequestMemory(long bytesMax, long jointBytesMax) {
    this.bytesMax = bytesMax;
    this.jointBytesMax = jointBytesMax;
  }

  public static RequestMemory unlimited() {
    return new RequestMemory(Long.MAX_VALUE, Long.MAX_VALUE / 2);
  }

  /** What one kind of use holds. */
  public final class Account {
    private final AtomicLong total;
    private final AtomicLong own = new AtomicLong();

    private Account(AtomicLong total) {
      this.total = total;
    }

    /** Counts the bytes in any case, and gives what the account now holds. */
    public long add(long bytes) {
      total.addAndGet(bytes);
      return own.addAndGet(bytes);
    }

    public void set(long bytes) {
      total.addAndGet(bytes - own.getAndSet(bytes));
    }

    public long heldBytes() {
      return own.get();
    }

    /** Whether all accounts together leave room for a request that holds this much of them. */
    public boolean admits(long requestBytes) {
      return requestBytes <= ALWAYS_BYTES || (spareBytes() >= 0 && heldBytes.get() <= bytesMax);
    }
  }

  public Account newAccount() {
    return new Account(heldBytes);
  }

  /** For a use that has a limit of its own, and does not give way to requests. */
  public Account newFirmAccount() {
    return new Account(firmBytes);
  }

  /** What is left of the joint limit. It is negative if firm uses have grown past requests. */
  public long spareBytes() {
    return jointBytesMax - firmBytes.get() - heldBytes.get();
  }

  /** Whether the firm uses alone are past the joint limit. */
  public boolean isOverdrawn() {
    return firmBytes.get() > jointBytesMax;
  }
}
