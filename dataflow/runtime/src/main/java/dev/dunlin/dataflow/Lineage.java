package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.RowIds;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What follows from an operator's step and from the operators beneath it.
 *
 * @param tables those that its rows come from
 * @param keys sets of its columns of which each tells its rows apart
 * @param arcColumns the columns whose hash puts each of its rows on an {@link Arc}
 * @param multiplies whether it is a repeat, or a join in which one key can have many rows on both
 *     sides
 * @param amplified whether it, or any operator beneath it, multiplies
 */
record Lineage(
    Set<RelationId> tables,
    List<Set<Integer>> keys,
    List<Integer> arcColumns,
    boolean multiplies,
    boolean amplified) {
  /** A chain of one-to-one joins could otherwise gather ever more keys. */
  private static final int KEYS_MAX = 4;

  private static final List<Type> WHOLE_NUMBERS = List.of(Type.SMALLINT, Type.INTEGER, Type.BIGINT);

  static Lineage of(
      Step step, IntFunction<Lineage> sources, Function<RelationId, List<Integer>> primaryKeys) {
    List<Lineage> beneath =
        step.inputs().stream()
            .flatMap(List::stream)
            .map(filterProject -> sources.apply(filterProject.source()))
            .toList();
    Set<RelationId> tables = new TreeSet<>();
    beneath.forEach(source -> tables.addAll(source.tables));
    boolean amplified = beneath.stream().anyMatch(Lineage::amplified);
    List<Set<Integer>> keys = List.of();
    List<Integer> columns = places(0, step.types().size());
    boolean multiplies = false;
    switch (step) {
      case Step.Constants _ -> {}
      case Step.Table table -> {
        tables.add(table.scan().relation());
        List<Integer> declared = primaryKeys.apply(table.scan().relation());
        columns = declared.isEmpty() ? places(0, RowIds.WIDTH) : declared;
        keys = List.of(Set.copyOf(columns));
      }
      case Step.Aggregate aggregate -> {
        columns = places(0, aggregate.keyTypes().size());
        keys = List.of(Set.copyOf(columns));
      }
      case Step.Partitioned rows -> {
        columns = places(0, rows.rel().partition().size());
        multiplies = rows.rel() instanceof Rel.Repeat;
        keys =
            switch (rows.rel()) {
              case Rel.Repeat _ -> List.of();
              case Rel.Rank rank
                  when rank.kind() == Rel.RankKind.ROW_NUMBER && rank.placeMax() == 1 ->
                  List.of(Set.copyOf(columns));
              case Rel.Rank _, Rel.Window _, Rel.Timed _ -> keysOf(rows.input(), sources, 0);
            };
      }
      case Step.HavingPrefilter havingPrefilter -> columns = places(0, havingPrefilter.keyCount());
      case Step.Materialize materialize -> keys = keysOf(materialize.input(), sources, 0);
      case Step.TimeIndex _, Step.TimeTest _ -> {
        columns = List.of(TimeBuckets.COLUMN);
        keys = keysOf(step.inputs().getFirst(), sources, 0);
      }
      case Step.Join join -> {
        int leftWidth = FilterProject.types(join.left()).size();
        boolean leftOnly = join.kind() == Rel.JoinKind.SEMI || join.kind() == Rel.JoinKind.ANTI;
        boolean inner = join.kind() == Rel.JoinKind.INNER;
        boolean oneLeft = hasKeyIn(join.left(), sources, join.leftKey());
        boolean oneRight =
            hasKeyIn(join.right(), sources, join.rightKey())
                || (leftOnly && join.condition().equals(Ops.TRUE))
                || (join.condition() instanceof Expr.Call call
                    && call.function().equals(PlanFunctions.ONE_MATCH));
        multiplies = !oneLeft && !oneRight;
        // A row of the side that has one row for a key may have millions of partners.
        boolean byRight = inner && oneLeft && !oneRight;
        if (join.isOfFirstPlanVersion() || (byRight && join.rightKey().isEmpty())) {
          columns =
              byRight ? columns.subList(leftWidth, columns.size()) : columns.subList(0, leftWidth);
        } else {
          columns = keyIn(join, !byRight);
        }
        boolean leftKeys = leftOnly || (oneRight && join.kind() != Rel.JoinKind.FULL);
        keys =
            Step.concat(
                leftKeys ? keysOf(join.left(), sources, 0) : List.of(),
                inner && oneLeft ? keysOf(join.right(), sources, leftWidth) : List.of());
      }
    }
    return new Lineage(
        tables,
        keys.stream().limit(KEYS_MAX).toList(),
        columns,
        multiplies,
        amplified || multiplies);
  }

  /** Whether the left cells put the rows of a join that has this lineage on their arcs. */
  boolean arcsByLeft(Step.Join join) {
    int leftWidth = FilterProject.types(join.left()).size();
    return arcColumns.stream().allMatch(column -> column < leftWidth);
  }

  /** Whether a join that has this lineage puts its rows on their arcs as its stores do. */
  boolean arcsByKey(Step.Join join) {
    return arcColumns.equals(keyIn(join, arcsByLeft(join)));
  }

  /** One side's key among the columns of a join's result. */
  private static List<Integer> keyIn(Step.Join join, boolean isLeft) {
    int leftWidth = FilterProject.types(join.left()).size();
    return isLeft
        ? join.leftKey()
        : join.rightKey().stream().map(column -> leftWidth + column).toList();
  }

  /** Columns that tell an input's rows apart, or else all its columns. */
  static List<Integer> rowKey(List<FilterProject> input, IntFunction<Lineage> sources) {
    return keysOf(input, sources, 0).stream()
        .findFirst()
        .map(key -> key.stream().sorted().toList())
        .orElseGet(() -> places(0, FilterProject.types(input).size()));
  }

  static boolean hasKeyIn(
      List<FilterProject> input, IntFunction<Lineage> sources, List<Integer> columns) {
    List<Expr> picked = columns.stream().map(input.getFirst().columns()::get).toList();
    return input.size() == 1
        && !keysOf(List.of(FilterProject.of(input.getFirst().source(), picked)), sources, 0)
            .isEmpty();
  }

  /** The keys that an input still has among its columns, which are numbered from {@code first}. */
  static List<Set<Integer>> keysOf(
      List<FilterProject> input, IntFunction<Lineage> sources, int first) {
    if (input.size() > 1) {
      return List.of();
    }
    List<Integer> origins = input.getFirst().columns().stream().map(Lineage::origin).toList();
    return sources.apply(input.getFirst().source()).keys.stream()
        .filter(origins::containsAll)
        .map(key ->
            key.stream().map(column -> first + origins.indexOf(column)).collect(Collectors.toSet()))
        .toList();
  }

  /** The column whose different values stay different in an expression, or -1. */
  private static int origin(Expr expression) {
    return switch (expression) {
      case Expr.Input input -> input.index();
      case Expr.Call call
          when call.function().equals(Ops.CAST)
              && WHOLE_NUMBERS.contains(call.arguments().getFirst().type())
              && WHOLE_NUMBERS.contains(call.type()) ->
          origin(call.arguments().getFirst());
      default -> -1;
    };
  }

  static List<Integer> places(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }
}
