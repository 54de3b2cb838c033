package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a join that is bounded in time one more key: a bucket of time as wide as the band. A left
 * row is in one bucket. A right row can match two, and goes to both. So each pair meets once, a row
 * meets about twice the rows that are in its range, and a busy key's past is spread over the ring.
 */
final class BandJoins {
  private BandJoins() {}

  /** The join with the same rows, among those that meet the conditions {@code above} it. */
  static Rel apply(Rel.Join join, List<Expr> above) {
    // A full join would pad the copy that matched nothing.
    if (join.kind() == Rel.JoinKind.FULL) {
      return join;
    }
    List<Expr> conjuncts =
        Lists.concat(
            Ops.conjuncts(join.condition()), join.kind() == Rel.JoinKind.INNER ? above : List.of());
    return Band.of(conjuncts, join.left().types().size())
        .filter(_ -> !hasBuckets(join.right()))
        .map(band -> bucketed(join, band))
        .orElse(join);
  }

  /** The right input is used twice, which must not double a plan at every level. */
  private static boolean hasBuckets(Rel rel) {
    return (rel instanceof Rel.Join join
            && join.keys().stream()
                .anyMatch(key ->
                    key.left() instanceof Expr.Call call
                        && call.function().equals(PlanFunctions.BUCKET)))
        || Rels.inputs(rel).stream().anyMatch(BandJoins::hasBuckets);
  }

  private static Rel bucketed(Rel.Join join, Band band) {
    Expr time = band.right().shifted(-join.left().types().size());
    List<Expr> columns = Ops.identity(join.right().types());
    List<Rel> copies = new ArrayList<>();
    for (long origin : List.of(band.high(), band.high() - band.width())) {
      copies.add(
          new Rel.Project(
              join.right(), Lists.concat(columns, List.of(bucket(time, band, origin)))));
    }
    Rel.JoinKey key =
        new Rel.JoinKey(
            bucket(band.left(), band, 0), new Expr.Input(columns.size(), Type.BIGINT), false);
    return new Rel.Project(
        new Rel.Join(
            join.kind(),
            join.left(),
            new Rel.Union(copies),
            Lists.concat(join.keys(), List.of(key)),
            join.condition()),
        Ops.identity(join.types()));
  }

  private static Expr bucket(Expr time, Band band, long origin) {
    return new Expr.Call(
        PlanFunctions.BUCKET,
        List.of(
            time,
            new Expr.Literal(Type.BIGINT, band.width()),
            new Expr.Literal(Type.BIGINT, origin)),
        Type.BIGINT);
  }
}
