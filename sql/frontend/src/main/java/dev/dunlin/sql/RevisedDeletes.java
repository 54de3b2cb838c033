package dev.dunlin.sql;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.Pins;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Recognises {@code DELETE ... WHERE key = ... AND revision <= n}, which is a delete with revision
 * n. It holds for a key that is not there yet, so it may arrive before the rows that it deletes.
 */
final class RevisedDeletes {
  private RevisedDeletes() {}

  /** The deletes, each with its revision, if the condition has that form. It pins {@code keys}. */
  static Optional<Batch> of(Expr condition, Batch keys, Relation.Table table) {
    List<Expr> others = new ArrayList<>(Ops.conjuncts(condition));
    List<Expr> onKey =
        others.stream()
            .filter(part -> part.inputs().stream().allMatch(table.primaryKey()::contains))
            .toList();
    others.removeAll(onKey);
    if (table.options().revision().isEmpty()
        || others.size() != 1
        || onKey.stream().anyMatch(Failures::mayFail)) {
      return Optional.empty();
    }
    int place = table.options().revision().getAsInt();
    return highest(others.getFirst(), place)
        .map(revision -> {
          List<Expr> row = new ArrayList<>(Ops.identity(table.types()));
          row.set(place, new Expr.Literal(table.types().get(place), revision));
          return Projection.compile(row)
              .apply(Evaluator.compile(Ops.and(onKey)).filter(keys))
              .negate();
        });
  }

  /** The highest value of a column that a comparison lets through, if it is an upper bound. */
  private static Optional<Long> highest(Expr condition, int column) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> written, Type _))
        || written.size() != 2) {
      return Optional.empty();
    }
    boolean turned = function.equals(Ops.GREATER) || function.equals(Ops.GREATER_OR_EQUAL);
    boolean strict = function.equals(Ops.GREATER) || function.equals(Ops.LESS);
    List<Expr> sides = turned ? written.reversed() : written;
    if ((turned || strict || function.equals(Ops.LESS_OR_EQUAL))
        && Pins.column(sides.getFirst()) instanceof Expr.Input input
        && input.index() == column
        && sides.getLast() instanceof Expr.Literal(Type type, Long bound)
        && type.hasCellsOf(input.type())
        && bound != Long.MIN_VALUE) {
      return Optional.of(strict ? bound - 1 : bound);
    }
    return Optional.empty();
  }
}
