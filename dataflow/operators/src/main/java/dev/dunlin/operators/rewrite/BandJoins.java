package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives a join that is bounded in time one more key: a bucket of time as wide as the band. A left
 * row is in one bucket. A right row can match two, and goes to both. So each pair meets once, a row
 * meets about twice the rows that are in its range, and a busy key's past is spread over the ring.
 */
public final class BandJoins {
  /** Standard widths are the powers of this. */
  private static final int WIDTH_FACTOR = 8;

  private BandJoins() {}

  /** The join with the same rows, among those that meet the conditions {@code above} it. */
  static Rel apply(Rel.Join join, List<Expr> above, int planVersion) {
    // A full join would pad the copy that matched nothing.
    if (join.kind() == Rel.JoinKind.FULL) {
      return join;
    }
    List<Expr> conjuncts =
        Lists.concat(
            Ops.conjuncts(join.condition()), join.kind() == Rel.JoinKind.INNER ? above : List.of());
    boolean copiesLeft =
        join.kind() == Rel.JoinKind.INNER && planVersion > Relation.View.FIRST_PLAN_VERSION;
    return Band.of(conjuncts, join.left().types().size())
        .filter(_ -> !hasBuckets(copiesLeft ? join.left() : join.right()))
        .map(band -> copiesLeft ? inSharedBuckets(join, band) : bucketed(join, band))
        .orElse(join);
  }

  /** One input is used twice, which must not double a plan at every level. */
  private static boolean hasBuckets(Rel rel) {
    return (rel instanceof Rel.Join join
            && join.keys().stream().anyMatch(key -> isBucket(key.left()) || isBucket(key.right())))
        || Rels.inputs(rel).stream().anyMatch(BandJoins::hasBuckets);
  }

  /** For a right row's bucket, that of the next standard width, if the buckets nest. */
  public static @Nullable Expr widened(Expr bucket) {
    List<Expr> arguments = ((Expr.Call) bucket).arguments();
    return arguments.get(1) instanceof Expr.Literal(Type _, Long width)
            && width <= Long.MAX_VALUE / WIDTH_FACTOR
            && arguments.getLast().equals(new Expr.Literal(Type.BIGINT, 0L))
        ? bucket(arguments.getFirst(), WIDTH_FACTOR * width, 0)
        : null;
  }

  /** The number of the bucket of the next standard width that holds the one of this number. */
  public static Expr widerThan(Expr number) {
    return bucket(number, WIDTH_FACTOR, 0);
  }

  public static boolean isBucket(Expr key) {
    return key instanceof Expr.Call call && call.function().equals(PlanFunctions.BUCKET);
  }

  /**
   * An inner join may copy either side. Its right rows are in one bucket of a standard width, so
   * that joins with other bands can share them. A left row goes to a second bucket if its range
   * reaches it.
   */
  private static Rel inSharedBuckets(Rel.Join join, Band band) {
    long width = 1;
    while (width < band.width()) {
      width *= width < Long.MAX_VALUE / WIDTH_FACTOR / 2 ? WIDTH_FACTOR : 2;
    }
    Expr first = bucket(band.left(), width, -band.low());
    Expr last = bucket(band.left(), width, -band.high());
    List<Expr> columns = Ops.identity(join.left().types());
    Rel reaching = new Rel.Filter(join.left(), ErrorExprs.test(Ops.LESS, List.of(first, last)));
    Rel copies =
        new Rel.Union(
            List.of(
                new Rel.Project(join.left(), Lists.concat(columns, List.of(first))),
                new Rel.Project(reaching, Lists.concat(columns, List.of(last)))));
    int leftWidth = columns.size();
    Rel.JoinKey key =
        new Rel.JoinKey(
            new Expr.Input(leftWidth, Type.BIGINT),
            bucket(band.right().shifted(-leftWidth), width, 0),
            false);
    IntUnaryOperator place = index -> index < leftWidth ? index : index + 1;
    return new Rel.Project(
        new Rel.Join(
            join.kind(),
            copies,
            join.right(),
            Lists.concat(join.keys(), List.of(key)),
            Renumbering.map(join.condition(), place)),
        Ops.identity(join.types()).stream().map(column -> Renumbering.map(column, place)).toList());
  }

  private static Rel bucketed(Rel.Join join, Band band) {
    Expr time = band.right().shifted(-join.left().types().size());
    List<Expr> columns = Ops.identity(join.right().types());
    List<Rel> copies = new ArrayList<>();
    for (long origin : List.of(band.high(), band.high() - band.width())) {
      copies.add(
          new Rel.Project(
              join.right(), Lists.concat(columns, List.of(bucket(time, band.width(), origin)))));
    }
    Rel.JoinKey key =
        new Rel.JoinKey(
            bucket(band.left(), band.width(), 0),
            new Expr.Input(columns.size(), Type.BIGINT),
            false);
    return new Rel.Project(
        new Rel.Join(
            join.kind(),
            join.left(),
            new Rel.Union(copies),
            Lists.concat(join.keys(), List.of(key)),
            join.condition()),
        Ops.identity(join.types()));
  }

  static Expr bucket(Expr time, long width, long origin) {
    return new Expr.Call(
        PlanFunctions.BUCKET,
        List.of(time, new Expr.Literal(Type.BIGINT, width), new Expr.Literal(Type.BIGINT, origin)),
        Type.BIGINT);
  }
}
