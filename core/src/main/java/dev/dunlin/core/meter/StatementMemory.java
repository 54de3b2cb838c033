package dev.dunlin.core.meter;

/** The memory that all one-off queries on a node share. Any thread may use it. */
public final class StatementMemory {
  /** Small queries together may pass the limit by this part of it. */
  private static final int OVERDRAFT_PART = 4;

  /** A lookup takes less than this part, and only the limit on connections bounds those. */
  private static final int TINY_PART = 4_096;

  private final long bytesMax;
  private final MemoryAccount held;

  public StatementMemory(long bytesMax) {
    this(new MemoryAccount(bytesMax));
  }

  public StatementMemory(MemoryAccount held) {
    this.held = held;
    bytesMax = held.bytesMax();
  }

  /** Whether large reads should take turns, so that some finish where all would fail. */
  public boolean isCrowded() {
    return held.heldBytes() > bytesMax / 3;
  }

  /** One query leaves room for the others. */
  public long statementBytesMax() {
    return bytesMax / 3 * 2;
  }

  /** Whether a small query may hold this much, though the memory is full. */
  boolean admitsSmall(long queryBytes) {
    return queryBytes <= bytesMax / TINY_PART
        || held.heldBytes() <= bytesMax + bytesMax / OVERDRAFT_PART;
  }

  /** Counts the bytes in any case, and says whether they fit. */
  boolean add(long bytes) {
    return held.add(bytes) <= bytesMax && held.admits(held.heldBytes());
  }
}
