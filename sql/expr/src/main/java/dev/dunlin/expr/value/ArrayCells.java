package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.Ordering;
import dev.dunlin.expr.TextFormat;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes apart and makes the cells of arrays. Each method's type is that of the array. */
public final class ArrayCells {
  private ArrayCells() {}

  /** The cells of its elements, with null for NULL. Each is made only when it is taken. */
  public static Stream<@Nullable Object> elements(Type type, String cell) {
    return elements(type, cell, ZoneOffset.UTC);
  }

  private static Stream<@Nullable Object> elements(Type type, String text, ZoneId zone) {
    ArrayText.Reader reader = new ArrayText.Reader(text);
    return IntStream.range(0, ArrayText.count(text))
        .<@Nullable Object>mapToObj(_ -> next(type, reader, zone));
  }

  /** The cell of a reader's next element. */
  public static @Nullable Object next(Type type, ArrayText.Reader reader) {
    return next(type, reader, ZoneOffset.UTC);
  }

  private static @Nullable Object next(Type type, ArrayText.Reader reader, ZoneId zone) {
    String element = reader.next();
    return element == null ? null : TextFormat.parse(type.element(), element, zone);
  }

  public static String of(Type type, List<? extends @Nullable Object> elements) {
    return of(type, elements.stream());
  }

  /** It takes no more elements once the text is too long. */
  public static String of(Type type, Stream<? extends @Nullable Object> elements) {
    return text(type, elements, ZoneOffset.UTC, Texts.MADE_LENGTH_MAX);
  }

  private static String text(
      Type type, Stream<? extends @Nullable Object> elements, ZoneId zone, int lengthMax) {
    return ArrayText.format(
        elements
            .<@Nullable String>map(
                each -> each == null ? null : TextFormat.format(type.element(), each, zone))
            .iterator(),
        lengthMax);
  }

  public static String parse(Type type, String text, ZoneId zone) {
    if (text.matches("(?s)\\s*+(\\{\\s*+\\{|\\[-?\\d++:).*+")) {
      throw SqlException.notSupported("an array with bounds, or of several dimensions,");
    }
    return of(type, elements(type, text, zone));
  }

  public static String format(Type type, String cell, ZoneId zone) {
    return type.element().kind() == Type.Kind.TIMESTAMPTZ
        ? text(type, elements(type, cell), zone, Integer.MAX_VALUE)
        : cell;
  }

  /** An array of another type, with each element that is not NULL changed. */
  public static String map(Type from, Type to, String cell, UnaryOperator<Object> change) {
    String changed =
        of(
            to,
            elements(from, cell)
                .<@Nullable Object>map(each -> each == null ? null : change.apply(each)));
    // Only parsing rounds a time.
    return to.element().hasTimePrecision() ? parse(to, changed, ZoneOffset.UTC) : changed;
  }

  /**
   * Element by element, and then by length. Operators sort where no meter can stop them, so this
   * makes no element that comes before the texts differ, or after the order is known.
   */
  public static int compare(Type type, String one, String other) {
    if (one.equals(other)) {
      return 0;
    }
    ArrayText.Reader first = new ArrayText.Reader(one);
    ArrayText.Reader second = new ArrayText.Reader(other);
    while (first.hasNext() && second.hasNext()) {
      int from = first.offset();
      first.skip();
      int length = first.offset() - from;
      if (one.regionMatches(from, other, second.offset(), length)) {
        second.moveTo(second.offset() + length);
        continue;
      }
      first.moveTo(from);
      Object a = next(type, first);
      Object b = next(type, second);
      int order =
          a == null || b == null
              ? Boolean.compare(a == null, b == null)
              : Ordering.compareObjects(type.element(), a, b);
      if (order != 0) {
        return order;
      }
    }
    return Boolean.compare(first.hasNext(), second.hasNext());
  }
}
