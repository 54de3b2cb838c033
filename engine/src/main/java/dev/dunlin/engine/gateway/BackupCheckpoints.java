package dev.dunlin.engine.gateway;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Restores;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RestoreMarker;
import dev.dunlin.plan.SealPause;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the checkpoint that a backup saves. It must have every write that was saved before the
 * request. It must also have no committed {@link StagingTable}, whose table would show only a part
 * of its write. For the event loop.
 */
final class BackupCheckpoints {
  private static final class Request {
    final CompletableFuture<Backups.Checkpoint> result;
    final long startedAtMillis;

    /** 0 until the cluster is live. */
    long epochMin;

    @Nullable CompletableFuture<Long> allSaved;

    boolean hasMetLargeWrite;

    Request(CompletableFuture<Backups.Checkpoint> result, long startedAtMillis) {
      this.result = result;
      this.startedAtMillis = startedAtMillis;
    }
  }

  private final GatewayContext gatewayContext;
  private final Database database;
  private final List<Request> waiting = new ArrayList<>();

  BackupCheckpoints(GatewayContext gatewayContext, Database database) {
    this.gatewayContext = gatewayContext;
    this.database = database;
  }

  void start(CompletableFuture<Backups.Checkpoint> result) {
    waiting.add(new Request(result, gatewayContext.nowMillis()));
    advance();
  }

  /** If this node has been voted out, others may have saved writes that it has not counted. */
  void lost() {
    waiting.forEach(request -> {
      request.epochMin = 0;
      request.allSaved = null;
    });
  }

  void advance() {
    waiting.removeIf(this::leaves);
  }

  private boolean leaves(Request request) {
    Cluster cluster = gatewayContext.cluster();
    try {
      if (cluster != null && tryAnswer(request, cluster)) {
        return true;
      }
      if (Writes.hasWaitedTooLong(gatewayContext, request.startedAtMillis)) {
        throw cluster != null && request.hasMetLargeWrite
            ? new SqlException(SqlState.OUTDATED_PLAN, "a large write has yet to reach its table")
            : gatewayContext.outage();
      }
    } catch (SqlException error) {
      request.result.completeExceptionally(error);
    }
    return request.result.isDone();
  }

  private boolean tryAnswer(Request request, Cluster cluster) {
    if (request.epochMin == 0) {
      if (request.allSaved == null) {
        request.allSaved = cluster.askVersionWithAllSaved();
      }
      if (!request.allSaved.isDone()) {
        return false;
      }
      request.epochMin = request.allSaved.join();
    }
    long epoch = cluster.safeCut();
    if (epoch < request.epochMin || epoch > cluster.finished()) {
      cluster.wantSafeCut(request.epochMin);
      return false;
    }
    // A commit's definitions govern from the epoch after its rows.
    EpochCatalog epochCatalog = cluster.rulesAfter(epoch);
    RestoreMarker.requireNone(epochCatalog.catalog());
    if (StagingTable.allIn(epochCatalog.catalog()).stream().anyMatch(StagingTable::isCommitted)) {
      request.epochMin = epoch + 1;
      pauseLargeWrites(request, epochCatalog);
      return false;
    }
    Roster roster = gatewayContext.place().ring().roster();
    gatewayContext.compute(
        request.result,
        () ->
            new Backups.Checkpoint(
                roster.cluster(),
                epoch,
                epochCatalog.catalog().numbering().versionOf(epoch),
                roster.shards().stream().map(Shard::id).toList(),
                new Bytes(WireWriter.encode(Restores.saved(epochCatalog)::write))));
    return true;
  }

  /** Large writes that overlap could otherwise leave no checkpoint without a part of one. */
  private void pauseLargeWrites(Request request, EpochCatalog epochCatalog) {
    if (!request.hasMetLargeWrite) {
      request.hasMetLargeWrite = true;
      List<RelationId> tables =
          Restores.saved(epochCatalog).tables().stream().map(Relation::id).toList();
      StagedName name = database.stagedNames().take();
      var _ = database.define(new Definition.Create(SealPause.tableFor(name, tables), false));
      var _ = request.result.whenComplete((_, _) -> database.stagedNames().release(name));
    }
  }
}
