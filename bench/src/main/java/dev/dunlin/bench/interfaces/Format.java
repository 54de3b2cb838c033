package dev.dunlin.bench.interfaces;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The formats of COPY. No value that {@link Kind} draws needs a backslash. */
enum Format {
  TEXT,
  CSV,
  BINARY;

  static final String BINARY_HEADER = "PGCOPY\n\u00FF\r\n" + "\0".repeat(9);

  private static final int TUPLE_BYTES_MAX = 512;

  byte[] row(List<@Nullable Object> row) {
    return switch (this) {
      case TEXT -> (join(row, "\t", "\\N", text -> text) + "\n").getBytes(UTF_8);
      case CSV -> (join(row, ",", "", Format::quoteIfNeeded) + "\n").getBytes(UTF_8);
      case BINARY -> tuple(row);
    };
  }

  /** All the data of one COPY FROM. */
  byte[] file(List<List<@Nullable Object>> rows) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes((this == BINARY ? BINARY_HEADER : "").getBytes(ISO_8859_1));
    for (List<@Nullable Object> row : rows) {
      file.writeBytes(row(row));
    }
    return file.toByteArray();
  }

  /** A row as it stands in VALUES. Numbers are bare, as a dump has them. */
  static String literals(List<@Nullable Object> row) {
    return row.stream().map(Format::literal).collect(joining(", ", "(", ")"));
  }

  private static String literal(@Nullable Object value) {
    if (value == null || value instanceof Number || value instanceof Boolean) {
      return String.valueOf(value);
    }
    return "'" + Kind.text(value).replace("'", "''") + "'";
  }

  private static String join(
      List<@Nullable Object> row, String delimiter, String nullText, UnaryOperator<String> quote) {
    return row.stream()
        .map(value -> value == null ? nullText : quote.apply(Kind.text(value)))
        .collect(joining(delimiter));
  }

  private static String quoteIfNeeded(String text) {
    return text.contains(",") || text.contains("\"")
        ? '"' + text.replace("\"", "\"\"") + '"'
        : text;
  }

  private static byte[] tuple(List<@Nullable Object> row) {
    ByteBuffer out = ByteBuffer.allocate(TUPLE_BYTES_MAX).putShort((short) row.size());
    for (Object value : row) {
      int start = out.putInt(-1).position();
      if (value != null) {
        Kind.putBinary(value, out);
        out.putInt(start - Integer.BYTES, out.position() - start);
      }
    }
    return Arrays.copyOf(out.array(), out.position());
  }
}
