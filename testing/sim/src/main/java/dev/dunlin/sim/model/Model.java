package dev.dunlin.sim.model;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Every table and view that a run has had, and from them what any relation should hold at any
 * version.
 */
public final class Model {
  private final Map<RelationId, TableHistory> tables = new HashMap<>();

  /** Under the id of the first query version. */
  private final Map<RelationId, ViewHistory> views = new HashMap<>();

  /** Tables are told apart by id, since a name may be dropped and made again. */
  public TableHistory history(RelationId table) {
    return tables.computeIfAbsent(table, _ -> new TableHistory());
  }

  public ViewHistory history(Relation.View view, Catalog catalog) {
    return views.computeIfAbsent(
        catalog.queryVersions(view).entries().getFirst().id(), _ -> new ViewHistory());
  }

  /** A table's rows, unless a write to it that might be among them never got an answer. */
  public Optional<List<Row>> rows(Relation.Table table, long version) {
    TableHistory history = history(table.id());
    return history.isKnownAt(version) ? Optional.of(history.rowsAt(version)) : Optional.empty();
  }

  /** The same for a view's query, over the relations that its names mean in {@code catalog}. */
  public Optional<List<Row>> rows(ViewSpec view, Wording wording, Catalog catalog, long version) {
    List<Optional<List<Row>>> read = new ArrayList<>();
    List<Row> rows =
        Recomputation.of(
            view,
            wording,
            name -> {
              read.add(rows(catalog.find(name).orElseThrow(), catalog, version));
              return read.getLast().orElse(List.of());
            });
    return read.stream().allMatch(Optional::isPresent) ? Optional.of(rows) : Optional.empty();
  }

  /** A view is taken in the query version that governs {@code version}. */
  public Optional<List<Row>> rows(Relation relation, Catalog catalog, long version) {
    return switch (relation) {
      case Relation.Table table -> rows(table, version);
      case Relation.PlainView _ -> throw new IllegalArgumentException("a plain view has no rows");
      case Relation.View view -> {
        ViewSpec spec = ViewSpec.named(view.name());
        String sql = history(view, catalog).versions().at(version).sql().orElseThrow();
        yield rows(spec, spec.wordingOf(sql), catalog, version);
      }
    };
  }
}
