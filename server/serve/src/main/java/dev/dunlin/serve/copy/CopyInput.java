package dev.dunlin.serve.copy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.transaction.Fingerprint;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The data of a COPY FROM, whose pieces may be cut anywhere, as one run of bytes. */
public final class CopyInput {
  static final int END = -1;

  /** Gives the pieces in turn. */
  public interface Source {
    /** The next piece, or null after the last. */
    byte @Nullable [] next() throws IOException;

    /**
     * The data of a source, which is hashed as it is read. How it is cut into pieces does not
     * matter.
     */
    static Source hashing(Source data, Fingerprint fingerprint) {
      return () -> {
        byte[] piece = data.next();
        if (piece != null) {
          fingerprint.add(piece);
        }
        return piece;
      };
    }
  }

  private final Source source;
  private byte[] bytes = {};
  private int at;
  private boolean ended;

  public CopyInput(Source source) {
    this.source = source;
  }

  public static SqlException badFormat(String what) {
    return new SqlException("22P04", what);
  }

  int peek() throws IOException {
    return at < bytes.length || fill(1) ? bytes[at] & 0xFF : END;
  }

  int read() throws IOException {
    return at < bytes.length || fill(1) ? bytes[at++] & 0xFF : END;
  }

  /** Moves bytes to the row's open field, up to the first that {@code stops} marks, or the end. */
  void moveUntil(boolean[] stops, RawRow row) throws IOException {
    do {
      byte[] piece = bytes;
      int end = at;
      while (end < piece.length && !stops[piece[end] & 0xFF]) {
        end++;
      }
      row.add(piece, at, end - at);
      at = end;
    } while (at == bytes.length && fill(1));
  }

  /** Moves so many bytes to the row's open field, and says whether there were enough. */
  boolean move(int count, RawRow row) throws IOException {
    int left = count;
    while (left > 0 && fill(1)) {
      int length = Math.min(left, bytes.length - at);
      row.add(bytes, at, length);
      at += length;
      left -= length;
    }
    return left == 0;
  }

  /** Reads past these bytes, if they come next. */
  boolean skip(int... expected) throws IOException {
    for (int i = 0; i < expected.length; i++) {
      if (!fill(i + 1) || (bytes[at + i] & 0xFF) != expected[i]) {
        return false;
      }
    }
    at += expected.length;
    return true;
  }

  void skipByteOrderMark(Encoding encoding) throws IOException {
    if (skip(0xFF, 0xFE) || skip(0xFE, 0xFF)) {
      throw new SqlException(SqlState.INVALID_CHARACTER, "the data is UTF-16, not UTF-8")
          .withDetail("Save it as UTF-8, or convert it: iconv -f UTF-16 -t UTF-8");
    }
    if (skip(0xEF, 0xBB, 0xBF) && encoding != Encoding.UTF8) {
      throw new SqlException(SqlState.INVALID_CHARACTER, "the data is UTF-8, not " + encoding)
          .withDetail("It starts with a byte order mark. Leave the option ENCODING out.");
    }
  }

  private boolean fill(int count) throws IOException {
    while (bytes.length - at < count && !ended) {
      byte[] piece = source.next();
      if (piece == null) {
        ended = true;
      } else {
        int left = bytes.length - at;
        bytes =
            left == 0
                ? piece
                : ByteBuffer.allocate(left + piece.length).put(bytes, at, left).put(piece).array();
        at = 0;
      }
    }
    return bytes.length - at >= count;
  }
}
