package dev.dunlin.rows.wire;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Decodes the only encoding that clients may use. */
public final class Utf8 {
  private static final char REPLACEMENT = 0xFFFD;

  private Utf8() {}

  /** SQL_ASCII, which psql asks for in the C locale, means bytes as the server has them. */
  public static boolean isNamedBy(String encoding) {
    return encoding.matches("(?i)'?(utf[-_]?8|unicode|sql_ascii)'?");
  }

  /** Refuses bytes that are not UTF-8, and the zero byte, as PostgreSQL does. */
  public static String decode(byte[] bytes, int from, int to) {
    String text = new String(bytes, from, to - from, StandardCharsets.UTF_8);
    if (text.indexOf(0) >= 0) {
      throw invalid((byte) 0);
    }
    // The lenient decoder is much the faster, and leaves a trace wherever it failed.
    if (text.indexOf(REPLACEMENT) >= 0) {
      ByteBuffer input = ByteBuffer.wrap(bytes, from, to - from);
      CharBuffer output = CharBuffer.allocate(to - from);
      if (StandardCharsets.UTF_8.newDecoder().decode(input, output, true).isError()) {
        throw invalid(bytes[input.position()]);
      }
    }
    return text;
  }

  /** Refuses half of a surrogate pair, which an escape in JSON can make. */
  public static byte[] encode(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    for (byte next : bytes) {
      // The lenient encoder leaves this wherever it failed.
      if (next == '?') {
        if (StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
          break;
        }
        throw new SqlException(SqlState.INVALID_CHARACTER, "text has half of a surrogate pair");
      }
    }
    return bytes;
  }

  private static SqlException invalid(byte first) {
    return new SqlException(
            SqlState.INVALID_CHARACTER,
            "invalid byte sequence for encoding \"UTF8\": 0x" + HexFormat.of().toHexDigits(first))
        .withDetail("Text must be UTF-8, with no zero bytes. Convert it from any other encoding.");
  }
}
