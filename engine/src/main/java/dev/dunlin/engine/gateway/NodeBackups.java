package dev.dunlin.engine.gateway;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.backup.HeldCheckpoints;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.engine.replica.resident.Archive;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.RestoreStep;
import dev.dunlin.plan.SavedCatalog;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The {@link Backups} of one node. It brings each call to the thread that serves it. */
final class NodeBackups implements Backups {
  final RestoreLoads loads;

  private final GatewayContext gatewayContext;
  private final Environment environment;
  private final Database database;
  private final Supplier<EpochCatalog> epochCatalog;
  private final Acknowledgments acknowledgments;
  private final BackupCheckpoints checkpoints;
  private final HeldCheckpoints held;

  NodeBackups(
      GatewayContext gatewayContext,
      Environment environment,
      Archive archive,
      Database database,
      Supplier<EpochCatalog> epochCatalog,
      Acknowledgments acknowledgments) {
    this.gatewayContext = gatewayContext;
    this.environment = environment;
    this.database = database;
    this.epochCatalog = epochCatalog;
    this.acknowledgments = acknowledgments;
    loads = new RestoreLoads(gatewayContext);
    checkpoints = new BackupCheckpoints(gatewayContext, database);
    held = new HeldCheckpoints(archive, gatewayContext.eventLoop, environment.mergers());
  }

  /** For the event loop, several times a second. */
  void tick() {
    checkpoints.advance();
    loads.advance();
    held.tick();
  }

  /** For the event loop. */
  void lost() {
    checkpoints.lost();
    loads.lost();
  }

  @Override
  public CompletableFuture<Checkpoint> checkpoint() {
    CompletableFuture<Checkpoint> result = new CompletableFuture<>();
    gatewayContext.eventLoop.execute(() -> checkpoints.start(result));
    return result;
  }

  @Override
  public CompletableFuture<List<HeldShard>> hold(long backup, Scope scope) {
    return onEventLoop(() ->
        held.hold(backup, scope, gatewayContext.place().ring(), gatewayContext.place().self()));
  }

  @Override
  public CompletableFuture<Bytes> read(
      long backup, ShardId shard, int segment, long offset, int length) {
    return onEventLoop(() -> held.read(backup, shard, segment, offset, length));
  }

  @Override
  public CompletableFuture<Boolean> renew(long backup) {
    return onEventLoop(() -> CompletableFuture.completedFuture(held.renew(backup)));
  }

  @Override
  public void release(long backup) {
    gatewayContext.eventLoop.execute(() -> held.release(backup));
  }

  @Override
  public CompletableFuture<Database.Defined> beginRestore(
      long backup, SavedCatalog catalog, long version) {
    Level level = epochCatalog.get().catalog().level();
    if (!Level.servingAt(level.number()).isAtLeast(catalog.level())) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.INVALID_PARAMETER,
              "the backup is of level %d, and the cluster is at level %d: run `dunlin raise-level` first"
                  .formatted(catalog.level().number(), level.number())));
    }
    long present = Math.max(version, database.status().version());
    Supplier<Long> firstVersion =
        () ->
            Numbering.versionPast(present, environment.calendar().instant(), environment.random());
    return define(
        CompletableFuture.supplyAsync(
            () -> new RestoreStep.Begin(backup, catalog, firstVersion.get()),
            gatewayContext.eventLoop));
  }

  @Override
  public CompletableFuture<Boolean> load(long backup, BackupBlock block) {
    return Futures.request(result ->
        acknowledgments.relay(loads.start(backup, block, epochCatalog.get().catalog()), result));
  }

  @Override
  public CompletableFuture<Database.Defined> finishRestore(
      long backup, SavedCatalog catalog, Instant takenAt) {
    // Only a backup with no horizons needs its time. One machine's clock gave that, and may be
    // fast.
    LongSupplier takenMicros =
        () ->
            catalog.level().isAtLeast(Level.V8)
                ? 0
                : Math.min(takenAt.toEpochMilli() * 1000, database.nowMicros());
    return define(
        CompletableFuture.supplyAsync(
            () -> new RestoreStep.Finish(backup, catalog, takenMicros.getAsLong()),
            gatewayContext.eventLoop));
  }

  @Override
  public CompletableFuture<Database.Defined> confirmRestore(long backup) {
    return define(CompletableFuture.completedFuture(new RestoreStep.Confirm(backup)));
  }

  @Override
  public int viewsToBuild() {
    EpochCatalog now = epochCatalog.get();
    return (int)
        now.catalog().relations().stream()
            .filter(relation -> ViewStates.awaitsRebuild(relation.id(), now))
            .count();
  }

  /** A whole catalog takes too long to encode on the event loop. */
  private CompletableFuture<Database.Defined> define(CompletableFuture<RestoreStep> step) {
    return Futures.request(result ->
        Futures.relay(
            step.thenComposeAsync(
                ready -> database.define(new Definition.Restore(ready)), gatewayContext.queries),
            result));
  }

  private <T> CompletableFuture<T> onEventLoop(Supplier<CompletableFuture<T>> start) {
    CompletableFuture<T> result = new CompletableFuture<>();
    gatewayContext.eventLoop.execute(
        () -> Futures.relay(Futures.<T>request(own -> Futures.relay(start.get(), own)), result));
    return result;
  }
}
