package dev.dunlin.connect.kafka;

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
 * @param rewinds how often the partition had been rewound
 * @param error the last, which stays when the part has got over it
 * @param pastEnds see {@link RecordArrivals#textFrom}
 */
public record Progress(
    int connector,
    int part,
    long rewinds,
    long position,
    @Nullable LastRecord last,
    Compaction.Exposure exposure,
    @Nullable Long lag,
    @Nullable Long node,
    boolean stalled,
    @Nullable String error,
    @Nullable Long errorAtMicros,
    @Nullable Long reportedAtMicros,
    @Nullable String pastEnds) {
  private static final Relation.Table TABLE = ConnectorTables.PROGRESS;

  static final Query ALL = new Query(TABLE.scan(), TABLE.fields(), List.of(), 0, Long.MAX_VALUE);

  /** The stored position never falls, so it has the rewinds above these bits. */
  private static final int POSITION_BITS = 52;

  /** Of a part that has not reported yet. */
  public static Progress none(int connector, int part) {
    return none(connector, part, 0);
  }

  static Progress none(int connector, int part, long rewinds) {
    return new Progress(
        connector,
        part,
        rewinds,
        0,
        null,
        Compaction.Exposure.NONE,
        null,
        null,
        false,
        null,
        null,
        null,
        null);
  }

  public static CompletableFuture<List<Progress>> readAll(Database database) {
    return database
        .read(ALL, 0, false)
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
      LastRecord last = each.last;
      rows.add(
          weight,
          (long) each.connector,
          (long) each.part,
          each.rewinds << POSITION_BITS | each.position,
          each.lag,
          each.node,
          each.stalled ? 1L : 0L,
          each.error,
          each.errorAtMicros,
          each.reportedAtMicros,
          last == null ? null : (Object) last.offset(),
          last == null ? null : (Object) (long) last.leaderEpoch(),
          last == null ? null : (Object) last.checksum(),
          last == null ? null : (Object) last.nextStampMicros(),
          each.exposure.storedTimes(),
          each.exposure.backlogEnd(),
          each.pastEnds);
    }
    return database.write(
        new Database.Write(Optional.empty(), TABLE, new Mutation.Put(rows.build()), false));
  }

  static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  Progress at(Position reached, long newLag, boolean isStalled) {
    return new Progress(
        connector,
        part,
        rewinds,
        reached.offset(),
        reached.last(),
        reached.exposure(),
        newLag,
        node,
        isStalled,
        error,
        errorAtMicros,
        reportedAtMicros,
        pastEnds);
  }

  Progress stalledBy(String cause, @Nullable Long newLag) {
    return withError(cause, newLag, true);
  }

  Progress withError(String cause, @Nullable Long newLag, boolean isStalled) {
    return new Progress(
        connector,
        part,
        rewinds,
        position,
        last,
        exposure,
        newLag,
        node,
        isStalled,
        cause,
        nowMicros(),
        reportedAtMicros,
        pastEnds);
  }

  Progress reportedBy(long reporter) {
    return new Progress(
        connector,
        part,
        rewinds,
        position,
        last,
        exposure,
        lag,
        reporter,
        stalled,
        error,
        errorAtMicros,
        nowMicros(),
        pastEnds);
  }

  Progress unreported() {
    return new Progress(
        connector,
        part,
        rewinds,
        position,
        last,
        exposure,
        null,
        node,
        stalled,
        error,
        errorAtMicros,
        null,
        pastEnds);
  }

  Progress withPastEnds(String text) {
    return new Progress(
        connector,
        part,
        rewinds,
        position,
        last,
        exposure,
        lag,
        node,
        stalled,
        error,
        errorAtMicros,
        reportedAtMicros,
        text);
  }

  private static Progress of(List<@Nullable Object> cells) {
    return new Progress(
        (int) number(cells.get(0)),
        (int) number(cells.get(1)),
        number(cells.get(2)) >>> POSITION_BITS,
        number(cells.get(2)) & ((1L << POSITION_BITS) - 1),
        cells.get(9) == null
            ? null
            : new LastRecord(
                number(cells.get(9)),
                (int) number(cells.get(10)),
                number(cells.get(11)),
                number(cells.get(12))),
        cells.get(14) == null
            ? Compaction.Exposure.NONE
            : Compaction.Exposure.ofStored(number(cells.get(13)), number(cells.get(14))),
        (Long) cells.get(3),
        (Long) cells.get(4),
        number(cells.get(5)) != 0,
        (String) cells.get(6),
        (Long) cells.get(7),
        (Long) cells.get(8),
        (String) cells.get(15));
  }

  private static long number(@Nullable Object cell) {
    return (Long) requireNonNull(cell);
  }
}
