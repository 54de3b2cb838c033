package dev.dunlin.node;

import dev.dunlin.engine.api.SendWindow;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/**
 * Turns a link's messages into one connection's bytes, for a {@link MessageReader}. They leave in
 * frames of bounded size, which small messages share and a large one spans, so that no message is
 * ever copied whole into native memory.
 */
final class MessageWriter {
  private static final int FRAME_BYTES_MAX = 256 << 10;

  /** How much of the next message has left, or -1 if not even its length has. */
  private int sent = -1;

  ByteBuf nextFrame(SendWindow window, ByteBufAllocator allocator) {
    long bytes = window.unsentBytes() + (long) Integer.BYTES * window.unsentCount();
    ByteBuf frame = allocator.ioBuffer((int) Math.min(bytes, FRAME_BYTES_MAX));
    for (byte[] message = window.nextUnsent();
        message != null && frame.writableBytes() >= (sent < 0 ? Integer.BYTES : 1);
        message = window.nextUnsent()) {
      if (sent < 0) {
        frame.writeInt(message.length);
        sent = 0;
      }
      int count = Math.min(frame.writableBytes(), message.length - sent);
      frame.writeBytes(message, sent, count);
      sent += count;
      if (sent == message.length) {
        var _ = window.markSent();
        sent = -1;
      }
    }
    return frame;
  }
}
