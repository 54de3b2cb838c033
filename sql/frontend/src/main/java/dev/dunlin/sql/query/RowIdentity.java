package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.JoinTree;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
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

  /** Rows, and the short values that tell them apart. */
  record Digested(JoinTree tree, List<Expr> values) {}

  /** Each item of a product gets its own digest, so they can still be joined in any order. */
  Digested digested(JoinTree tree, Symbols symbols) {
    List<Expr> apart = new ArrayList<>(values(Type::heldAsLong));
    boolean areShort = others.stream().allMatch(value -> value.type().heldAsLong());
    return new Digested(areShort ? tree : withDigests(tree, symbols, apart), apart);
  }

  private JoinTree withDigests(JoinTree tree, Symbols symbols, List<Expr> apart) {
    if (tree instanceof JoinTree.Product product) {
      return new JoinTree.Product(
          product.items().stream().map(item -> withDigests(item, symbols, apart)).toList());
    }
    if (tree instanceof JoinTree.Series series) {
      apart.add(series.number());
      return series;
    }
    Expr symbol = symbols.fresh(Type.BIGINT);
    apart.add(symbol);
    return new JoinTree.Lateral(tree, rows -> rows.extend(symbol, digestWithin(rows)));
  }

  private Expr digestWithin(Flow rows) {
    return new RowIdentity(keys, others.stream().filter(rows::covers).toList())
        .digest(type -> !type.heldAsLong())
        .orElse(Literals.bigint(0));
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
