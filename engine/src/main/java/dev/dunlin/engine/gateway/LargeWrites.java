package dev.dunlin.engine.gateway;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Database.Saved;
import dev.dunlin.engine.api.Database.Staging;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SealPause;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.User;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Saves all or none of a write that does not fit in an epoch. Any thread may call.
 *
 * <pre>
 * staging     each shard judges its pieces, and keeps what they come to in a {@link StagingTable}
 * sealing     one {@link Attempt} on all shards commits the stages, unless one was overtaken
 * finishing   {@link CommittedStagingTables} moves the rows to their tables, over many versions
 *             that no client is shown
 * </pre>
 *
 * <p>The catalog has every stage, and tells whether it is committed. So if this node dies, another
 * drops or finishes them.
 */
final class LargeWrites {
  /** A statement starts over when it meets an older large write, and then waits for that one. */
  private static final int TRIES_MAX = 20;

  private final GatewayContext gatewayContext;
  private final Database database;
  private final WriteRequests requests;
  private final ExpiryTurns expiryTurns;

  LargeWrites(
      GatewayContext gatewayContext,
      Database database,
      WriteRequests requests,
      ExpiryTurns expiryTurns) {
    this.expiryTurns = expiryTurns;
    this.gatewayContext = gatewayContext;
    this.database = database;
    this.requests = requests;
  }

  /** For a write of any size, or a part of a large one. */
  CompletableFuture<Saved> write(Database.Write write, Caller caller) {
    if (write.hasNothingToLog()) {
      return CompletableFuture.completedFuture(requests.nothing(write));
    }
    SplitWrite split = requests.split(write, caller);
    if (write.staging().isPresent()) {
      Staging staging = write.staging().get();
      return write.inOneEpoch() ? writeHeld(split, staging, caller) : add(split, staging, caller);
    }
    return write.inOneEpoch()
        ? writeWhole(split, caller, 1)
        : requests.write(split, new WriteKind.Plain(), caller);
  }

  /** The first try may have been staged. */
  CompletableFuture<Saved> recall(
      WriteId id, Relation.Table table, LongColumn order, boolean isListed) {
    return requests.write(
        SplitWrite.recalling(id, table, order, isListed),
        new WriteKind.Plain(),
        true,
        database.caller());
  }

  CompletableFuture<Saved> commit(Database.Commit commit, Caller caller) {
    if (commit.staging().isEmpty() || commit.isTrial()) {
      return requests.commit(commit, Optional.empty(), caller);
    }
    Staging staging = commit.staging().get();
    List<RelationId> pauses = SealPause.before(staging.stagingTables(), database.catalog());
    return pauses.isEmpty()
        ? seal(commit, staging, caller)
        : awaitEnd(pauses)
            .thenComposeAsync(_ -> seal(commit, staging, caller), gatewayContext.queries);
  }

  /** A wait has its limit, so it is renewed for as long as the readers' own wait is of use. */
  private CompletableFuture<Boolean> awaitEnd(List<RelationId> pauses) {
    return CompletableFuture.allOf(
            pauses.stream().map(database::awaitStaged).toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> failure == null)
        .thenComposeAsync(
            hasEnded ->
                !hasEnded && areRowsMoving()
                    ? awaitEnd(pauses)
                    : CompletableFuture.completedFuture(hasEnded),
            gatewayContext.queries);
  }

  private boolean areRowsMoving() {
    NodeStatus status = database.status();
    return status.ready()
        && !status.isShortOfRoom()
        && StagingTable.allIn(database.catalog()).stream().anyMatch(StagingTable::hidesVersions);
  }

  private CompletableFuture<Saved> seal(Database.Commit commit, Staging staging, Caller caller) {
    Database.TableChanges own =
        commit.tables().orElse(new Database.TableChanges(Definition.Batch.EMPTY, User.ADMIN.id()));
    Definition.Batch all =
        own.change()
            .withStages(
                staging.stagingTables().stream()
                    .map(stagingTable -> stagingTable.committing(caller.showsInParts()))
                    .toList());
    return requests
        .commit(
            Database.Commit.of(
                staging,
                commit.naming(),
                Optional.of(new Database.TableChanges(all, own.author()))),
            Optional.of(
                new PendingWrite.Sealing(
                    staging.name().orElseGet(() -> requests.name(caller)), staging)),
            caller)
        .thenCompose(saved -> database.awaitStaged(staging.id()).thenApply(saved::atLeastAt));
  }

  CompletableFuture<Staging> stage(
      List<Relation.Table> tables, Optional<WriteId> id, Caller caller) {
    return stage(tables, StagingTable::tableFor, id, caller);
  }

  CompletableFuture<Staging> stageDelete(
      RelationId table, Expr condition, Optional<WriteId> id, Caller caller) {
    return stage(
        List.of(find(table)),
        (name, target) -> StagingTable.tableFor(name, target, condition),
        id,
        caller);
  }

  private CompletableFuture<Staging> stage(
      List<Relation.Table> tables,
      BiFunction<StagedName, Relation.Table, Relation.Table> tableFor,
      Optional<WriteId> id,
      Caller caller) {
    List<Relation.Table> targets = tables.stream().map(this::withAllColumns).toList();
    return expiryTurns
        .awaitTurn(targets.stream().map(Relation::id).toList())
        .thenCompose(_ -> createAll(targets, tableFor, id, caller));
  }

  private CompletableFuture<Staging> createAll(
      List<Relation.Table> targets,
      BiFunction<StagedName, Relation.Table, Relation.Table> tableFor,
      Optional<WriteId> id,
      Caller caller) {
    StagedName name = database.stagedNames().take();
    List<CompletableFuture<StagingTable>> stagingTables =
        targets.stream().map(target -> create(tableFor.apply(name, target), caller)).toList();
    return CompletableFuture.allOf(stagingTables.toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> {
          if (failure == null) {
            return new Staging(
                stagingTables.stream().map(CompletableFuture::resultNow).toList(), id);
          }
          database.stagedNames().release(name);
          SqlException error = Futures.errorOf(failure);
          throw error.state().equals(SqlState.OUTCOME_UNKNOWN) ? gatewayContext.outage() : error;
        });
  }

  /** It drops them by the names that they have until their commit, so it may race with that. */
  CompletableFuture<Void> unstage(Staging staging) {
    database.stagedNames().release(staging.stagingTables().getFirst().write());
    List<String> names =
        staging.stagingTables().stream().map(stagingTable -> stagingTable.table().name()).toList();
    return database.status().ready() && isAnyLeft(names)
        ? database
            .define(new Definition.Drop(names, Relation.Kind.TABLE, true, false))
            .handle((_, _) -> null)
        : CompletableFuture.completedFuture(null);
  }

  private boolean isAnyLeft(List<String> names) {
    try {
      return names.stream().anyMatch(name -> database.catalog().find(name).isPresent());
    } catch (SqlException _) {
      return false;
    }
  }

  /**
   * A table may have gained columns since its writer saw it, or the writer may have prepared some.
   */
  private Relation.Table withAllColumns(Relation.Table seen) {
    Relation.Table saved = find(seen.id());
    return saved.fields().size() < seen.fields().size() ? seen : saved;
  }

  private Relation.Table find(RelationId table) {
    return (Relation.Table) database.catalog().find(table).orElseThrow(Violations::dropped);
  }

  private CompletableFuture<StagingTable> create(Relation.Table table, Caller caller) {
    return database
        .define(new Definition.Create(table, false), User.ADMIN.id(), caller.tenure())
        .thenApply(_ ->
            database
                .catalog()
                .find(table.name())
                .flatMap(StagingTable::of)
                .orElseThrow(gatewayContext::outage));
  }

  private CompletableFuture<Saved> add(SplitWrite split, Staging staging, Caller caller) {
    return requests.write(
        split, new WriteKind.Staged(staging.stageOf(split.request().table().id())), caller);
  }

  private CompletableFuture<Saved> writeHeld(SplitWrite split, Staging holder, Caller caller) {
    return Futures.recovering(
        requests.write(split, new WriteKind.Held(holder.id()), caller),
        error -> error instanceof PendingWrite.TooLarge,
        gatewayContext.queries,
        () -> add(split, holder, caller).thenCompose(rows -> sealIfStaged(rows, holder, caller)));
  }

  /** Only its trial tells how large a statement is. That holds no key, and waits for those held. */
  private CompletableFuture<Saved> writeWhole(SplitWrite split, Caller caller, int tries) {
    return Futures.recovering(
        requests.write(split, new WriteKind.Plain(), caller),
        error -> error instanceof PendingWrite.TooLarge,
        gatewayContext.queries,
        () -> stageOrTryAgain(split, caller, tries));
  }

  private CompletableFuture<Saved> stageOrTryAgain(SplitWrite split, Caller caller, int tries) {
    return Futures.recovering(
        staged(split, caller),
        failure ->
            tries < TRIES_MAX
                && failure instanceof SqlException error
                && Conflicts.isConflict(error),
        gatewayContext.queries,
        () -> writeWhole(split, caller, tries + 1));
  }

  private CompletableFuture<Saved> staged(SplitWrite split, Caller caller) {
    return stage(List.of(find(split.request().table().id())), split.request().id(), caller)
        .thenCompose(staging -> {
          CompletableFuture<Saved> saved =
              CompletableFuture.completedFuture(staging)
                  .thenComposeAsync(into -> add(split, into, caller), gatewayContext.queries)
                  .thenCompose(rows -> sealIfStaged(rows, staging, caller));
          return saved.handle((_, _) -> staging).thenCompose(this::unstage).thenCompose(_ -> saved);
        });
  }

  private CompletableFuture<Saved> sealIfStaged(Saved rows, Staging staging, Caller caller) {
    return rows.isStaged()
        ? commit(Database.Commit.of(staging, Optional.empty(), Optional.empty()), caller)
            .thenApply(sealed -> rows.atLeastAt(sealed.version()))
        : CompletableFuture.completedFuture(rows);
  }
}
