package dev.dunlin.cli.shell;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/** The data of one COPY FROM STDIN. */
public interface CopyData {
  int PIECE_BYTES = 64 << 10;

  /** The next piece, which is empty at the end. */
  byte[] next() throws IOException;

  /** The rest of a stream, byte for byte. */
  static CopyData of(InputStream bytes) {
    return () -> bytes.readNBytes(PIECE_BYTES);
  }

  /** Called after the last piece of a text, which is not saved if this throws. */
  default void checkEnd() {}

  /** A pipe ends also if its writer dies, so a last line with no end may be only a part of one. */
  static CopyData ofPipe(InputStream bytes) {
    return new CopyData() {
      private byte last = '\n';

      @Override
      public byte[] next() throws IOException {
        byte[] piece = bytes.readNBytes(PIECE_BYTES);
        last = piece.length == 0 ? last : piece[piece.length - 1];
        return piece;
      }

      @Override
      public void checkEnd() {
        // UTF-16 ends a line with a zero. The node refuses that byte, and names the encoding.
        if (last != '\n' && last != '\r' && last != 0) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "the COPY was canceled, since the pipe ended inside a line: end the last line, or give the file with <");
        }
      }
    };
  }

  /** The lines of a script up to the end marker. */
  static CopyData following(Script script) {
    return new CopyData() {
      private boolean ended;

      @Override
      public byte[] next() throws IOException {
        StringBuilder piece = new StringBuilder();
        while (!ended && piece.length() < PIECE_BYTES) {
          String line = script.nextData();
          ended = line == null;
          piece.append(ended ? "" : line);
        }
        return piece.toString().getBytes(StandardCharsets.UTF_8);
      }
    };
  }
}
