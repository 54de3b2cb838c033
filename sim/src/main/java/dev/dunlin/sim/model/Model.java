package dev.dunlin.sim.model;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Every table that a run has had, and from them what any relation should hold at any version. */
public final class Model {
  private final Map<RelationId, TableHistory> tables = new HashMap<>();

  /** Tables are told apart by id, since a name may be dropped and made again. */
  public TableHistory history(RelationId table) {
    return tables.computeIfAbsent(table, _ -> new TableHistory());
  }

  /** A table's rows, unless a write to it that might be among them never got an answer. */
  public Optional<List<Row>> rows(Relation.Table table, long version) {
    TableHistory history = history(table.id());
    return history.isKnownAt(version) ? Optional.of(history.rowsAt(version)) : Optional.empty();
  }

  /** The same for a view, over the tables that its names mean in {@code catalog}. */
  public Optional<List<Row>> rows(ViewSpec view, Catalog catalog, long version) {
    List<TableHistory> read = new ArrayList<>();
    List<Row> rows =
        Recomputation.of(
            view,
            name -> {
              read.add(history(catalog.find(name).orElseThrow().id()));
              return read.getLast().rowsAt(version);
            });
    boolean isKnown = read.stream().allMatch(history -> history.isKnownAt(version));
    return isKnown ? Optional.of(rows) : Optional.empty();
  }

  public Optional<List<Row>> rows(Relation relation, Catalog catalog, long version) {
    return switch (relation) {
      case Relation.Table table -> rows(table, version);
      case Relation.PlainView _ -> throw new IllegalArgumentException("a plain view has no rows");
      case Relation.View view -> rows(ViewSpec.named(view.name()), catalog, version);
    };
  }
}
