package dev.dunlin.serve.copy;

import static dev.dunlin.serve.copy.CopyInput.END;
import static dev.dunlin.serve.copy.CopyInput.badFormat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads the text and CSV formats. CSV libraries do not serve here: PostgreSQL tells NULL from a
 * quoted field, has an escape character apart from the quote, and an end marker.
 */
final class LineReader implements RowReader {
  private final CopyInput input;
  private final CopyOptions options;
  private final boolean csv;
  private final int delimiter;
  private final byte[] nullText;

  /** With one column, an empty line is a row. With more, it can only be padding. */
  private final boolean skipsEmptyLines;

  /** The open field of the text format as it was written, as far as it could still be NULL. */
  private final ByteBuffer written;

  /** The bytes that are more than data, outside quotes and inside them. */
  private final boolean[] stops;

  private final boolean[] quotedStops;

  private long line;
  private long nextLine = 1;
  private boolean carriageReturnsEndLines;
  private boolean skipsSpaceAfterDelimiter;

  LineReader(CopyInput input, CopyOptions options, int width) {
    skipsEmptyLines = width > 1;
    this.input = input;
    this.options = options;
    csv = options.format() == CopyOptions.Format.CSV;
    delimiter = options.delimiter();
    nullText = options.encoding().encode(options.nullText());
    written = ByteBuffer.allocate(nullText.length + 1);
    stops = marking(delimiter, '\n', '\r', csv ? options.quote() : '\\');
    quotedStops = marking(options.quote(), options.escape(), '\n');
  }

  /** For a file that has one after each, from here on. */
  void skipSpaceAfterDelimiter() {
    skipsSpaceAfterDelimiter = true;
  }

  static boolean[] marking(int... bytes) {
    boolean[] marked = new boolean[256];
    for (int one : bytes) {
      marked[one] = true;
    }
    return marked;
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public boolean next(RawRow row) throws IOException {
    boolean first = line == 0;
    line = nextLine;
    if (first) {
      input.skipByteOrderMark(options.encoding());
    }
    while (skipsEmptyLines
        && endsLine(input.peek())
        && (input.skip('\n') || input.skip('\r', '\n'))) {
      line = ++nextLine;
    }
    row.clear();
    if (input.peek() == END || (input.peek() == '\\' && endsAtMarker(row))) {
      return false;
    }
    int stop;
    do {
      stop = csv ? readCsvField(row) : readTextField(row);
      if (stop == delimiter && skipsSpaceAfterDelimiter) {
        var _ = input.skip(' ');
      }
    } while (stop == delimiter);
    endLine(stop, first);
    return true;
  }

  /** PostgreSQL drops whatever follows the marker. We refuse it, so that no row is lost. */
  private boolean endsAtMarker(RawRow row) throws IOException {
    if (!input.skip('\\', '.')) {
      return false;
    }
    if (!endsLine(input.peek())) {
      if (!csv) {
        throw badFormat("end-of-copy marker corrupt");
      }
      row.add('\\');
      row.add('.');
      return false;
    }
    for (int next = input.read(); next != END; next = input.read()) {
      if (!endsLine(next)) {
        throw badFormat("data follows the end-of-copy marker");
      }
    }
    return true;
  }

  private static boolean endsLine(int next) {
    return next == '\n' || next == '\r' || next == END;
  }

  private void endLine(int stop, boolean first) throws IOException {
    nextLine++;
    if (stop == '\r' && !input.skip('\n')) {
      carriageReturnsEndLines |= first;
      if (!carriageReturnsEndLines) {
        throw badFormat((csv ? "unquoted" : "literal") + " carriage return found in data");
      }
    }
  }

  /**
   * Returns the byte that ended the field. A quote opens a field only if at most blanks precede it.
   * PostgreSQL lets any quote do so, and then two inch marks make one row of all the lines between.
   */
  private int readCsvField(RawRow row) throws IOException {
    int next = readUntil(stops, row);
    boolean quoted = !endsField(next) && row.openFieldIsBlank();
    if (quoted) {
      readQuoted(row);
      next = readAfterQuoted(row);
    }
    for (; !endsField(next); next = readUntil(stops, row)) {
      row.add(next);
    }
    int field = row.count();
    row.endField(
        row.openFieldIs(nullText)
            && (quoted ? options.forceNull().get(field) : !options.forceNotNull().get(field)));
    return next;
  }

  private boolean endsField(int next) {
    return next == delimiter || endsLine(next);
  }

  /** Text after a closing quote means that it, or the opening one, was meant as data. */
  private int readAfterQuoted(RawRow row) throws IOException {
    int next = input.read();
    for (; !endsField(next); next = input.read()) {
      if (!RawRow.isBlank(next)) {
        throw badFormat("text follows the closing quote of a CSV field")
            .withDetail(
                "That quote is on line %d. If a value holds a quote, put the whole value in quotes, and write its own as %c%c. If '%c' does not separate the fields, name the delimiter that does."
                    .formatted(
                        nextLine,
                        (char) options.escape(),
                        (char) options.quote(),
                        (char) delimiter));
      }
      row.add(next);
    }
    return next;
  }

  /** Adds what is only data to the open field, and reads the byte after it. */
  private int readUntil(boolean[] marked, RawRow row) throws IOException {
    input.moveUntil(marked, row);
    return input.read();
  }

  private void readQuoted(RawRow row) throws IOException {
    int quote = options.quote();
    int escape = options.escape();
    while (true) {
      int next = readUntil(quotedStops, row);
      if (next == END) {
        throw badFormat("unterminated CSV quoted field");
      } else if (next == escape && (input.peek() == quote || input.peek() == escape)) {
        next = input.read();
      } else if (next == quote) {
        return;
      } else if (next == '\n') {
        nextLine++;
      }
      row.add(next);
    }
  }

  /** Returns the byte that ended the field. */
  private int readTextField(RawRow row) throws IOException {
    int next = readUntil(stops, row);
    if (endsField(next)) {
      row.endField(row.openFieldIs(nullText));
      return next;
    }
    row.copyOpenField(written.clear());
    for (; !endsField(next); next = input.read()) {
      note(next);
      row.add(next == '\\' && input.peek() != END ? readEscape() : next);
    }
    row.endField(
        Arrays.equals(written.array(), 0, written.position(), nullText, 0, nullText.length));
    return next;
  }

  private int readEscape() throws IOException {
    if (Character.digit(input.peek(), 8) >= 0) {
      return readDigits(8, 3);
    }
    int next = note(input.read());
    return switch (next) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0B;
      case 'x' -> Character.digit(input.peek(), 16) >= 0 ? readDigits(16, 2) : next;
      case '.' -> throw badFormat("end-of-copy marker is not alone on its line");
      default -> next;
    };
  }

  private int readDigits(int radix, int countMax) throws IOException {
    int value = 0;
    for (int count = 0; count < countMax && Character.digit(input.peek(), radix) >= 0; count++) {
      value = value * radix + Character.digit(note(input.read()), radix);
    }
    return value;
  }

  private int note(int next) {
    if (written.hasRemaining()) {
      written.put((byte) next);
    }
    return next;
  }
}
