package dev.dunlin.serve.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.ConnectorTables;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@link ConnectorTables#PROGRESS}.
 *
 * @param position for a source, an offset before which all is saved. For a sink, a version that is
 *     in its topic
 * @param error the last, which stays when the part has got over it
 */
public record Progress(
    int connector,
    int part,
    long position,
    @Nullable Long lag,
    @Nullable Long node,
    boolean stalled,
    @Nullable String error,
    @Nullable Long errorAtMicros,
    @Nullable Long reportedAtMicros) {
  private static final Relation.Table TABLE = ConnectorTables.PROGRESS;

  /** Of a part that has not reported yet. */
  public static Progress none(int connector, int part) {
    return new Progress(connector, part, 0, null, null, false, null, null, null);
  }

  public static CompletableFuture<List<Progress>> readAll(Database database) {
    return database
        .read(new Query(TABLE.scan(), TABLE.fields(), List.of(), 0, Long.MAX_VALUE), 0, false)
        .thenApply(answer ->
            IntStream.range(0, answer.rows().size())
                .mapToObj(row -> of(answer.rows().row(row)))
                .toList());
  }

  /** Saves these, or with a weight of -1 deletes them. */
  static CompletableFuture<Database.Saved> write(
      Database database, Collection<Progress> all, long weight) {
    BatchBuilder rows = new BatchBuilder(TABLE.types(), all.size());
    for (Progress each : all) {
      rows.add(
          weight,
          (long) each.connector,
          (long) each.part,
          each.position,
          each.lag,
          each.node,
          each.stalled ? 1L : 0L,
          each.error,
          each.errorAtMicros,
          each.reportedAtMicros);
    }
    return database.write(
        new Database.Write(Optional.empty(), TABLE, new Mutation.Put(rows.build()), false));
  }

  static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  Progress at(long newPosition, long newLag) {
    return new Progress(
        connector, part, newPosition, newLag, node, false, error, errorAtMicros, reportedAtMicros);
  }

  Progress stalledBy(String cause, @Nullable Long newLag) {
    return new Progress(
        connector, part, position, newLag, node, true, cause, nowMicros(), reportedAtMicros);
  }

  Progress reportedBy(long reporter) {
    return new Progress(
        connector, part, position, lag, reporter, stalled, error, errorAtMicros, nowMicros());
  }

  private static Progress of(List<@Nullable Object> cells) {
    return new Progress(
        (int) number(cells.get(0)),
        (int) number(cells.get(1)),
        number(cells.get(2)),
        (Long) cells.get(3),
        (Long) cells.get(4),
        number(cells.get(5)) != 0,
        (String) cells.get(6),
        (Long) cells.get(7),
        (Long) cells.get(8));
  }

  private static long number(@Nullable Object cell) {
    return (Long) requireNonNull(cell);
  }
}
