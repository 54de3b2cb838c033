package dev.dunlin.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.ByteaCells;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import java.io.ByteArrayOutputStream;
import java.util.Base64;
import java.util.HexFormat;

/** PostgreSQL's three ways to write bytes as text: hex, base64 and escape. */
public final class ByteaText {
  private static final int BASE64_LINE_LENGTH = 76;
  private static final int BASE64_LINE_BYTES = 57;

  private ByteaText() {}

  /** The cell for a BYTEA's input, which is in the hex form or the escape form. */
  public static String parse(String text) {
    return ByteaCells.of(
        text.startsWith(ByteaCells.PREFIX)
            ? fromHex(text.substring(ByteaCells.PREFIX.length()))
            : fromEscapes(text));
  }

  public static byte[] decode(String text, String format) {
    return switch (Texts.lower(format)) {
      case "hex" -> fromHex(text);
      case "base64" -> fromBase64(text);
      case "escape" -> fromEscapes(text);
      default -> throw unknown(format);
    };
  }

  public static String encode(byte[] bytes, String format) {
    return switch (Texts.lower(format)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      // PostgreSQL ends every full line, also the last.
      case "base64" ->
          Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes)
              + (bytes.length > 0 && bytes.length % BASE64_LINE_BYTES == 0 ? "\n" : "");
      case "escape" -> toEscapes(bytes);
      default -> throw unknown(format);
    };
  }

  private static byte[] fromHex(String text) {
    ByteArrayOutputStream out = new ByteArrayOutputStream(text.length() / 2);
    int at = 0;
    while (at < text.length()) {
      if (Texts.isSpace(text.charAt(at))) {
        at++;
        continue;
      }
      if (at + 1 == text.length()
          || !HexFormat.isHexDigit(text.charAt(at))
          || !HexFormat.isHexDigit(text.charAt(at + 1))) {
        throw Errors.invalidParameter("invalid hexadecimal data: " + Errors.quote(text));
      }
      out.write(HexFormat.fromHexDigits(text, at, at + 2));
      at += 2;
    }
    return out.toByteArray();
  }

  private static byte[] fromBase64(String text) {
    String packed = text.replaceAll("[ \t\r\n]", "");
    try {
      if (packed.length() % 4 == 0) {
        return Base64.getDecoder().decode(packed);
      }
    } catch (IllegalArgumentException _) {
      throw Errors.invalidParameter("invalid symbol found while decoding base64 sequence");
    }
    throw Errors.invalidParameter("invalid base64 end sequence");
  }

  private static byte[] fromEscapes(String text) {
    ByteArrayOutputStream out = new ByteArrayOutputStream(text.length());
    int from = 0;
    for (int at = text.indexOf('\\'); at >= 0; at = text.indexOf('\\', from)) {
      out.writeBytes(text.substring(from, at).getBytes(UTF_8));
      String octal = text.substring(at + 1, Math.min(text.length(), at + 4));
      if (octal.startsWith("\\")) {
        out.write('\\');
        from = at + 2;
      } else if (octal.matches("[0-3][0-7][0-7]")) {
        out.write(Integer.parseInt(octal, 8));
        from = at + 4;
      } else {
        throw Errors.invalidText(Type.BYTEA, text);
      }
    }
    out.writeBytes(text.substring(from).getBytes(UTF_8));
    return out.toByteArray();
  }

  private static String toEscapes(byte[] bytes) {
    StringBuilder out = new StringBuilder();
    for (byte next : bytes) {
      if (next <= 0) {
        out.append("\\%03o".formatted(next));
      } else {
        out.repeat(next, next == '\\' ? 2 : 1);
      }
    }
    return out.toString();
  }

  private static SqlException unknown(String format) {
    return Errors.invalidParameter("unrecognized encoding: " + Errors.quote(format));
  }
}
