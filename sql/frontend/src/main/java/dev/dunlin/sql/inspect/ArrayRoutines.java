package dev.dunlin.sql.inspect;

import static dev.dunlin.sql.inspect.SystemCatalog.Routine.strict;

import dev.dunlin.expr.value.Texts;
import dev.dunlin.sql.inspect.SystemCatalog.Routine;
import dev.dunlin.sql.syntax.Limits;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The functions on arrays, and those that give a row for each element of one. Arrays start at 1.
 */
final class ArrayRoutines {
  private static final int SERIES_MAX = 100_000;

  private ArrayRoutines() {}

  static Optional<Routine> find(String name, List<Sort> sorts) {
    if (sorts.isEmpty()) {
      return Optional.empty();
    }
    Sort first = sorts.getFirst();
    if (name.equals("array_element") && first.equals(Sort.TEXT)) {
      // A name in the catalog is an array of characters, from 0.
      return Optional.of(
          strict(
              Sort.TEXT,
              cells ->
                  Texts.substring(
                      CatalogCells.text(cells.getFirst()),
                      CatalogCells.number(cells.getLast()) + 1,
                      1)));
    }
    return Optional.ofNullable(
        switch (name + "/" + sorts.size()) {
          case "array_element/2" ->
              strict(
                  first.element(),
                  cells ->
                      element(
                          CatalogCells.list(cells.getFirst()),
                          CatalogCells.number(cells.getLast())));
          case "array_length/2", "array_upper/2" ->
              strict(Sort.INTEGER, cells -> size(cells) == 0 ? null : size(cells));
          case "array_lower/2" -> strict(Sort.INTEGER, cells -> size(cells) == 0 ? null : 1L);
          case "array_remove/2" ->
              strict(
                  first,
                  cells ->
                      CatalogCells.list(cells.getFirst()).stream()
                          .filter(element ->
                              element == null
                                  || CatalogCells.compare(element, cells.getLast()) != 0)
                          .toList());
          case "cardinality/1" -> strict(Sort.INTEGER, ArrayRoutines::size);
          case "array_to_string/2" ->
              strict(
                  Sort.TEXT,
                  cells ->
                      join(
                          CatalogCells.list(cells.getFirst()), CatalogCells.text(cells.getLast())));
          case "string_to_array/2" ->
              strict(
                  Sort.TEXT.array(),
                  cells ->
                      List.of(
                          CatalogCells.text(cells.getFirst())
                              .split(Pattern.quote(CatalogCells.text(cells.getLast())), -1)));
          case "||/2" ->
              first.isArray() && sorts.getLast().isArray()
                  ? new Routine(first, ArrayRoutines::concatenate)
                  : null;
          default -> null;
        });
  }

  static boolean givesSet(String name) {
    return List.of(
            "unnest",
            "generate_series",
            "generate_subscripts",
            "_pg_expandarray",
            "pg_partition_ancestors")
        .contains(name);
  }

  /** The values that a call gives, as an array, if it is one that gives a set. */
  static Optional<Value> set(String name, List<Value> arguments) {
    Routine routine =
        switch (name + "/" + arguments.size()) {
          case "unnest/1" -> strict(arguments.getFirst().sort().element().array(), List::getFirst);
          case "generate_series/2" ->
              strict(
                  Sort.INTEGER.array(),
                  cells ->
                      series(
                          CatalogCells.number(cells.getFirst()),
                          CatalogCells.number(cells.getLast())));
          case "generate_subscripts/2" ->
              strict(Sort.INTEGER.array(), cells -> series(1, size(cells)));
          case "_pg_expandarray/1" ->
              strict(Sort.TEXT.array(), cells -> numbered(CatalogCells.list(cells.getFirst())));
          // No table is a partition.
          case "pg_partition_ancestors/1" -> strict(Sort.INTEGER.array(), _ -> List.of());
          default -> null;
        };
    return Optional.ofNullable(routine)
        .map(found -> new Value(found.result(), () -> found.body().apply(Value.getAll(arguments))));
  }

  /**
   * A field of what {@code _pg_expandarray} gives: the element {@code x}, or its number {@code n}.
   */
  static Value field(Value pair, String name) {
    return pair.map(
            Sort.INTEGER,
            cell -> element(CatalogCells.list(cell), List.of("x", "n").indexOf(name) + 1L))
        .as(Sort.INTEGER);
  }

  static String join(List<@Nullable Object> elements, String separator) {
    StringJoiner joined = new StringJoiner(separator);
    for (Object element : elements) {
      if (element != null) {
        Texts.checkMadeLength(joined.add(CatalogCells.text(element)).length());
      }
    }
    return joined.toString();
  }

  private static long size(List<Object> arguments) {
    return CatalogCells.list(arguments.getFirst()).size();
  }

  private static @Nullable Object element(List<@Nullable Object> elements, long number) {
    return number >= 1 && number <= elements.size() ? elements.get((int) number - 1) : null;
  }

  private static List<@Nullable Object> concatenate(List<@Nullable Object> arrays) {
    List<@Nullable Object> all = CatalogCells.list(arrays.getFirst());
    all.addAll(CatalogCells.list(arrays.getLast()));
    return all;
  }

  private static List<Long> series(long first, long last) {
    List<Long> numbers = LongStream.rangeClosed(first, last).limit(SERIES_MAX + 1).boxed().toList();
    Limits.checkSize(numbers.size(), SERIES_MAX, "a series", "numbers");
    return numbers;
  }

  private static List<Object> numbered(List<@Nullable Object> elements) {
    return IntStream.range(0, elements.size())
        .<Object>mapToObj(at -> Arrays.<@Nullable Object>asList(elements.get(at), at + 1L))
        .toList();
  }
}
