package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.core.meter.StatementMemory;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WritesTest {
  private static final int ROWS = 400;
  private static final int ROWS_PER_PIECE = 16;
  private static final Caller STAYING = Caller.staying(Tenure.FIRST);

  private final LoneGateway gateway = new LoneGateway();
  private final List<Integer> logged = new ArrayList<>();
  private boolean isSaved;
  private long rowBytes = Outcome.Passed.BYTES_MAX / ROWS_PER_PIECE;

  @Test
  void piecesAreCutByTheStoredRowsThatTheyChange() {
    List<Mutation> deletes =
        List.of(
            new Mutation.Delete(LoneGateway.keys(ROWS), Ops.TRUE),
            new Mutation.Put(LoneGateway.keys(ROWS).negate()));
    for (Mutation delete : deletes) {
      logged.clear();
      CompletableFuture<Database.Saved> result = gateway.start(delete, false, STAYING);
      answerAll();
      // It waits for results before it sends more than its share of the heap.
      assertThat(result).isNotDone();
      while (!result.isDone()) {
        gateway.writes.finished(1);
        answerAll();
      }
      gateway.writes.finished(1);
      assertThat(result.resultNow().rowCount()).isEqualTo(ROWS);
      assertThat(logged).allMatch(rows -> rows <= ROWS_PER_PIECE);
    }
  }

  @Test
  void aNamedSearchOfOneRowAndAGuardedRecordAreLoggedOnAllShardsOrNone() {
    rowBytes = 0;
    Batch record =
        new BatchBuilder(List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT), 1)
            .add(1, 7L, 0L, 0L, "-")
            .build();
    for (Database.Write write :
        List.of(
            new Database.Write(
                Optional.of(new WriteId("p", 1)),
                LoneGateway.TABLE,
                new Mutation.Delete(LoneGateway.keys(1), Ops.TRUE),
                false,
                Optional.of(Database.Stretch.WHOLE),
                true),
            new Database.Write(
                Optional.empty(),
                LoneGateway.TABLE,
                new Mutation.Sourced(record, 1, true, false, true),
                false))) {
      gateway.sent.clear();
      var _ = gateway.start(write, STAYING);
      while (gateway.sent.peek() instanceof Message.Try) {
        answer(gateway.sent.remove());
      }
      assertThat(gateway.sent).isNotEmpty().allMatch(Message.Reserve.class::isInstance);
    }
  }

  @Test
  void evenOneRowIsTriedIfItsShardComputes() {
    List<Expr> same = Ops.identity(LoneGateway.TABLE.types());
    var _ = gateway.start(new Mutation.Update(LoneGateway.keys(1), Ops.TRUE, same), false, STAYING);
    assertThat(gateway.sent).singleElement().isInstanceOf(Message.Try.class);
  }

  @Test
  void aWriteThatWouldReturnTooMuchIsRefusedBeforeItIsLogged() {
    rowBytes = 1 << 20;
    CompletableFuture<Database.Saved> result =
        gateway.start(new Mutation.Delete(LoneGateway.keys(ROWS), Ops.TRUE), true, STAYING);
    answerAll();
    assertThat(((SqlException) result.exceptionNow()).state()).isEqualTo(SqlState.LIMIT_EXCEEDED);
    assertThat(logged).isEmpty();
  }

  @Test
  void theRepeatOfASavedWriteIsNotWeighedByItsRowsAsTheyAreNow() {
    rowBytes = 1 << 20;
    Mutation delete = new Mutation.Delete(LoneGateway.keys(ROWS), Ops.TRUE);
    Database.Write write =
        new Database.Write(
            Optional.of(new WriteId("p", 1)),
            LoneGateway.TABLE,
            delete,
            true,
            Optional.empty(),
            true);
    CompletableFuture<Database.Saved> first = gateway.start(write, STAYING);
    answerAll();
    assertThat(((SqlException) first.exceptionNow()).state()).isEqualTo(SqlState.LIMIT_EXCEEDED);

    isSaved = true;
    CompletableFuture<Database.Saved> repeat = gateway.start(write, STAYING);
    answerAll();
    assertThat(repeat.resultNow().rowCount()).isEqualTo(ROWS);
  }

  @Test
  void aSlowCheckRefusesANewWriteButNotTheRepeatOfASavedOne() {
    Expr text = new Expr.Call(Ops.CAST, List.of(new Expr.Input(0, Type.BIGINT)), Type.TEXT);
    Expr isSet =
        new Expr.Call(Ops.NOT_EQUAL, List.of(text, new Expr.Literal(Type.TEXT, "")), Type.BOOLEAN);
    Relation.Table checked =
        LoneGateway.TABLE.with(
            new TableOptions(
                OptionalInt.empty(),
                Optional.empty(),
                List.of(),
                List.of(new TableOptions.Check("is_set", isSet))));
    Database.Write write =
        new Database.Write(
            Optional.of(new WriteId("p", 1)),
            checked,
            new Mutation.Insert(LoneGateway.keys(ROWS), false),
            false);
    MeterHost slow =
        new MeterHost(new StatementMemory(1L << 30)) {
          private long nanos;

          @Override
          public long cpuNanos() {
            return nanos += 10_000_000_000L;
          }
        };
    List<CompletableFuture<Database.Saved>> tries = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      slow.during(() -> tries.add(gateway.start(write, STAYING)));
      answerAll();
      isSaved = true;
    }
    assertThat(((SqlException) tries.getFirst().exceptionNow()).state())
        .isEqualTo(SqlState.LIMIT_EXCEEDED);
    assertThat(tries.getLast().resultNow().rowCount()).isEqualTo(ROWS);
  }

  @Test
  void rowsThatShareOneLongValueAreRefusedBeforeTheirCopiesFillTheHeap() {
    Relation.Table forms =
        new Relation.Table(
            new RelationId(2),
            "forms",
            List.of(new Field("k", Type.BIGINT, false), new Field("body", Type.TEXT, false)),
            List.of(0),
            List.of(new Expr.Literal(Type.BIGINT, null), new Expr.Literal(Type.TEXT, null)));
    String body = "x".repeat(1 << 20);
    BatchBuilder rows = new BatchBuilder(forms.types(), 300);
    LongStream.range(0, 300).forEach(key -> rows.add(1, key, body));
    assertThatThrownBy(() ->
            gateway.start(forms, new Mutation.Insert(rows.build(), false), false, STAYING).isDone())
        .hasFieldOrPropertyWithValue("state", SqlState.LIMIT_EXCEEDED);
    assertThat(gateway.gatewayContext.encoding.heldBytes()).isZero();

    // As if other threads were in the middle of such writes.
    gateway.gatewayContext.encoding.set(gateway.gatewayContext.encoding.bytesMax());
    Mutation few = new Mutation.Insert(rows.build().slice(0, 20), false);
    assertThatThrownBy(() -> gateway.start(forms, few, false, STAYING).isDone())
        .hasFieldOrPropertyWithValue("state", SqlState.OUT_OF_MEMORY);
    Mutation one = new Mutation.Insert(rows.build().slice(0, 1), false);
    assertThat(gateway.start(forms, one, false, STAYING)).isNotDone();
  }

  @Test
  void newRostersDoNotRenewTheTimeOfAWrite() {
    rowBytes = 0;
    CompletableFuture<Database.Saved> result =
        gateway.start(new Mutation.Insert(LoneGateway.keys(ROWS), false), false, STAYING);
    for (; gateway.nowMillis < 70_000; gateway.nowMillis += 7_000) {
      gateway.changeRoster();
      if (!gateway.sent.isEmpty()) {
        answer(gateway.sent.remove());
      }
      gateway.writes.tick();
    }
    assertThat(((SqlException) result.exceptionNow()).state()).isEqualTo(SqlState.UNAVAILABLE);
  }

  @Test
  void anInsertThatHasBegunIsFinishedAfterAFailoverThoughItsClientHasLeft() {
    rowBytes = 0;
    AtomicReference<Caller.Presence> presence = new AtomicReference<>(Caller.Presence.PRESENT);
    CompletableFuture<Database.Saved> result =
        gateway.start(
            new Mutation.Insert(LoneGateway.keys(ROWS), true),
            false,
            new Caller(Tenure.FIRST, presence::get));
    answer(gateway.sent.remove());
    presence.set(Caller.Presence.GONE);
    gateway.changeRoster();
    answerAll();
    assertThat(result.resultNow().rowCount()).isEqualTo(ROWS);
  }

  private void answerAll() {
    while (!gateway.sent.isEmpty()) {
      answer(gateway.sent.remove());
    }
  }

  private void answer(Message message) {
    switch (message) {
      case Message.Try trial when isSaved ->
          reply(trial.ticket(), new Outcome.Settled(Command.Write.END, 0));
      case Message.Try trial -> {
        Command.Write piece = LoneGateway.pieceIn(trial.command());
        int rows = piece.mutation().rows().size();
        int passed = (int) Math.min(rows, Outcome.Passed.BYTES_MAX / Math.max(1, rowBytes));
        long bytes = passed * rowBytes;
        reply(
            trial.ticket(),
            new Outcome.Passed(passed, bytes, piece.report().hasRows() ? bytes : 0));
      }
      case Message.Offer offer when rowBytes > offer.rowBytesMax() ->
          reply(offer.ticket(), new Outcome.Postponed());
      case Message.Offer offer -> answer(offer.append());
      default -> {
        Command.Write piece = LoneGateway.pieceIn(((Message.Append) message).command());
        logged.add(piece.mutation().rows().size());
        reply(
            piece.ticket(), new Outcome.Applied(1, piece.to(), Optional.empty(), Optional.empty()));
      }
    }
  }

  private void reply(long ticket, Outcome outcome) {
    gateway.writes.written(new Message.Written(ticket, outcome));
  }
}
