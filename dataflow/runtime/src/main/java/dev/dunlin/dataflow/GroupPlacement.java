package dev.dunlin.dataflow;

import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.CallShape;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.function.ZonedFunctions;
import dev.dunlin.plan.AggregateCall;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Chooses the key columns whose hash places an aggregate's groups. Aggregates that leave out their
 * time windows and their own numbers have a row's groups on one shard, so a {@link Shuffle} can
 * take that row there once for all of them.
 */
final class GroupPlacement {
  /** Views of earlier plan versions have their groups where their saved state is. */
  static final int SINCE_PLAN_VERSION = 5;

  /** Stands for the operator's number and all its key, which spreads groups the most evenly. */
  static final List<Integer> SCATTERED = List.of();

  private static final List<String> WINDOW_FUNCTIONS =
      List.of("date_trunc", ZonedFunctions.TRUNCATE, "date_bin");
  private static final List<Type.Kind> TIMES =
      List.of(Type.Kind.DATE, Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ);
  private static final List<Type.Kind> IDENTIFIERS =
      List.of(Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.UUID);

  private static final boolean ONE_SHUFFLE = Boolean.getBoolean("dunlin.oneShuffle");

  private GroupPlacement() {}

  /** Some places in the aggregate's key, or {@link #SCATTERED}. */
  static List<Integer> choose(Step.Aggregate aggregate, Lineage lineage) {
    FilterProject first = aggregate.input().getFirst();
    if (lineage.amplified()
        || aggregate.input().stream()
            .anyMatch(filterProject -> filterProject.source() != first.source())) {
      return SCATTERED;
    }
    List<Expr> key = first.columns();
    // All arms must be in one shuffle, so only the cells that they compute alike can place a group.
    IntPredicate isAlike =
        place ->
            aggregate.input().stream()
                .allMatch(
                    filterProject -> filterProject.columns().get(place).equals(key.get(place)));
    List<Integer> places =
        IntStream.range(0, key.size())
            .filter(isAlike)
            .filter(place -> !isWindow(key.get(place)))
            .boxed()
            .toList();
    IntPredicate isIdentifier = place -> IDENTIFIERS.contains(key.get(place).type().kind());
    boolean hasIdentifier = places.stream().anyMatch(isIdentifier::test);
    // Sums fold on the way, so even a hot key burdens no root. Single values do not fold, and those
    // of
    // many aggregates would all meet on one shard. Only a count of distinct values under a key that
    // looks like an id is
    // worth that risk: it can then go behind a threshold, and a ValueSplit can still spread it.
    boolean isSafe =
        aggregate.calls().stream()
            .allMatch(call ->
                call.distinct()
                    ? hasIdentifier && call.kind() == AggregateCall.Kind.COUNT
                    : folds(call) || (ONE_SHUFFLE && hasIdentifier && isExtreme(call)));
    if (!isSafe) {
      return SCATTERED;
    }
    // An id alone places the groups, so that all aggregates which have it are in one shuffle.
    return ONE_SHUFFLE && hasIdentifier ? places.stream().filter(isIdentifier::test).toList() : places;
  }

  private static boolean isExtreme(CallShape call) {
    return call.kind() == AggregateCall.Kind.MIN || call.kind() == AggregateCall.Kind.MAX;
  }

  private static boolean folds(CallShape call) {
    return call.kind() == AggregateCall.Kind.COUNT || call.kind() == AggregateCall.Kind.SUM;
  }

  /** Whether it is a time that was rounded down, or one that is computed from such times alone. */
  private static boolean isWindow(Expr expression) {
    return expression instanceof Expr.Call call
        && TIMES.contains(call.type().kind())
        && (WINDOW_FUNCTIONS.contains(call.function())
            || call.type().kind() == Type.Kind.DATE
            || call.arguments().stream()
                .allMatch(argument -> argument instanceof Expr.Literal || isWindow(argument)));
  }
}
