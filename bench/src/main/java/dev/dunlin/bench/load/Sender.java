package dev.dunlin.bench.load;

import static java.util.Objects.requireNonNull;

import dev.dunlin.bench.check.InputRecord;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.Saved;
import dev.dunlin.client.WriteCounts;
import dev.dunlin.core.Batch;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives writes to the Java client in one known order, and records each once it is saved. */
public final class Sender implements AutoCloseable {
  /** One write in so many is sent twice. */
  private static final int REPEAT_EVERY = 1000;

  /** A slow cluster is waited for. The watchdog deals with one that has stopped. */
  private static final ClientOptions OPTIONS =
      ClientOptions.DEFAULT.withDeadline(Duration.ofMinutes(10));

  private static final Duration POLL = Duration.ofMillis(10);

  private final DunlinClient client;
  private final InputRecord record;
  private final Map<Table, RelationInfo> tables = new EnumMap<>(Table.class);
  private final AtomicLong writesSent = new AtomicLong();
  private final AtomicLong writesDone = new AtomicLong();
  private final AtomicLong rowsSaved = new AtomicLong();
  private final Thread watchdog = Thread.ofVirtual().unstarted(this::watch);
  private long rowsSent;
  private volatile @Nullable String failure;

  public Sender(
      List<String> addresses, Function<String, RelationInfo> describe, InputRecord record) {
    this.record = record;
    for (Table table : Table.values()) {
      tables.put(table, describe.apply(table.sqlName()));
    }
    client = DunlinClient.connect(addresses, OPTIONS);
    watchdog.start();
  }

  /** Blocks while too much is in flight. {@code whenSaved} is not called if the write fails. */
  public synchronized void send(Table table, Batch rows, Consumer<Saved> whenSaved) {
    RelationInfo relation = requireNonNull(tables.get(table));
    long firstOrdinal = rowsSent;
    rowsSent += rows.size();
    // The first write is repeated too, so that even a short run tries it.
    CompletableFuture<Saved> write =
        writesSent.get() % REPEAT_EVERY == 0
            ? client.writeTwice(relation, rows)
            : client.write(relation, rows);
    writesSent.incrementAndGet();
    var _ =
        write
            .thenAccept(saved -> {
              whenSaved.accept(saved);
              keep(new InputRecord.Write(table, firstOrdinal, rows, saved.positions()));
            })
            .whenComplete((_, error) -> {
              if (error != null) {
                fail("a write failed: " + requireNonNull(error.getCause()).getMessage());
              }
              writesDone.incrementAndGet();
            });
  }

  /** Waits until every write is saved and recorded. Gives the reason if one never will be. */
  public Optional<String> drain() throws InterruptedException {
    while (writesDone.get() < writesSent.get()) {
      Thread.sleep(POLL);
    }
    return failure();
  }

  /** The cluster's nodes, which may by now be others than those that were given. */
  public List<String> addresses() {
    return client.addresses();
  }

  /** The first version that holds every saved write. */
  public long lastVersion() {
    return client.lastVersion();
  }

  public long rowsSaved() {
    return rowsSaved.get();
  }

  /** Numbers the next rows from here. */
  synchronized void skipTo(long ordinal) {
    rowsSent = ordinal;
  }

  long writesUnanswered() {
    return writesSent.get() - writesDone.get();
  }

  WriteCounts counts() {
    return client.counts();
  }

  Optional<String> failure() {
    return Optional.ofNullable(failure);
  }

  @Override
  public void close() {
    watchdog.interrupt();
    client.abort();
  }

  private void keep(InputRecord.Write write) {
    try {
      record.add(write);
      rowsSaved.addAndGet(write.rows().size());
    } catch (IOException e) {
      fail("could not record the inputs: " + e.getMessage());
    }
  }

  private void fail(String why) {
    if (failure == null) {
      failure = why;
    }
  }

  private void watch() {
    Patience patience = new Patience();
    try {
      // With nothing to save, the passing of time is progress enough.
      while (!patience.hasRunOut(writesUnanswered() == 0 ? System.nanoTime() : writesDone.get())) {
        Thread.sleep(Duration.ofSeconds(1));
      }
      fail("the cluster has saved nothing for " + Patience.STANDSTILL_MAX.toSeconds() + " s");
      client.abort();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
