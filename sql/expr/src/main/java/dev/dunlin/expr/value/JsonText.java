package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/** Reads JSON, and writes it as PostgreSQL writes JSONB. */
public final class JsonText {
  private static final int DEPTH_MAX = 200;

  /** Written in full, 1e100000 is long. This bounds how much longer a document can become. */
  private static final int NUMBER_DIGITS_MAX = 1000;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(DEPTH_MAX)
                  .maxNumberLength(2 * NUMBER_DIGITS_MAX + 2)
                  .build())
          .build();

  private JsonText() {}

  public static Json parse(String text) {
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), text)) {
      Json value = read(parser, parser.nextToken());
      if (parser.nextToken() != null) {
        throw invalid();
      }
      return value;
    } catch (StreamConstraintsException _) {
      throw tooLarge();
    } catch (JacksonException _) {
      throw invalid();
    }
  }

  public static String format(Json value) {
    StringBuilder out = new StringBuilder();
    write(value, out);
    return out.toString();
  }

  /** The cell for some JSON. */
  public static String normalise(String text) {
    String normal = format(parse(text));
    // Spaces after separators can add half again, but only exponents can add more.
    if (normal.length() > 2L * text.length()) {
      Texts.checkMadeLength(normal.length());
    }
    return normal;
  }

  private static Json read(JsonParser parser, @Nullable JsonToken token) {
    return switch (token) {
      case VALUE_NULL -> new Json.Null();
      case VALUE_TRUE -> new Json.Truth(true);
      case VALUE_FALSE -> new Json.Truth(false);
      case VALUE_STRING -> new Json.Text(checked(parser.getString()));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        BigDecimal number = DecimalText.parseChecked(parser.getString());
        if (Math.max(Decimals.exponent(number) + 1, number.scale()) > NUMBER_DIGITS_MAX) {
          throw tooLarge();
        }
        yield new Json.Decimal(number);
      }
      case START_ARRAY -> {
        List<Json> items = new ArrayList<>();
        for (JsonToken next = parser.nextToken();
            next != JsonToken.END_ARRAY;
            next = parser.nextToken()) {
          items.add(read(parser, next));
        }
        yield new Json.Items(items);
      }
      case START_OBJECT -> {
        SortedMap<String, Json> members = new TreeMap<>(Json.KEY_ORDER);
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
          members.put(checked(parser.currentName()), read(parser, parser.nextToken()));
        }
        yield new Json.Members(members);
      }
      case null, default -> throw invalid();
    };
  }

  private static String checked(String text) {
    if (text.indexOf('\0') >= 0) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
    }
    if (text.codePoints()
        .anyMatch(character -> Character.getType(character) == Character.SURROGATE)) {
      throw invalid();
    }
    return text;
  }

  private static void write(Json value, StringBuilder out) {
    switch (value) {
      case Json.Null _ -> out.append("null");
      case Json.Truth truth -> out.append(truth.value());
      case Json.Decimal number -> out.append(number.value().toPlainString());
      case Json.Text text -> writeString(text.value(), out);
      case Json.Items items -> {
        out.append('[');
        String separator = "";
        for (Json item : items.values()) {
          write(item, out.append(separator));
          separator = ", ";
        }
        out.append(']');
      }
      case Json.Members members -> {
        out.append('{');
        String separator = "";
        for (Map.Entry<String, Json> member : members.values().entrySet()) {
          writeString(member.getKey(), out.append(separator));
          write(member.getValue(), out.append(": "));
          separator = ", ";
        }
        out.append('}');
      }
    }
  }

  private static void writeString(String text, StringBuilder out) {
    out.append('"');
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      int escape = "\"\\\b\f\n\r\t".indexOf(next);
      if (escape >= 0) {
        out.append('\\').append("\"\\bfnrt".charAt(escape));
      } else if (next < ' ') {
        out.append("\\u").append(HexFormat.of().toHexDigits(next));
      } else {
        out.append(next);
      }
    }
    out.append('"');
  }

  private static SqlException invalid() {
    return new SqlException(SqlState.INVALID_TEXT, "invalid input syntax for type json");
  }

  private static SqlException tooLarge() {
    return new SqlException(
        SqlState.LIMIT_EXCEEDED,
        "a JSON value is nested too deeply, or has too long a number or string");
  }
}
