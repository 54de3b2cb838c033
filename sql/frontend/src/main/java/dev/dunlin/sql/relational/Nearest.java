package dev.dunlin.sql.relational;

import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.TimeComparison;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Which rows of an as-of join's right side a left row matches. All is over symbols.
 *
 * @param keys the equalities between the two sides
 * @param ties the order among right rows of one time. Their values break the ties that remain
 */
public record Nearest(List<Equality> keys, TimeComparison time, List<SortKey> ties, int count) {
  /** The join's rows: those of both sides, and then whether the row has a match. */
  Rel join(Flow left, Flow right, Catalog catalog) {
    List<Rel.JoinKey> lowered =
        keys.stream()
            .map(key ->
                new Rel.JoinKey(left.lower(key.left()), right.lower(key.right()), key.nullsMatch()))
            .distinct()
            .toList();
    Map<Expr, SortKey> order = new LinkedHashMap<>();
    for (SortKey term : Lists.concat(List.of(time.nearestFirst()), ties)) {
      order.putIfAbsent(right.lower(term.value()), term.map(right::lower));
    }
    List<Expr> known =
        Lists.concat(
            lowered.stream().map(Rel.JoinKey::right).toList(), List.copyOf(order.keySet()));
    for (Expr column : decidingColumns(right.rel(), known, catalog)) {
      order.put(column, new SortKey(column, false, false));
    }
    return new Rel.AsOf(
            left.rel(),
            right.rel(),
            lowered,
            left.lower(time.left()),
            List.copyOf(order.values()),
            time.isStrict(),
            count)
        .computingTerms();
  }

  /** The columns from the first on, as far as it takes to tell apart rows that tie. */
  private static List<Expr> decidingColumns(Rel rows, List<Expr> known, Catalog catalog) {
    List<Expr> all = Lists.concat(known, Ops.identity(rows.types()));
    int end =
        UniqueKeys.of(new Rel.Project(rows, all), catalog)
            .map(key -> key.isEmpty() ? 0 : key.getLast() + 1)
            .orElse(all.size());
    return all.subList(0, end).stream().filter(column -> !known.contains(column)).toList();
  }

  /** What it reads of the left rows. */
  public List<Expr> leftTerms() {
    return Lists.concat(keys.stream().map(Equality::left).toList(), List.of(time.left()));
  }
}
