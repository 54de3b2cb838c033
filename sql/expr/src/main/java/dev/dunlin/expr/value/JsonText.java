package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.Meter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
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
  private static final int METERED_LENGTH_MIN = 256 << 10;
  private static final int METERED_MEMBERS = 4096;
  private static final long VALUE_BYTES = 64;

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
    // The tree of a long text can take many times its memory.
    Supplier<Json> tree = () -> whole(text, parser -> read(parser, parser.nextToken()));
    return text.length() < METERED_LENGTH_MIN
        ? tree.get()
        : holding(VALUE_BYTES * whole(text, JsonText::countValues), tree);
  }

  /** A cell's scalar, or else its array or object with nothing in it. */
  public static Json parseTop(String cell) {
    return parse(cell.startsWith("[") ? "[]" : cell.startsWith("{") ? "{}" : cell);
  }

  /**
   * PostgreSQL's order of two cells, in which an empty array at the top comes before everything.
   * Operators sort where no meter can stop them, so this builds no tree.
   */
  public static int compare(String a, String b) {
    if (a.equals("[]") || b.equals("[]")) {
      return Boolean.compare(b.equals("[]"), a.equals("[]"));
    }
    return whole(
        a,
        left ->
            whole(
                b,
                right -> {
                  left.nextToken();
                  right.nextToken();
                  return compare(left, right);
                }));
  }

  /**
   * A cell with its numbers at their least scale, so that equal values have one text. It builds no
   * tree either.
   */
  public static String canonical(String cell) {
    return whole(
        cell,
        parser -> {
          StringBuilder out = new StringBuilder();
          int copied = 0;
          for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
            if (token == JsonToken.VALUE_NUMBER_FLOAT) {
              int start = (int) parser.currentTokenLocation().getCharOffset();
              String number = parser.getString();
              out.append(cell, copied, start)
                  .append(Decimals.trimScale(DecimalText.parseChecked(number)).toPlainString());
              copied = start + number.length();
            }
          }
          return copied == 0 ? cell : out.append(cell, copied, cell.length()).toString();
        });
  }

  public static String format(Json value) {
    return format(value, _ -> {});
  }

  /** {@code checkLength} hears the length so far after each value, and may throw. */
  public static String format(Json value, LongConsumer checkLength) {
    StringBuilder out = new StringBuilder();
    write(value, out, checkLength);
    return out.toString();
  }

  /** The cell for some JSON. It builds no tree, and stops as soon as it has grown too long. */
  public static String normalise(String text) {
    LongConsumer checkLength =
        length -> {
          // Spaces after separators can add half again, but only exponents can add more.
          if (length > 2L * text.length()) {
            Texts.checkMadeLength(length);
          }
        };
    StringBuilder out = new StringBuilder();
    var _ = whole(text, parser -> copy(parser, parser.nextToken(), out, checkLength));
    return out.toString();
  }

  /** Throws, or else does some work, if the meter has this much room for it. */
  private static <T> T holding(long bytes, Supplier<T> work) {
    Meter meter = Meter.current();
    try {
      meter.charge(bytes);
      meter.checkValueBytes(bytes);
      return work.get();
    } finally {
      meter.charge(-bytes);
    }
  }

  static <T extends @Nullable Object> T whole(String text, Function<JsonParser, T> reading) {
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), text)) {
      T value = reading.apply(parser);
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

  /** Compares the values that two parsers are at, and reads to their ends. */
  private static int compare(JsonParser a, JsonParser b) {
    if (!a.currentToken().isStructStart() || a.currentToken() != b.currentToken()) {
      return Json.compareTops(skipToEnd(a), skipToEnd(b));
    }
    int order = 0;
    while (true) {
      boolean aEnds = a.nextToken().isStructEnd();
      boolean bEnds = b.nextToken().isStructEnd();
      if (aEnds && bEnds) {
        return order;
      } else if (aEnds || bEnds) {
        // The longer one is the greater, whatever is in it.
        JsonParser longer = aEnds ? b : a;
        do {
          longer.skipChildren();
        } while (!longer.nextToken().isStructEnd());
        return aEnds ? -1 : 1;
      } else if (order == 0) {
        order = compare(a, b);
      } else {
        a.skipChildren();
        b.skipChildren();
      }
    }
  }

  /** Gives the key or scalar that a parser is at, or its array or object with nothing in it. */
  private static Json skipToEnd(JsonParser parser) {
    JsonToken token = parser.currentToken();
    parser.skipChildren();
    return switch (token) {
      case PROPERTY_NAME -> new Json.Text(parser.currentName());
      case START_ARRAY -> new Json.Items(List.of());
      case START_OBJECT -> new Json.Members(new TreeMap<>(Json.KEY_ORDER));
      default -> read(parser, token);
    };
  }

  private static long countValues(JsonParser parser) {
    long count = 0;
    for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
      count += token.isStructEnd() ? 0 : 1;
    }
    return count;
  }

  private static StringBuilder copy(
      JsonParser parser, @Nullable JsonToken token, StringBuilder out, LongConsumer checkLength) {
    if (token == JsonToken.START_ARRAY) {
      out.append('[');
      String separator = "";
      for (JsonToken next = parser.nextToken();
          next != JsonToken.END_ARRAY;
          next = parser.nextToken()) {
        copy(parser, next, out.append(separator), checkLength);
        separator = ", ";
      }
      out.append(']');
    } else if (token == JsonToken.START_OBJECT) {
      SortedMap<String, String> members = new TreeMap<>(Json.KEY_ORDER);
      long heldLength = out.length();
      while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
        String key = checked(parser.currentName());
        long before = heldLength;
        String value =
            copy(
                    parser,
                    parser.nextToken(),
                    new StringBuilder(),
                    length -> checkLength.accept(before + length))
                .toString();
        String replaced = members.put(key, value);
        heldLength += value.length() - (replaced == null ? 0 : replaced.length());
        if (members.size() % METERED_MEMBERS == 0) {
          var _ = holding(2 * VALUE_BYTES * members.size(), () -> members);
        }
      }
      writeMembers(members, out, out::append);
    } else {
      write(read(parser, token), out, _ -> {});
    }
    checkLength.accept(out.length());
    return out;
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

  private static void write(Json value, StringBuilder out, LongConsumer checkLength) {
    switch (value) {
      case Json.Null _ -> out.append("null");
      case Json.Truth truth -> out.append(truth.value());
      case Json.Decimal number -> out.append(number.value().toPlainString());
      case Json.Text text -> writeString(text.value(), out);
      case Json.Items items -> {
        out.append('[');
        String separator = "";
        for (Json item : items.values()) {
          write(item, out.append(separator), checkLength);
          separator = ", ";
        }
        out.append(']');
      }
      case Json.Members members ->
          writeMembers(members.values(), out, member -> write(member, out, checkLength));
    }
    checkLength.accept(out.length());
  }

  private static <T> void writeMembers(
      Map<String, T> members, StringBuilder out, Consumer<T> writeValue) {
    out.append('{');
    String separator = "";
    for (Map.Entry<String, T> member : members.entrySet()) {
      writeString(member.getKey(), out.append(separator));
      out.append(": ");
      writeValue.accept(member.getValue());
      separator = ", ";
    }
    out.append('}');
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

  static SqlException invalid() {
    return new SqlException(SqlState.INVALID_TEXT, "invalid input syntax for type json");
  }

  private static SqlException tooLarge() {
    return new SqlException(
        SqlState.LIMIT_EXCEEDED,
        "a JSON value is nested too deeply, or has too long a number or string");
  }
}
