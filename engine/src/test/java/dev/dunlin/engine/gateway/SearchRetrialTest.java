package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.expr.Ops;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Mutation;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A shard on which a search changed no row is left out of a new trial, and still counts right. */
class SearchRetrialTest {
  private static final int ROWS = 40;
  private static final long EPOCH = 1;

  private final LoneGateway gateway = new LoneGateway();
  private final Deque<Message> sent = gateway.sent;
  private final Database.Write delete =
      new Database.Write(
          Optional.of(new WriteId("p", 1)),
          LoneGateway.TABLE,
          new Mutation.Delete(LoneGateway.keys(ROWS), Ops.TRUE),
          false,
          Optional.of(Database.Stretch.WHOLE),
          true);
  private final CompletableFuture<Database.Saved> result =
      gateway.start(delete, Caller.staying(Tenure.FIRST));
  private final int shardCount = sent.size();

  @Test
  void aRepeatCountsTheRowsOfTheShardsThatAreTriedAgain() {
    answerTrials(this::settled);
    int unchanged = logIdle();
    retry(this::settled, shardCount - 1);
    unchanged += logIdle();
    retry(this::settled, shardCount - 2);
    answerAll();
    assertThat(result.resultNow().rowCount()).isEqualTo(ROWS - unchanged);
  }

  @Test
  void soDoesOneWhoseOtherShardsThenCommit() {
    answerTrials(this::settled);
    int unchanged = logIdle();
    retry(this::passed, shardCount - 1);
    assertThat(answerAll()).hasSize(shardCount - 1);
    assertThat(result.resultNow().rowCount()).isEqualTo(ROWS - unchanged);
  }

  @Test
  void oneWhoseOtherShardsRefuseButHaveSavedRowsIsInDoubt() {
    answerTrials(this::settled);
    logIdle();
    retry(this::rejected, shardCount - 1);
    answerRefusals(applied(Command.Write.END, 7));
    assertThat(state()).isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  @Test
  void aShardThatHasChangedRowsEndsTheTrials() {
    answerTrials(this::settled);
    answer(sent.remove(), new HashSet<>());
    gateway.changeRoster();
    gateway.changeRoster();
    assertThat(sent).hasSize(shardCount - 1).hasOnlyElementsOfType(Message.Append.class);
    answerAll();
    assertThat(result.resultNow().rowCount()).isEqualTo(ROWS);
  }

  @Test
  void aNewWriteKeepsAllItsShardsThroughLostAttemptsAndUnheardRefusals() {
    answerTrials(this::passed);
    // All shards reserve, and one prepares.
    for (int step = 0; step <= shardCount; step++) {
      answer(sent.remove(), new HashSet<>());
    }
    retry(this::rejected, shardCount);
    retry(this::passed, shardCount);
    retry(this::passed, shardCount);
    assertThat(answerAll()).hasSize(shardCount);
    assertThat(result.resultNow().rowCount()).isEqualTo(ROWS);
  }

  @Test
  void aRefusalThatMeetsOnlyTheFirstOfSeveralSavedPiecesIsInDoubt() {
    answerTrials(this::rejected);
    answerRefusals(applied(1));
    assertThat(state()).isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  @Test
  void oneThatMeetsACopyWhichChangedNothingIsNot() {
    answerTrials(this::rejected);
    answerRefusals(applied(Command.Write.END));
    assertThat(state()).isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void aStagedPartWhoseRefusalMeetsACommittedCopyIsInDoubt() {
    sent.clear();
    CompletableFuture<Database.Saved> staged = new CompletableFuture<>();
    gateway.writes.start(
        new PendingWrite(
            List.of(SplitWrite.of(delete.inPieces(), new WriteId("p", 2))),
            new WriteKind.Staged(new RelationId(2)),
            /* onlyDeletes= */ true,
            /* isStreamed= */ false,
            Caller.staying(Tenure.FIRST),
            gateway.gatewayContext,
            staged));
    answerTrials(this::rejected);
    answerRefusals(applied(Command.Write.END, 7));
    assertThat(((SqlException) staged.exceptionNow()).state()).isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  private String state() {
    return ((SqlException) result.exceptionNow()).state();
  }

  private void retry(Function<Command.Write, Outcome> verdict, int shards) {
    gateway.changeRoster();
    sent.removeIf(Message.Release.class::isInstance);
    assertThat(sent).hasSize(shards).hasOnlyElementsOfType(Message.Try.class);
    answerTrials(verdict);
  }

  private void answerTrials(Function<Command.Write, Outcome> verdict) {
    while (sent.peek() instanceof Message.Try trial) {
      sent.remove();
      reply(trial.ticket(), verdict.apply(LoneGateway.pieceIn(trial.command())));
    }
  }

  /** Returns how many rows the piece has left as they were. */
  private int logIdle() {
    Command.Write piece = LoneGateway.pieceIn(((Message.Append) sent.remove()).command());
    reply(piece.ticket(), applied(piece.to()));
    return piece.mutation().rows().size();
  }

  private void answerRefusals(Outcome earlier) {
    while (!sent.isEmpty()) {
      Command refusal = Command.decode(((Message.Append) sent.remove()).command().array());
      reply(((Command.Refusal) refusal).ticket(), earlier);
    }
  }

  /** Returns the shards that have prepared a piece. */
  private Set<ShardId> answerAll() {
    Set<ShardId> prepared = new HashSet<>();
    while (!sent.isEmpty()) {
      answer(sent.remove(), prepared);
    }
    return prepared;
  }

  private void answer(Message message, Set<ShardId> prepared) {
    switch (message) {
      case Message.Append append -> {
        Command.Write piece = LoneGateway.pieceIn(append.command());
        reply(piece.ticket(), deleted(piece));
      }
      case Message.Reserve reserve ->
          gateway.writes.reserved(new Message.Reserved(reserve.ticket(), reserve.shard(), EPOCH));
      case Message.AppendIn append -> {
        Command.Prepare prepare = (Command.Prepare) Command.decode(append.command().array());
        prepared.add(append.reservation().shard());
        reply(
            prepare.ticket(),
            new Outcome.Prepared(deleted((Command.Write) prepare.piece()), List.of()));
      }
      case Message.Conclude conclude -> {
        gateway.history.close(List.of(conclude.command()));
        gateway.writes.decided(gateway.history);
      }
      default -> assertThat(message).isInstanceOf(Message.Release.class);
    }
  }

  private Outcome passed(Command.Write piece) {
    return new Outcome.Passed(piece.mutation().rows().size(), 0);
  }

  private Outcome settled(Command.Write piece) {
    return new Outcome.Settled(piece.to(), 0);
  }

  private Outcome rejected(Command.Write piece) {
    return new Outcome.Rejected(
        new SqlException(SqlState.UNIQUE_VIOLATION, "bad row on " + piece.shard()));
  }

  private Outcome deleted(Command.Write piece) {
    return applied(
        piece.to(), SplitWrite.hashesOf(delete.with(delete.table(), piece.mutation())).values());
  }

  private static Outcome applied(int to, long... touched) {
    return new Outcome.Applied(EPOCH, to, Optional.of(new LongColumn(touched)), Optional.empty());
  }

  private void reply(long ticket, Outcome outcome) {
    gateway.writes.written(new Message.Written(ticket, outcome));
  }
}
