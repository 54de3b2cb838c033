package dev.dunlin.sql.inspect;

import dev.dunlin.core.SqlState;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.inspect.SystemCatalog.Column;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls in one SELECT that join, number or multiply its rows. A row is known by what brings the
 * cursors back to it, and each such call leaves its result in a cursor of its own.
 */
final class RowSets {
  private static final List<String> AGGREGATES =
      List.of("count", "min", "max", "sum", "bool_and", "bool_or", "array_agg", "string_agg");

  private final Inspection inspection;
  private final Map<Cursor, Function<List<Runnable>, @Nullable Object>> aggregates =
      new LinkedHashMap<>();
  private final Map<Cursor, Numbering> numberings = new LinkedHashMap<>();
  private final Map<Cursor, Value> sets = new LinkedHashMap<>();

  private record Numbering(List<Value> partition, Order order) {}

  RowSets(Inspection inspection) {
    this.inspection = inspection;
  }

  boolean isEmpty() {
    return aggregates.isEmpty() && numberings.isEmpty() && sets.isEmpty();
  }

  Optional<Value> bind(CallContext call, Expressions values) {
    String name = Names.of(call.functionName().getStop());
    if (call.OVER() != null) {
      if (!name.equals("row_number") || call.window() == null) {
        throw Errors.unsupported(call, "this window function in a catalog query");
      }
      return Optional.of(
          add(
              numberings,
              Sort.BIGINT,
              new Numbering(
                  values.bindAll(call.window().expression()),
                  Order.of(call.window().orderBy(), values::bind))));
    }
    if (AGGREGATES.contains(name)) {
      return Optional.of(aggregate(name, call, values));
    }
    return ArrayRoutines.givesSet(name)
        ? ArrayRoutines.set(name, values.bindAll(call.expression()))
            .map(set -> add(sets, set.sort().element(), set))
        : Optional.empty();
  }

  /** One row for each group, if there is any grouping. */
  List<Runnable> group(List<Runnable> rows, List<Value> keys) {
    if (keys.isEmpty() && aggregates.isEmpty()) {
      return rows;
    }
    List<Runnable> grouped = new ArrayList<>();
    for (List<Runnable> group : keys.isEmpty() ? List.of(rows) : split(rows, keys)) {
      Map<Cursor, @Nullable Object> results = new LinkedHashMap<>();
      aggregates.forEach((cursor, aggregate) -> results.put(cursor, aggregate.apply(group)));
      grouped.add(with(group.isEmpty() ? () -> {} : group.getFirst(), results));
    }
    return grouped;
  }

  List<Runnable> number(List<Runnable> unnumbered) {
    List<Runnable> rows = unnumbered;
    for (Map.Entry<Cursor, Numbering> entry : numberings.entrySet()) {
      List<Runnable> numbered = new ArrayList<>();
      for (List<Runnable> partition :
          split(entry.getValue().order().sort(rows), entry.getValue().partition())) {
        for (int at = 0; at < partition.size(); at++) {
          numbered.add(with(partition.get(at), Map.of(entry.getKey(), at + 1L)));
        }
      }
      rows = numbered;
    }
    return rows;
  }

  /** A row for each element of its longest set. The sets go in step. */
  List<Runnable> expand(List<Runnable> rows) {
    if (sets.isEmpty()) {
      return rows;
    }
    List<Runnable> expanded = new ArrayList<>();
    for (Runnable row : rows) {
      row.run();
      Map<Cursor, Iterator<@Nullable Object>> rests = new LinkedHashMap<>();
      sets.forEach((cursor, set) -> rests.put(cursor, CatalogCells.list(set.get()).iterator()));
      while (rests.values().stream().anyMatch(Iterator::hasNext)) {
        Map<Cursor, @Nullable Object> elements = new LinkedHashMap<>();
        rests.forEach((cursor, rest) -> elements.put(cursor, rest.hasNext() ? rest.next() : null));
        expanded.add(with(row, elements));
      }
    }
    return expanded;
  }

  private Value aggregate(String name, CallContext call, Expressions values) {
    List<Value> arguments =
        call.star != null
            ? List.of(Value.constant(Sort.BOOLEAN, true))
            : values.bindAll(call.expression());
    if (arguments.size() != (name.equals("string_agg") ? 2 : 1)) {
      throw Errors.at(call, SqlState.UNDEFINED_FUNCTION, "wrong number of arguments for " + name);
    }
    Value filter =
        call.where() == null
            ? Value.constant(Sort.BOOLEAN, true)
            : values.bind(call.where().expression());
    Order order = Order.of(call.orderBy(), values::bind);
    Sort sort =
        switch (name) {
          case "count", "sum" -> Sort.BIGINT;
          case "array_agg" -> arguments.getFirst().sort().array();
          case "string_agg" -> Sort.TEXT;
          default -> Sort.common(arguments);
        };
    return add(
        aggregates,
        sort,
        group -> {
          Collection<@Nullable Object> cells =
              call.DISTINCT() != null ? new LinkedHashSet<>() : new ArrayList<>();
          for (Runnable row : order.sort(group)) {
            row.run();
            if (filter.holds()) {
              cells.add(inspection.keep(arguments.getFirst().get()));
            }
          }
          return fold(name, new ArrayList<>(cells), arguments.getLast());
        });
  }

  private static @Nullable Object fold(String name, List<@Nullable Object> cells, Value separator) {
    List<Object> present =
        cells.stream().filter(Objects::nonNull).map(Objects::requireNonNull).toList();
    if (name.equals("count")) {
      return (long) present.size();
    }
    if (name.equals("array_agg") ? cells.isEmpty() : present.isEmpty()) {
      return null;
    }
    return switch (name) {
      case "array_agg" -> cells;
      case "sum" -> present.stream().mapToLong(CatalogCells::number).sum();
      case "string_agg" ->
          ArrayRoutines.join(
              cells, CatalogCells.text(Objects.requireNonNullElse(separator.get(), "")));
      case "min", "bool_and" -> Collections.min(present, CatalogCells::compare);
      default -> Collections.max(present, CatalogCells::compare);
    };
  }

  private static Collection<List<Runnable>> split(List<Runnable> rows, List<Value> keys) {
    Map<List<@Nullable Object>, List<Runnable>> parts = new LinkedHashMap<>();
    for (Runnable row : rows) {
      row.run();
      parts.computeIfAbsent(Value.getAll(keys), _ -> new ArrayList<>()).add(row);
    }
    return parts.values();
  }

  private Runnable with(Runnable row, Map<Cursor, ? extends @Nullable Object> cells) {
    return inspection.<Runnable>keep(() -> {
      row.run();
      cells.forEach((cursor, cell) -> cursor.moveTo(Collections.singletonList(cell)));
    });
  }

  private static <T> Value add(Map<Cursor, T> calls, Sort sort, T call) {
    Cursor cursor = new Cursor("", List.of(new Column("", sort)));
    calls.put(cursor, call);
    return cursor.value(0);
  }
}
