package dev.dunlin.engine.gateway;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Database.Saved;
import dev.dunlin.engine.machine.catalog.Authorship;
import dev.dunlin.engine.machine.protocol.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes {@link PendingWrite}s of clients' requests, on their threads, and hands them to the event
 * loop.
 */
final class WriteRequests {

  private final GatewayContext gatewayContext;
  private final GatewayState state;
  private final Database database;
  private final Writes writes;
  private final Definitions definitions;
  private final String process;
  private final Streams streams = new Streams();
  private final AtomicLong sequences = new AtomicLong();

  WriteRequests(
      GatewayContext gatewayContext,
      GatewayState state,
      Database database,
      Writes writes,
      Definitions definitions) {
    this.gatewayContext = gatewayContext;
    this.state = state;
    this.database = database;
    this.writes = writes;
    this.definitions = definitions;
    process = Long.toString(gatewayContext.newTicket(), Character.MAX_RADIX);
  }

  /** Throws if its own rows are bad. */
  SplitWrite split(Database.Write write, Caller caller) {
    WriteId id = write.id().orElseGet(() -> name(caller));
    return SplitWrite.of(StoredWrites.of(write, id), id);
  }

  WriteId name(Caller caller) {
    String mark =
        caller.subscription().isPresent()
            ? WriteId.subscriptionMark(caller.subscription().getAsInt())
            : WriteId.GATEWAY_MARK;
    return new WriteId(
        WriteId.dated(mark + process, state.finishedVersion()), sequences.incrementAndGet());
  }

  Saved nothing(Database.Write write) {
    return new Saved(
        state.finishedVersion(), 0, new LongColumn(new long[0]), write.mutation().rows());
  }

  CompletableFuture<Saved> write(SplitWrite split, WriteKind kind, Caller caller) {
    return write(split, kind, split.request().mutation().onlyDeletes(), caller);
  }

  /** A repeat is answered only once the rows that its first try has staged are in their table. */
  CompletableFuture<Saved> write(
      SplitWrite split, WriteKind kind, boolean onlyDeletes, Caller caller) {
    CompletableFuture<Saved> settled = new CompletableFuture<>();
    boolean isStreamed = streams.arrived(split.id());
    var _ = settled.whenComplete((_, _) -> streams.answered(split.id()));
    PendingWrite pending;
    try {
      pending =
          new PendingWrite(
              List.of(split), kind, onlyDeletes, isStreamed, caller, gatewayContext, settled);
    } catch (RuntimeException refusal) {
      settled.completeExceptionally(refusal);
      throw refusal;
    }
    boolean mayWait = pending.isUncut() && pending.bytes <= Arrivals.WRITE_BYTES_MAX;
    state.startIn(caller.tenure(), settled, () -> writes.start(pending), mayWait);
    return settled.thenCompose(saved -> {
      CompletableFuture<Saved> shown = CompletableFuture.completedFuture(saved);
      for (RelationId stage : pending.stagesOfEarlierTries()) {
        shown = shown.thenCombine(database.awaitStaged(stage), Saved::atLeastAt);
      }
      return pending.hasStagedRows() ? shown.thenApply(Saved::asStaged) : shown;
    });
  }

  CompletableFuture<Saved> commit(
      Database.Commit commit, Optional<PendingWrite.Sealing> sealing, Caller caller) {
    List<SplitWrite> splits = new ArrayList<>();
    commit.writes().forEach(write -> splits.add(split(write, caller)));
    // A seal adds no row, and giving up now would waste all that is staged.
    boolean onlyDeletes =
        sealing.isPresent()
            || ((!splits.isEmpty() || commit.tables().isPresent())
                && commit.writes().stream().allMatch(write -> write.mutation().onlyDeletes()));
    Optional<PendingWrite.Defining> defining =
        commit.tables().map(tables -> defining(tables, caller));
    WriteKind kind =
        new WriteKind.Commit(
            commit.naming(),
            defining,
            commit.isTrial(),
            commit.staging().filter(_ -> commit.isTrial()).map(Database.Staging::id),
            sealing);
    CompletableFuture<Saved> rows = new CompletableFuture<>();
    PendingWrite pending =
        new PendingWrite(
            splits, kind, onlyDeletes, /* isStreamed= */ false, caller, gatewayContext, rows);
    CompletableFuture<Saved> result =
        defining.map(definition -> followedBy(rows, definition)).orElse(rows);
    state.startIn(
        caller.tenure(),
        rows,
        () -> {
          defining.ifPresent(
              definition -> definitions.expect(definition.command().ticket(), definition.result()));
          writes.start(pending);
        });
    return result;
  }

  private PendingWrite.Defining defining(Database.TableChanges tables, Caller caller) {
    Authorship.check(tables.change(), tables.author(), state.epochCatalog().catalog());
    return new PendingWrite.Defining(
        new Command.Define(gatewayContext.newTicket(), tables.author(), tables.change()),
        name(caller),
        new CompletableFuture<>());
  }

  /** Ends once a commit's rows are saved, and its definition governs too. */
  private CompletableFuture<Saved> followedBy(
      CompletableFuture<Saved> rows, PendingWrite.Defining definition) {
    var _ =
        rows.whenComplete((_, failure) -> {
          if (failure instanceof SqlException error) {
            gatewayContext.eventLoop.execute(
                () -> definitions.rejected(definition.command().ticket(), error));
          }
        });
    return rows.thenCompose(
        saved -> definition.result().thenApply(defined -> saved.atLeastAt(defined.version())));
  }
}
