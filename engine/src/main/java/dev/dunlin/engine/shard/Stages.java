package dev.dunlin.engine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.plan.Stage;
import dev.dunlin.segment.StateTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The {@link Stage}s that a shard's catalog has, for the tables that it still has. */
final class Stages {
  private List<StagedRows> all = List.of();
  private volatile Set<RelationId> targets = Set.of();

  /** The name under which the outcomes of a write's pieces wait for its commit. */
  static WriteId pendingName(RelationId stage, WriteId write) {
    return new WriteId(
        WriteId.SCOPE_MARK + "stage " + stage.number() + " of " + write.producer(),
        write.sequence());
  }

  /** Whether a name only serves a stage. No client knows it. */
  static boolean isOwnName(WriteId name) {
    return name.producer().startsWith(WriteId.SCOPE_MARK + "stage ");
  }

  void clear() {
    all = List.of();
  }

  void follow(CatalogVersion catalog, Function<RelationId, Table> tables, StateTree state) {
    List<StagedRows> next = new ArrayList<>();
    for (Stage stage : Stage.allIn(catalog)) {
      if (!catalog.isDropped(stage.target())) {
        StagedRows rows = find(stage.id()).orElseGet(() -> open(stage, tables, state));
        rows.follow(stage);
        next.add(rows);
      }
    }
    // A condition must see each row as it was before any other stage gave way.
    next.sort(Comparator.comparing(rows -> rows instanceof ListedRows));
    all = next;
    targets = all.stream().map(rows -> rows.stage.target()).collect(Collectors.toUnmodifiableSet());
  }

  private static StagedRows open(Stage stage, Function<RelationId, Table> tables, StateTree state) {
    Table staged = tables.apply(stage.id());
    Table target = tables.apply(stage.target());
    return stage.condition().isPresent()
        ? new MatchedRows(stage, staged, target, state)
        : new ListedRows(stage, staged, target, state);
  }

  /** Any thread may call. */
  boolean isAnyOn(RelationId table) {
    return targets.contains(table);
  }

  Optional<StagedRows> find(RelationId stage) {
    return all.stream().filter(rows -> rows.stage.id().equals(stage)).findAny();
  }

  /** Those of a table's rows for whose keys no stage has a change. */
  Batch unlisted(RelationId table, Batch rows) {
    Batch left = rows;
    for (StagedRows stage : on(table)) {
      left = stage instanceof ListedRows ? stage.unlisted(left) : left;
    }
    return left;
  }

  List<StagedRows> on(RelationId table) {
    return isAnyOn(table)
        ? all.stream().filter(rows -> rows.stage.target().equals(table)).toList()
        : List.of();
  }
}
