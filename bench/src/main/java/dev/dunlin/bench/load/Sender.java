package dev.dunlin.bench.load;

import static java.util.Objects.requireNonNull;

import dev.dunlin.bench.check.InputRecord;
import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Inputs;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.Saved;
import dev.dunlin.client.WriteCounts;
import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.jspecify.annotations.Nullable;

/** Gives writes to the Java client in one known order, and records each once it is saved. */
public final class Sender implements AutoCloseable {
  /** In place of a writer's number: the client that uses all of this generator's nodes. */
  static final int SHARED = -1;

  /** One write in so many is sent twice. */
  private static final int REPEAT_EVERY = 1000;

  /** A slow cluster is waited for. The watchdog deals with one that has stopped. */
  private static final ClientOptions OPTIONS =
      ClientOptions.DEFAULT.withDeadline(Duration.ofMinutes(10));

  private static final int WRITER_NODES = 3;
  private static final Duration POLL = Duration.ofMillis(10);

  private final DunlinClient client;
  private final InputRecord record;
  private final Map<Table, RelationInfo> tables = new EnumMap<>(Table.class);
  private final AtomicLong writesSent = new AtomicLong();
  private final AtomicLong writesDone = new AtomicLong();
  private final AtomicLong rowsSaved = new AtomicLong();
  private final Thread watchdog = Thread.ofVirtual().unstarted(this::watch);
  private final Map<Integer, Writer> writers = new ConcurrentHashMap<>();
  private final Optional<Duration> reach;
  private final AtomicLong rowsSent = new AtomicLong();
  private final AtomicLong lastVersion = new AtomicLong();
  private final Histogram delays = new SynchronizedHistogram(3);
  private final Refusals refusals = new Refusals();
  private volatile @Nullable String failure;

  /**
   * @param addresses this generator's nodes
   * @param reach how old a payment may be, if there is a retention
   */
  public Sender(
      List<String> addresses,
      Function<String, RelationInfo> describe,
      InputRecord record,
      Optional<Duration> reach) {
    this.reach = reach;
    this.record = record;
    for (Table table : Table.values()) {
      tables.put(table, describe.apply(table.sqlName()));
    }
    client = connect(addresses, OPTIONS);
    watchdog.start();
  }

  /** Adds a writer, whose number chooses its node. It has two more for when that one is down. */
  public void addWriter(int number, List<String> nodes) {
    List<String> own =
        IntStream.range(0, WRITER_NODES)
            .mapToObj(i -> nodes.get((number + i * nodes.size() / WRITER_NODES) % nodes.size()))
            .distinct()
            .toList();
    writers.put(
        number, new Writer(connect(own, OPTIONS.withLearnsMembers(false).withPrefersFirst(true))));
  }

  /** Blocks while too much is in flight. {@code whenSaved} is not called if the write fails. */
  public void send(Table table, Batch rows, Consumer<Saved> whenSaved) {
    write(client, table, rows, 0, countAndDrawRepeat(), whenSaved);
  }

  /** The same from one writer, which should have sent it at {@code dueNanos}. */
  void send(int number, long dueNanos, Inputs inputs, Consumer<Saved> whenSaved)
      throws InterruptedException {
    if (number == SHARED) {
      send(inputs.table(), inputs.rows(), whenSaved);
      return;
    }
    Writer writer = requireNonNull(writers.get(number));
    boolean twice = countAndDrawRepeat();
    writer.submit(() -> {
      write(writer.client, inputs.table(), inputs.rows(), 0, twice, whenSaved);
      delays.recordValue(Math.max(0, System.nanoTime() - dueNanos) / Timeline.TICK_NANOS);
    });
  }

  /** How late the writers' clients took their writes, since {@link #forgetDelays}. */
  Waits delays(Crew crew) {
    return Waits.of(delays, crew);
  }

  void forgetDelays() {
    delays.reset();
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
    return lastVersion.get();
  }

  public long rowsSaved() {
    return rowsSaved.get();
  }

  /** Numbers the next rows from here. */
  void skipTo(long ordinal) {
    rowsSent.set(ordinal);
  }

  long writesUnanswered() {
    return writesSent.get() - writesDone.get();
  }

  WriteCounts counts() {
    return writers.values().stream()
        .map(writer -> writer.client.counts())
        .reduce(
            client.counts(),
            (a, b) ->
                new WriteCounts(
                    a.saved() + b.saved(),
                    a.failed() + b.failed(),
                    a.rowsHeldBack() + b.rowsHeldBack(),
                    a.refusals() + b.refusals(),
                    a.doubts() + b.doubts()));
  }

  /** Why attempts were refused since the last call, a line for each reason. */
  List<String> takeRefusals() {
    return refusals.takeLines();
  }

  Optional<String> failure() {
    return Optional.ofNullable(failure);
  }

  @Override
  public void close() {
    watchdog.interrupt();
    writers.values().forEach(Writer::close);
    client.abort();
  }

  private DunlinClient connect(List<String> addresses, ClientOptions options) {
    DunlinClient connected = DunlinClient.connect(addresses, options);
    connected.onRefusal(refusals::add);
    return connected;
  }

  /** {@code whenSaved} hears of this and {@code failures} earlier attempts as one write. */
  private void write(
      DunlinClient own,
      Table table,
      Batch rows,
      int failures,
      boolean twice,
      Consumer<Saved> whenSaved) {
    RelationInfo relation = requireNonNull(tables.get(table));
    long firstOrdinal;
    CompletableFuture<Saved> write;
    // A client keeps each key's writes in the order of its calls, and the ordinals must agree.
    synchronized (own) {
      firstOrdinal = rowsSent.getAndAdd(rows.size());
      try {
        write = twice ? own.writeTwice(relation, rows) : own.write(relation, rows);
      } catch (SqlException e) {
        write = CompletableFuture.failedFuture(e);
      }
    }
    var _ =
        write
            .thenAccept(saved -> {
              lastVersion.accumulateAndGet(saved.version(), Math::max);
              whenSaved.accept(
                  new Saved(saved.version(), saved.positions(), saved.refusals() + failures));
              keep(new InputRecord.Write(table, firstOrdinal, rows, saved.positions()));
              writesDone.incrementAndGet();
            })
            .exceptionally(wrapped -> {
              Throwable error = requireNonNull(wrapped.getCause());
              Optional<Batch> mended =
                  reach
                      .filter(_ -> failure == null)
                      .flatMap(age -> AgedRows.mend(table, rows, error, age));
              if (mended.isPresent()) {
                write(own, table, mended.get(), failures + 1, false, whenSaved);
              } else {
                fail("a write failed: " + error.getMessage());
                writesDone.incrementAndGet();
              }
              return null;
            });
  }

  /** Counts a write. The first is repeated too, so that even a short run tries it. */
  private boolean countAndDrawRepeat() {
    return writesSent.getAndIncrement() % REPEAT_EVERY == 0;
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
      writers.values().forEach(writer -> writer.client.abort());
      client.abort();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
