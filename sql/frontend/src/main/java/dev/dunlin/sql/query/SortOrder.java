package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.SortKey;
import dev.dunlin.sql.relational.Symbols;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The order in which a query gives its rows. As in PostgreSQL, it passes to the query that reads
 * them, where it decides whatever that query leaves open.
 *
 * @param keys over symbols
 * @param isWritten whether an ORDER BY asked for it. Otherwise it is the order in which VALUES, a
 *     series, UNION ALL, a window or DISTINCT ON give their rows, which is not worth storing, or
 *     sorting a join for
 */
public record SortOrder(List<SortKey> keys, boolean isWritten) {
  public static final SortOrder NONE = new SortOrder(List.of(), false);

  static SortOrder written(List<SortKey> keys) {
    return new SortOrder(keys, !keys.isEmpty());
  }

  static SortOrder ascending(List<Expr> values) {
    return new SortOrder(
        values.stream()
            .filter(value -> !Symbols.isConstant(value))
            .map(value -> new SortKey(value, false, false))
            .toList(),
        false);
  }

  public boolean isEmpty() {
    return keys.isEmpty();
  }

  List<Expr> values() {
    return keys.stream().map(SortKey::value).toList();
  }

  /** This order, with its ties broken by another. */
  SortOrder then(SortOrder next) {
    Set<Expr> seen = new HashSet<>();
    return new SortOrder(
        Lists.concat(keys, next.keys).stream().filter(key -> seen.add(key.value())).toList(),
        isWritten || next.isWritten);
  }

  /** The keys before the first whose value fails the test. */
  SortOrder takeWhile(Predicate<Expr> test) {
    List<SortKey> kept = keys.stream().takeWhile(key -> test.test(key.value())).toList();
    return new SortOrder(kept, isWritten && !kept.isEmpty());
  }

  /** The order of an inner join: that of the first side which has asked for one. */
  SortOrder joinedTo(SortOrder other) {
    return isWritten ? this : other.isWritten ? other : NONE;
  }

  /**
   * The order after each row has been repeated for the values of a series.
   *
   * @param columns tell apart rows that tie, so that their series are not mixed
   * @param number the place of a value in its series
   */
  SortOrder repeated(List<Expr> columns, Expr number) {
    return then(ascending(Lists.concat(columns, List.of(number))));
  }
}
