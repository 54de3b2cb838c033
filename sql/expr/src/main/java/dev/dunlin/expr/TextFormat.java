package dev.dunlin.expr;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.ArrayCells;
import dev.dunlin.expr.value.ByteaText;
import dev.dunlin.expr.value.DateTimeParser;
import dev.dunlin.expr.value.DateTimeText;
import dev.dunlin.expr.value.DecimalText;
import dev.dunlin.expr.value.Decimals;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.FloatText;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.expr.value.IntervalParser;
import dev.dunlin.expr.value.IntervalText;
import dev.dunlin.expr.value.JsonText;
import dev.dunlin.expr.value.Network;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.WrittenJson;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.UUID;

/**
 * PostgreSQL's text form of each type, with ISO dates. The time zone is UTC unless one is given.
 */
public final class TextFormat {
  private static final int UUID_DIGITS = 32;

  private TextFormat() {}

  /** The cell that some text stands for, within the type's precision, scale and length. */
  public static Object parse(Type type, String text) {
    return parse(type, text, ZoneOffset.UTC);
  }

  public static Object parse(Type type, String text, ZoneId zone) {
    return switch (type.kind()) {
      case BOOLEAN -> parseBoolean(text);
      case SMALLINT, INTEGER, BIGINT -> Integers.parse(type, text);
      case NUMERIC -> DecimalText.parse(type, text);
      case REAL, DOUBLE -> Floats.cell(type, FloatText.parse(type, text));
      case TEXT, VARCHAR, CHAR, UNKNOWN -> parseText(type, text);
      case UUID -> parseUuid(text);
      case DATE -> DateTimeParser.parse(type, text, zone);
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          Timestamps.round(DateTimeParser.parse(type.ofValues(), text, zone), type);
      case INTERVAL -> IntervalParser.parse(text);
      case JSONB -> JsonText.normalise(text);
      case JSON -> WrittenJson.checked(text);
      case BYTEA -> ByteaText.parse(text);
      case ARRAY -> ArrayCells.parse(type, text, zone);
      case INET, CIDR -> Network.parse(type, text).cell(type);
    };
  }

  public static String format(Type type, Object cell) {
    return format(type, cell, ZoneOffset.UTC);
  }

  public static String format(Type type, Object cell, ZoneId zone) {
    return switch (type.kind()) {
      case BOOLEAN -> (Long) cell == 0 ? "f" : "t";
      case SMALLINT,
          INTEGER,
          BIGINT,
          TEXT,
          VARCHAR,
          CHAR,
          UNKNOWN,
          UUID,
          JSON,
          JSONB,
          BYTEA,
          INET,
          CIDR ->
          cell.toString();
      case ARRAY -> ArrayCells.format(type, (String) cell, zone);
      case TIME -> DateTimeText.formatTimeOfDay((Long) cell);
      case NUMERIC -> Decimals.value(type, cell).toPlainString();
      case REAL, DOUBLE -> FloatText.format(type, Floats.value((Long) cell));
      case DATE, TIMESTAMP, TIMESTAMPTZ -> DateTimeText.format(type, (Long) cell, zone);
      case INTERVAL -> IntervalText.format((Interval) cell);
    };
  }

  private static long parseBoolean(String text) {
    return switch (Texts.lower(Texts.trimSpace(text))) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> 1;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> 0;
      default -> throw Errors.invalidText(Type.BOOLEAN, text);
    };
  }

  private static String parseText(Type type, String text) {
    if (text.indexOf('\0') >= 0) {
      throw new SqlException(
          SqlState.INVALID_CHARACTER, "invalid byte sequence for encoding \"UTF8\": 0x00");
    }
    return Texts.fit(type, text);
  }

  /** A hyphen may come between any two groups of four digits. */
  private static UUID parseUuid(String text) {
    String inner =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    long high = 0;
    long low = 0;
    int at = 0;
    for (int digit = 0; digit < UUID_DIGITS; digit++, at++) {
      if (digit > 0 && digit % 4 == 0 && inner.startsWith("-", at)) {
        at++;
      }
      if (at == inner.length() || !HexFormat.isHexDigit(inner.charAt(at))) {
        throw Errors.invalidText(Type.UUID, text);
      }
      high = (high << 4) | (low >>> 60);
      low = (low << 4) | HexFormat.fromHexDigit(inner.charAt(at));
    }
    if (at < inner.length()) {
      throw Errors.invalidText(Type.UUID, text);
    }
    return new UUID(high, low);
  }
}
