package dev.dunlin.sql;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Pins;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Recognises {@code DELETE ... WHERE key = ... AND revision <= n}, which is a delete with revision
 * n. It holds for a key that is not there yet, so it may arrive before the rows that it deletes.
 */
final class RevisedDeletes {
  private RevisedDeletes() {}

  /**
   * The deletes, each with its revision, if the condition has that form or is an OR of such. It
   * pins {@code keys}.
   */
  static Optional<Batch> of(Expr condition, Batch keys, Relation.Table table) {
    if (table.options().revision().isEmpty()) {
      return Optional.empty();
    }
    List<Expr> others = new ArrayList<>(Ops.conjuncts(condition));
    List<Expr> onKey =
        others.stream()
            .filter(part -> part.inputs().stream().allMatch(table.primaryKey()::contains))
            .toList();
    others.removeAll(onKey);
    if (others.isEmpty() || onKey.stream().anyMatch(RevisedDeletes::mayFail)) {
      return Optional.empty();
    }
    Batch chosen = Evaluator.compile(Ops.and(onKey)).filter(keys);
    if (others.size() == 1
        && others.getFirst() instanceof Expr.Call either
        && either.function().equals(Ops.OR)) {
      return all(either.arguments().stream().map(part -> of(part, chosen, table)).toList())
          .map(Batch::concat);
    }
    int place = table.options().revision().getAsInt();
    return all(others.stream().map(bound -> highest(bound, place)).toList())
        .map(revisions -> {
          List<Expr> row = new ArrayList<>(Ops.identity(table.types()));
          row.set(place, new Expr.Literal(table.types().get(place), Collections.min(revisions)));
          return Projection.compile(row).apply(chosen).negate();
        });
  }

  /** A conversion of a pinned key cannot fail: the key was found by converting back. */
  private static boolean mayFail(Expr condition) {
    return Failures.mayFail(condition)
        && !(condition instanceof Expr.Call call
            && List.of(Ops.EQUAL, Ops.IN, Ops.OR, Ops.AND).contains(call.function())
            && call.arguments().stream().map(Pins::column).noneMatch(RevisedDeletes::mayFail));
  }

  private static <T> Optional<List<T>> all(List<Optional<T>> parts) {
    return parts.stream().allMatch(Optional::isPresent)
        ? Optional.of(parts.stream().map(Optional::orElseThrow).toList())
        : Optional.empty();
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
    if (!((turned || strict || function.equals(Ops.LESS_OR_EQUAL))
        && Pins.column(sides.getFirst()) instanceof Expr.Input input
        && input.index() == column
        && sides.getLast() instanceof Expr.Literal bound
        && bound.cell() != null)) {
      return Optional.empty();
    }
    if (bound.type().hasCellsOf(input.type()) && bound.cell() instanceof Long cell) {
      return cell == Long.MIN_VALUE ? Optional.empty() : Optional.of(strict ? cell - 1 : cell);
    }

    // The sides differ in type, so the comparison itself is asked which values pass.
    Evaluator test =
        Evaluator.compile(
            condition.mapLeaves(
                leaf -> leaf.equals(input) ? new Expr.Input(0, input.type()) : leaf));
    LongPredicate passes =
        value ->
            !test.filter(Batch.inserts(List.of(new LongColumn(new long[] {value})), 1)).isEmpty();
    if (Integers.isInteger(input.type())) {
      long most = Long.MAX_VALUE >> (Long.SIZE - bitsOf(input.type()));
      return lastThatPasses(passes, -most, most);
    }
    // No later reading of the clocks passes, and one of a day before does.
    return Casts.assign(bound, input.type()) instanceof Expr.Literal(Type _, Long near)
        ? lastThatPasses(passes, near - Timestamps.DAY, near)
        : Optional.empty();
  }

  private static int bitsOf(Type integer) {
    return switch (integer.kind()) {
      case SMALLINT -> Short.SIZE;
      case INTEGER -> Integer.SIZE;
      default -> Long.SIZE;
    };
  }

  private static Optional<Long> lastThatPasses(LongPredicate passes, long least, long most) {
    if (passes.test(most) || !passes.test(least)) {
      return Optional.of(most).filter(passes::test);
    }
    long passing = least;
    long failing = most;
    while (passing + 1 < failing) {
      long middle = passing + ((failing - passing) >>> 1);
      if (passes.test(middle)) {
        passing = middle;
      } else {
        failing = middle;
      }
    }
    return Optional.of(passing);
  }
}
