package dev.dunlin.dataflow.normal;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.JoinConditions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Lifts a join's filters and projections above it where that gives the same rows. What is left
 * joins whole sources, and so is the same operator for every query that joins them on those keys.
 */
final class JoinSharing {
  private final Normaliser.Operators operators;
  private final Predicate<Step> mayFilterAfter;
  private final Rel.JoinKind kind;
  private final JoinConditions conditions;
  private final int planVersion;

  /**
   * One input, cut in two.
   *
   * @param stored what the join takes
   * @param key the places of the key among the stored columns
   * @param lifted the conditions that are still to apply, over the stored columns
   * @param columns the input's own columns, over the stored columns
   */
  record Side(
      List<FilterProject> stored, List<Integer> key, List<Expr> lifted, List<Expr> columns) {}

  JoinSharing(
      Normaliser.Operators operators,
      Predicate<Step> mayFilterAfter,
      Rel.JoinKind kind,
      JoinConditions conditions,
      int planVersion) {
    this.planVersion = planVersion;
    this.operators = operators;
    this.mayFilterAfter = mayFilterAfter;
    this.kind = kind;
    this.conditions = conditions;
  }

  FilterProject join(List<FilterProject> leftInput, List<FilterProject> rightInput) {
    // With no key, or a source joined to itself, pairs are likely to be many to many. There the
    // filters are all that keeps the output small, so they stay below.
    boolean lifts =
        !conditions.keys().isEmpty()
            && Collections.disjoint(origins(leftInput), origins(rightInput));
    if (planVersion == Relation.View.FIRST_PLAN_VERSION) {
      return join(leftInput, rightInput, lifts);
    }
    // A join that keeps one side's filters is not shared, so the other side's go below it too.
    if (conditions.keys().isEmpty()
        || !canBeShared(leftInput, Rel.JoinKey::left)
        || !canBeShared(rightInput, Rel.JoinKey::right)) {
      return join(leftInput, rightInput, false);
    }
    return new LookupJoin(operators, kind, conditions)
        .plan(
            side(leftInput, Rel.JoinKey::left, true, false),
            side(rightInput, Rel.JoinKey::right, true, true))
        .orElseGet(() -> join(leftInput, rightInput, lifts && kind == Rel.JoinKind.INNER));
  }

  private FilterProject join(
      List<FilterProject> leftInput, List<FilterProject> rightInput, boolean lifts) {
    List<Rel.JoinKey> keys = conditions.keys();
    boolean inner = kind == Rel.JoinKind.INNER;
    boolean full = kind == Rel.JoinKind.FULL;
    Side left =
        side(leftInput, Rel.JoinKey::left, lifts && !full, inner || kind == Rel.JoinKind.SEMI);
    Side right = side(rightInput, Rel.JoinKey::right, lifts && inner, !full);

    int leftWidth = FilterProject.types(left.stored()).size();
    List<Expr> both = Step.concat(left.columns(), shift(right.columns(), leftWidth));
    List<Expr> within = FilterProject.through(conditions.within(), both);
    List<Expr> after = Step.concat(left.lifted(), shift(right.lifted(), leftWidth));
    if (lifts && inner) {
      after = Step.concat(after, within);
      within = List.of();
    }
    boolean isFirstVersion = planVersion == Relation.View.FIRST_PLAN_VERSION;
    Step.Join join =
        new Step.Join(
            kind,
            left.stored(),
            right.stored(),
            left.key(),
            right.key(),
            keys.stream().map(Rel.JoinKey::nullsMatch).toList(),
            Ops.and(within),
            isFirstVersion ? Step.Join.Storage.WHOLE_ROWS : Step.Join.Storage.READ_COLUMNS);
    if (lifts
        && (isFirstVersion
            ? !after.isEmpty() && !mayFilterAfter.test(join)
            : operators.multiplies(join))) {
      return join(leftInput, rightInput, false);
    }
    boolean leftOnly = kind == Rel.JoinKind.SEMI || kind == Rel.JoinKind.ANTI;
    return (isFirstVersion ? operators.share(join) : new SharedArrangements(operators).share(join))
        .filter(after)
        .project(leftOnly ? left.columns() : both);
  }

  private Side side(
      List<FilterProject> input,
      Function<Rel.JoinKey, Expr> keyOf,
      boolean lifts,
      boolean dropsUnmatched) {
    List<FilterProject> stored = input;
    List<Expr> lifted = List.of();
    List<Expr> columns = Ops.identity(FilterProject.types(input));
    if (lifts && canBeLifted(input)) {
      FilterProject filterProject = input.getFirst();
      stored =
          List.of(FilterProject.of(filterProject.source(), operators.sourceColumns(filterProject)));
      lifted = List.copyOf(filterProject.conditions());
      columns = filterProject.columns();
    }
    List<Expr> withKeys = new ArrayList<>(Ops.identity(FilterProject.types(stored)));
    List<Integer> places = new ArrayList<>();
    List<Expr> canMatch = new ArrayList<>();
    for (Rel.JoinKey key : conditions.keys()) {
      Expr value = keyOf.apply(key).through(columns);
      if (!withKeys.contains(value)) {
        withKeys.add(value);
      }
      places.add(withKeys.indexOf(value));
      if (dropsUnmatched && !key.nullsMatch()) {
        canMatch.add(FilterProject.isNotNull(value));
      }
    }
    return new Side(
        FilterProject.project(FilterProject.filter(stored, canMatch), withKeys),
        places,
        lifted,
        columns);
  }

  private boolean canBeLifted(List<FilterProject> input) {
    Step source = operators.step(input.getFirst().source());
    return input.size() == 1
        && (source instanceof Step.Table || source instanceof Step.Join)
        && input.getFirst().readsWithin(source.types().size());
  }

  /** A key with a CASE has a query's own conditions in it, so no other query would have it. */
  private boolean canBeShared(List<FilterProject> input, Function<Rel.JoinKey, Expr> keyOf) {
    return canBeLifted(input)
        && conditions.keys().stream()
            .noneMatch(key -> hasCase(keyOf.apply(key).through(input.getFirst().columns())));
  }

  static boolean hasCase(Expr expression) {
    return expression instanceof Expr.Call call
        && (call.function().equals(Ops.CASE)
            || call.arguments().stream().anyMatch(JoinSharing::hasCase));
  }

  /** The operators whose rows reach these arms, looking through joins. */
  private Set<Integer> origins(List<FilterProject> filterProjects) {
    Set<Integer> found = new HashSet<>();
    Deque<FilterProject> unvisited = new ArrayDeque<>(filterProjects);
    while (!unvisited.isEmpty()) {
      int source = unvisited.pop().source();
      if (found.add(source) && operators.step(source) instanceof Step.Join join) {
        join.inputs().forEach(unvisited::addAll);
      }
    }
    return found;
  }

  static List<Expr> shift(List<Expr> expressions, int by) {
    return expressions.stream().map(expression -> expression.shifted(by)).toList();
  }
}
