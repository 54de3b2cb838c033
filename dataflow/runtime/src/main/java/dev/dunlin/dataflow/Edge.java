package dev.dunlin.dataflow;

import dev.dunlin.dataflow.match.CompiledExpression;
import dev.dunlin.dataflow.match.Fanout;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** An arm from one operator to another, compiled once for all plan versions and shards. */
record Edge(
    int number,
    int source,
    int target,
    ExchangeInput exchangeInput,
    List<CompiledExpression> conditions,
    List<CompiledExpression> columns) {
  /** So many calls on numbers, or a few dozen on texts or wide decimals. */
  private static final long CHEAP_COST_MAX = 512;

  boolean isCheap() {
    return !isOpenEnded()
        && Stream.concat(conditions.stream(), columns.stream())
                .mapToLong(CompiledExpression::cost)
                .sum()
            <= CHEAP_COST_MAX;
  }

  /** Whether one of its expressions may take any time for a row. */
  boolean isOpenEnded() {
    return anyOpenEnded(conditions) || anyOpenEnded(columns);
  }

  /** Adds the source's columns that it reads to a set. */
  void addInputsTo(BitSet read) {
    conditions.forEach(compiledExpression -> read.or(compiledExpression.inputs()));
    columns.forEach(compiledExpression -> read.or(compiledExpression.inputs()));
  }

  private static boolean anyOpenEnded(List<CompiledExpression> compiledExpressions) {
    for (CompiledExpression compiledExpression : compiledExpressions) {
      if (compiledExpression.isOpenEnded()) {
        return true;
      }
    }
    return false;
  }

  static Fanout<ExchangeInput> fanout(List<Edge> edges) {
    return new Fanout<>(
        edges.stream()
            .map(edge ->
                new Fanout.Path<>(edge.exchangeInput, edge.target, edge.conditions, edge.columns))
            .toList());
  }
}
