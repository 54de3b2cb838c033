package dev.dunlin.rows.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Reads a JSON array for an array column, and keeps it out of columns that would misread it. */
public final class JsonArrays {
  /** Gives an element as SQL would have it in quotes. */
  interface Element {
    @Nullable String text(int index, JsonToken token, String given);
  }

  private JsonArrays() {}

  /** Throws unless a type keeps a JSON array or object as it is. BYTEA would take its spelling. */
  public static void checkHoldsDocuments(Type type) {
    switch (type.kind()) {
      case JSON, JSONB, TEXT, VARCHAR, CHAR, UNKNOWN -> {}
      default ->
          throw new SqlException(
                  SqlState.INVALID_TEXT,
                  "this JSON array or object is no value of the type " + type.sqlName())
              .withDetail("Send a value as its text, and bytes as a string such as \"\\\\x00ff\".");
    }
  }

  /** An array within an array is another dimension, unless the elements are documents. */
  public static void checkMayNest(Type type) {
    if (!type.element().isJson()) {
      throw new SqlException(SqlState.INVALID_TEXT, "an array may have only one dimension");
    }
  }

  /** As SQL would have it in quotes. */
  static String literal(Type type, String json, Element reader) {
    List<@Nullable String> elements = new ArrayList<>();
    byte[] bytes = json.getBytes(UTF_8);
    JsonRow.parse(
        bytes,
        0,
        bytes.length,
        parser -> {
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (parser.currentToken() == JsonToken.START_ARRAY) {
              checkMayNest(type);
            }
            elements.add(
                reader.text(elements.size(), parser.currentToken(), JsonRow.valueAt(parser)));
          }
        });
    return ArrayText.format(elements);
  }
}
