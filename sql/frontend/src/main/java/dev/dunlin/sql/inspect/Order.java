package dev.dunlin.sql.inspect;

import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.OrderByContext;
import dev.dunlin.sql.grammar.SqlParser.SortKeyContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An ORDER BY in a catalog query. */
record Order(List<Value> keys, Comparator<List<@Nullable Object>> comparator) {
  static Order of(@Nullable OrderByContext clause, Function<ExpressionContext, Value> bind) {
    List<Value> keys = new ArrayList<>();
    Comparator<List<@Nullable Object>> all = (_, _) -> 0;
    for (SortKeyContext key : clause == null ? List.<SortKeyContext>of() : clause.sortKey()) {
      Errors.refuse(key.USING(), "ORDER BY ... USING");
      int place = keys.size();
      Limits.checkDepth(place, Limits.EXPRESSION_DEPTH_MAX, "ORDER BY");
      keys.add(bind.apply(key.expression()));
      Comparator<Object> rising = CatalogCells::compare;
      Comparator<Object> values = key.DESC() != null ? rising.reversed() : rising;
      boolean nullsFirst = key.NULLS() == null ? key.DESC() != null : key.FIRST() != null;
      Comparator<@Nullable Object> cells =
          nullsFirst ? Comparator.nullsFirst(values) : Comparator.nullsLast(values);
      all = all.thenComparing((one, other) -> cells.compare(one.get(place), other.get(place)));
    }
    return new Order(keys, all);
  }

  List<Runnable> sort(List<Runnable> rows) {
    record Keyed(List<@Nullable Object> cells, Runnable row) {}
    List<Keyed> keyed = new ArrayList<>();
    for (Runnable row : rows) {
      row.run();
      keyed.add(new Keyed(Value.getAll(keys), row));
    }
    keyed.sort(Comparator.comparing(Keyed::cells, comparator));
    return keyed.stream().map(Keyed::row).toList();
  }
}
