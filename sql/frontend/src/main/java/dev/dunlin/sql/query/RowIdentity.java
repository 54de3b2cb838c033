package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What tells apart the rows that a series or a LATERAL subquery repeats. Sorting by it keeps each
 * row's copies together.
 *
 * @param keys the primary keys of the tables that the rows come from
 * @param others the values that come from anything else
 */
record RowIdentity(List<Expr> keys, List<Expr> others) {
  static RowIdentity of(List<Range> ranges) {
    return new RowIdentity(
        ranges.stream().flatMap(range -> range.primaryKey().stream()).toList(),
        ranges.stream()
            .filter(range -> range.primaryKey().isEmpty())
            .flatMap(range -> Named.values(range.columns()).stream())
            .filter(value -> !value.equals(Named.GONE))
            .toList());
  }

  /** The keys, and the other values of these types. */
  List<Expr> values(Predicate<Type> test) {
    return Lists.concat(keys, othersOf(test));
  }

  /** The values that are worth sorting by where no {@link #digest} can be computed. */
  List<Expr> scalars() {
    return values(type -> !type.isArray() && !type.isJson());
  }

  /** One number for the other values of these types, which are too long to go with each copy. */
  Optional<Expr> digest(Predicate<Type> test) {
    List<Expr> values = othersOf(test);
    return values.isEmpty()
        ? Optional.empty()
        : Optional.of(new Expr.Call(Ops.KEY_HASH, values, Type.BIGINT));
  }

  /** An error counts as NULL, since one in a column that nothing reads must fail nothing. */
  private List<Expr> othersOf(Predicate<Type> test) {
    return others.stream()
        .filter(value -> test.test(value.type()))
        .map(value ->
            Ops.onlyIf(Ops.not(new Expr.Call(Ops.IS_ERROR, List.of(value), Type.BOOLEAN)), value))
        .toList();
  }
}
