package dev.dunlin.plan;

import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Moves each conjunct of a filter or join condition as near to its tables as is right. */
public final class FilterPushdown {
  private final boolean holdsFailures;

  private FilterPushdown(boolean holdsFailures) {
    this.holdsFailures = holdsFailures;
  }

  /** A conjunct may then fail on rows that never reached it before. */
  public static Rel apply(Rel rel) {
    return new FilterPushdown(false).push(rel, List.of(), List.of());
  }

  /**
   * The same, but a conjunct that can fail stays where it is, and only a copy that lets errors pass
   * moves on. So no error tells of a row that a plain view leaves out.
   */
  public static Rel holdingFailures(Rel rel) {
    return new FilterPushdown(true).push(rel, List.of(), List.of());
  }

  /**
   * The rows of {@code rel} for which all of {@code conjuncts} are true.
   *
   * @param held conjuncts that a step above applies, so their rows may be left out here
   */
  private Rel push(Rel rel, List<Expr> conjuncts, List<Expr> held) {
    return switch (rel) {
      case Rel.Scan _, Rel.Values _ -> filter(rel, conjuncts);
      case Rel.Filter filter -> {
        List<Expr> all = Lists.concat(Ops.conjuncts(filter.condition()), conjuncts);
        Rel rows = hold(filter.input(), all, held);
        // FALSE goes down one side of a join, and the other side may yet give rows in doubt.
        yield all.contains(Ops.FALSE) ? filter(rows, List.of(Ops.FALSE)) : rows;
      }
      case Rel.Project project -> pushThrough(rel, project.columns(), _ -> true, conjuncts, held);
      case Rel.Aggregate aggregate ->
          aggregate.keys().isEmpty()
              ? filter(
                  Rels.map(rel, input -> push(input, List.of(), List.of()), expr -> expr),
                  conjuncts)
              : pushThrough(rel, aggregate.keys(), _ -> true, conjuncts, held);
      case Rel.Rank rank when CopyNumbers.are(rank) ->
          pushThrough(rel, Ops.identity(rank.input().types()), _ -> true, conjuncts, held);
      case Rel.Partitioned step ->
          pushThrough(
              rel, Ops.identity(step.input().types()), step.partition()::contains, conjuncts, held);
      case Rel.Union _ -> Rels.map(rel, input -> push(input, conjuncts, held), expr -> expr);
      case Rel.Join join -> pushIntoJoin(join, conjuncts, held);
      case Rel.AsOf join -> pushLeft(join, conjuncts, held);
    };
  }

  /** As {@link #push}, for conjuncts of which some may have to stay here. */
  private Rel hold(Rel rel, List<Expr> conjuncts, List<Expr> held) {
    List<Expr> staying = conjuncts.stream().filter(this::stays).distinct().toList();
    List<Expr> moving = conjuncts.stream().filter(part -> !stays(part)).toList();
    Rel rows = push(rel, moving, Lists.concat(held, staying));
    // In one AND, an error would win over a NULL that leaves the row out.
    return filter(staying.size() > 1 ? filter(rows, copies(staying)) : rows, staying);
  }

  private boolean stays(Expr conjunct) {
    return holdsFailures && !Ops.isTrueOrError(conjunct) && Failures.mayFail(conjunct);
  }

  /**
   * Pushes below a step the conjuncts that read only columns which it copies. Putting computed
   * columns into a conjunct could double its size at every step.
   */
  private Rel pushThrough(
      Rel rel, List<Expr> columns, Predicate<Expr> allowed, List<Expr> conjuncts, List<Expr> held) {
    Predicate<Expr> isCopied =
        conjunct ->
            conjunct.inputs().stream()
                .allMatch(index ->
                    index < columns.size()
                        && !(columns.get(index) instanceof Expr.Call)
                        && allowed.test(columns.get(index)));
    List<Expr> below = conjuncts.stream().filter(isCopied).map(c -> c.through(columns)).toList();
    List<Expr> heldBelow = held.stream().filter(isCopied).map(c -> c.through(columns)).toList();
    // A copy pays only below a step that stores rows.
    return filter(
        Rels.map(
            rel,
            input ->
                rel instanceof Rel.Project
                    ? push(input, below, heldBelow)
                    : push(input, Lists.concat(below, copies(heldBelow)), List.of()),
            expr -> expr),
        conjuncts.stream().filter(isCopied.negate()).toList());
  }

  private Rel pushIntoJoin(Rel.Join join, List<Expr> conjuncts, List<Expr> held) {
    JoinConditions sorted = JoinConditions.of(join, Lists.concat(conjuncts, copies(held)));
    List<Expr> after = new ArrayList<>(sorted.after());
    after.retainAll(conjuncts);
    return filter(
        new Rel.Join(
            join.kind(),
            hold(join.left(), sorted.left(), List.of()),
            hold(join.right(), sorted.right(), List.of()),
            sorted.keys(),
            Ops.and(sorted.within())),
        after);
  }

  /** A filter of the right rows would change which of them is the nearest. */
  private Rel pushLeft(Rel.AsOf join, List<Expr> conjuncts, List<Expr> held) {
    JoinConditions sorted = JoinConditions.of(join.onKeys(), Lists.concat(conjuncts, copies(held)));
    return filter(
        join.with(
            hold(join.left(), sorted.left(), List.of()),
            term -> term,
            push(join.right(), List.of(), List.of()),
            term -> term),
        sorted.after().stream().filter(conjuncts::contains).toList());
  }

  private static List<Expr> copies(List<Expr> held) {
    return held.stream().map(Ops::trueOrError).toList();
  }

  public static Rel filter(Rel input, List<Expr> conjuncts) {
    return conjuncts.isEmpty() ? input : new Rel.Filter(input, Ops.and(conjuncts));
  }
}
