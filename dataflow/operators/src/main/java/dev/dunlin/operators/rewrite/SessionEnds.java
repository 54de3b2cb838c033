package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Takes a session's last time from its group, where each group is one whole session. Otherwise each
 * new row would move the end in every row of its session.
 */
final class SessionEnds {
  private SessionEnds() {}

  static Rel apply(Rel.Aggregate aggregate, Rel.Window window) {
    if (window.calls().getLast().kind() != WindowCall.Kind.SESSION_LAST) {
      return aggregate;
    }
    // The binder makes the step, with the first time and then the last as its only calls.
    WindowCall firstCall = window.calls().getFirst();
    List<Expr> all = Ops.identity(window.types());
    Expr first = all.get(all.size() - 2);
    Expr last = all.getLast();
    Chain chain = Chain.of(aggregate.input());
    List<Expr> keys = chain.through(aggregate.keys());
    List<AggregateCall> calls = new ArrayList<>(chain.calls(aggregate));
    Predicate<Expr> readsLast = expr -> expr.inputs().get(all.size() - 1);
    if (chain.conditions().stream().anyMatch(readsLast)
        || calls.stream()
            .anyMatch(c -> readsLast.test(c.argument()) || readsLast.test(c.filter()))) {
      return aggregate;
    }
    Rel starts =
        FilterPushdown.filter(
            new Rel.Window(window.input(), window.partition(), window.order(), List.of(firstCall)),
            chain.conditions());
    if (keys.stream().noneMatch(readsLast)) {
      return new Rel.Aggregate(starts, keys, calls);
    }
    List<Expr> session = Lists.concat(window.partition(), List.of(first));
    List<Expr> others = keys.stream().filter(readsLast.negate()).toList();
    // Either bound tells the sessions of a partition apart.
    if (!others.containsAll(window.partition())
        || !(others.contains(first) || keys.stream().anyMatch(key -> isEnd(key, last)))
        || !Lists.concat(others, chain.conditions()).stream().allMatch(e -> isMadeOf(e, session))
        || !keys.stream().allMatch(key -> isMadeOf(key, Lists.concat(session, List.of(last))))
        || !session.stream().allMatch(Expr.Input.class::isInstance)) {
      return aggregate;
    }
    calls.add(
        new AggregateCall(
            AggregateCall.Kind.MAX, firstCall.argument(), false, Ops.TRUE, last.type()));
    Rel groups = new Rel.Aggregate(starts, session, calls);
    List<Expr> results = Ops.identity(groups.types());
    UnaryOperator<Expr> place =
        leaf ->
            leaf.equals(last)
                ? results.getLast()
                : session.contains(leaf) ? results.get(session.indexOf(leaf)) : leaf;
    return new Rel.Project(
        groups,
        Lists.concat(
            keys.stream().map(key -> key.mapLeaves(place)).toList(),
            results.subList(session.size(), results.size() - 1)));
  }

  private static boolean isEnd(Expr key, Expr last) {
    return key instanceof Expr.Call call
        && call.function().equals("+")
        && call.arguments().getFirst().equals(last)
        && call.arguments().getLast() instanceof Expr.Literal(Type _, Interval gap)
        && gap.months() == 0;
  }

  private static boolean isMadeOf(Expr expr, List<Expr> columns) {
    return expr instanceof Expr.Call call
        ? call.arguments().stream().allMatch(argument -> isMadeOf(argument, columns))
        : !(expr instanceof Expr.Input) || columns.contains(expr);
  }
}
