package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Mutation;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A trial's verdict counts only under the roster that it was given in, until it is logged. */
class RetrialTest {
  private static final int ROWS = 40;
  private static final Outcome PASSED = Outcome.Passed.NO_ROWS;
  private static final Outcome DUPLICATE =
      new Outcome.Rejected(new SqlException(SqlState.UNIQUE_VIOLATION, "duplicate key"));

  private final LoneGateway gateway = new LoneGateway();
  private final Deque<Message> sent = gateway.sent;
  private final Writes writes = gateway.writes;
  private CompletableFuture<Database.Saved> result;
  private int savedPieces;

  @BeforeEach
  void startAnInsertOfRowsOnSeveralShards() {
    result =
        gateway.start(
            new Mutation.Insert(LoneGateway.keys(ROWS), false),
            false,
            Caller.staying(Tenure.FIRST));
    assertThat(sent).hasSizeGreaterThan(1);
  }

  @Test
  void aRejectionThatWasNotLoggedIsTriedAgain() {
    answerTrials(DUPLICATE);
    gateway.changeRoster();
    answerTrials(PASSED);
    logAll();
    assertThat(result.resultNow().rowCount()).isEqualTo(ROWS);
  }

  @Test
  void aPassThatWasNotLoggedIsTriedAgain() {
    answerTrials(PASSED);
    gateway.changeRoster();
    answerTrials(DUPLICATE);
    logAll();
    assertRefused();
  }

  @Test
  void aRejectionStandsOnceAShardHasLoggedIt() {
    answerTrials(DUPLICATE);
    log(sent.remove());
    gateway.changeRoster();
    answerTrials(PASSED);
    logAll();
    assertRefused();
  }

  @Test
  void aLoggedRejectionStandsThoughTheRestIsSentAgainTwice() {
    answerTrials(DUPLICATE);
    log(sent.remove());
    gateway.changeRoster();
    gateway.changeRoster();
    answerTrials(PASSED);
    logAll();
    assertRefused();
  }

  private void assertRefused() {
    assertThat(((SqlException) result.exceptionNow()).state()).isEqualTo(SqlState.UNIQUE_VIOLATION);
    assertThat(savedPieces).isZero();
  }

  private void answerTrials(Outcome verdict) {
    while (sent.peek() instanceof Message.Try trial) {
      sent.remove();
      Command.Write piece = LoneGateway.pieceIn(trial.command());
      Outcome all = new Outcome.Passed(piece.mutation().rows().size(), 0);
      writes.written(new Message.Written(trial.ticket(), verdict.equals(PASSED) ? all : verdict));
    }
  }

  private void logAll() {
    while (!sent.isEmpty()) {
      log(sent.remove());
    }
  }

  private void log(Message message) {
    Command.OfPiece piece =
        (Command.OfPiece) Command.decode(((Message.Append) message).command().array());
    Outcome outcome;
    if (piece instanceof Command.Refusal refusal) {
      outcome = new Outcome.Rejected(refusal.error());
    } else {
      savedPieces++;
      outcome = new Outcome.Applied(1, Command.Write.END, Optional.empty(), Optional.empty());
    }
    writes.written(new Message.Written(piece.ticket(), outcome));
  }
}
