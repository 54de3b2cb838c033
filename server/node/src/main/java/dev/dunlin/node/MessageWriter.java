package dev.dunlin.node;

import dev.dunlin.engine.api.SendWindow;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Turns a link's messages into one connection's bytes, for a {@link MessageReader}. They leave in
 * frames of bounded size, which small messages share and a large one spans, so that no message is
 * ever copied whole into native memory.
 */
final class MessageWriter {
  private static final int FRAME_BYTES_MAX = 256 << 10;

  private final String peer;
  private final Compression compression;

  /** The next message as it travels, or null if not even its length has left. */
  private byte @Nullable [] body;

  private int sent;

  MessageWriter(String peer, Compression compression) {
    this.peer = peer;
    this.compression = compression;
  }

  ByteBuf nextFrame(SendWindow window, ByteBufAllocator allocator) {
    long bytes = window.unsentBytes() + (long) Integer.BYTES * window.unsentCount();
    ByteBuf frame = allocator.ioBuffer((int) Math.min(bytes, FRAME_BYTES_MAX));
    for (byte[] message = window.nextUnsent();
        message != null && frame.writableBytes() >= (body == null ? Integer.BYTES : 1);
        message = window.nextUnsent()) {
      if (body == null) {
        byte[] compressed = compression.compress(message);
        body = compressed == null ? message : compressed;
        Kinds.count(message, body.length, frame.writerIndex() == 0);
        frame.writeInt(body.length | (compressed == null ? 0 : Compression.FLAG));
        sent = 0;
      }
      int count = Math.min(frame.writableBytes(), body.length - sent);
      frame.writeBytes(body, sent, count);
      sent += count;
      if (sent == body.length) {
        HopEvent.written(peer, message, sent);
        MessageEvent.written(message, sent);
        var _ = window.markSent();
        body = null;
      }
    }
    return frame;
  }
}
