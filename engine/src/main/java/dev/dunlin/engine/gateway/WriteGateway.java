package dev.dunlin.engine.gateway;

import static dev.dunlin.engine.gateway.Futures.request;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database.Commit;
import dev.dunlin.engine.api.Database.Receipt;
import dev.dunlin.engine.api.Database.Saved;
import dev.dunlin.engine.api.Database.Staging;
import dev.dunlin.engine.api.Database.Write;
import dev.dunlin.engine.api.DatabaseWrites;
import dev.dunlin.engine.api.StagedNames;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.expr.Expr;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Takes clients' writes on their threads, and hands them to the event loop. */
final class WriteGateway implements DatabaseWrites {
  private final GatewayContext context;
  private final GatewayState state;
  private final Writes writes;
  private final LargeWrites largeWrites;
  private final Acknowledgments acknowledgments;
  private final CommittedStagingTables committedStagingTables;
  private final Format4Names oldNames;
  private final StatisticsCollector statisticsCollector;
  private final StagedNames stagedNames;

  WriteGateway(
      GatewayContext context,
      GatewayState state,
      Writes writes,
      LargeWrites largeWrites,
      Acknowledgments acknowledgments,
      CommittedStagingTables committedStagingTables,
      Format4Names oldNames,
      StatisticsCollector statisticsCollector,
      StagedNames stagedNames) {
    this.context = context;
    this.state = state;
    this.writes = writes;
    this.largeWrites = largeWrites;
    this.acknowledgments = acknowledgments;
    this.committedStagingTables = committedStagingTables;
    this.oldNames = oldNames;
    this.statisticsCollector = statisticsCollector;
    this.stagedNames = stagedNames;
  }

  @Override
  public void checkRoomForWrite() {
    writes.checkRoom();
  }

  @Override
  public CompletableFuture<Saved> write(Write write) {
    return write(write, caller());
  }

  @Override
  public CompletableFuture<Saved> write(Write write, Caller caller) {
    return request(result -> {
      if (write.staging().isEmpty()) {
        checkRoomForWrite();
      }
      acknowledgments.relay(largeWrites.write(write, caller), result);
    });
  }

  @Override
  public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
    return request(result -> {
      if (commit.staging().isEmpty()) {
        checkRoomForWrite();
      }
      acknowledgments.relay(largeWrites.commit(commit, caller), result);
    });
  }

  @Override
  public CompletableFuture<Staging> stage(
      List<Relation.Table> tables, Optional<WriteId> id, Caller caller) {
    return request(result -> {
      checkRoomForWrite();
      Futures.relay(largeWrites.stage(tables, id, caller), result);
    });
  }

  @Override
  public CompletableFuture<Staging> stageDelete(
      RelationId table, Expr condition, Optional<WriteId> id, Caller caller) {
    return request(result -> {
      checkRoomForWrite();
      Futures.relay(largeWrites.stageDelete(table, condition, id, caller), result);
    });
  }

  @Override
  public CompletableFuture<Void> unstage(Staging staging) {
    return largeWrites.unstage(staging);
  }

  @Override
  public CompletableFuture<Long> awaitStaged(RelationId staging) {
    return request(
        result -> context.eventLoop.execute(() -> committedStagingTables.await(staging, result)));
  }

  @Override
  public CompletableFuture<Optional<Receipt>> claim(WriteId name, long token) {
    CompletableFuture<Optional<Receipt>> claimed =
        request(result ->
            oldNames.unlessUsed(
                name, result, () -> writes.registrations.claim(name, token, result)));
    // A commit's receipt is what acknowledges its repeat.
    return claimed.thenCompose(receipt ->
        receipt.filter(first -> first.version() > 0).isEmpty()
            ? claimed
            : request(result -> acknowledgments.relay(claimed, result)));
  }

  @Override
  public CompletableFuture<List<Batch>> tombstones(RelationId table, Batch keys) {
    return request(result -> {
      Question.Tombstones question = new Question.Tombstones(table, Tagged.of(0, keys));
      LongColumn hashes = new LongColumn(Hashing.hash(keys.columns(), keys.size()));
      context.eventLoop.execute(() -> statisticsCollector.tombstones(question, hashes, result));
    });
  }

  @Override
  public CompletableFuture<Optional<Batch>> sourceTie(int source, RelationId table) {
    Question.SourceTie question = new Question.SourceTie(source, table);
    return request(
        result -> context.eventLoop.execute(() -> statisticsCollector.sourceTie(question, result)));
  }

  @Override
  public CompletableFuture<List<Batch>> sourceLosers(
      int source, RelationId table, Map<Long, Long> firstPlaces) {
    Question.SourceLosers question = new Question.SourceLosers(source, table, firstPlaces);
    return request(result ->
        context.eventLoop.execute(() -> statisticsCollector.sourceLosers(question, result)));
  }

  @Override
  public CompletableFuture<Long> nextSourcePlace(int source, long partition) {
    Question.SourcePlace question = new Question.SourcePlace(source, partition);
    return request(result ->
        context.eventLoop.execute(() -> statisticsCollector.nextSourcePlace(question, result)));
  }

  @Override
  public CompletableFuture<Bytes> register(WriteId id, Bytes description) {
    return request(result -> {
      checkRoomForWrite();
      oldNames.unlessUsed(id, result, () -> writes.registrations.register(id, description, result));
    });
  }

  @Override
  public CompletableFuture<Saved> recall(WriteId id, Relation.Table table, LongColumn keyHashes) {
    return request(
        result -> acknowledgments.relay(largeWrites.recall(id, table, keyHashes, false), result));
  }

  @Override
  public CompletableFuture<Saved> recallListed(
      WriteId id, Relation.Table table, LongColumn keyHashes) {
    return request(
        result -> acknowledgments.relay(largeWrites.recall(id, table, keyHashes, true), result));
  }

  @Override
  public StagedNames stagedNames() {
    return stagedNames;
  }

  @Override
  public Tenure tenure() {
    return state.tenure();
  }
}
