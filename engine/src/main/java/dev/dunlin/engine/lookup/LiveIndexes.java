package dev.dunlin.engine.lookup;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.operators.rewrite.Chain;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.CatalogChange;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Knows the indexes that reads may use. It is not safe for several threads. */
public final class LiveIndexes {
  private Catalog listed = CatalogVersion.EMPTY;
  private Map<RelationId, List<Relation.View>> byRelation = Map.of();

  /** The way in which a read would get to each scan of a query. */
  public List<AccessPath> paths(Query query, EpochCatalog catalog) {
    return new ReadPlanner(catalog, relation -> of(relation, query, catalog), Prober.DRY_RUN)
        .plan(query)
        .join()
        .paths();
  }

  /** The indexes that a read would use. Empty if it has no use for a {@link ReadPlanner} at all. */
  public Optional<List<Relation.View>> usedBy(Query query, EpochCatalog catalog) {
    List<RelationId> read = Rels.relations(query.rows());
    boolean isPlain =
        Chain.sourceOf(query.rows()) instanceof Rel.Scan scan
            && catalog.catalog().isTable(scan.relation())
            && of(scan.relation(), query, catalog).isEmpty();
    if (isPlain || read.stream().anyMatch(id -> catalog.plan().suspension(id).isPresent())) {
      return Optional.empty();
    }
    ReadPlanner.Planned planned =
        new ReadPlanner(catalog, relation -> of(relation, query, catalog), Prober.DRY_RUN)
            .plan(query)
            .join();
    return Optional.of(planned.paths().stream().flatMap(path -> path.index().stream()).toList())
        .filter(_ -> !planned.rows().equals(query.rows()));
  }

  @SuppressWarnings("ReferenceEquality") // Catalogs are immutable, and large.
  private List<Relation.View> of(RelationId relation, Query query, EpochCatalog catalog) {
    if (listed != catalog.catalog()) {
      CatalogChange change = catalog.catalog().changeSince(listed);
      listed = catalog.catalog();
      if (Stream.concat(change.gone().stream(), change.come().stream())
          .anyMatch(each -> each.kind() == Relation.Kind.INDEX)) {
        byRelation =
            listed.relations().stream()
                .filter(each -> each.kind() == Relation.Kind.INDEX)
                .map(Relation.View.class::cast)
                .collect(Collectors.groupingBy(index -> listed.scannedBy(index).getFirst()));
      }
    }
    // An index lacks a transaction's own changes.
    return byRelation.getOrDefault(relation, List.of()).stream()
        .filter(index ->
            !query.overlays().containsKey(relation)
                && catalog.plan().suspension(index.id()).isEmpty())
        .toList();
  }
}
