package dev.dunlin.node;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The messages that wait for one link. They leave in frames of bounded size, which small messages
 * share and a large one spans, so that no message is ever copied whole into native memory.
 */
final class MessageQueue {
  private static final int FRAME_BYTES_MAX = 256 << 10;

  private final Queue<byte[]> messages = new ArrayDeque<>();
  private final AtomicLong bytesOfAll;
  private long bytes;

  /** How much of the first message has left, or -1 if not even its length has. */
  private int sent = -1;

  MessageQueue(AtomicLong bytesOfAll) {
    this.bytesOfAll = bytesOfAll;
  }

  void add(byte[] message) {
    messages.add(message);
    count(Integer.BYTES + message.length);
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  /** Leaves out the first message, so that one of any size can pass under a bound on this. */
  long bytesBehindFirst() {
    return messages.isEmpty() ? 0 : bytes - messages.element().length;
  }

  void clear() {
    messages.clear();
    count(-bytes);
    sent = -1;
  }

  ByteBuf nextFrame(ByteBufAllocator allocator) {
    ByteBuf frame = allocator.ioBuffer((int) Math.min(bytes, FRAME_BYTES_MAX));
    while (!messages.isEmpty() && frame.writableBytes() >= (sent < 0 ? Integer.BYTES : 1)) {
      byte[] message = messages.element();
      if (sent < 0) {
        frame.writeInt(message.length);
        sent = 0;
      }
      int count = Math.min(frame.writableBytes(), message.length - sent);
      frame.writeBytes(message, sent, count);
      sent += count;
      if (sent == message.length) {
        messages.remove();
        count(-Integer.BYTES - message.length);
        sent = -1;
      }
    }
    return frame;
  }

  private void count(long change) {
    bytes += change;
    bytesOfAll.addAndGet(change);
  }
}
