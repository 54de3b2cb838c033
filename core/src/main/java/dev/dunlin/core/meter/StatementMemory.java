package dev.dunlin.core.meter;

/** The memory that all one-off queries on a node share. Any thread may use it. */
public final class StatementMemory {
  private final long bytesMax;
  private final RequestMemory.Account held;

  public StatementMemory(long bytesMax) {
    this(bytesMax, RequestMemory.unlimited());
  }

  public StatementMemory(long bytesMax, RequestMemory requests) {
    this.bytesMax = bytesMax;
    held = requests.newAccount();
  }

  /** Whether large reads should take turns, so that some finish where all would fail. */
  public boolean isCrowded() {
    return held.heldBytes() > bytesMax / 3;
  }

  /** One query leaves room for the others. */
  public long statementBytesMax() {
    return bytesMax / 3 * 2;
  }

  /** Counts the bytes in any case, and says whether they fit. */
  boolean add(long bytes) {
    return held.add(bytes) <= bytesMax && held.admits(held.heldBytes());
  }
}
