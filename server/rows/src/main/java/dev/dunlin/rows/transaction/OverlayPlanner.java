package dev.dunlin.rows.transaction;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Overlay;
import dev.dunlin.plan.Pins;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.WindowFinder;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes one query see a transaction's changes. */
final class OverlayPlanner {
  private final Map<RelationId, Draft> drafts;
  private final Catalog catalog;
  private final PendingColumns columns;
  private final InstantSource start;
  private final WindowFinder windows;

  /** For each changed table that is read, the only keys that matter, if the query pins them. */
  private final Map<RelationId, Optional<Batch>> pinned = new HashMap<>();

  OverlayPlanner(Map<RelationId, Draft> drafts, PendingColumns columns, InstantSource start) {
    this.start = start;
    this.drafts = drafts;
    this.columns = columns;
    catalog = columns.catalog();
    windows = new WindowFinder(catalog::find);
  }

  Query plan(Query query) {
    Rel inlined = withViewsInlined(query.rows());
    findPins(inlined, Ops.TRUE);
    // An overlay has the new columns in its own rows, and fills them in for the saved ones.
    Rel rows = columns.filled(inlined, table -> !drafts.containsKey(table));
    if (pinned.isEmpty() && rows.equals(query.rows())) {
      return query;
    }
    Map<RelationId, Overlay> overlays = new HashMap<>();
    pinned.forEach((id, keys) ->
        overlays.put(id, new DraftOverlay(requireNonNull(drafts.get(id)), keys, columns)));
    // An inlined view leaves rows out as a plain one does.
    return new Query(rows, query.fields(), query.order(), query.offset(), query.limit(), overlays)
        .hidingRows(query.hidesRows() || !inlined.equals(query.rows()));
  }

  /**
   * A materialized view holds only what is saved, so one over a changed table is computed afresh.
   * So is one that the commit has yet to build.
   */
  private Rel withViewsInlined(Rel rel) {
    if (rel instanceof Rel.Scan scan
        && catalog.find(scan.relation()).orElse(null) instanceof Relation.View view) {
      Rel query =
          withViewsInlined(
              windows.mark(DraftCatalog.isDraft(view.id()) ? atStart(view) : view.query()));
      return DraftCatalog.isDraft(view.id())
              || Rels.relations(query).stream().anyMatch(drafts::containsKey)
          ? Rels.firstColumns(query, scan.types().size())
          : scan;
    }
    if (rel instanceof Rel.Scan scan && DraftCatalog.isDraft(scan.relation())) {
      if (catalog.find(scan.relation()).isEmpty()) {
        throw new SqlException(SqlState.OUTDATED_PLAN, "a view of the transaction was bound again");
      }
      // It is the table for the rejects of a source that has yet to start.
      return new Rel.Values(scan.types(), List.of());
    }
    return Rels.map(rel, this::withViewsInlined, expr -> expr);
  }

  /** The time of versions stands still until some view that reads it has been built. */
  private Rel atStart(Relation.View view) {
    return Rels.mapExpressions(
        view.query(),
        expr ->
            expr.mapLeaves(leaf ->
                leaf instanceof Expr.VersionTime
                    ? new Expr.Literal(
                        Type.TIMESTAMPTZ, ChronoUnit.MICROS.between(Instant.EPOCH, start.instant()))
                    : leaf));
  }

  /** Without this, each lookup in a long transaction would pass over all its changes. */
  private void findPins(Rel rel, Expr condition) {
    switch (rel) {
      case Rel.Scan scan when drafts.containsKey(scan.relation()) -> {
        Relation.Table table = requireNonNull(drafts.get(scan.relation())).table();
        Optional<Batch> keys = table.key().flatMap(key -> Pins.of(condition, key, table.types()));
        // One list of keys stands for all the table's scans.
        pinned.merge(scan.relation(), keys, (_, _) -> Optional.empty());
      }
      case Rel.Filter filter ->
          findPins(filter.input(), Ops.and(List.of(condition, filter.condition())));
      case Rel.Project project when project.input() instanceof Rel.Scan ->
          findPins(project.input(), condition.through(project.columns()));
      default -> Rels.inputs(rel).forEach(input -> findPins(input, Ops.TRUE));
    }
  }
}
