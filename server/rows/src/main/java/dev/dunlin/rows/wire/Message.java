package dev.dunlin.rows.wire;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One message from a client, read from its start to its end. A short one is an SQL error. */
public final class Message {
  private final char type;
  private final ByteBuffer body;

  public Message(char type, byte[] body) {
    this.type = type;
    this.body = ByteBuffer.wrap(body);
  }

  public static SqlException violation(String what) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, what);
  }

  public char type() {
    return type;
  }

  public byte[] body() {
    return body.array();
  }

  public char readChar() {
    return (char) (holding(1).get() & 0xFF);
  }

  /** An unsigned 16-bit number. */
  public int readShort() {
    return holding(2).getShort() & 0xFFFF;
  }

  public int readInt() {
    return holding(4).getInt();
  }

  public long readLong() {
    return holding(8).getLong();
  }

  /** A value that follows its length, or null for NULL. */
  public byte @Nullable [] readValue() {
    int length = readInt();
    if (length == -1) {
      return null;
    }
    ByteBuffer source = holding(length);
    byte[] value = new byte[length];
    source.get(value);
    return value;
  }

  public String readString() {
    int from = body.position();
    for (int at = from; at < body.limit(); at++) {
      if (body.get(at) == 0) {
        body.position(at + 1);
        return Utf8.decode(body.array(), from, at);
      }
    }
    throw violation("invalid string in message");
  }

  /** Checks that nothing is left. */
  public void end() {
    if (body.hasRemaining()) {
      throw violation("invalid message format");
    }
  }

  private ByteBuffer holding(int bytes) {
    if (bytes < 0 || body.remaining() < bytes) {
      throw violation("insufficient data left in message");
    }
    return body;
  }
}
