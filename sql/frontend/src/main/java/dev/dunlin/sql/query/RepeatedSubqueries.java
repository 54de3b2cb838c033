package dev.dunlin.sql.query;

import dev.dunlin.expr.Expr;
import dev.dunlin.sql.relational.Symbols;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives one symbol to a subquery that a SELECT has in several clauses. GROUP BY, DISTINCT and ORDER
 * BY can then match it with the select list.
 */
final class RepeatedSubqueries {
  private final Map<List<?>, Expr> byName = new HashMap<>();
  private final Set<Expr> uncorrelated = new HashSet<>();

  Expr first(List<?> name, Expr value) {
    return byName.computeIfAbsent(name, _ -> value);
  }

  void noteUncorrelated(Expr symbol) {
    uncorrelated.add(symbol);
  }

  boolean readsOnlyUncorrelated(Expr value) {
    return !Symbols.isConstant(value) && uncorrelated.containsAll(Symbols.in(value));
  }
}
