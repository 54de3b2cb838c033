package dev.dunlin.expr.value;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Values of the type JSON, which keep their text as it was written. So does each part of one. */
public final class WrittenJson {
  private WrittenJson() {}

  public static String checked(String text) {
    return JsonText.whole(
        text,
        parser -> {
          if (parser.nextToken() == null) {
            throw JsonText.invalid();
          }
          parser.skipChildren();
          return text;
        });
  }

  /** Of several members with that key, the last counts. */
  public static @Nullable String member(String cell, String key) {
    return last(members(cell, key));
  }

  public static List<String> members(String cell, String key) {
    return JsonText.whole(
        cell,
        parser ->
            children(cell, parser, JsonToken.START_OBJECT, _ -> key.equals(parser.currentName())));
  }

  public static @Nullable String last(List<String> found) {
    return found.isEmpty() ? null : found.getLast();
  }

  /** A negative index counts from the end. */
  public static @Nullable String item(String cell, long index) {
    long wanted = index < 0 ? index + length(cell) : index;
    return last(
        JsonText.whole(
            cell, parser -> children(cell, parser, JsonToken.START_ARRAY, at -> at == wanted)));
  }

  /** The number of an array's items, or 0 for any other value. */
  public static int length(String cell) {
    int[] count = {0};
    var _ =
        JsonText.whole(
            cell, parser -> children(cell, parser, JsonToken.START_ARRAY, _ -> count[0]++ < 0));
    return count[0];
  }

  public static @Nullable String asText(String cell) {
    return switch (typeName(cell)) {
      case "null", "string" -> JsonText.parse(cell).asText();
      default -> cell.strip();
    };
  }

  public static String typeName(String cell) {
    return switch (cell.stripLeading().charAt(0)) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 't', 'f' -> "boolean";
      case 'n' -> "null";
      default -> "number";
    };
  }

  /**
   * The children that are wanted. That is asked with a child's place, while the parser is at it.
   */
  private static List<String> children(
      String cell, JsonParser parser, JsonToken container, IntPredicate isWanted) {
    if (parser.nextToken() != container) {
      parser.skipChildren();
      return List.of();
    }
    List<String> found = new ArrayList<>(1);
    for (int at = 0; !parser.nextValue().isStructEnd(); at++) {
      int start = (int) parser.currentTokenLocation().getCharOffset();
      boolean isFound = isWanted.test(at);
      parser.skipChildren();
      if (isFound) {
        // This reads a string to its end, which is where the parser then is.
        int tokenLength = parser.getString().length();
        long end =
            parser.currentToken() == JsonToken.VALUE_STRING || parser.currentToken().isStructEnd()
                ? parser.currentLocation().getCharOffset()
                : start + tokenLength;
        found.add(cell.substring(start, (int) end));
      }
    }
    return found;
  }
}
