package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.Saved;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Writes batches through the Java client at a steady rate, without waiting for their answers. */
final class BatchWriter implements Client {
  static final int CARDS = 200;
  private static final int PAYMENT_KEYS = 1000;
  private static final int BATCHES_PER_SECOND = 40;

  /** Each holds keys, so in a long stall more of them would only grow the table. */
  private static final int UNANSWERED_MAX = 40;

  private final Stage stage;
  private final String name;
  private final DunlinClient client;
  private final Query table;
  private final RelationInfo relation;
  private final double rowsPerBatch;
  private final Random random;
  private final Rows rows;
  private final Semaphore room = new Semaphore(UNANSWERED_MAX);

  BatchWriter(
      Stage stage, String name, DunlinClient client, Query table, double rate, Random random) {
    this.stage = stage;
    this.name = name;
    this.client = client;
    this.table = table;
    this.random = random;
    relation = client.describe(table.sqlName());
    rowsPerBatch = rate / BATCHES_PER_SECOND;
    rows = new Rows(stage, table, table == Query.CARDS ? CARDS : PAYMENT_KEYS, random);
  }

  @Override
  public void run() throws InterruptedException {
    long due = stage.recorder.now();
    double owed = 0;
    while (!stage.isStopping()) {
      owed += rowsPerBatch;
      int count = (int) owed;
      if (count > 0 && room.tryAcquire()) {
        // Two writes of the same keys, back to back, must take effect in that order.
        boolean isPair = owed >= 2 && random.nextInt(10) == 0;
        var _ = send(isPair ? count / 2 : count, isPair).whenComplete((_, _) -> room.release());
      }
      owed -= count;
      due += 1_000_000 / BATCHES_PER_SECOND;
      Thread.sleep(Duration.ofNanos(1000 * (due - stage.recorder.now())));
    }
    room.acquire(UNANSWERED_MAX);
  }

  private CompletableFuture<Void> send(int count, boolean isPair) {
    List<List<Long>> before = Stream.generate(rows::take).limit(count).toList();
    List<List<Long>> first = before.stream().map(rows::next).toList();
    CompletableFuture<Outcome> one = write(first);
    List<List<Long>> second = isPair ? first.stream().map(rows::put).toList() : first;
    return one.thenAcceptBoth(
        isPair ? write(second) : one,
        (early, late) -> {
          if (early != Outcome.UNKNOWN && late != Outcome.UNKNOWN) {
            (late == Outcome.SAVED ? second : early == Outcome.SAVED ? first : before)
                .forEach(rows::giveBack);
          }
        });
  }

  private CompletableFuture<Outcome> write(List<List<Long>> values) {
    BatchBuilder batch = new BatchBuilder(relation.types(), values.size());
    for (List<Long> row : values) {
      batch.add(Rows.isAbsent(row) ? -1 : 1, Arrays.copyOf(row.toArray(), relation.types().size()));
    }
    long number = stage.nextNumber();
    long sent = stage.recorder.now();
    CompletableFuture<Saved> answer =
        random.nextInt(20) == 0
            ? client.writeTwice(relation, batch.build())
            : client.write(relation, batch.build());
    return answer.handle((saved, error) -> {
      Outcome outcome = error == null ? Outcome.SAVED : failed(error);
      List<Long> positions =
          error == null ? Arrays.stream(saved.positions().values()).boxed().toList() : List.of();
      stage.recorder.add(
          new Event.Write(
              name,
              number,
              Event.ANY_NODE,
              table,
              values,
              sent,
              stage.recorder.now(),
              outcome,
              positions));
      if (error == null) {
        values.forEach(row -> stage.rowSaved(table, row));
      }
      if (error == null && table == Query.PAYMENTS) {
        stage.batchSaved(sent, saved.version());
      }
      return outcome;
    });
  }

  private Outcome failed(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    String state = cause instanceof SqlException sql ? sql.state() : SqlState.INTERNAL_ERROR;
    String message = String.valueOf(cause);
    // This is how writeTwice says that the two answers differed.
    if (message.contains("got other positions")) {
      stage.recorder.breach(Promise.COUNTED_ONCE, name + ": " + message);
    }
    // The run itself cancels writes, if it ends while the cluster is stuck.
    if (!(stage.isStopping() && state.equals(SqlState.CANCELED))) {
      stage.failed(name, Event.ANY_NODE, "write", state, message);
    }
    return Outcome.ofFailure(state);
  }
}
