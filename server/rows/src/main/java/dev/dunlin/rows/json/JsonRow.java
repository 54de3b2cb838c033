package dev.dunlin.rows.json;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.ExactValues;
import dev.dunlin.expr.value.PlainText;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.json.JsonFactory;

/**
 * The fields of one JSON object, by the columns of a table. Values are kept as text, so no number
 * is rounded. One thread reads many objects with one of these.
 */
public final class JsonRow {
  /** Its defaults bound the depth of a document, and the length of a number. */
  public static final JsonFactory JSON = JsonFactory.builder().rootValueSeparator("").build();

  private static final String BAD_FORMAT = "22P04";
  private static final Pattern NEGATIVE_ZERO = Pattern.compile("-0(\\.0+)?([eE][-+]?\\d+)?");

  /** For a sender that writes some values in a way of its own. */
  public interface Spelling {
    Spelling PLAIN = (_, _, _) -> null;

    /** The value as SQL would have it in quotes, or null if it is plain JSON. */
    @Nullable String text(Field column, JsonToken token, String given);
  }

  /**
   * Has the last word on an array's element, and on a value that is not written in the plainest
   * way.
   */
  public interface Review {
    /** The cell to store in place of {@code cell}, which was parsed from {@code text}. */
    Object cell(int column, String text, Object cell);
  }

  private final List<Field> fields;
  private final FieldNames names;
  private final List<String> fieldNames = new ArrayList<>();
  private final List<String> unknownFields = new ArrayList<>();
  private final List<String> fieldsOnlyOfPaths = new ArrayList<>();
  private final Map<String, String> metadata = new HashMap<>();
  private final @Nullable JsonToken[] tokens;
  private final String[] texts;
  private boolean wasCut;

  public JsonRow(List<Field> fields) {
    this.fields = fields;
    tokens = new JsonToken[fields.size()];
    texts = new String[fields.size()];
    names = new FieldNames(fields);
  }

  /**
   * Gives one whole document to a reader, at its first token. Bad JSON is an error for the client.
   */
  public static void parse(byte[] bytes, int from, int to, Consumer<JsonParser> reader) {
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), bytes, from, to - from)) {
      parser.nextToken();
      reader.accept(parser);
      if (parser.nextToken() != null) {
        throw invalid("there is more after the first value");
      }
    } catch (JacksonException failure) {
      // Its advice on its own options is of no use to a client.
      throw invalid(
          String.valueOf(failure.getOriginalMessage()).replaceFirst(": (enable|maybe).*", ""));
    }
  }

  public static SqlException invalid(String why) {
    return new SqlException(BAD_FORMAT, "invalid JSON: " + why);
  }

  /** The value that the parser is at, as JSON. */
  public static String copy(JsonParser parser) {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      int depth = 0;
      do {
        JsonToken token = parser.currentToken();
        // Jackson copies a number by its value, and its zero has no sign.
        if (token.isNumeric() && NEGATIVE_ZERO.matcher(parser.getString()).matches()) {
          out.writeNumber(parser.getString());
        } else {
          out.copyCurrentEventExact(parser);
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      } while (depth > 0 && parser.nextToken() != null);
    }
    return text.toString();
  }

  public void clear() {
    Arrays.fill(tokens, null);
    Arrays.fill(texts, "");
    fieldNames.clear();
    unknownFields.clear();
    fieldsOnlyOfPaths.clear();
    metadata.clear();
  }

  /**
   * Takes the object that the parser is at, in place of the last. A field goes to the column with
   * its name, or else with that name {@linkplain FieldNames in another style}. Any other is
   * {@linkplain #metadata metadata} if it begins with an underscore, and otherwise {@linkplain
   * #unknownFields unknown}.
   */
  public void read(JsonParser parser) {
    read(parser, name -> placeOf(name, parser));
  }

  /** The same, with each field's column given by its name: -1 leaves it out. */
  public void read(JsonParser parser, ToIntFunction<String> columnOf) {
    clear();
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw invalid("expected an object");
    }
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      fieldNames.add(name);
      int place = columnOf.applyAsInt(name);
      if (place < 0) {
        parser.skipChildren();
      } else {
        set(place, parser);
      }
    }
  }

  /** Takes the value that the parser is at. */
  public void set(int column, JsonParser parser) {
    set(column, parser.currentToken(), valueAt(parser));
  }

  /** A string's content, or any other value as JSON. */
  static String valueAt(JsonParser parser) {
    return parser.currentToken().isStructStart() ? copy(parser) : parser.getString();
  }

  public void set(int column, JsonToken token, String text) {
    tokens[column] = token;
    texts[column] = text;
  }

  public boolean has(int column) {
    return tokens[column] != null;
  }

  public boolean isArray(int column) {
    return tokens[column] == JsonToken.START_ARRAY;
  }

  /** A column's value as it was sent: empty if it has none, or null. */
  public String given(int column) {
    return has(column) && tokens[column] != JsonToken.VALUE_NULL ? texts[column] : "";
  }

  /** Those of all the object's own fields, as it spells them. */
  public List<String> fieldNames() {
    return fieldNames;
  }

  /** The names of the fields that are for no column. */
  public List<String> unknownFields() {
    return unknownFields;
  }

  /** Those that would be unknown, if no {@linkplain FieldPaths path} began with them. */
  public List<String> fieldsOnlyOfPaths() {
    return fieldsOnlyOfPaths;
  }

  /** The value of a field such as {@code _op}: empty if there is none, or null. */
  public String metadata(String name) {
    return metadata.getOrDefault(name, "");
  }

  public List<String> metadataNames() {
    return List.copyOf(metadata.keySet());
  }

  /** Whether no field was of a column. */
  public boolean isEmpty() {
    return Arrays.stream(tokens).allMatch(Objects::isNull);
  }

  /** A column's value as SQL would have it in quotes: null if it has none. */
  public @Nullable String text(int column, Spelling spelling) {
    JsonToken token = tokens[column];
    wasCut = false;
    return token == null
        ? null
        : text(fields.get(column), JsonNulls.WHOLE, token, withoutCuts(texts[column]), spelling);
  }

  /** Whether the value that was asked for last has {@linkplain StandIns#ofNanos lost digits}. */
  public boolean wasCut() {
    return wasCut;
  }

  private String withoutCuts(String text) {
    String bare = StandIns.withoutCuts(text);
    wasCut |= bare.length() < text.length();
    return bare;
  }

  /** An array's element is read as a column of its type would be. */
  private @Nullable String text(
      Field field, int place, JsonToken token, String given, Spelling spelling) {
    Type type = field.type();
    if (token == JsonToken.VALUE_NULL) {
      return type.isJson() && metadata(JsonNulls.mark(field, place)).equals("true") ? "null" : null;
    }
    if (given.equals(StandIns.TIME_OUT_OF_RANGE)) {
      throw StandIns.outOfRange();
    }
    if (given.equals(StandIns.JSON_NULL)) {
      return type.isJson() ? "null" : null;
    }
    if (token == JsonToken.START_ARRAY && type.isArray()) {
      checkCharacters(given);
      Field element = new Field(field.name(), type.element(), true);
      return JsonArrays.literal(
          type, given, (index, kind, text) -> text(element, index, kind, text, spelling));
    }
    String spelled = spelling.text(field, token, given);
    if (spelled != null) {
      return withoutCuts(spelled);
    }
    if (token.isStructStart()) {
      JsonArrays.checkHoldsDocuments(type);
      return StandIns.replacedIn(given);
    }
    if (token.isNumeric() && type.kind() == Type.Kind.TIME) {
      // SQL would read the count 123456 as 12:34:56.
      throw new SqlException("22007", "the number %s is no time of day".formatted(given))
          .withDetail("Send a string such as \"12:34:56\", or in Avro a logical type of time.");
    }
    return token == JsonToken.VALUE_STRING && type.isJson() ? quoted(given) : given;
  }

  /**
   * The same as a boxed cell, with times in UTC. A value that does not fit is an error for the
   * client.
   */
  public @Nullable Object cell(int column, Spelling spelling) {
    return cell(column, spelling, (_, _, cell) -> cell);
  }

  public @Nullable Object cell(int column, Spelling spelling, Review review) {
    try {
      String text = text(column, spelling);
      return text == null ? null : parse(column, text, review);
    } catch (SqlException error) {
      throw error.withContext("column " + fields.get(column).name());
    }
  }

  int placeOf(String name, JsonParser value) {
    int exact = names.exact(name);
    if (exact != FieldNames.NONE) {
      return exact;
    }
    int place = names.inAnotherStyle(name);
    if (place != FieldNames.NONE) {
      return has(place) ? -1 : place;
    }
    if (!name.startsWith("_")) {
      unknownFields.add(name);
    } else if (value.currentToken() != JsonToken.VALUE_NULL) {
      metadata.put(name, value.getString());
    }
    return -1;
  }

  private Object parse(int column, String text, Review review) {
    Type type = fields.get(column).type();
    if (type.heldAsLong()) {
      byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
      long plain = PlainText.parse(type, bytes, 0, bytes.length, ZoneOffset.UTC);
      if (plain != PlainText.NOT_PLAIN) {
        return plain;
      }
    }
    checkCharacters(text);
    return ExactValues.reviewed(
        type,
        text,
        TextFormat.parse(type, text, ZoneOffset.UTC),
        (written, cell) -> review.cell(column, written, cell));
  }

  /** An escape can give what no text may hold. */
  private static void checkCharacters(String text) {
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (point == 0 || (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE)) {
        throw new SqlException(
            SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
      }
      at += Character.charCount(point);
    }
  }

  static String quoted(String text) {
    StringBuilder out = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, out);
    return out.append('"').toString();
  }
}
