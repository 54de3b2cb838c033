package dev.dunlin.rows.transaction;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Gives saved rows the columns that a transaction adds, of which no shard knows before its commit.
 *
 * @param catalog as the transaction sees it
 * @param savedWidths as {@link PendingDefinitions#savedWidths}
 */
public record PendingColumns(Catalog catalog, Map<RelationId, Integer> savedWidths) {
  /** A plan whose scans ask only for saved columns. */
  public Rel filled(Rel rel) {
    return filled(rel, _ -> true);
  }

  /** The same for the scans of some tables. */
  Rel filled(Rel rel, Predicate<RelationId> which) {
    if (savedWidths.isEmpty()) {
      return rel;
    }
    if (rel instanceof Rel.Scan scan) {
      Integer width = savedWidths.get(scan.relation());
      return width != null && which.test(scan.relation()) ? filled(scan, width) : scan;
    }
    return Rels.map(rel, input -> filled(input, which), expr -> expr);
  }

  private Rel filled(Rel.Scan scan, int savedWidth) {
    List<Type> types = scan.types();
    int width = types.size() - (types.getLast().equals(RowIds.TYPE) ? RowIds.WIDTH : 0);
    if (width <= savedWidth) {
      return scan;
    }
    Relation.Table table =
        (Relation.Table) catalog.find(scan.relation()).orElseThrow(Violations::dropped);
    Rel.Scan saved =
        new Rel.Scan(
            scan.relation(),
            Lists.concat(types.subList(0, savedWidth), types.subList(width, types.size())));
    int firstWidth = AddedColumns.firstWidth(table);
    List<Expr> columns = new ArrayList<>(Ops.identity(saved.types()));
    columns.addAll(
        savedWidth, table.options().fills().subList(savedWidth - firstWidth, width - firstWidth));
    return new Rel.Project(saved, List.copyOf(columns));
  }
}
