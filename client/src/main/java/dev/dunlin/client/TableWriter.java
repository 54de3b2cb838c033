package dev.dunlin.client;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes one table a row at a time. Rows gather for a moment and leave as one write. Any thread may
 * call. A bad row throws at once or fails its own future, and does not harm the others.
 */
public final class TableWriter {
  private static final int ROWS_MAX = 2048;
  private static final int CHARACTERS_MAX = 1 << 20;
  private static final long NEAR_EXPIRY_MILLIS = 60_000;
  private static final int HELD_WRITES_MAX = 4;
  private static final long GATHER_NANOS_MAX = TimeUnit.SECONDS.toNanos(1);
  private static final Executor AFTER_PAUSE =
      CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS, Producer.VIRTUAL_THREADS);

  private final Producer producer;
  private final RelationInfo table;

  /** Also the lock for what has gathered. */
  private final TableWriters siblings;

  private final Executor afterLinger;
  private BatchBuilder gathered;
  private long characters;
  private long firstRowAtNanos;
  private List<CompletableFuture<Long>> futures = new ArrayList<>();

  TableWriter(Producer producer, RelationInfo table, Duration linger, TableWriters siblings) {
    this.siblings = siblings;
    Producer.checkIsTable(table);
    this.producer = producer;
    this.table = table;

    afterLinger =
        CompletableFuture.delayedExecutor(
            linger.toNanos(), TimeUnit.NANOSECONDS, Producer.VIRTUAL_THREADS);
    gathered = new BatchBuilder(table.types(), 0);
  }

  /**
   * Inserts a row, or replaces the one with its key if the table has a key. The future gives a
   * version that holds it.
   */
  public CompletableFuture<Long> upsert(@Nullable Object... values) {
    checkCount(values.length, table.fields().size(), "row");
    @Nullable Object[] cells = new Object[values.length];
    for (int c = 0; c < cells.length; c++) {
      cells[c] = cell(c, values[c]);
    }
    return add(1, cells);
  }

  /**
   * Deletes the row with this primary key, if there is one. In a table with a revision column, the
   * delete has the revision of that row.
   */
  public CompletableFuture<Long> delete(Object... keyValues) {
    return add(-1, keyOnly(keyValues));
  }

  /** Deletes a key's revisions up to this one, whether they have arrived yet or not. */
  public CompletableFuture<Long> deleteAt(Object revision, Object... keyValues) {
    int place =
        table
            .revision()
            .orElseThrow(() ->
                new SqlException(
                    SqlState.INVALID_PARAMETER, "\"" + table.name() + "\" has no revision column"));
    @Nullable Object[] cells = keyOnly(keyValues);
    cells[place] = cell(place, revision);
    return add(-1, cells);
  }

  private @Nullable Object[] keyOnly(Object[] keyValues) {
    List<Integer> key = Producer.requireKey(table);
    checkCount(keyValues.length, key.size(), "primary key");
    @Nullable Object[] cells = new Object[table.fields().size()];
    for (int k = 0; k < keyValues.length; k++) {
      cells[key.get(k)] = cell(key.get(k), keyValues[k]);
    }
    return cells;
  }

  /** Sends the rows that have gathered, without waiting for the answer. */
  void send() {
    synchronized (siblings) {
      if (gathered.size() == 0) {
        return;
      }
      Batch rows = gathered.build();
      List<CompletableFuture<Long>> theirs = futures;
      gathered = new BatchBuilder(table.types(), 0);
      characters = 0;
      futures = new ArrayList<>();
      CompletableFuture<RowOutcomes> written;
      try {
        written = producer.writeEach(table, rows);
      } catch (RuntimeException e) {
        written = CompletableFuture.failedFuture(e);
      }
      producer.alsoAwait(
          written
              .exceptionally(error -> RowOutcomes.allFailed(rows.size(), error))
              .thenCompose(outcomes -> outcomes.tell(theirs)));
    }
  }

  /**
   * A key takes one write for each round trip. If each linger made a write, those of a hot key
   * would queue without end. So while some do, rows go on gathering.
   */
  private void sendOrGatherOn(long startNanos) {
    if (producer.writesHeldBack() < HELD_WRITES_MAX
        || System.nanoTime() - startNanos > GATHER_NANOS_MAX) {
      send();
    } else if (isGatheringSince(startNanos)) {
      AFTER_PAUSE.execute(() -> sendOrGatherOn(startNanos));
    }
  }

  private boolean isGatheringSince(long nanos) {
    synchronized (siblings) {
      return gathered.size() > 0 && firstRowAtNanos == nanos;
    }
  }

  private CompletableFuture<Long> add(int weight, @Nullable Object[] cells) {
    synchronized (siblings) {
      siblings.passTo(this);
      return gather(weight, cells);
    }
  }

  private CompletableFuture<Long> gather(int weight, @Nullable Object[] cells) {
    long length = 0;
    for (Object cell : cells) {
      length += cell instanceof String text ? text.length() : 0;
    }
    boolean goesAlone = weight > 0 && mayBeTooOld(cells);
    if (goesAlone || characters + length > CHARACTERS_MAX) {
      send();
    }
    gathered.add(weight, cells);
    characters += length;
    CompletableFuture<Long> result = new CompletableFuture<>();
    futures.add(result);
    if (goesAlone || gathered.size() == ROWS_MAX || characters > CHARACTERS_MAX) {
      send();
    } else if (gathered.size() == 1) {
      long now = System.nanoTime();
      firstRowAtNanos = now;
      afterLinger.execute(() -> sendOrGatherOn(now));
    }
    return result;
  }

  /** Such rows often come in numbers, and finding each among others would take many writes. */
  private boolean mayBeTooOld(@Nullable Object[] cells) {
    RelationInfo.Retention retention = table.retention().orElse(null);
    if (retention == null || !(cells[retention.column()] instanceof Long micros)) {
      return false;
    }
    long lengthMillis = retention.length().toMillis();
    return micros / 1000
        < System.currentTimeMillis()
            - lengthMillis
            + Math.min(NEAR_EXPIRY_MILLIS, lengthMillis / 4);
  }

  private @Nullable Object cell(int place, @Nullable Object value) {
    Field field = table.fields().get(place);
    if (value == null && !field.nullable()) {
      throw Producer.notNullViolation(table, field);
    }
    if (value == null) {
      return null;
    }
    return table.key().orElse(List.of()).contains(place)
        ? JavaValues.toKeyCell(field, value)
        : JavaValues.toCell(field, value);
  }

  private void checkCount(int given, int wanted, String what) {
    if (given != wanted) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "a " + what + " of \"" + table.name() + "\" has " + wanted + " values, not " + given);
    }
  }
}
