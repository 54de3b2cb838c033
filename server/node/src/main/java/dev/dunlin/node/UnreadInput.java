package dev.dunlin.node;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that all clients have sent and their sessions have yet to read. For any thread. */
final class UnreadInput {
  private final long bytesMax;
  private final AtomicLong bytes = new AtomicLong();

  UnreadInput(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  void add(long more) {
    bytes.addAndGet(more);
  }

  boolean hasRoom() {
    return bytes.get() < bytesMax;
  }
}
