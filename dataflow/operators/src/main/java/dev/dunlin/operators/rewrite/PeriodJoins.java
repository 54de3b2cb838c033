package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.JoinConditions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.TimeComparison;
import dev.dunlin.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Plans a join to the periods that {@code lead} makes as an as-of join. Those periods do not
 * overlap, so a time can lie only in the last one that has begun.
 */
final class PeriodJoins {
  private static final Frame NEXT_ROW = new Frame(new Frame.Rows(1), new Frame.Rows(1));

  private final Rel.Join join;
  private final Rel.Window window;
  private final Chain right;
  private final int leftWidth;

  private PeriodJoins(Rel.Join join, Rel.Window window) {
    this.join = join;
    this.window = window;
    right = Chain.of(join.right());
    leftWidth = join.left().types().size();
  }

  /** A plan with the same rows, among those that meet the conditions {@code above} the join. */
  static Optional<Rel> asAsOf(Rel.Join join, List<Expr> above) {
    boolean isInner = join.kind() == Rel.JoinKind.INNER;
    if (!(isInner || join.kind() == Rel.JoinKind.LEFT)
        || !(Chain.sourceOf(join.right()) instanceof Rel.Window window)
        || window.order().isEmpty()
        || window.order().getFirst().descending()) {
      return Optional.empty();
    }
    return new PeriodJoins(join, window)
        .plan(Lists.concat(Ops.conjuncts(join.condition()), isInner ? above : List.of()));
  }

  private Optional<Rel> plan(List<Expr> conjuncts) {
    List<Expr> key = right.through(join.keys().stream().map(Rel.JoinKey::right).toList());
    if (!Set.copyOf(key).equals(Set.copyOf(window.partition()))) {
      return Optional.empty();
    }
    for (Expr first : conjuncts) {
      TimeComparison start = comparison(first).orElse(null);
      if (start == null || !start.looksBack() || !inWindow(start.right()).equals(since())) {
        continue;
      }
      for (Expr second : conjuncts) {
        Expr closed = withoutOpenEnd(second);
        TimeComparison end = comparison(closed).orElse(null);
        if (end != null && closes(start, end)) {
          List<Expr> rest = new ArrayList<>(Ops.conjuncts(join.condition()));
          rest.remove(first);
          // Each new period changes the end of the last. If that is not read, no match changes.
          if (!closed.equals(second)
              && start.isStrict() != end.isStrict()
              && right.conditions().isEmpty()
              && isOfNextRow(inWindow(end.right()), WindowCall.Kind.FIRST, since())) {
            rest.remove(second);
          }
          return Optional.of(joined(start, end.right(), rest));
        }
      }
    }
    return Optional.empty();
  }

  private Rel joined(TimeComparison start, Expr end, List<Expr> conditions) {
    // Of the periods that begin at one time, all but the one that ends last are empty.
    List<SortKey> order =
        Stream.of(start.right(), end)
            .map(term -> new SortKey(term.shifted(-leftWidth), true, true))
            .toList();
    Rel rows =
        new Rel.AsOf(
                join.left(), join.right(), join.keys(), start.left(), order, start.isStrict(), 1)
            .computingTerms();
    List<Expr> columns = new ArrayList<>(Ops.identity(rows.types()));
    Expr matches = Ops.and(Lists.concat(List.of(columns.removeLast()), conditions));
    if (join.kind() == Rel.JoinKind.INNER) {
      rows = new Rel.Filter(rows, matches);
    } else if (!conditions.isEmpty()) {
      columns.subList(leftWidth, columns.size()).replaceAll(column -> Ops.onlyIf(matches, column));
    }
    return new Rel.Project(rows, List.copyOf(columns));
  }

  private boolean closes(TimeComparison start, TimeComparison end) {
    return !end.looksBack()
        && end.left().equals(start.left())
        && (start.isStrict() || end.isStrict())
        && isNextStart(inWindow(end.right()));
  }

  /** Whether a value is the next period's start wherever there is one. */
  private boolean isNextStart(Expr value) {
    if (value instanceof Expr.Call(String function, List<Expr> arguments, Type _)) {
      return (function.equals(Ops.COALESCE) && isNextStart(arguments.getFirst()))
          || (function.equals(Ops.CASE)
              && isTestForNextRow(arguments.getFirst())
              && isNextStart(arguments.get(1)));
    }
    return isOfNextRow(value, WindowCall.Kind.FIRST, since());
  }

  /** That is how {@code lead} with a default is bound. */
  private boolean isTestForNextRow(Expr condition) {
    return condition instanceof Expr.Call(String function, List<Expr> sides, Type _)
        && function.equals(Ops.EQUAL)
        && isOfNextRow(sides.getFirst(), WindowCall.Kind.COUNT, Ops.TRUE)
        && sides.getLast().equals(new Expr.Literal(Type.BIGINT, 1L));
  }

  private boolean isOfNextRow(Expr value, WindowCall.Kind kind, Expr argument) {
    int call = window.calls().indexOf(new WindowCall(kind, argument, NEXT_ROW, value.type()));
    return call >= 0
        && value.equals(new Expr.Input(window.input().types().size() + call, value.type()));
  }

  /** Of {@code till IS NULL OR at < till}, the comparison. Any other condition stays as it is. */
  private Expr withoutOpenEnd(Expr condition) {
    if (condition instanceof Expr.Call(String function, List<Expr> parts, Type _)
        && function.equals(Ops.OR)
        && parts.size() == 2) {
      for (Expr part : parts) {
        if (comparison(part).filter(end -> parts.contains(Ops.isNull(end.right()))).isPresent()) {
          return part;
        }
      }
    }
    return condition;
  }

  private Optional<TimeComparison> comparison(Expr condition) {
    return TimeComparison.of(
        condition,
        side -> JoinConditions.readsOnlyLeft(side, leftWidth),
        side -> JoinConditions.readsOnlyRight(side, leftWidth));
  }

  private Expr inWindow(Expr onRight) {
    return onRight.shifted(-leftWidth).through(right.columns());
  }

  private Expr since() {
    return window.order().getFirst().value();
  }
}
