package dev.dunlin.engine.gateway;

import dev.dunlin.core.Arc;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.backup.HeldCheckpoints;
import dev.dunlin.engine.message.BackupBlock;
import dev.dunlin.engine.resident.Archive;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.RestoreStep;
import dev.dunlin.plan.SavedCatalog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The {@link Backups} of one node. It brings each call to the thread that serves it. */
final class NodeBackups implements Backups {
  final RestoreLoads loads;

  private final Desk desk;
  private final Environment environment;
  private final Database database;
  private final Supplier<Rules> rules;
  private final Acknowledgments acknowledgments;
  private final BackupCheckpoints checkpoints;
  private final HeldCheckpoints held;

  NodeBackups(
      Desk desk,
      Environment environment,
      Archive archive,
      Database database,
      Supplier<Rules> rules,
      Acknowledgments acknowledgments) {
    this.desk = desk;
    this.environment = environment;
    this.database = database;
    this.rules = rules;
    this.acknowledgments = acknowledgments;
    loads = new RestoreLoads(desk);
    checkpoints = new BackupCheckpoints(desk, database);
    held = new HeldCheckpoints(archive, desk.hub, environment.mergers());
  }

  /** For the hub, several times a second. */
  void tick() {
    checkpoints.advance();
    loads.advance();
    held.tick();
  }

  /** For the hub. */
  void lost() {
    checkpoints.lost();
    loads.lost();
  }

  @Override
  public CompletableFuture<Checkpoint> checkpoint() {
    CompletableFuture<Checkpoint> result = new CompletableFuture<>();
    desk.hub.execute(() -> checkpoints.start(result));
    return result;
  }

  @Override
  public CompletableFuture<List<HeldShard>> hold(long backup, long epoch) {
    return onHub(() -> held.hold(backup, epoch, desk.place().ring(), desk.place().self()));
  }

  @Override
  public CompletableFuture<List<BackupBlock>> read(
      long backup, ShardId shard, long section, Arc arc) {
    return onHub(() -> held.read(backup, shard, section, arc));
  }

  @Override
  public void release(long backup) {
    desk.hub.execute(() -> held.release(backup));
  }

  @Override
  public CompletableFuture<Database.Defined> beginRestore(
      long backup, SavedCatalog catalog, long version) {
    long present = Math.max(version, database.status().version());
    Supplier<Long> firstVersion =
        () ->
            Numbering.versionPast(present, environment.calendar().instant(), environment.random());
    return define(
        CompletableFuture.supplyAsync(
            () -> new RestoreStep.Begin(backup, catalog, firstVersion.get()), desk.hub));
  }

  @Override
  public CompletableFuture<Boolean> load(long backup, BackupBlock block) {
    return Gateway.request(
        result -> acknowledgments.relay(loads.start(backup, block, rules.get().catalog()), result));
  }

  @Override
  public CompletableFuture<Database.Defined> finishRestore(long backup, SavedCatalog catalog) {
    return define(CompletableFuture.completedFuture(new RestoreStep.Finish(backup, catalog)));
  }

  @Override
  public int viewsToBuild() {
    Rules now = rules.get();
    return (int)
        now.catalog().relations().stream()
            .filter(relation -> ViewStates.awaitsRebuild(relation.id(), now))
            .count();
  }

  /** A whole catalog takes too long to encode on the hub. */
  private CompletableFuture<Database.Defined> define(CompletableFuture<RestoreStep> step) {
    return Gateway.request(result ->
        Futures.relay(
            step.thenComposeAsync(
                ready -> database.define(new Definition.Restore(ready)), desk.queries),
            result));
  }

  private <T> CompletableFuture<T> onHub(Supplier<CompletableFuture<T>> start) {
    CompletableFuture<T> result = new CompletableFuture<>();
    desk.hub.execute(
        () -> Futures.relay(Gateway.<T>request(own -> Futures.relay(start.get(), own)), result));
    return result;
  }
}
