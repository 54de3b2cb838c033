package dev.dunlin.connect.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.common.memory.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * The memory for answers that are far larger than a source has asked for. A broker always sends a
 * producer's batch whole, so with many sources those could fill the heap. One that finds no room
 * waits in its socket, and consumers get room in the order in which they asked.
 */
final class LargeAnswers {
  private final long bytesMax;
  private final Deque<Share> waiting = new ArrayDeque<>();
  private long usedBytes;

  LargeAnswers(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** An answer that is larger than all of the memory gets it alone. */
  private void grant() {
    while (!waiting.isEmpty()
        && (usedBytes == 0 || usedBytes + waiting.element().wantedBytes <= bytesMax)) {
      Share next = waiting.remove();
      next.grantedBytes += next.wantedBytes;
      usedBytes += next.wantedBytes;
      next.wantedBytes = 0;
    }
  }

  /**
   * One consumer's part. Kafka's client does not say when it is done with an answer, so the memory
   * comes back once a poll has no records. A consumer that is refused more soon has such a poll.
   */
  final class Share implements MemoryPool, AutoCloseable {
    private int smallBytesMax;

    /** The answers that have not arrived in full. */
    private final List<ByteBuffer> arriving = new ArrayList<>();

    private long wantedBytes;
    private long grantedBytes;
    private long takenBytes;
    private boolean hadGrant;
    private boolean mayWait = true;

    /**
     * The client goes back only to those of its refused sockets that still have no memory. With TLS
     * it asks for them meanwhile too, so they get none until it has gone back.
     */
    private boolean hasIdleSockets;

    void countOver(int bytes) {
      smallBytesMax = bytes;
    }

    /** A reader may not wait while it holds memory for which the holders of this may be waiting. */
    void beforePoll(boolean readerMayWait) {
      synchronized (LargeAnswers.this) {
        mayWait = readerMayWait;
        hadGrant = grantedBytes > 0;
      }
    }

    /** Says whether the consumer must now drop its answers, since they no longer count. */
    boolean afterPoll(boolean hadRecords) {
      synchronized (LargeAnswers.this) {
        arriving.removeIf(answer -> !answer.hasRemaining());
        long before = takenBytes;
        if (!hadRecords) {
          // A grant that a whole poll has left unused was for a connection that has closed.
          keepOnly(
              hadGrant ? 0 : grantedBytes, arriving.stream().mapToLong(ByteBuffer::capacity).sum());
        }
        return takenBytes < before;
      }
    }

    @Override
    public @Nullable ByteBuffer tryAllocate(int size) {
      if (size <= smallBytesMax) {
        return ByteBuffer.allocate(size);
      }
      if (!take(size)) {
        return null;
      }
      arriving.add(ByteBuffer.allocate(size));
      return arriving.getLast();
    }

    private boolean take(int size) {
      synchronized (LargeAnswers.this) {
        if (mayWait && grantedBytes < size) {
          if (wantedBytes == 0) {
            waiting.add(this);
          }
          wantedBytes = Math.max(wantedBytes, size);
          hadGrant = false;
          keepOnly(0, takenBytes);
          hasIdleSockets |= grantedBytes < size;
        }
        if (hasIdleSockets) {
          return false;
        }
        hadGrant = false;
        keepOnly(0, takenBytes + size);
        return true;
      }
    }

    private void keepOnly(long granted, long taken) {
      usedBytes += granted + taken - grantedBytes - takenBytes;
      grantedBytes = granted;
      takenBytes = taken;
      grant();
    }

    /** The client gives back only an answer whose connection has closed. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public void release(ByteBuffer answer) {
      arriving.removeIf(each -> each == answer);
    }

    /** Once this is false, the client reads again from the sockets that it has left alone. */
    @Override
    public boolean isOutOfMemory() {
      synchronized (LargeAnswers.this) {
        boolean isWaiting = mayWait && wantedBytes > 0;
        hasIdleSockets &= isWaiting;
        return isWaiting;
      }
    }

    @Override
    public long size() {
      return Long.MAX_VALUE;
    }

    @Override
    public long availableMemory() {
      return Long.MAX_VALUE;
    }

    @Override
    public void close() {
      synchronized (LargeAnswers.this) {
        waiting.remove(this);
        keepOnly(0, 0);
      }
    }
  }
}
