package dev.dunlin.dataflow.normal;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.Rel;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds out how much of the past a view needs. A <em>gate</em> is a test such as {@code at > now()
 * - INTERVAL '10 minutes'} that every row of the view must pass. A row that has fallen behind its
 * bound never counts again, so the view's index need not keep it, and its build need not read it.
 */
final class TimeGates {
  static final int SINCE_PLAN_VERSION = 9;

  private static final Set<String> FROM_A_BOUND_ON =
      Set.of(Ops.GREATER, Ops.GREATER_OR_EQUAL, Ops.EQUAL);

  /**
   * An index has one of a few spans, so that views of similar intervals share it. They are 17 and
   * 68 minutes, 4.5 and 18 hours, and 3, 12, 48, 194 and 776 days.
   */
  private static final List<Long> SPANS_MICROS =
      LongStream.iterate(1_024_000_000L, span -> 4 * span).limit(9).boxed().toList();

  private TimeGates() {}

  /** The place of the gate with the shortest lag, given the conditions over the step's rows. */
  static OptionalInt of(Rel.Timed timed, List<Expr> conditions) {
    int width = timed.input().types().size();
    return IntStream.range(0, timed.tests().size())
        .filter(place -> isRequired(new Expr.Input(width + place, Type.BOOLEAN), conditions))
        .filter(
            place -> FROM_A_BOUND_ON.contains(((Expr.Call) timed.tests().get(place)).function()))
        .boxed()
        .min(Comparator.comparingDouble(place -> lagMicrosMax(timed, place)))
        .map(OptionalInt::of)
        .orElse(OptionalInt.empty());
  }

  /** The span of the index for a step with this gate. */
  static long spanFor(Rel.Timed timed, OptionalInt gate) {
    return SPANS_MICROS.stream()
        .filter(span -> gate.isPresent() && span >= lagMicrosMax(timed, gate.getAsInt()))
        .findFirst()
        .orElse(Step.TimeIndex.FOR_EVER);
  }

  private static boolean isRequired(Expr result, List<Expr> conditions) {
    return conditions.contains(result) || conditions.contains(Ops.trueOrError(result));
  }

  private static double lagMicrosMax(Rel.Timed timed, int place) {
    Expr bound = Rel.Timed.boundOf(timed.tests().get(place));
    return Types.isTimestamp(timed.value().type())
            && Types.isTimestamp(bound.type())
            && timed.bucketWidth() == Step.TimeIndex.BUCKET_MICROS
        ? TimeBounds.lagMicrosMax(bound)
        : Double.POSITIVE_INFINITY;
  }
}
