package dev.dunlin.serve.copy;

import static dev.dunlin.serve.copy.CopyInput.END;
import static dev.dunlin.serve.copy.CopyInput.badFormat;

import dev.dunlin.core.SqlException;
import java.io.IOException;

/** Reads the binary format. */
final class TupleReader implements RowReader {
  static final String SIGNATURE = "PGCOPY\n\u00FF\r\n\0";
  static final short TRAILER = -1;

  private final CopyInput input;
  private long line;

  TupleReader(CopyInput input) {
    this.input = input;
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public boolean next(RawRow row) throws IOException {
    if (line++ == 0) {
      readHeader();
    }
    row.clear();
    if (input.peek() == END) {
      return false;
    }
    int count = readNumber(Short.BYTES);
    if ((short) count == TRAILER) {
      if (input.peek() != END) {
        throw badFormat("received copy data after EOF marker");
      }
      return false;
    }
    for (int field = 0; field < count; field++) {
      int length = readNumber(Integer.BYTES);
      if (length < -1) {
        throw badFormat("invalid field size");
      }
      if (length > 0 && !input.move(length, row)) {
        throw cutShort();
      }
      row.endField(length == -1);
    }
    return true;
  }

  private void readHeader() throws IOException {
    if (!input.skip(SIGNATURE.chars().toArray())) {
      throw badFormat("COPY file signature not recognized");
    }
    if (readNumber(Integer.BYTES) >>> Short.SIZE != 0) {
      throw badFormat("unrecognized critical flags in COPY file header");
    }
    int extensionBytes = readNumber(Integer.BYTES);
    if (extensionBytes < 0) {
      throw badFormat("invalid COPY file header (wrong length)");
    }
    for (int i = 0; i < extensionBytes; i++) {
      readNumber(1);
    }
  }

  private int readNumber(int bytes) throws IOException {
    int value = 0;
    for (int i = 0; i < bytes; i++) {
      int next = input.read();
      if (next == END) {
        throw cutShort();
      }
      value = (value << Byte.SIZE) | next;
    }
    return value;
  }

  private static SqlException cutShort() {
    return badFormat("unexpected EOF in COPY data");
  }
}
