package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Walks and rewrites plans. */
public final class Rels {
  private Rels() {}

  public static List<Rel> inputs(Rel rel) {
    return switch (rel) {
      case Rel.Scan _, Rel.Values _ -> List.of();
      case Rel.Filter filter -> List.of(filter.input());
      case Rel.Project project -> List.of(project.input());
      case Rel.Join join -> List.of(join.left(), join.right());
      case Rel.AsOf join -> List.of(join.left(), join.right());
      case Rel.Aggregate aggregate -> List.of(aggregate.input());
      case Rel.Partitioned step -> List.of(step.input());
      case Rel.Union union -> union.inputs();
    };
  }

  /** One step of a plan, with its direct inputs and its own expressions replaced. */
  public static Rel map(Rel rel, UnaryOperator<Rel> input, UnaryOperator<Expr> expr) {
    return switch (rel) {
      case Rel.Scan scan -> scan;
      case Rel.Values values ->
          new Rel.Values(values.types(), each(values.rows(), row -> each(row, expr)));
      case Rel.Filter filter ->
          new Rel.Filter(input.apply(filter.input()), expr.apply(filter.condition()));
      case Rel.Project project ->
          new Rel.Project(input.apply(project.input()), each(project.columns(), expr));
      case Rel.Join join ->
          new Rel.Join(
              join.kind(),
              input.apply(join.left()),
              input.apply(join.right()),
              each(
                  join.keys(),
                  key ->
                      new Rel.JoinKey(
                          expr.apply(key.left()), expr.apply(key.right()), key.nullsMatch())),
              expr.apply(join.condition()));
      case Rel.AsOf join ->
          join.with(input.apply(join.left()), expr, input.apply(join.right()), expr);
      case Rel.Aggregate aggregate ->
          aggregate.with(
              input.apply(aggregate.input()),
              each(aggregate.keys(), expr),
              each(aggregate.calls(), call -> call.map(expr)));
      case Rel.Rank rank ->
          rank.with(
              input.apply(rank.input()),
              each(rank.partition(), expr),
              each(rank.order(), key -> key.map(expr)));
      case Rel.Window window ->
          new Rel.Window(
              input.apply(window.input()),
              each(window.partition(), expr),
              each(window.order(), key -> key.map(expr)),
              each(window.calls(), call -> call.map(expr)));
      case Rel.Repeat repeat ->
          new Rel.Repeat(input.apply(repeat.input()), expr.apply(repeat.count()));
      case Rel.Timed timed ->
          new Rel.Timed(input.apply(timed.input()), each(timed.tests(), expr), timed.bucketWidth());
      case Rel.Union union -> new Rel.Union(each(union.inputs(), input));
    };
  }

  /**
   * A step over other rows. They have its input's columns from {@code offset} on, and its partition
   * at {@code places}.
   */
  public static Rel.Partitioned over(
      Rel.Partitioned step, Rel rows, int offset, List<Integer> places) {
    List<Expr> partition = places.stream().map(Ops.identity(rows.types())::get).toList();
    return switch ((Rel.Partitioned) map(step, _ -> rows, expr -> expr.shifted(offset))) {
      case Rel.Rank rank -> rank.with(rows, partition, rank.order());
      case Rel.Window window -> new Rel.Window(rows, partition, window.order(), window.calls());
      case Rel.Repeat repeat -> repeat;
      case Rel.Timed timed -> timed;
    };
  }

  /** A whole plan with each of its expressions replaced. */
  public static Rel mapExpressions(Rel rel, UnaryOperator<Expr> change) {
    return map(rel, input -> mapExpressions(input, change), change);
  }

  /** A whole plan that reads other relations of the same columns. */
  public static Rel mapRelations(Rel rel, UnaryOperator<RelationId> change) {
    return rel instanceof Rel.Scan scan
        ? new Rel.Scan(change.apply(scan.relation()), scan.types())
        : map(rel, input -> mapRelations(input, change), UnaryOperator.identity());
  }

  /** A plan with only its first columns. */
  public static Rel firstColumns(Rel rel, int count) {
    if (count == rel.types().size()) {
      return rel;
    }
    return rel instanceof Rel.Project project && !RowMask.is(project)
        ? new Rel.Project(project.input(), List.copyOf(project.columns().subList(0, count)))
        : new Rel.Project(rel, Ops.identity(rel.types().subList(0, count)));
  }

  /** Whether its rows come from VALUES and series alone, and so have the order that is written. */
  public static boolean isListed(Rel rel) {
    return switch (rel) {
      case Rel.Values _ -> true;
      case Rel.Filter _, Rel.Project _, Rel.Repeat _, Rel.Union _ ->
          inputs(rel).stream().allMatch(Rels::isListed);
      default -> false;
    };
  }

  /** Whether one run gives its rows in the order of its unions and series, with no sort. */
  public static boolean comesInOrder(Rel rel) {
    return switch (rel) {
      case Rel.Scan _, Rel.Values _ -> true;
      case Rel.Repeat repeat when hasNoOrder(repeat.input()) -> true;
      case Rel.Filter _, Rel.Project _, Rel.Repeat _, Rel.Union _ ->
          inputs(rel).stream().allMatch(Rels::comesInOrder);
      default -> false;
    };
  }

  /** Whether its last step, but for filters and projections, repeats rows. */
  public static boolean isSeries(Rel rel) {
    return switch (rel) {
      case Rel.Repeat _ -> true;
      case Rel.Filter _, Rel.Project _ -> isSeries(inputs(rel).getFirst());
      default -> false;
    };
  }

  private static boolean hasNoOrder(Rel rel) {
    return switch (rel) {
      case Rel.Rank rank -> CopyNumbers.are(rank) && hasNoOrder(rank.input());
      case Rel.Scan _, Rel.Filter _, Rel.Project _, Rel.Join _, Rel.Aggregate _ ->
          inputs(rel).stream().allMatch(Rels::hasNoOrder);
      default -> false;
    };
  }

  /** Whether a view's own plan gives other rows as time passes. */
  public static boolean isTimed(Rel rel) {
    return rel instanceof Rel.Timed || inputs(rel).stream().anyMatch(Rels::isTimed);
  }

  /** Whether a one-off query's rows depend on the version that it reads. */
  public static boolean needsVersion(Rel rel) {
    return !relations(rel).isEmpty()
        || !mapExpressions(
                rel,
                expr ->
                    expr.mapLeaves(leaf ->
                        leaf instanceof Expr.VersionTime || leaf instanceof Expr.TableHorizon
                            ? new Expr.Literal(leaf.type(), null)
                            : leaf))
            .equals(rel);
  }

  /** The tables and views that a plan reads, each once. */
  public static List<RelationId> relations(Rel rel) {
    Set<RelationId> found = new LinkedHashSet<>();
    addRelations(rel, found);
    return List.copyOf(found);
  }

  private static void addRelations(Rel rel, Set<RelationId> found) {
    if (rel instanceof Rel.Scan scan) {
      found.add(scan.relation());
    }
    for (Rel input : inputs(rel)) {
      addRelations(input, found);
    }
  }

  private static <T> List<T> each(List<T> items, UnaryOperator<T> change) {
    return items.stream().map(change).toList();
  }
}
