package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.BadRows;
import dev.dunlin.rows.transaction.RowDefaults;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The rows that some records come to, and the bad records with their reasons. */
final class SourceRows {
  private static final int QUOTED_BYTES_MAX = 1 << 16;

  /** {@code rows} are as {@link Mutation.Sourced} has them, with guards or without. */
  record Sorted(Batch rows, boolean isGuarded, Batch rejects) {}

  private final Connector source;
  private final Relation.Table table;
  private final BatchBuilder rows;
  private final BatchBuilder rejects;
  private final List<ConsumerRecord<byte[], byte[]>> recordOfRow = new ArrayList<>();
  private final Map<ConsumerRecord<byte[], byte[]>, SqlException> reasons = new HashMap<>();
  private final Map<Integer, Long> rewinds;
  private final BiConsumer<ConsumerRecord<byte[], byte[]>, SqlException> onReject;
  private final Optional<PartitionEnds> stamps;
  private boolean isGuarded;

  /** {@code stamps} is present if the rows need those. */
  SourceRows(
      Connector source,
      Relation.Table table,
      Optional<PartitionEnds> stamps,
      BiConsumer<ConsumerRecord<byte[], byte[]>, SqlException> onReject) {
    this.onReject = onReject;
    this.source = source;
    this.table = table;
    this.stamps = stamps;
    rewinds = Offsets.rewindsOf(source);
    List<Type> types = new ArrayList<>(table.types());
    types.addAll(Collections.nCopies(stamps.isPresent() ? 4 : 2, Type.BIGINT));
    types.add(Type.TEXT);
    rows = new BatchBuilder(types, 0);
    rejects = new BatchBuilder(ConnectorTables.rejects(source).types(), 0);
  }

  /** A record has two places, for a row that it deletes and a row that it stores. */
  static long place(long offset) {
    return 2 * offset;
  }

  static long offset(long place) {
    return place / 2;
  }

  /** A record's partition, as {@link Mutation.Sourced} has it. One that is rewound is another. */
  static long partition(ConsumerRecord<byte[], byte[]> record, Map<Integer, Long> rewinds) {
    return (record.leaderEpoch().orElse(-1) + 1L) << Integer.SIZE
        | rewinds.getOrDefault(record.partition(), 0L) << Mutation.Sourced.PARTITION_BITS
        | record.partition();
  }

  /** The records that are bad, with their reasons. */
  Map<ConsumerRecord<byte[], byte[]>, SqlException> reasons() {
    return reasons;
  }

  /** A guarded write is saved in one version, even if none of its rows has a guard. */
  void keepWhole() {
    isGuarded = true;
  }

  /** Judges the rows by the table's constraints. Their ages were judged as they were decoded. */
  Sorted sort() {
    Batch all = RowDefaults.withNewUuids(rows.build(), table);
    Set<ConsumerRecord<byte[], byte[]>> bad = new HashSet<>();
    BadRows.find(
        table,
        AddedColumns.first(all, table.fields().size()),
        TableOptions.Retention.BEFORE_ALL_MICROS,
        (row, error) -> {
          bad.add(recordOfRow.get(row));
          reject(recordOfRow.get(row), error);
        });
    Batch good = bad.isEmpty() ? all : all.where(row -> !bad.contains(recordOfRow.get(row)));
    return new Sorted(
        isGuarded ? good : good.withColumns(0, good.width() - 1), isGuarded, rejects.build());
  }

  void add(
      @Nullable Object @Nullable [] cells,
      long weight,
      ConsumerRecord<byte[], byte[]> record,
      @Nullable String guard) {
    if (cells != null) {
      add(cells, weight, record, guard, false);
    }
  }

  /**
   * Adds the {@linkplain Mutation.Sourced#BAD_RECORD mark} of a bad record, if rows have stamps.
   */
  void mark(ConsumerRecord<byte[], byte[]> record, List<@Nullable Object> key) {
    if (stamps.isPresent()) {
      @Nullable Object[] cells = new Object[table.fields().size()];
      for (int c = 0; c < key.size(); c++) {
        cells[table.primaryKey().get(c)] = key.get(c);
      }
      add(cells, -1, record, null, true);
    }
  }

  private void add(
      @Nullable Object[] cells,
      long weight,
      ConsumerRecord<byte[], byte[]> record,
      @Nullable String guard,
      boolean isMark) {
    for (int c = 0; c < cells.length; c++) {
      rows.column(c).add(cells[c]);
    }
    rows.column(cells.length).addLong(partition(record, rewinds));
    // A listed record deletes only in place of a row that the table cannot hold, which is a lapse.
    boolean isOfRow = weight > 0 || reasons.containsKey(record);
    rows.column(cells.length + 1).addLong(place(record.offset()) + (isOfRow ? 1 : 0));
    int next = cells.length + 2;
    if (stamps.isPresent()) {
      rows.column(next++).addLong(record.timestamp());
      long stamp =
          stamps
              .get()
              .arrivalsOf(record.partition())
              .appendedAfterVersion(record.offset(), record.timestamp());
      long mark = isMark ? Mutation.Sourced.BAD_RECORD : 0;
      rows.column(next++).addLong(stamp < 0 ? stamp - mark : stamp + mark);
    }
    rows.column(next).add(guard);
    isGuarded |= guard != null;
    rows.endRow(weight);
    recordOfRow.add(record);
  }

  void reject(ConsumerRecord<byte[], byte[]> record, SqlException error) {
    if (reasons.putIfAbsent(record, error) != null) {
      return;
    }
    onReject.accept(record, error);
    // After a rewind, an offset is another record's.
    long rewind = rewinds.getOrDefault(record.partition(), 0L);
    rejects.add(
        1,
        source.option(Option.TOPIC_ID).orElse("") + (rewind == 0 ? "" : "/" + rewind),
        (long) record.partition(),
        record.offset(),
        Progress.nowMicros(),
        error.state(),
        Outcomes.describe(error),
        quote(record.key()),
        quote(record.value()));
  }

  /** {@code losers} have the partitions and places of rows that the shards have left out. */
  void rejectLosers(List<ConsumerRecord<byte[], byte[]>> records, List<Batch> losers) {
    if (losers.isEmpty()) {
      return;
    }
    Batch all = Batch.concat(losers);
    Set<List<@Nullable Object>> places = new HashSet<>();
    for (int row = 0; row < all.size(); row++) {
      places.add(all.row(row));
    }
    SqlException why =
        new SqlException(
            SqlState.VERSION_TOO_OLD,
            "another partition has a record of this key with a later timestamp");
    for (ConsumerRecord<byte[], byte[]> record : records) {
      long partition = partition(record, rewinds);
      long place = place(record.offset());
      if (places.contains(List.<Object>of(partition, place))
          || places.contains(List.<Object>of(partition, place + 1))) {
        reject(record, why);
      }
    }
  }

  static @Nullable String quote(byte @Nullable [] data) {
    // As text, Avro would lose its bytes.
    if (data != null && data.length > 0 && data[0] == 0) {
      return "\\x" + HexFormat.of().formatHex(data, 0, Math.min(data.length, QUOTED_BYTES_MAX / 2));
    }
    return data == null
        ? null
        : Outcomes.storable(
            new String(data, 0, Math.min(data.length, QUOTED_BYTES_MAX), UTF_8), QUOTED_BYTES_MAX);
  }
}
