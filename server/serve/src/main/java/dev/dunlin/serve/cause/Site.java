package dev.dunlin.serve.cause;

import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A place in a plan where an error can begin or come in.
 *
 * @param conditions what a row of {@code input} must meet to bear on the row that is in question
 * @param expressions those over {@code input} that can fail. None if the input is a relation, whose
 *     own rows may be in error
 */
record Site(Rel input, List<Expr> conditions, List<Expr> expressions) {
  /** Conditions grow as they pass computed columns, and a search is right without them. */
  private static final int CONDITION_TERMS_MAX = 100;

  /**
   * The sites of a plan, each after those that it reads.
   *
   * @param conditions over the plan's rows. They tell which of those is in question
   */
  static List<Site> of(Rel rel, List<Expr> conditions) {
    List<Site> sites = new ArrayList<>();
    collect(rel, conditions, sites);
    return sites;
  }

  private static void collect(Rel rel, List<Expr> conditions, List<Site> sites) {
    switch (rel) {
      case Rel.Values _ -> {}
      case Rel.Scan scan -> sites.add(new Site(scan, conditions, List.of()));
      case Rel.Filter filter -> {
        List<Expr> safe =
            Ops.conjuncts(filter.condition()).stream()
                .filter(each -> !Failures.mayFail(each))
                .toList();
        add(filter.input(), Lists.concat(conditions, safe), List.of(filter.condition()), sites);
      }
      case Rel.Project project ->
          add(project.input(), through(conditions, project.columns()), project.columns(), sites);
      case Rel.Aggregate aggregate -> {
        List<Expr> below = through(conditions, aggregate.keys());
        List<Expr> filters = aggregate.calls().stream().map(AggregateCall::filter).toList();
        add(aggregate.input(), below, Lists.concat(aggregate.keys(), filters), sites);
        for (AggregateCall call : aggregate.calls()) {
          List<Expr> counted = Lists.concat(below, Ops.conjuncts(call.filter()));
          addOwn(aggregate.input(), counted, List.of(call.argument()), sites);
        }
      }
      case Rel.Partitioned step -> {
        List<Expr> columns = Ops.identity(step.input().types());
        IntPredicate isOfPartition =
            at -> at < columns.size() && step.partition().contains(columns.get(at));
        add(step.input(), within(conditions, isOfPartition), step.expressions(), sites);
      }
      case Rel.Union union -> union.inputs().forEach(input -> collect(input, conditions, sites));
      case Rel.Join join -> collectJoin(join, conditions, sites);
      case Rel.AsOf join -> collectJoin(join.onKeys(), conditions, sites);
    }
  }

  private static void collectJoin(Rel.Join join, List<Expr> conditions, List<Site> sites) {
    int width = join.left().types().size();
    List<Expr> left = within(conditions, at -> at < width);
    List<Expr> right = new ArrayList<>();
    within(conditions, at -> at >= width).forEach(each -> right.add(each.shifted(-width)));
    for (Rel.JoinKey key : join.keys()) {
      for (Expr each : left) {
        if (each instanceof Expr.Call call
            && call.function().equals(Ops.EQUAL)
            && call.arguments().getFirst().equals(key.left())
            && call.arguments().getLast() instanceof Expr.Literal value) {
          right.add(new Expr.Call(Ops.EQUAL, List.of(key.right(), value), call.type()));
        }
      }
    }
    add(join.left(), left, join.keys().stream().map(Rel.JoinKey::left).toList(), sites);
    add(join.right(), right, join.keys().stream().map(Rel.JoinKey::right).toList(), sites);
    Rel pairs = new Rel.Join(Rel.JoinKind.INNER, join.left(), join.right(), join.keys(), Ops.TRUE);
    addOwn(pairs, left, List.of(join.condition()), sites);
  }

  private static void add(Rel input, List<Expr> conditions, List<Expr> own, List<Site> sites) {
    collect(input, conditions, sites);
    addOwn(input, conditions, own, sites);
  }

  private static void addOwn(Rel input, List<Expr> conditions, List<Expr> own, List<Site> sites) {
    List<Expr> fallible = own.stream().filter(Failures::mayFail).distinct().toList();
    if (!fallible.isEmpty()) {
      sites.add(new Site(input, conditions, fallible));
    }
  }

  private static List<Expr> within(List<Expr> conditions, IntPredicate isAtHand) {
    return conditions.stream().filter(each -> each.inputs().stream().allMatch(isAtHand)).toList();
  }

  private static List<Expr> through(List<Expr> conditions, List<Expr> columns) {
    return within(conditions, at -> at < columns.size()).stream()
        .map(each -> each.through(columns))
        .filter(each -> termCount(each) <= CONDITION_TERMS_MAX)
        .toList();
  }

  private static int termCount(Expr expression) {
    return expression instanceof Expr.Call call
        ? 1 + call.arguments().stream().mapToInt(Site::termCount).sum()
        : 1;
  }
}
