package dev.dunlin.node;

import dev.dunlin.core.MalformedException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a link's bytes into messages, each a length of 4 bytes and then that many. The length's top
 * bit says that they are {@linkplain Compression compressed}.
 */
final class MessageReader {
  private static final int FIRST_BYTES_MAX = 8 << 20;

  private int headerBytes;
  private int length;
  private boolean isCompressed;
  private byte @Nullable [] message;
  private int filled;

  /** The next whole message, or null if {@code in} ran out first. What it took is remembered. */
  byte @Nullable [] read(ByteBuf in, int bytesMax) {
    if (message == null) {
      for (; headerBytes < Integer.BYTES; headerBytes++) {
        if (!in.isReadable()) {
          return null;
        }
        length = length << Byte.SIZE | in.readUnsignedByte();
      }
      isCompressed = (length & Compression.FLAG) != 0;
      length &= ~Compression.FLAG;
      if (length > (isCompressed ? Math.min(bytesMax, Compression.BYTES_MAX) : bytesMax)) {
        throw new MalformedException("a message of " + length + " bytes");
      }
      // A damaged length must not take memory that no bytes come to fill.
      message = new byte[Math.min(length, FIRST_BYTES_MAX)];
    }
    int count = Math.min(in.readableBytes(), length - filled);
    if (filled + count > message.length) {
      message = Arrays.copyOf(message, (int) Math.min(length, 4L * (filled + count)));
    }
    in.readBytes(message, filled, count);
    filled += count;
    if (filled < length) {
      return null;
    }
    byte[] whole = message;
    message = null;
    headerBytes = 0;
    filled = 0;
    return isCompressed ? Compression.expand(whole, bytesMax) : whole;
  }
}
