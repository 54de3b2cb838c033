package dev.dunlin.cli.shell;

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
