package dev.dunlin.serve.copy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.sql.Statement;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the data of one COPY TO, a message for each row. */
public final class CopyWriter {
  private static final byte[] NOTHING = {};

  private final Backend backend;
  private final List<Field> columns;
  private final CopyOptions options;
  private final ZoneId zone;
  private final StringBuilder line = new StringBuilder();

  /** The binary header until it is sent. Drivers expect it in the message of the first row. */
  private byte[] prefix = NOTHING;

  public CopyWriter(
      Backend backend, List<Field> columns, List<Statement.CopyOption> options, ZoneId zone) {
    this.zone = zone;
    this.backend = backend;
    this.columns = columns;
    this.options = CopyOptions.of(options, columns, false);
  }

  public void begin() {
    backend.copyOutResponse(isBinary(), columns.size());
    if (isBinary()) {
      // The flags and the length of the extension follow the signature, and are both 0.
      byte[] signature = TupleReader.SIGNATURE.getBytes(StandardCharsets.ISO_8859_1);
      prefix = Arrays.copyOf(signature, signature.length + 2 * Integer.BYTES);
    } else if (options.header() != CopyOptions.Header.NONE) {
      for (int c = 0; c < columns.size(); c++) {
        addField(c, columns.get(c).name(), false);
      }
      endLine();
    }
  }

  public void write(Batch rows, int row) {
    if (isBinary()) {
      backend.copyTuple(prefix, columns, rows, row);
      prefix = NOTHING;
      return;
    }
    for (int c = 0; c < columns.size(); c++) {
      Object cell = rows.column(c).cell(row);
      String text = cell == null ? null : TextFormat.format(columns.get(c).type(), cell, zone);
      addField(c, text, options.forceQuote().get(c));
    }
    endLine();
  }

  public void end() {
    if (isBinary()) {
      backend.copyData(
          ByteBuffer.allocate(prefix.length + Short.BYTES)
              .put(prefix)
              .putShort(TupleReader.TRAILER)
              .array());
    }
    backend.signal(Backend.Signal.COPY_DONE);
  }

  private boolean isBinary() {
    return options.format() == CopyOptions.Format.BINARY;
  }

  private void addField(int column, @Nullable String text, boolean forceQuote) {
    if (column > 0) {
      line.append((char) options.delimiter());
    }
    // At the start of a file, this character is skipped as a byte order mark.
    boolean mayPassForMark = column == 0 && text != null && text.startsWith("\uFEFF");
    if (text == null) {
      line.append(options.nullText());
    } else if (options.format() == CopyOptions.Format.TEXT) {
      line.append(mayPassForMark ? "\\" : "");
      addEscaped(text);
    } else if (forceQuote || mayPassForMark || needsQuotes(text)) {
      addQuoted(text);
    } else {
      line.append(text);
    }
  }

  private void addEscaped(String text) {
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next >= '\b' && next <= '\r') {
        line.append('\\').append("btnvfr".charAt(next - '\b'));
      } else if (next == '\\' || next == options.delimiter()) {
        line.append('\\').append(next);
      } else {
        line.append(next);
      }
    }
  }

  private boolean needsQuotes(String text) {
    return text.equals(options.nullText())
        || (columns.size() == 1 && text.equals("\\."))
        || text.indexOf(options.delimiter()) >= 0
        || text.indexOf(options.quote()) >= 0
        || text.indexOf('\n') >= 0
        || text.indexOf('\r') >= 0;
  }

  private void addQuoted(String text) {
    line.append((char) options.quote());
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next == options.quote() || next == options.escape()) {
        line.append((char) options.escape());
      }
      line.append(next);
    }
    line.append((char) options.quote());
  }

  private void endLine() {
    backend.copyData(options.encoding().encode(line.append('\n').toString()));
    line.setLength(0);
  }
}
