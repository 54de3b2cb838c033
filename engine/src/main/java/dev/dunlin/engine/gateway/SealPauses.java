package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.PartialVersions;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.SealPause;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps large writes that overlap from leaving no whole version. While a read or a subscriber of
 * this node waits for rows to move, a {@link SealPause} makes the next writes of its tables wait
 * for the same move. They then commit together. No answer rests on it. For the event loop.
 */
final class SealPauses {
  /** Expiry waits for whole versions too, but it asks for a pause only after this long. */
  private static final long EXPIRY_PATIENCE_MILLIS = 10_000;

  /** Expiry needs many versions, so its pause outlasts the move. */
  private static final long EXPIRY_TURN_MILLIS = 3_000;

  private static final class Pause {
    final StagedName name;
    long lingerMillis;
    long movingAtMillis;

    Pause(StagedName name) {
      this.name = name;
    }
  }

  private final GatewayContext gatewayContext;
  private final Database database;

  /** For each read that waits, the origins of its relations. A feed counts as a read of one. */
  private final Supplier<Collection<List<RelationId>>> readers;

  /** By the tables that it is for. */
  private final Map<Set<RelationId>, Pause> pauses = new LinkedHashMap<>();

  private CatalogVersion searched = CatalogVersion.EMPTY;
  private Set<RelationId> moving = Set.of();
  private Set<RelationId> coming = Set.of();
  private long stillAtMillis;

  SealPauses(
      GatewayContext gatewayContext,
      Database database,
      Supplier<Collection<List<RelationId>>> readers) {
    this.gatewayContext = gatewayContext;
    this.database = database;
    this.readers = readers;
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  void review() {
    Cluster cluster = gatewayContext.cluster();
    if (cluster == null) {
      return;
    }
    long nowMillis = gatewayContext.nowMillis();
    stillAtMillis = moving.isEmpty() ? nowMillis : stillAtMillis;
    if (cluster.epochCatalog().catalog() != searched) {
      searched = cluster.epochCatalog().catalog();
      List<StagingTable> stagingTables = StagingTable.allIn(searched);
      moving = StagingTable.targets(stagingTables, StagingTable::hidesVersions);
      coming = StagingTable.targets(stagingTables, stagingTable -> !stagingTable.isCommitted());
    }
    pauses.entrySet().removeIf(entry -> ends(entry.getKey(), entry.getValue(), nowMillis));
    if (!moving.isEmpty() && !coming.isEmpty()) {
      new LinkedHashSet<>(readers.get()).forEach(origins -> pauseFor(origins, 0));
      if (nowMillis - stillAtMillis > EXPIRY_PATIENCE_MILLIS && gatewayContext.ownsFirstShard()) {
        pauseForExpiry(cluster);
      }
    }
  }

  private void pauseForExpiry(Cluster cluster) {
    PartialVersions partial = cluster.epochCatalog().partialVersions();
    long epoch = cluster.openEpoch();
    if (searched.tableDates().retainedFrom().keySet().stream()
        .anyMatch(table -> partial.holdsExpiryOf(table, epoch))) {
      pauseFor(partial.at(epoch), EXPIRY_TURN_MILLIS);
    }
  }

  private void pauseFor(Collection<RelationId> origins, long lingerMillis) {
    Set<RelationId> read = new HashSet<>();
    PartialVersions.addInputs(origins, searched, read);
    if (Collections.disjoint(read, moving) || Collections.disjoint(read, coming)) {
      return;
    }
    SortedSet<RelationId> tables =
        read.stream().filter(searched::isTable).collect(Collectors.toCollection(TreeSet::new));
    Pause pause = pauses.get(tables);
    if (pause == null) {
      pause = new Pause(database.stagedNames().take());
      pauses.put(tables, pause);
      begin(tables, pause);
    }
    pause.lingerMillis = Math.max(pause.lingerMillis, lingerMillis);
    pause.movingAtMillis = gatewayContext.nowMillis();
  }

  /** If it fails, a later review asks again. */
  private void begin(Set<RelationId> tables, Pause pause) {
    var _ =
        database
            .define(new Definition.Create(SealPause.tableFor(pause.name, tables), false))
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    pauses.remove(tables, pause);
                    database.stagedNames().release(pause.name);
                  }
                },
                gatewayContext.eventLoop);
  }

  /** To drop a pause takes an epoch, which no paused write can make partial. */
  private boolean ends(Set<RelationId> tables, Pause pause, long nowMillis) {
    if (!Collections.disjoint(tables, moving)) {
      pause.movingAtMillis = nowMillis;
      return false;
    }
    if (nowMillis - pause.movingAtMillis < pause.lingerMillis) {
      return false;
    }
    database.stagedNames().release(pause.name);
    return true;
  }
}
