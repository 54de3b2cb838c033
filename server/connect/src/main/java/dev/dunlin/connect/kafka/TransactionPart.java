package dev.dunlin.connect.kafka;

import org.jspecify.annotations.Nullable;

/**
 * A batch's events of one of the database's transactions. They reach to the next part's first. A
 * <em>free</em> part waits for no other partition, as for the rows of a snapshot.
 */
final class TransactionPart {
  final int firstEvent;

  /** That of its first record. */
  final long timestampMillis;

  /** Null until it has been found. */
  volatile TransactionEnds.@Nullable End end;

  private @Nullable TransactionMark last;
  private volatile boolean isFree = true;
  private long count;
  private long highestOrder;

  TransactionPart(int firstEvent, long timestampMillis) {
    this.firstEvent = firstEvent;
    this.timestampMillis = timestampMillis;
  }

  void add(TransactionMark event) {

    last = event;
    isFree = false;
    count++;
    highestOrder = Math.max(highestOrder, event.order());
  }

  void free() {
    isFree = true;
  }

  boolean isFree() {
    return isFree;
  }

  boolean isOf(TransactionMark event) {
    TransactionMark own = mark();
    return own != null && own.id().equals(event.id());
  }

  /** That of its last event. Null if it is free. */
  @Nullable TransactionMark mark() {
    return isFree ? null : last;
  }

  /** The same, even if it has been freed. */
  @Nullable TransactionMark last() {
    return last;
  }

  /** It includes the events that have no effect, and so are not in the batch. */
  long count() {
    return count;
  }

  long highestOrder() {
    return highestOrder;
  }
}
