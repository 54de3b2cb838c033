package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.JoinTree;
import dev.dunlin.sql.relational.UniqueKeys;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * What tells apart the rows that a series or a LATERAL subquery repeats. Sorting by it keeps each
 * row's copies together.
 *
 * @param keys the primary keys of the tables that the rows come from
 * @param others the values that come from anything else
 * @param mayRepeat whether two rows may agree in them all
 */
record RowIdentity(List<Expr> keys, List<Expr> others, boolean mayRepeat) {
  static RowIdentity of(List<Range> ranges) {
    return new RowIdentity(
        ranges.stream().flatMap(range -> range.primaryKey().stream()).toList(),
        ranges.stream()
            .filter(range -> range.primaryKey().isEmpty())
            .flatMap(range -> Named.values(range.columns()).stream())
            .filter(value -> !value.equals(Named.GONE))
            .toList(),
        ranges.stream().anyMatch(range -> range.primaryKey().isEmpty()));
  }

  /** The keys, and the other values that are short enough to go with each copy. */
  List<Expr> shortValues() {
    return Lists.concat(keys, othersOf(Type::heldAsLong));
  }

  /** Rows, and the short values that tell them apart. */
  record Digested(JoinTree tree, List<Expr> values) {}

  /** Each item of a product gets its own digest, so they can still be joined in any order. */
  Digested digested(JoinTree tree, SortOrder order, Binding binding) {
    List<Expr> apart = new ArrayList<>(shortValues());
    return new Digested(mayRepeat ? withDigests(tree, order, binding, apart) : tree, apart);
  }

  private JoinTree withDigests(JoinTree tree, SortOrder order, Binding binding, List<Expr> apart) {
    if (tree instanceof JoinTree.Product product) {
      return new JoinTree.Product(
          product.items().stream().map(item -> withDigests(item, order, binding, apart)).toList());
    }
    if (tree instanceof JoinTree.Series series) {
      apart.add(series.number());
      return series;
    }
    Expr symbol = binding.symbols().fresh(Type.BIGINT);
    apart.add(symbol);
    return new JoinTree.Lateral(tree, rows -> withDigest(rows, symbol, order, binding));
  }

  /** Adds one number that tells apart the rows which tie in an order and in their short values. */
  Flow withDigest(Flow rows, Expr symbol, SortOrder order, Binding binding) {
    RowIdentity own =
        new RowIdentity(
            Lists.concat(keys, order.values()).stream().filter(rows::covers).toList(),
            others.stream().filter(rows::covers).toList(),
            mayRepeat);
    Expr digest = hash(own.othersOf(type -> !type.heldAsLong()));
    if (Rels.isListed(rows.rel())
        || UniqueKeys.exists(rows.project(Lists.concat(own.keys, own.others)), binding.catalog())) {
      return rows.extend(symbol, digest);
    }
    Expr ofLong = binding.symbols().fresh(Type.BIGINT);
    Expr copy = binding.symbols().fresh(Type.BIGINT);
    List<Expr> equal = new ArrayList<>(List.of(ofLong));
    own.keys.forEach(key -> equal.add(nullIfError(key)));
    equal.addAll(own.othersOf(Type::heldAsLong));
    // See CopyNumbers.
    return rows.extend(ofLong, digest)
        .rank(Rel.RankKind.ROW_NUMBER, List.of(hash(equal)), List.of(), copy)
        .extend(symbol, hash(List.of(ofLong, copy)));
  }

  private static Expr hash(List<Expr> values) {
    return values.isEmpty()
        ? Literals.bigint(0)
        : new Expr.Call(Ops.KEY_HASH, List.copyOf(values), Type.BIGINT);
  }

  private List<Expr> othersOf(Predicate<Type> test) {
    return others.stream()
        .filter(value -> test.test(value.type()))
        .map(RowIdentity::nullIfError)
        .toList();
  }

  /** An error in a column that nothing reads must fail nothing. */
  private static Expr nullIfError(Expr value) {
    return Ops.onlyIf(Ops.not(new Expr.Call(Ops.IS_ERROR, List.of(value), Type.BOOLEAN)), value);
  }
}
