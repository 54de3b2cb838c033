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
 */
public final class Bystander {
  /** What the cluster must have first. The view takes two exchanges. */
  public static final List<String> DEFINITIONS =
      List.of(
          "CREATE TABLE probes (id BIGINT PRIMARY KEY, shop BIGINT)",
          "CREATE MATERIALIZED VIEW probe_counts AS SELECT n, count(*) AS shops"
              + " FROM (SELECT count(*) AS n FROM probes GROUP BY shop) AS sizes GROUP BY n");

  private static final long PERIOD_MICROS = 20_000;
  private static final int ROWS_PER_WRITE = 24;
  private static final int SHOPS = 101;

  /** The waits from a write's planned time until the subscriber has its version. */
  public record Waits(long medianMillis, long longestMillis) {}

  /** When a version was complete here, and how many rows its view counted. */
  private record Shown(long atMicros, long rowCount) {}

  private static final class Probe {
    final long plannedMicros;
    Database.@Nullable Saved saved;

    Probe(long plannedMicros) {
      this.plannedMicros = plannedMicros;
    }
  }

  private final Scheduler scheduler;
  private final Database database;
  private final Relation.Table table;
  private final Relation view;
  private final List<Probe> probes = new ArrayList<>();
  private final NavigableMap<Long, Shown> shown = new TreeMap<>();
  private final Map<Long, Long> shopsBySize = new TreeMap<>();
  private long rowCount;
  private boolean isWriting = true;

  public Bystander(Scheduler scheduler, Database database) {
    this.scheduler = scheduler;
    this.database = database;
    table = (Relation.Table) database.catalog().find("probes").orElseThrow();
    view = database.catalog().find("probe_counts").orElseThrow();
    read(database.subscribe(view, OptionalLong.empty(), true, 0));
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
    return new Waits(sorted[sorted.length / 2] / 1_000, sorted[sorted.length - 1] / 1_000);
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
    shown.forEach((version, result) -> {
      long expected = Arrays.stream(positions).filter(position -> position <= version).count();
      Invariant.RESULT_EQUALS_RECOMPUTATION.require(
          result.rowCount() == expected,
          () -> "version %d counts %d rows of %d".formatted(version, result.rowCount(), expected));
    });
  }

  private Optional<Long> shownAt(Probe probe) {
    return Optional.ofNullable(probe.saved)
        .map(saved -> shown.ceilingEntry(saved.version()))
        .map(Map.Entry::getValue)
        .map(Shown::atMicros);
  }

  private void writeNext() {
    if (!isWriting) {
      return;
    }
    Probe probe = new Probe(scheduler.nowMicros());
    BatchBuilder rows = new BatchBuilder(table.types(), ROWS_PER_WRITE);
    for (int row = 0; row < ROWS_PER_WRITE; row++) {
      long id = (long) probes.size() * ROWS_PER_WRITE + row;
      rows.add(1, id, id % SHOPS);
    }
    probes.add(probe);
    WriteId id = new WriteId(WriteId.dated("bystander", 0), probes.size());
    Database.Write write =
        new Database.Write(Optional.of(id), table, new Mutation.Put(rows.build()), false);
    await(database.write(write), saved -> probe.saved = saved);
    scheduler.after(PERIOD_MICROS, this::writeNext);
  }

  private void read(Subscription subscription) {
    await(
        subscription.next(),
        changes -> {
          take(changes);
          scheduler.after(0, () -> read(subscription));
        });
  }

  private void take(Changes changes) {
    List<Row> rows = Row.allOf(changes.rows(), view.types());
    for (int place = 0; place < rows.size(); place++) {
      Row row = rows.get(place);
      long size = row.number(0).longValue();
      long shops = changes.ops().get(place).removes() ? 0 : row.number(1).longValue();
      Long before = shopsBySize.put(size, shops);
      rowCount += size * (shops - (before == null ? 0 : before));
    }
    if (changes.complete()) {
      shown.put(changes.version(), new Shown(scheduler.nowMicros(), rowCount));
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
