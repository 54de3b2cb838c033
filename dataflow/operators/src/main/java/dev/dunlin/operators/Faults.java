package dev.dunlin.operators;

import dev.dunlin.core.RelationId;
import dev.dunlin.operators.rewrite.FaultCarrier;
import dev.dunlin.operators.rewrite.TimeShortcuts;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Makes errors in conditions and keys show. Operators drop a row whose condition is not true, and
 * an error key matches nothing, so left alone such an error would give a wrong answer in silence.
 * The rewritten plan keeps the row, carries the error beside it in a hidden column, and at the top
 * puts it into the row's cells. It is retracted like any other row once its cause is corrected.
 */
public final class Faults {
  /** The plan version from which no error comes of a row that a plain view leaves out. */
  private static final int HIDES_ROWS_SINCE = 6;

  private Faults() {}

  /**
   * A plan of the same types, and the very same plan if nothing in it can fail or has {@link
   * TimeShortcuts}. Group keys stay readable in a row that is in error, if it has other columns.
   *
   * @param relations the plan's tables, which hold no errors, and views, which may
   */
  public static Rel carry(Rel rel, Function<RelationId, Relation> relations) {
    return carry(rel, relations, Optional.empty());
  }

  /** The same, which moves conditions that can fail too unless the plan {@code hidesRows}. */
  public static Rel carry(Rel rel, Function<RelationId, Relation> relations, boolean hidesRows) {
    return carry(rel, relations, Optional.empty(), 0, Relation.View.PLAN_VERSION, hidesRows);
  }

  /** A view's query, by the rules of its plan version. */
  public static Rel carry(Relation.View view, Function<RelationId, Relation> relations) {
    if (view.kind() == Relation.Kind.INDEX) {
      return view.query();
    }
    boolean hidesRows = view.planVersion() >= HIDES_ROWS_SINCE && !view.plainViews().isEmpty();
    return carry(
        view.query(), relations, view.key(), view.sortColumnCount(), view.planVersion(), hidesRows);
  }

  /**
   * The same, for a view. Its {@code key} is what stays readable, and two rows share it only if it
   * is an error.
   */
  public static Rel carry(
      Rel rel, Function<RelationId, Relation> relations, Optional<List<Integer>> key) {
    return carry(rel, relations, key, 0, Relation.View.PLAN_VERSION, true);
  }

  /** Whether any row of a view can hold an error. When unsure, this says yes. */
  public static boolean mayFail(Relation.View view, Function<RelationId, Relation> relations) {
    return view.kind() != Relation.Kind.INDEX
        && new FaultCarrier(relations, view.planVersion()).mayFail(view.query());
  }

  private static Rel carry(
      Rel rel,
      Function<RelationId, Relation> relations,
      Optional<List<Integer>> key,
      int sortColumnCount,
      int planVersion,
      boolean hidesRows) {
    // A join on a view's columns becomes an outer join, below which few filters could move later.
    // A shortcut's projections would keep filters above it too.
    Rel shorter = new TimeShortcuts(planVersion).apply(rel);
    Rel ready =
        shorter.equals(rel)
                && Rels.relations(rel).stream()
                    .map(relations)
                    .allMatch(Relation.Table.class::isInstance)
            ? rel
            : hidesRows ? FilterPushdown.holdingFailures(shorter) : FilterPushdown.apply(shorter);
    Rel rewritten = new FaultCarrier(relations, planVersion).rewrite(ready, key, sortColumnCount);
    return rewritten.equals(rel) ? rel : rewritten;
  }
}
