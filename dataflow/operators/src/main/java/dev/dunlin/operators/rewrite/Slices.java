package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.EventTime;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.GroupWindow;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Aggregates rows before they are repeated, where that gives the same groups. For sliding windows
 * the finer groups are slices of time, so a row updates one slice, and only slices are copied into
 * the windows that overlap them.
 */
final class Slices {
  private static final List<String> CONDITIONAL = List.of(Ops.CASE, Ops.COALESCE, Ops.AND, Ops.OR);

  /** The column that tells the copies apart. */
  private final int number;

  /** The largest parts of the keys and conditions that are the same for all copies of a row. */
  private final List<Expr> shared = new ArrayList<>();

  private Slices(int number) {
    this.number = number;
  }

  static Rel apply(Rel.Aggregate aggregate, Rel.Repeat repeat) {
    Chain chain = Chain.of(aggregate.input());
    Slices slices = new Slices(repeat.input().types().size());
    List<AggregateCall> calls = chain.calls(aggregate);
    List<Expr> early = chain.conditions().stream().filter(slices::isShared).toList();
    List<Expr> late = chain.conditions().stream().filter(part -> !slices.isShared(part)).toList();
    if (!calls.stream()
        .allMatch(call ->
            TwoSteps.splitsExactly(call)
                && slices.isShared(call.argument())
                && slices.isShared(call.filter()))) {
      return aggregate;
    }
    List<Expr> keys = chain.through(aggregate.keys());
    Stream.of(keys, late, List.of(repeat.count()))
        .flatMap(List::stream)
        .forEach(expr -> slices.collect(expr, false));

    List<Expr> finer = slices.shared.stream().map(part -> asKey(part, keys)).toList();
    // With no key there would be a group even for no rows.
    TwoSteps steps = new TwoSteps(finer.isEmpty() ? List.of(Ops.TRUE) : finer, calls);
    // The finer groups may leave whole only along with all the groups that they add up to.
    List<GroupWindow> windows =
        aggregate.windows().stream()
            .flatMap(window -> slices.ofFinerGroups(window, keys.get(window.key())).stream())
            .toList();
    Rel partials =
        steps.first(
            FilterPushdown.filter(repeat.input(), early),
            windows.size() == aggregate.windows().size()
                ? windows.stream().distinct().toList()
                : List.of());
    UnaryOperator<Expr> lift = expr -> slices.lift(expr, partials.types().size());
    Rel copies = new Rel.Repeat(partials, lift.apply(repeat.count()));
    return steps.second(
        FilterPushdown.filter(copies, late.stream().map(lift).toList()),
        keys.stream().map(lift).toList(),
        aggregate.windows());
  }

  /** The window of the finer groups for one of the aggregate, whose key has this {@code part}. */
  private Optional<GroupWindow> ofFinerGroups(GroupWindow window, Expr part) {
    if (shared.contains(part)) {
      return Optional.of(window.at(shared.indexOf(part)));
    }
    if (!(part instanceof Expr.Call call)) {
      return Optional.empty();
    }
    List<Expr> arguments = call.arguments();
    if (call.function().equals(PlanFunctions.WINDOW_BOUND)) {
      int slice = shared.indexOf(arguments.get(1));
      return slice >= 0
              && arguments
                  .getLast()
                  .equals(new Expr.Literal(Type.BIGINT, window.time().windowMicros()))
          ? window.time().startOfSlidingWindow().map(start -> window.at(slice, start))
          : Optional.empty();
    }
    return arguments.stream()
        .filter(each -> !isShared(each))
        .findFirst()
        .flatMap(each -> ofFinerGroups(window, each));
  }

  private boolean isShared(Expr expr) {
    return !expr.inputs().get(number);
  }

  private static Expr asKey(Expr part, List<Expr> keys) {
    boolean isBound =
        part instanceof Expr.Call call && call.function().equals(PlanFunctions.WINDOW_BOUND);
    return isBound || keys.contains(part) ? part : EventTime.markNoWindow(part);
  }

  /** A part that might fail stays inside a conditional form, which may never compute it. */
  private void collect(Expr expr, boolean isConditional) {
    if (expr.inputs().isEmpty() || shared.contains(expr)) {
      return;
    }
    if (isShared(expr) && !(isConditional && Failures.mayFail(expr))) {
      shared.add(expr);
    } else if (expr instanceof Expr.Call call) {
      boolean inside = isConditional || CONDITIONAL.contains(call.function());
      call.arguments().forEach(argument -> collect(argument, inside));
    }
  }

  private Expr lift(Expr expr, int numberPlace) {
    if (shared.contains(expr)) {
      return new Expr.Input(shared.indexOf(expr), expr.type());
    }
    return switch (expr) {
      case Expr.Input input -> new Expr.Input(numberPlace, input.type());
      case Expr.Call call ->
          new Expr.Call(
              call.function(),
              call.arguments().stream().map(argument -> lift(argument, numberPlace)).toList(),
              call.type());
      default -> expr;
    };
  }
}
