package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.Ordering;
import dev.dunlin.expr.TextFormat;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Takes apart and makes the cells of arrays. Each method's type is that of the array. */
public final class ArrayCells {
  private ArrayCells() {}

  /** The cells of its elements, with null for NULL. */
  public static List<@Nullable Object> elements(Type type, String cell) {
    return elements(type, cell, ZoneOffset.UTC);
  }

  private static List<@Nullable Object> elements(Type type, String text, ZoneId zone) {
    List<@Nullable Object> cells = new ArrayList<>();
    for (String element : ArrayText.parse(text)) {
      cells.add(element == null ? null : TextFormat.parse(type.element(), element, zone));
    }
    return cells;
  }

  public static String of(Type type, List<? extends @Nullable Object> elements) {
    String cell = text(type, elements, ZoneOffset.UTC);
    if (cell.length() > Texts.MADE_LENGTH_MAX) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED,
          "an array's text may have at most " + Texts.MADE_LENGTH_MAX + " characters");
    }
    return cell;
  }

  private static String text(Type type, List<? extends @Nullable Object> elements, ZoneId zone) {
    List<@Nullable String> texts = new ArrayList<>();
    for (Object element : elements) {
      texts.add(element == null ? null : TextFormat.format(type.element(), element, zone));
    }
    return ArrayText.format(texts);
  }

  public static String parse(Type type, String text, ZoneId zone) {
    if (text.matches("(?s)\\s*+(\\{\\s*+\\{|\\[-?\\d++:).*+")) {
      throw SqlException.notSupported("an array with bounds, or of several dimensions,");
    }
    return of(type, elements(type, text, zone));
  }

  public static String format(Type type, String cell, ZoneId zone) {
    return type.element().kind() == Type.Kind.TIMESTAMPTZ
        ? text(type, elements(type, cell), zone)
        : cell;
  }

  /** An array of another type, with each element that is not NULL changed. */
  public static String map(Type from, Type to, String cell, UnaryOperator<Object> change) {
    List<@Nullable Object> elements = elements(from, cell);
    elements.replaceAll(element -> element == null ? null : change.apply(element));
    // Only parsing rounds a time.
    return to.element().hasTimePrecision()
        ? parse(to, of(to, elements), ZoneOffset.UTC)
        : of(to, elements);
  }

  /** Element by element, and then by length. */
  public static int compare(Type type, String one, String other) {
    List<@Nullable Object> first = elements(type, one);
    List<@Nullable Object> second = elements(type, other);
    for (int at = 0; at < Math.min(first.size(), second.size()); at++) {
      Object a = first.get(at);
      Object b = second.get(at);
      int order =
          a == null || b == null
              ? Boolean.compare(a == null, b == null)
              : Ordering.compareObjects(type.element(), a, b);
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(first.size(), second.size());
  }
}
