package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.Horizons;
import dev.dunlin.plan.StagingTable;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Keeps large writes that overlap from holding their table's horizon for ever. Once they have
 * handed that hold on for a while, new ones wait at their start until the others have ended and
 * expiry has had a turn. One long write makes nobody wait. No answer rests on it.
 */
final class ExpiryTurns {
  private static final long PATIENCE_MILLIS = 10_000;
  private static final long TURN_MILLIS = 3_000;
  private static final long POLL_MILLIS = 100;

  /** A horizon that is overdue, and has stood still while its table had staging tables. */
  private static final class Hold {
    final long horizon;
    final long sinceMillis;
    final Set<RelationId> firstStagingTables;

    /** New writes wait until then. */
    volatile long turnEndsAtMillis = Long.MIN_VALUE;

    Hold(long horizon, long sinceMillis, Set<RelationId> firstStagingTables) {
      this.horizon = horizon;
      this.sinceMillis = sinceMillis;
      this.firstStagingTables = firstStagingTables;
    }
  }

  private final GatewayContext gatewayContext;
  private final Map<RelationId, Hold> holds = new ConcurrentHashMap<>();
  private CatalogVersion searched = CatalogVersion.EMPTY;
  private Map<RelationId, Set<RelationId>> stagingByTable = Map.of();

  ExpiryTurns(GatewayContext gatewayContext) {
    this.gatewayContext = gatewayContext;
  }

  /** For the event loop. */
  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  void review() {
    Cluster cluster = gatewayContext.cluster();
    if (cluster == null) {
      holds.clear();
      return;
    }
    if (cluster.epochCatalog().catalog() != searched) {
      searched = cluster.epochCatalog().catalog();
      stagingByTable =
          StagingTable.allIn(searched).stream()
              .collect(
                  Collectors.groupingBy(
                      StagingTable::target,
                      Collectors.mapping(StagingTable::id, Collectors.toSet())));
    }
    long nowMillis = gatewayContext.nowMillis();
    holds.entrySet().removeIf(entry -> ends(entry.getKey(), entry.getValue(), nowMillis));
    stagingByTable.forEach((table, staging) -> {
      if (isOverdue(table)) {
        holds.putIfAbsent(table, new Hold(horizonOf(table), nowMillis, staging));
      }
    });
  }

  /**
   * Completes once a large write of some tables may start. Its own session may have another open,
   * so it waits no longer than the horizon already has. Any thread may call.
   */
  CompletableFuture<Void> awaitTurn(List<RelationId> tables) {
    long nowMillis = gatewayContext.nowMillis();
    return CompletableFuture.allOf(
        tables.stream()
            .map(holds::get)
            .filter(hold -> hold != null && nowMillis < hold.turnEndsAtMillis)
            .map(hold -> {
              CompletableFuture<Boolean> turn = new CompletableFuture<>();
              gatewayContext.eventLoop.execute(
                  () -> poll(hold, 2 * nowMillis - hold.sinceMillis, turn));
              return turn;
            })
            .toArray(CompletableFuture<?>[]::new));
  }

  private void poll(Hold hold, long untilMillis, CompletableFuture<Boolean> turn) {
    if (holds.containsValue(hold) && gatewayContext.nowMillis() < untilMillis) {
      gatewayContext.eventLoop.schedule(POLL_MILLIS, () -> poll(hold, untilMillis, turn));
    } else {
      gatewayContext.compute(turn, () -> true);
    }
  }

  private boolean ends(RelationId table, Hold hold, long nowMillis) {
    Set<RelationId> staging = stagingByTable.getOrDefault(table, Set.of());
    if (staging.isEmpty() || horizonOf(table) != hold.horizon || !isOverdue(table)) {
      hold.turnEndsAtMillis = Math.min(hold.turnEndsAtMillis, nowMillis + TURN_MILLIS);
      return nowMillis >= hold.turnEndsAtMillis;
    }
    if (nowMillis - hold.sinceMillis > PATIENCE_MILLIS
        && Collections.disjoint(staging, hold.firstStagingTables)) {
      hold.turnEndsAtMillis = Long.MAX_VALUE;
    }
    return false;
  }

  private boolean isOverdue(RelationId table) {
    return Horizons.runningRetentionOf(table, searched)
        .filter(kept -> gatewayContext.horizons.isStale(table, kept, gatewayContext.clockMicros))
        .isPresent();
  }

  private long horizonOf(RelationId table) {
    return gatewayContext.horizons.times().getOrDefault(table, Long.MIN_VALUE);
  }
}
