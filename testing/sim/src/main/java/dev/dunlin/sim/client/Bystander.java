package dev.dunlin.sim.client;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Changes;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A client on a node that nothing disturbs. It writes at a fixed pace whether or not earlier writes
 * were answered, and follows a view of those rows. So only the cluster can make it wait.
 *
 * <p>It may use many nodes. It then writes to each in turn, and follows the view on all.
 */
public final class Bystander {
  /** What the cluster must have first. The view takes two exchanges. */
  public static final List<String> DEFINITIONS =
      List.of(
          "CREATE TABLE probes (id BIGINT PRIMARY KEY, shop BIGINT)",
          "CREATE MATERIALIZED VIEW probe_counts AS SELECT n, count(*) AS shops"
              + " FROM (SELECT count(*) AS n FROM probes GROUP BY shop) AS sizes GROUP BY n");

  private static final int SHOPS = 101;

  /** The waits from a write's planned time until the subscriber has its version. */
  public record Waits(long medianMillis, long p99Millis, long longestMillis) {}

  /** When a version was complete here, and how many rows its view counted. */
  private record Shown(long atMicros, long rowCount) {}

  private static final class Probe {
    final long plannedMicros;
    final Seat seat;
    Database.@Nullable Saved saved;

    Probe(long plannedMicros, Seat seat) {
      this.seat = seat;
      this.plannedMicros = plannedMicros;
    }
  }

  /** What it has seen on one node. */
  private static final class Seat {
    final Database database;
    final Relation.Table table;
    final Relation view;
    final NavigableMap<Long, Shown> shown = new TreeMap<>();
    final Map<Long, Long> shopsBySize = new TreeMap<>();
    long rowCount;

    Seat(Database database) {
      this.database = database;
      table = (Relation.Table) database.catalog().find("probes").orElseThrow();
      view = database.catalog().find("probe_counts").orElseThrow();
    }
  }

  private final Scheduler scheduler;
  private final List<Seat> seats;
  private final long periodMicros;
  private final int rowsPerWrite;
  private final List<Probe> probes = new ArrayList<>();
  private boolean isWriting = true;

  public Bystander(Scheduler scheduler, Database database) {
    this(scheduler, List.of(database), 20_000, 24);
  }

  /** {@code periodMicros} is the time between two writes, to whichever nodes. */
  public Bystander(
      Scheduler scheduler, List<Database> databases, long periodMicros, int rowsPerWrite) {
    this.scheduler = scheduler;
    this.periodMicros = periodMicros;
    this.rowsPerWrite = rowsPerWrite;
    seats = databases.stream().map(Seat::new).toList();
    seats.forEach(
        seat -> read(seat, seat.database.subscribe(seat.view, OptionalLong.empty(), true, 0)));
    writeNext();
  }

  public void stopWriting() {
    isWriting = false;
  }

  /** Whether every write has been saved and shown. */
  public boolean hasAllResults() {
    return probes.stream().allMatch(probe -> shownAt(probe).isPresent());
  }

  /** Of the writes that were planned from some time on. Call once it has all results. */
  public Waits waitsSince(long micros) {
    return waitsBetween(micros, Long.MAX_VALUE);
  }

  public Waits waitsBetween(long fromMicros, long untilMicros) {
    long[] sorted =
        probes.stream()
            .filter(probe -> probe.plannedMicros >= fromMicros && probe.plannedMicros < untilMicros)
            .mapToLong(probe -> shownAt(probe).orElseThrow() - probe.plannedMicros)
            .sorted()
            .toArray();
    return new Waits(
        sorted[sorted.length / 2] / 1_000,
        sorted[sorted.length * 99 / 100] / 1_000,
        sorted[sorted.length - 1] / 1_000);
  }

  /** Ends the run unless each version counted just the rows up to it. */
  public void requireRightResults() {
    long[] positions =
        probes.stream()
            .flatMapToLong(probe ->
                probe.saved == null
                    ? LongStream.empty()
                    : Arrays.stream(probe.saved.positions().values()))
            .toArray();
    Map<Long, Long> expectedByVersion = new HashMap<>();
    seats.forEach(seat ->
        seat.shown.forEach((version, result) -> {
          long expected =
              expectedByVersion.computeIfAbsent(
                  version,
                  _ -> Arrays.stream(positions).filter(position -> position <= version).count());
          Invariant.RESULT_EQUALS_RECOMPUTATION.require(
              result.rowCount() == expected,
              () ->
                  "version %d counts %d rows of %d"
                      .formatted(version, result.rowCount(), expected));
        }));
  }

  private Optional<Long> shownAt(Probe probe) {
    return Optional.ofNullable(probe.saved)
        .map(saved -> probe.seat.shown.ceilingEntry(saved.version()))
        .map(Map.Entry::getValue)
        .map(Shown::atMicros);
  }

  private void writeNext() {
    if (!isWriting) {
      return;
    }
    Seat seat = seats.get(probes.size() % seats.size());
    Probe probe = new Probe(scheduler.nowMicros(), seat);
    BatchBuilder rows = new BatchBuilder(seat.table.types(), rowsPerWrite);
    for (int row = 0; row < rowsPerWrite; row++) {
      long id = (long) probes.size() * rowsPerWrite + row;
      rows.add(1, id, id % SHOPS);
    }
    probes.add(probe);
    WriteId id = new WriteId(WriteId.dated("bystander", 0), probes.size());
    Database.Write write =
        new Database.Write(Optional.of(id), seat.table, new Mutation.Put(rows.build()), false);
    await(seat.database.write(write), saved -> probe.saved = saved);
    scheduler.after(periodMicros, this::writeNext);
  }

  private void read(Seat seat, Subscription subscription) {
    await(
        subscription.next(),
        changes -> {
          take(seat, changes);
          scheduler.after(0, () -> read(seat, subscription));
        });
  }

  private void take(Seat seat, Changes changes) {
    List<Row> rows = Row.allOf(changes.rows(), seat.view.types());
    for (int place = 0; place < rows.size(); place++) {
      Row row = rows.get(place);
      long size = row.number(0).longValue();
      long shops = changes.ops().get(place).removes() ? 0 : row.number(1).longValue();
      Long before = seat.shopsBySize.put(size, shops);
      seat.rowCount += size * (shops - (before == null ? 0 : before));
    }
    if (changes.complete()) {
      seat.shown.put(changes.version(), new Shown(scheduler.nowMicros(), seat.rowCount));
    }
  }

  /** One failure of another node must fail none of its calls. */
  private <T> void await(CompletableFuture<T> answer, Consumer<T> done) {
    var _ =
        answer
            .thenAccept(done)
            .exceptionally(failure -> {
              scheduler.abort(failure);
              return null;
            });
  }
}
