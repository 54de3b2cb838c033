package dev.dunlin.client.protocol;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import java.io.*;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;

/**
 * A connection opens with {@link #START_CODE} in an 8-byte packet. Then each side sends frames: a
 * length, seven bits to a byte, and one {@link Request} or {@link Response}.
 */
public final class Frames {
  public static final int VERSION = 4;

  /** "DUNC". */
  public static final int START_CODE = 0x44554E43;

  /** PostgreSQL's SSLRequest. A node with credentials answers 'S', and TLS begins. */
  public static final int TLS_CODE = 80877103;

  public static final int LOGIN_BYTES_MAX = 4096;
  public static final int REQUEST_BYTES_MAX = 16 << 20;
  public static final int RESPONSE_BYTES_MAX = 1 << 30;

  /** How much a node sends on one subscription before it waits for a {@link Request.Credit}. */
  public static final int WINDOW_BYTES = 512 << 10;

  private static final int START_BYTES = 8;

  private Frames() {}

  public static void writeStart(OutputStream out) throws IOException {
    writeStart(START_CODE, out);
  }

  public static void writeStart(int code, OutputStream out) throws IOException {
    out.write(ByteBuffer.allocate(START_BYTES).putInt(START_BYTES).putInt(code).array());
  }

  public static void write(byte[] frame, OutputStream out) throws IOException {
    int rest = frame.length;
    for (; rest >= 0x80; rest >>>= 7) {
      out.write(rest | 0x80);
    }
    out.write(rest);
    out.write(frame);
  }

  /** The next frame. Memory is taken only as its bytes arrive, whatever its length claims. */
  public static byte[] read(InputStream in, int bytesMax) throws IOException {
    return read(in, bytesMax, _ -> {});
  }

  /** The same, but {@code reserve} hears the length first, and may throw. */
  public static byte[] read(InputStream in, int bytesMax, IntConsumer reserve) throws IOException {
    long length = 0;
    int next = 0x80;
    for (int shift = 0; next >= 0x80; shift += 7) {
      next = in.read();
      if (next < 0) {
        throw new EOFException("the connection was closed");
      }
      length |= (next & 0x7FL) << shift;
      if (length > bytesMax || shift > Integer.SIZE) {
        throw new MalformedException("a frame is longer than " + bytesMax + " bytes");
      }
    }
    reserve.accept((int) length);
    byte[] frame = in.readNBytes((int) length);
    if (frame.length < length) {
      throw new EOFException("the connection was closed inside a frame");
    }
    return frame;
  }

  static void expectEnd(WireReader in) {
    if (in.remaining() > 0) {
      throw new MalformedException("a frame has bytes left over");
    }
  }

  /** A client that is too old to send one must still be told so. */
  static long readStamp(WireReader in) {
    return in.remaining() > 0 ? in.readLong() : 0;
  }
}
