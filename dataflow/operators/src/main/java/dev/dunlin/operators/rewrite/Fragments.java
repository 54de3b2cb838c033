package dev.dunlin.operators.rewrite;

import dev.dunlin.core.RelationId;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A plan cut into the parts that can run on each shard's rows alone, and the rest. */
public final class Fragments {
  private final List<Rel> fragments = new ArrayList<>();
  private final Rel rest;

  /** Only the first {@code rowsWanted} rows in this order matter. */
  public Fragments(Rel rel, List<SortKey> order, long rowsWanted) {
    rest =
        isRowByRow(rel)
            ? best(new Rel.Rank(rel, Rel.RankKind.ROW_NUMBER, List.of(), order, rowsWanted))
            : cut(rel);
  }

  public List<Rel> fragments() {
    return Collections.unmodifiableList(fragments);
  }

  /** The rest of the plan. Each Scan in it has, for its relation, the index of a fragment. */
  public Rel rest() {
    return rest;
  }

  private static boolean isRowByRow(Rel rel) {
    return switch (rel) {
      case Rel.Scan _ -> true;
      case Rel.Filter filter -> isRowByRow(filter.input());
      case Rel.Project project -> isRowByRow(project.input());
      default -> false;
    };
  }

  private Rel cut(Rel rel) {
    if (isRowByRow(rel)) {
      return fragment(rel);
    }
    if (rel instanceof Rel.Aggregate aggregate
        && isRowByRow(aggregate.input())
        && aggregate.calls().stream().allMatch(TwoSteps::splitsExactly)) {
      return inTwoSteps(aggregate);
    }
    if (rel instanceof Rel.Rank rank && isRowByRow(rank.input())) {
      return Rels.map(rank, _ -> best(rank), expr -> expr);
    }
    return Rels.map(rel, this::cut, expr -> expr);
  }

  private Rel fragment(Rel rel) {
    if (!fragments.contains(rel)) {
      fragments.add(rel);
    }
    return new Rel.Scan(new RelationId(fragments.indexOf(rel)), rel.types());
  }

  /** A rank's input, but for rows that are placed too late even among those of their own shard. */
  private Rel best(Rel.Rank rank) {
    return fragment(
        rank.placeMax() == Long.MAX_VALUE
            ? rank.input()
            : new Rel.Project(rank, Ops.identity(rank.input().types())));
  }

  private Rel inTwoSteps(Rel.Aggregate aggregate) {
    TwoSteps steps = new TwoSteps(aggregate.keys(), aggregate.calls());
    return steps.second(
        fragment(steps.first(aggregate.input())), Ops.identity(Ops.types(aggregate.keys())));
  }
}
