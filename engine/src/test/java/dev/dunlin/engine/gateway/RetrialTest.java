package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.engine.message.Shortage;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.expr.Expr;
import dev.dunlin.membership.Tenure;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A trial's verdict counts only under the roster that it was given in, until it is logged. */
class RetrialTest {
  private static final int ROWS = 40;
  private static final Outcome PASSED = new Outcome.Passed();
  private static final Outcome DUPLICATE =
      new Outcome.Rejected(new SqlException(SqlState.UNIQUE_VIOLATION, "duplicate key"));

  private final Deque<Message> sent = new ArrayDeque<>();
  private final CompletableFuture<Database.Saved> result = new CompletableFuture<>();
  private Writes writes;
  private int savedPieces;

  @BeforeEach
  void startAnInsertOfRowsOnSeveralShards() {
    Idle idle = new Idle();
    Memory memory = new Memory(1L << 30, () -> false);
    Desk desk =
        new Desk(
            new Environment(
                idle,
                null,
                null,
                null,
                List.of(),
                idle,
                idle,
                null,
                null,
                null,
                memory,
                new Random(1),
                null,
                () -> 0,
                null));
    List<Member> members =
        IntStream.rangeClosed(1, 3)
            .mapToObj(n -> new Member(new NodeId(n), "node" + n, "machine" + n, "zone"))
            .toList();
    desk.setPlace(new Desk.Place(new NodeId(1), new Ring(Founding.roster(members, 1, 4, false))));
    desk.setCluster(idle);
    Relation.Table table =
        new Relation.Table(
            new RelationId(1),
            "t",
            List.of(new Field("k", Type.BIGINT, false)),
            List.of(0),
            List.of(new Expr.Literal(Type.BIGINT, null)));
    Batch rows = Batch.inserts(List.of(new LongColumn(LongStream.range(0, ROWS).toArray())), ROWS);
    Database.Write insert =
        new Database.Write(Optional.empty(), table, new Mutation.Insert(rows, false), false);
    writes = new Writes(desk);
    writes.start(
        new PendingWrite(
            SplitWrite.of(insert, new WriteId("p", 1)),
            false,
            Caller.staying(Tenure.FIRST),
            desk,
            result));
    assertThat(sent).hasSizeGreaterThan(1);
  }

  @Test
  void aRejectionThatWasNotLoggedIsTriedAgain() {
    answerTrials(DUPLICATE);
    changeRoster();
    answerTrials(PASSED);
    logAll();
    assertThat(result.resultNow().rowCount()).isEqualTo(ROWS);
  }

  @Test
  void aPassThatWasNotLoggedIsTriedAgain() {
    answerTrials(PASSED);
    changeRoster();
    answerTrials(DUPLICATE);
    logAll();
    assertRefused();
  }

  @Test
  void aRejectionStandsOnceAShardHasLoggedIt() {
    answerTrials(DUPLICATE);
    log(sent.remove());
    changeRoster();
    answerTrials(PASSED);
    logAll();
    assertRefused();
  }

  private void assertRefused() {
    assertThat(((SqlException) result.exceptionNow()).state()).isEqualTo(SqlState.UNIQUE_VIOLATION);
    assertThat(savedPieces).isZero();
  }

  private void changeRoster() {
    sent.clear();
    writes.resend();
  }

  private void answerTrials(Outcome verdict) {
    while (sent.peek() instanceof Message.Try trial) {
      sent.remove();
      writes.written(new Message.Written(trial.ticket(), verdict));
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

  /** A cluster with room for everything, in which no time passes and only the test answers. */
  private final class Idle implements Cluster, Loop {
    @Override
    public void sendToOwner(ShardId shard, Message message) {
      sent.add(message);
    }

    @Override
    public Rules rules() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long finished() {
      return 0;
    }

    @Override
    public long versionWithAllSaved() {
      return 0;
    }

    @Override
    public void want(long version) {}

    @Override
    public boolean isShortOf(Shortage shortage) {
      return false;
    }

    @Override
    public double bytesCausedByRow() {
      return 0;
    }

    @Override
    public boolean isBehindWithCheckpoints() {
      return false;
    }

    @Override
    public long clockMicros() {
      return 0;
    }

    @Override
    public void broadcast(Message.Ask ask) {}

    @Override
    public long nowMillis() {
      return 0;
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {}

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }
}
