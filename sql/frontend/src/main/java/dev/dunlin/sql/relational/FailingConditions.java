package dev.dunlin.sql.relational;

import dev.dunlin.core.RelationId;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowMask;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds whether an error can leave it open if a row belongs to a plan, or to a view that it reads.
 * When unsure, this says yes.
 */
public final class FailingConditions {
  private final Catalog catalog;
  private final Map<RelationId, BitSet> views = new HashMap<>();
  private boolean isFound;

  /** Whether to pass over the errors below a {@link RowMask}, which tell nothing of their rows. */
  private final boolean stopsAtMasks;

  private FailingConditions(Catalog catalog, boolean stopsAtMasks) {
    this.catalog = catalog;
    this.stopsAtMasks = stopsAtMasks;
  }

  public static boolean areIn(Rel plan, Catalog catalog) {
    FailingConditions search = new FailingConditions(catalog, false);
    search.fallible(plan);
    return search.isFound;
  }

  /** Whether some row of a plan may have an error, and other cells that can still be read. */
  static boolean mayFailUnmasked(Rel plan, Catalog catalog) {
    FailingConditions search = new FailingConditions(catalog, true);
    return !search.fallible(plan).isEmpty() || search.isFound;
  }

  /**
   * Whether the cells of a row that a view would leave out can choose another to put in doubt, such
   * as its group, or its partner in an outer join. A condition above the last such step, as a
   * HAVING is, puts only its own row in doubt.
   */
  public static boolean maySpreadIn(Relation.View view, Catalog catalog) {
    return !view.skipsErrors() && maySpreadIn(view.query(), catalog);
  }

  /** The same for a view's query. If it has been replaced, the plan of an input may be gone. */
  public static boolean maySpreadIn(Rel query, Catalog catalog) {
    return Rels.relations(query).stream().anyMatch(id -> catalog.find(id).isEmpty())
        || combinesDoubts(query, catalog, new HashSet<>());
  }

  private static boolean combinesDoubts(Rel plan, Catalog catalog, Set<RelationId> seen) {
    if (plan instanceof Rel.Scan scan) {
      return seen.add(scan.relation())
          && catalog.find(scan.relation()).orElse(null) instanceof Relation.View view
          && !view.skipsErrors()
          && combinesDoubts(view.query(), catalog, seen);
    }
    return spreadAt(plan, catalog)
        || Rels.inputs(plan).stream().anyMatch(input -> combinesDoubts(input, catalog, seen));
  }

  /** Whether this very step may take a sound row away for a row in doubt. */
  static boolean spreadAt(Rel step, Catalog catalog) {
    FailingConditions search = new FailingConditions(catalog, true);
    switch (step) {
      case Rel.Scan _,
          Rel.Values _,
          Rel.Filter _,
          Rel.Project _,
          Rel.Repeat _,
          Rel.Timed _,
          Rel.Union _ -> {}
      // It only adds pairs in doubt. But if a view's key was proved from an equality that fails,
      // such a pair is merged with the sound row of its key.
      case Rel.Join join when join.kind() == Rel.JoinKind.INNER -> {
        BitSet left = search.fallible(join.left());
        BitSet right = search.fallible(join.right());
        search.isFound = false;
        search.judgeJoin(
            join,
            left,
            right,
            Ops.conjuncts(join.condition()).stream()
                .filter(each -> each instanceof Expr.Call call && call.function().equals(Ops.EQUAL))
                .toList());
      }
      case Rel.Join _, Rel.AsOf _, Rel.Aggregate _, Rel.Rank _, Rel.Window _ ->
          search.fallible(step);
    }
    return search.isFound;
  }

  /** The columns that may hold an error, as long as no such condition has been found. */
  private BitSet fallible(Rel plan) {
    if (isPassedOver(plan)) {
      return new BitSet();
    }
    List<BitSet> inputs = Rels.inputs(plan).stream().map(this::fallible).toList();
    BitSet input = inputs.isEmpty() ? new BitSet() : inputs.getFirst();
    BitSet columns = new BitSet();
    int width = plan.types().size();
    switch (plan) {
      case Rel.Scan scan -> columns.or(ofRelation(scan.relation()));
      case Rel.Values values -> values.rows().forEach(row -> columns.or(risky(row, input)));
      case Rel.Filter filter -> {
        judge(List.of(filter.condition()), input);
        columns.or(input);
      }
      case Rel.Project project -> columns.or(risky(project.columns(), input));
      case Rel.Join join -> {
        columns.or(judgeJoin(join, input, inputs.getLast(), List.of(join.condition())));
        isFound |=
            (join.kind() != Rel.JoinKind.INNER && readsFailedRows(join.right()))
                || (join.kind() == Rel.JoinKind.FULL && readsFailedRows(join.left()));
      }
      case Rel.AsOf join -> {
        judge(join.leftTerms(), input);
        judge(join.rightTerms(), inputs.getLast());
        int leftWidth = join.left().types().size();
        columns.or(input);
        inputs.getLast().stream().forEach(column -> columns.set(leftWidth + column));
        isFound |= readsFailedRows(join.right());
      }
      case Rel.Aggregate groups -> {
        judge(groups.keys(), input);
        boolean areSpoiled = readsFailedRows(groups.input());
        for (int at = 0; at < groups.calls().size(); at++) {
          AggregateCall call = groups.calls().get(at);
          columns.set(
              groups.keys().size() + at,
              areSpoiled
                  || call.mayOverflow()
                  || !risky(List.of(call.argument(), call.filter()), input).isEmpty());
        }
      }
      case Rel.Window window -> {
        judge(window.partition(), input);
        judge(window.order().stream().map(SortKey::value).toList(), input);
        columns.or(input);
        boolean areSpoiled = readsFailedRows(window.input());
        int first = window.input().types().size();
        for (int at = 0; at < window.calls().size(); at++) {
          WindowCall call = window.calls().get(at);
          for (Frame.Edge edge : List.of(call.frame().start(), call.frame().end())) {
            if (edge instanceof Frame.Range range) {
              judge(List.of(range.key()), input);
            }
          }
          columns.set(
              first + at,
              areSpoiled
                  || call.kind() == WindowCall.Kind.SUM
                  || !risky(call.expressions(), input).isEmpty());
        }
      }
      case Rel.Timed timed -> {
        columns.or(input);
        columns.set(
            timed.input().types().size(),
            width,
            timed.mayFailByBound() || !risky(List.of(timed.value()), input).isEmpty());
      }
      case Rel.Partitioned step -> {
        judge(step.expressions(), input);
        isFound |= step instanceof Rel.Rank && readsFailedRows(step.input());
        columns.or(input);
      }
      case Rel.Union _ -> inputs.forEach(columns::or);
    }
    return columns.get(0, width);
  }

  /** Returns the columns of a pair that may hold an error. */
  private BitSet judgeJoin(Rel.Join join, BitSet left, BitSet right, List<Expr> conditions) {
    judge(join.keys().stream().map(Rel.JoinKey::left).toList(), left);
    judge(join.keys().stream().map(Rel.JoinKey::right).toList(), right);
    int leftWidth = join.left().types().size();
    BitSet columns = (BitSet) left.clone();
    right.stream().forEach(column -> columns.set(leftWidth + column));
    judge(conditions, columns);
    return columns;
  }

  private boolean isPassedOver(Rel plan) {
    return stopsAtMasks && plan instanceof Rel.Project step && RowMask.is(step);
  }

  private BitSet ofRelation(RelationId id) {
    BitSet columns = views.get(id);
    if (columns == null) {
      columns = new BitSet();
      if (catalog.find(id).orElse(null) instanceof Relation.View view && !view.skipsErrors()) {
        columns.or(fallible(view.query()));
        // An error anywhere in a row of a view that it reads spreads over its own row.
        if (readsFailedRows(view.query())) {
          columns.set(0, view.query().types().size());
        }
      }
      views.put(id, columns);
    }
    return columns;
  }

  /**
   * A view cannot say which of its errors put their row in doubt, so each does for its readers.
   * That spoils what counts, ranks or looks for such a row, whichever columns it reads.
   */
  private boolean readsFailedRows(Rel plan) {
    return plan instanceof Rel.Scan scan
        ? !ofRelation(scan.relation()).isEmpty()
        : !isPassedOver(plan) && Rels.inputs(plan).stream().anyMatch(this::readsFailedRows);
  }

  private void judge(List<Expr> deciding, BitSet fallible) {
    isFound |= !risky(deciding, fallible).isEmpty();
  }

  private static BitSet risky(List<Expr> expressions, BitSet fallible) {
    BitSet places = new BitSet();
    for (int at = 0; at < expressions.size(); at++) {
      Expr expression = expressions.get(at);
      places.set(at, Failures.mayFail(expression) || expression.inputs().intersects(fallible));
    }
    return places;
  }
}
