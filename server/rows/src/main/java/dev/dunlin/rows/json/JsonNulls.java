package dev.dunlin.rows.json;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;

/** Tells the document {@code null} from SQL's NULL, which JSON writes alike. */
public final class JsonNulls {
  /** The place of a cell that is no array. An element's place is its index. */
  public static final int WHOLE = -1;

  private JsonNulls() {}

  /** Where a cell has the document {@code null}. */
  public static List<Integer> placesIn(Type type, @Nullable Object cell) {
    if (!type.element().isJson() || !(cell instanceof String text)) {
      return List.of();
    }
    if (!type.isArray()) {
      return isNull(text) ? List.of(WHOLE) : List.of();
    }
    List<@Nullable String> elements = ArrayText.parse(text);
    return IntStream.range(0, elements.size())
        .filter(at -> isNull(elements.get(at)))
        .boxed()
        .toList();
  }

  /** Adds a field to a row's object for each of those places. */
  public static void writeMarks(Field column, @Nullable Object cell, JsonGenerator out) {
    for (int place : placesIn(column.type(), cell)) {
      out.writeBooleanProperty(mark(column, place), true);
    }
  }

  /** Gives a row the field that a parser is at, if it is a mark of one of these columns. */
  public static boolean takeMark(JsonRow row, List<Field> columns, String name, JsonParser value) {
    return value.currentToken().isBoolean()
        && columns.stream().anyMatch(column -> isMarkOf(column, name))
        && row.placeOf(name, value) < 0;
  }

  private static boolean isMarkOf(Field column, String name) {
    String whole = mark(column, WHOLE);
    return column.type().element().isJson()
        && name.startsWith(whole)
        && name.substring(whole.length())
            .matches(column.type().isArray() ? "\\[(0|[1-9]\\d*)]" : "");
  }

  static String mark(Field column, int place) {
    return "_json_null:" + column.name() + (place == WHOLE ? "" : "[" + place + "]");
  }

  private static boolean isNull(@Nullable String document) {
    return document != null && document.strip().equals("null");
  }
}
