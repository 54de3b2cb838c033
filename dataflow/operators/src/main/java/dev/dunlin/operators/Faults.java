package dev.dunlin.operators;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.RelationId;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.rewrite.ErrorExprs;
import dev.dunlin.operators.rewrite.FaultCarrier;
import dev.dunlin.operators.rewrite.TimeShortcuts;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.WindowFinder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    return carry(rel, relations, Optional.empty(), hidesRows);
  }

  /** A view's query, by the rules of its plan version. */
  public static Rel carry(Relation.View view, Function<RelationId, Relation> relations) {
    Rel rewritten =
        new SafeColumns(relations)
            .carrierFor(view)
            .rewrite(
                prepared(
                    view.withQuery(new WindowFinder(relations.andThen(Optional::of)).mark(view)),
                    relations),
                view.key(),
                view.sortColumnCount());
    if (maySkip(view, relations)) {
      Expr failed = ErrorExprs.isError(ErrorExprs.any(Ops.identity(rewritten.types())));
      return new Rel.Filter(rewritten, Ops.not(failed));
    }
    return rewritten.equals(view.query()) ? view.query() : rewritten;
  }

  /**
   * The same, for a view. Its {@code key} is what stays readable, and two rows share it only if it
   * is an error.
   */
  public static Rel carry(
      Rel rel, Function<RelationId, Relation> relations, Optional<List<Integer>> key) {
    return carry(rel, relations, key, true);
  }

  /** Whether any row of a view can hold an error. When unsure, this says yes. */
  public static boolean mayFail(Relation.View view, Function<RelationId, Relation> relations) {
    return !view.skipsErrors() && queryMayFail(view, relations);
  }

  /** The same for the rows that a view leaves out because they are in error. */
  public static boolean maySkip(Relation.View view, Function<RelationId, Relation> relations) {
    return view.skipsErrors() && queryMayFail(view, relations);
  }

  private static boolean queryMayFail(
      Relation.View view, Function<RelationId, Relation> relations) {
    return view.kind() != Relation.Kind.INDEX
        && new FaultCarrier(relations, _ -> new BitSet(), view.planVersion()).mayFail(view.query());
  }

  private static Rel carry(
      Rel rel,
      Function<RelationId, Relation> relations,
      Optional<List<Integer>> key,
      boolean hidesRows) {
    int version = Relation.View.PLAN_VERSION;
    Rel rewritten =
        new FaultCarrier(relations, _ -> new BitSet(), version)
            .rewrite(prepared(rel, relations, version, hidesRows), key, 0);
    return rewritten.equals(rel) ? rel : rewritten;
  }

  private static Rel prepared(Relation.View view, Function<RelationId, Relation> relations) {
    boolean hidesRows = view.planVersion() >= HIDES_ROWS_SINCE && !view.plainViews().isEmpty();
    return prepared(view.query(), relations, view.planVersion(), hidesRows);
  }

  private static Rel prepared(
      Rel rel, Function<RelationId, Relation> relations, int planVersion, boolean hidesRows) {
    // A join on a view's columns becomes an outer join, below which few filters could move later.
    // A shortcut's projections would keep filters above it too.
    Rel shorter = new TimeShortcuts(planVersion).apply(rel);
    return shorter.equals(rel)
            && Rels.relations(rel).stream()
                .map(relations)
                .allMatch(Relation.Table.class::isInstance)
        ? rel
        : hidesRows ? FilterPushdown.holdingFailures(shorter) : FilterPushdown.apply(shorter);
  }

  /** Works out which columns never hold an error, in the views beneath one view. */
  private static final class SafeColumns {
    /** This bounds the cost of a definition. Any column of a further view may fail. */
    private static final int VIEWS_MAX = 16;

    private final Function<RelationId, Relation> relations;
    private final Map<RelationId, BitSet> known = new HashMap<>();

    SafeColumns(Function<RelationId, Relation> relations) {
      this.relations = relations;
    }

    FaultCarrier carrierFor(Relation.View view) {
      return new FaultCarrier(
          relations, isExact(view) ? this::of : _ -> new BitSet(), view.planVersion());
    }

    private BitSet of(Relation.View view) {
      if (known.putIfAbsent(view.id(), new BitSet()) == null
          && known.size() <= VIEWS_MAX
          && isExact(view)) {
        known.put(
            view.id(),
            carrierFor(view)
                .safeColumns(
                    prepared(view, relations),
                    view.key().orElse(List.of()),
                    view.sortColumnCount()));
      }
      return requireNonNull(known.get(view.id()));
    }

    private static boolean isExact(Relation.View view) {
      return view.planVersion() >= FaultCarrier.EXACT_SINCE;
    }
  }
}
