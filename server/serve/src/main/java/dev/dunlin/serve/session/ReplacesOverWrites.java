package dev.dunlin.serve.session;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.control.ReplaceChecks;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.ErrorCount;
import dev.dunlin.operators.Faults;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.WindowFinder;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Does the work of {@link ReplaceChecks} for a commit that also writes to what a replaced view
 * reads. Only its session has those rows before the decision.
 *
 * @param saved the cluster's catalog
 * @param draft the transaction's
 * @param edited the views that its replaces reach. A migration keeps the others' meaning
 */
record ReplacesOverWrites(Session session, Catalog saved, Catalog draft, Set<String> edited) {
  private static final int SLICED_COLUMNS_MAX = 4;

  /** Each slice scans the tables anew. One that is too large is cut in four, down to a 256th. */
  private static final int SLICE_BITS = 2;

  private static final int SLICE_BITS_MAX = 8;

  /**
   * Throws if a replace would turn a working view into errors, or if nobody can tell. Returns false
   * if it leaves that judgment to the cluster.
   */
  boolean check(List<RelationId> written) throws IOException {
    List<Relation.View> views =
        draft.relations().stream()
            .filter(view -> DraftCatalog.isDraft(view.id()) && view.queryVersion() > 1)
            .map(Relation.View.class::cast)
            .filter(view -> Faults.mayFail(view, this::find))
            .toList();
    if (!readAny(views, written)) {
      return false;
    }
    boolean areAllJudged = true;
    for (Relation.View view : views) {
      Optional<ErrorCount> after = countOverWrites(view);
      if (after.isEmpty()) {
        if (edited.contains(view.name())
            && readAny(List.of(view), written)
            && changesWorkingQuery(view)) {
          throw tooLarge(view);
        }
        areAllJudged = false;
      } else if (after.get().errorRows() > 0 && isToBlame(view, after.get())) {
        throw ReplaceChecks.refusal(view, after.get());
      }
    }
    return areAllJudged;
  }

  private boolean readAny(List<Relation.View> views, List<RelationId> tables) {
    Set<RelationId> read = new HashSet<>();
    views.forEach(view -> draft.addWithInputs(view.id(), read));
    return !Collections.disjoint(read, tables);
  }

  private boolean changesWorkingQuery(Relation.View view) {
    return workingVersionOf(view)
        .filter(live -> !overTables(live.query()).equals(overTables(view.query())))
        .isPresent();
  }

  private Rel overTables(Rel rel) {
    return rel instanceof Rel.Scan scan && find(scan.relation()) instanceof Relation.View view
        ? overTables(view.query())
        : Rels.map(rel, this::overTables, expr -> expr);
  }

  private static SqlException tooLarge(Relation.View view) {
    return new SqlException(
            SqlState.LIMIT_EXCEEDED,
            "materialized view \"%s\" is too large to be checked against this transaction's rows"
                .formatted(view.name()))
        .withDetail(
            "Nothing was saved. Commit the rows and the replace apart, or drop the view and create it again.");
  }

  /** Whether the live version does better, both without the commit's rows and with them. */
  private boolean isToBlame(Relation.View view, ErrorCount after) throws IOException {
    Relation.View live = workingVersionOf(view).orElse(null);
    return live != null
        && ReplaceChecks.breaks(count(ErrorCount.query(live)), after)
        && countOverWrites(live).map(before -> ReplaceChecks.breaks(before, after)).orElse(true);
  }

  /** Empty if the view is new, or is suspended, and so has nothing to lose. */
  private Optional<Relation.View> workingVersionOf(Relation.View view) {
    return draft.queryVersions(view).entries().reversed().stream()
        .flatMap(version -> saved.find(version.id()).stream())
        .map(Relation.View.class::cast)
        .findFirst()
        .filter(live -> !isSuspended(live));
  }

  private boolean isSuspended(Relation.View live) {
    return session.database().viewStates().stream()
        .anyMatch(
            state -> state instanceof ViewState.Suspended && state.view().id().equals(live.id()));
  }

  /**
   * A view that is too large for one query is counted in slices, by the hash of one column. That
   * helps only if the filter can go below the large step, so several columns are tried. Empty if
   * none helps.
   */
  private Optional<ErrorCount> countOverWrites(Relation.View view) throws IOException {
    Rel rows = withEndedViewsInlined(view.scanWithSortColumns());
    Optional<ErrorCount> count = countWhere(view, rows, List.of());
    List<Expr> columns = Ops.identity(rows.types());
    List<Expr> key = view.key().map(all -> all.stream().map(columns::get).toList()).orElse(columns);
    for (int c = 0; count.isEmpty() && c < Math.min(key.size(), SLICED_COLUMNS_MAX); c++) {
      Expr hash = new Expr.Call(Ops.KEY_HASH, List.of(key.get(c)), Type.BIGINT);
      count = countInSlices(view, rows, hash, Long.MIN_VALUE, SLICE_BITS);
    }
    return count;
  }

  /** For the hashes from {@code start} on, in slices that each share so many leading bits. */
  private Optional<ErrorCount> countInSlices(
      Relation.View view, Rel rows, Expr hash, long start, int bits) throws IOException {
    long width = 1L << (Long.SIZE - bits);
    ErrorCount total = ErrorCount.NONE;
    for (int slice = 0; slice < 1 << SLICE_BITS; slice++) {
      long first = start + slice * width;
      Optional<ErrorCount> part =
          countWhere(view, rows, PagedWrite.between(hash, first, first + width - 1));
      if (part.isEmpty() && bits < SLICE_BITS_MAX) {
        part = countInSlices(view, rows, hash, first, bits + SLICE_BITS);
      }
      if (part.isEmpty()) {
        return part;
      }
      total = total.plus(part.get());
    }
    return Optional.of(total);
  }

  /** Empty if those rows are too many for a one-off query. */
  private Optional<ErrorCount> countWhere(Relation.View view, Rel rows, List<Expr> conditions)
      throws IOException {
    try {
      List<Field> fields = rows.types().stream().map(type -> new Field("", type, true)).toList();
      Query own =
          session.deferred().overlaid(new Query(rows, fields, List.of(), 0, Long.MAX_VALUE));
      Query count =
          ErrorCount.query(
              FilterPushdown.filter(Faults.carry(own.rows(), this::find, view.key()), conditions));
      Query overlaid =
          new Query(count.rows(), count.fields(), List.of(), 0, Long.MAX_VALUE, own.overlays());
      return Optional.of(count(overlaid.keepingErrors()));
    } catch (SqlException error) {
      if (List.of(SqlState.LIMIT_EXCEEDED, SqlState.OUT_OF_MEMORY).contains(error.state())) {
        return Optional.empty();
      }
      throw error;
    }
  }

  /** An overlay reaches only through the views that the transaction still has. */
  private Rel withEndedViewsInlined(Rel rel) {
    if (rel instanceof Rel.Scan scan
        && draft.find(scan.relation()).isEmpty()
        && find(scan.relation()) instanceof Relation.View ended) {
      Rel query = withEndedViewsInlined(new WindowFinder(saved::find).mark(ended.query()));
      return Rels.firstColumns(query, scan.types().size());
    }
    return Rels.map(rel, this::withEndedViewsInlined, expr -> expr);
  }

  private ErrorCount count(Query query) throws IOException {
    return ErrorCount.of(new Reads(session).readForTransaction(query, true).rows());
  }

  private Relation find(RelationId id) {
    return draft.find(id).or(() -> saved.find(id)).orElseThrow();
  }
}
