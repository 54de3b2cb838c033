package dev.dunlin.plan;

import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Moves each conjunct of a filter or join condition as near to its tables as is right. */
public final class FilterPushdown {
  private FilterPushdown() {}

  public static Rel apply(Rel rel) {
    return push(rel, List.of());
  }

  /** The rows of {@code rel} for which all of {@code conjuncts} are true. */
  private static Rel push(Rel rel, List<Expr> conjuncts) {
    return switch (rel) {
      case Rel.Scan _, Rel.Values _ -> filter(rel, conjuncts);
      case Rel.Filter filter -> {
        List<Expr> all = Lists.concat(Ops.conjuncts(filter.condition()), conjuncts);
        Rel rows = push(filter.input(), all);
        // FALSE goes down one side of a join, and the other side may yet give rows in doubt.
        yield all.contains(Ops.FALSE) ? filter(rows, List.of(Ops.FALSE)) : rows;
      }
      case Rel.Project project -> pushThrough(rel, project.columns(), _ -> true, conjuncts);
      case Rel.Aggregate aggregate ->
          aggregate.keys().isEmpty()
              ? filter(Rels.map(rel, FilterPushdown::apply, expr -> expr), conjuncts)
              : pushThrough(rel, aggregate.keys(), _ -> true, conjuncts);
      case Rel.Partitioned step ->
          pushThrough(
              rel, Ops.identity(step.input().types()), step.partition()::contains, conjuncts);
      case Rel.Union _ -> Rels.map(rel, input -> push(input, conjuncts), expr -> expr);
      case Rel.Join join -> pushIntoJoin(join, conjuncts);
    };
  }

  /**
   * Pushes below a step the conjuncts that read only columns which it copies. Putting computed
   * columns into a conjunct could double its size at every step.
   */
  private static Rel pushThrough(
      Rel rel, List<Expr> columns, Predicate<Expr> allowed, List<Expr> conjuncts) {
    List<Expr> below = new ArrayList<>();
    List<Expr> above = new ArrayList<>();
    for (Expr conjunct : conjuncts) {
      boolean copied =
          conjunct.inputs().stream()
              .allMatch(index ->
                  index < columns.size()
                      && !(columns.get(index) instanceof Expr.Call)
                      && allowed.test(columns.get(index)));
      if (copied) {
        below.add(conjunct.through(columns));
      } else {
        above.add(conjunct);
      }
    }
    return filter(Rels.map(rel, input -> push(input, below), expr -> expr), above);
  }

  private static Rel pushIntoJoin(Rel.Join join, List<Expr> conjuncts) {
    JoinConditions sorted = JoinConditions.of(join, conjuncts);
    return filter(
        new Rel.Join(
            join.kind(),
            push(join.left(), sorted.left()),
            push(join.right(), sorted.right()),
            sorted.keys(),
            Ops.and(sorted.within())),
        sorted.after());
  }

  public static Rel filter(Rel input, List<Expr> conjuncts) {
    return conjuncts.isEmpty() ? input : new Rel.Filter(input, Ops.and(conjuncts));
  }
}
