package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.segment.LsmTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The {@link StagingTable}s that a shard's catalog has, for the tables that it still has. */
final class StagingTables {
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

  void follow(CatalogVersion catalog, Function<RelationId, Table> tables, LsmTree state) {
    List<StagedRows> next = new ArrayList<>();
    for (StagingTable stagingTable : StagingTable.allIn(catalog)) {
      if (!catalog.isDropped(stagingTable.target())) {
        StagedRows rows =
            find(stagingTable.id()).orElseGet(() -> open(stagingTable, tables, state));
        rows.follow(stagingTable);
        next.add(rows);
      }
    }
    // A condition must see each row as it was before any other stage gave way.
    next.sort(Comparator.comparing(rows -> rows instanceof ListedRows));
    all = next;
    targets =
        all.stream()
            .map(rows -> rows.stagingTable.target())
            .collect(Collectors.toUnmodifiableSet());
  }

  private static StagedRows open(
      StagingTable stagingTable, Function<RelationId, Table> tables, LsmTree state) {
    Table staged = tables.apply(stagingTable.id());
    Table target = tables.apply(stagingTable.target());
    return stagingTable.condition().isPresent()
        ? new MatchedRows(stagingTable, staged, target, state)
        : new ListedRows(stagingTable, staged, target, state);
  }

  /** Any thread may call. */
  boolean isAnyOn(RelationId table) {
    return targets.contains(table);
  }

  Optional<StagedRows> find(RelationId stage) {
    return all.stream().filter(rows -> rows.stagingTable.id().equals(stage)).findAny();
  }

  /** Those of a table's rows for whose keys no stage has a change. */
  Batch unlisted(RelationId table, Batch rows) {
    Batch left = rows;
    for (StagedRows stage : on(table)) {
      left = stage instanceof ListedRows ? stage.unlisted(left) : left;
    }
    return left;
  }

  boolean holdHorizonOf(RelationId table) {
    return on(table).stream().anyMatch(stage -> stage instanceof ListedRows && !stage.isBlind);
  }

  List<StagedRows> on(RelationId table) {
    return isAnyOn(table)
        ? all.stream().filter(rows -> rows.stagingTable.target().equals(table)).toList()
        : List.of();
  }
}
