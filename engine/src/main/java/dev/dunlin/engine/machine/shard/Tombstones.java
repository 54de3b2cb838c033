package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The tombstones of a table with a revision column, on one shard. Each is a key, a revision and a
 * time: the later of the cluster's time after the delete and the event times that the key has
 * shown. It goes when that time passes out of the table's retention, since an earlier revision is
 * then refused for its age.
 *
 * <p>The shard's clock may be far behind at the delete, so a tombstone starts <em>undated</em>: its
 * time is minus the latest event time. So it seems old to the sweep, which dates it.
 */
final class Tombstones {
  /**
   * The cluster's time lags by a second or two, so a deleted row may be dated a little after it.
   */
  private static final long CLOCK_LAG_MICROS = 10 * Timestamps.SECOND;

  final Sweep sweep;

  private final RowSet stored;
  private final Batch noRows;
  private final int keyWidth;

  Tombstones(Relation.Table table, LsmTree state) {
    keyWidth = table.primaryKey().size();
    noRows = Batch.empty(types(table));
    stored =
        state
            .open(Store.TOMBSTONES.number(table.id().number()), layout(table))
            .withoutPastVersions();
    sweep = new Sweep(keyWidth + 1);
  }

  static List<Type> types(Relation.Table table) {
    return Lists.concat(
        table.primaryKey().stream().map(table.types()::get).toList(),
        List.of(Type.BIGINT, Type.BIGINT));
  }

  static Layout layout(Relation.Table table) {
    return Layout.keyed(key(table)).withTime(table.primaryKey().size() + 1);
  }

  static KnownRows none(Relation.Table table) {
    return new KnownRows(key(table), Batch.empty(types(table)));
  }

  /** Reads those of some distinct keys. */
  KnownRows of(Batch keys) {
    return new KnownRows(stored.layout().key(), found(keys));
  }

  Batch found(Batch keys) {
    List<Batch> found = new ArrayList<>(List.of(noRows));
    stored.latest().get(keys.columns(), keys.size(), found::add);
    return Batch.concat(found);
  }

  void add(long epoch, Batch changes) {
    stored.add(epoch, changes);
    sweep.written(changes);
  }

  long rowCount() {
    return stored.latest().rowCount();
  }

  void scan(Arc arc, TimeRange times, Consumer<Batch> out) {
    stored.latest().within(times).scan(arc, out);
  }

  /** Removes some old ones. One that is undated gets its date instead. */
  void expire(long epoch, Batch old, ClusterTime now) {
    stored.add(epoch, old.negate());
    long[] times = longs(old, keyWidth + 1);
    Batch undated = old.where(row -> times[row] <= 0);
    long[] dates =
        Arrays.stream(longs(undated, keyWidth + 1))
            .map(time -> Math.max(-time, now.latestMicros() + CLOCK_LAG_MICROS))
            .toArray();
    add(
        epoch,
        undated.withColumns(
            Lists.concat(
                undated.columns().subList(0, keyWidth + 1), List.of(new LongColumn(dates)))));
  }

  /**
   * Leaves a tombstone for each row that has expired, or a lower revision with a recent time would
   * pass for a new row. It is one revision lower than the row, since an equal one would have won. A
   * key that had a row had no tombstone, so nothing is read.
   */
  void rememberExpired(long epoch, Batch expired, Relation.Table table, ClusterTime now) {
    long[] beaten =
        Arrays.stream(longs(expired, table.options().revision().orElseThrow()))
            .map(Tombstones::beatenBy)
            .toArray();
    long[] dates = new long[expired.size()];
    Arrays.fill(dates, now.isInDoubt() ? 0 : now.latestMicros());
    add(
        epoch,
        Batch.inserts(
            Lists.concat(
                expired.columns(table.primaryKey()),
                List.of(new LongColumn(beaten), new LongColumn(dates))),
            expired.size()));
  }

  /** The highest revision that loses to a row of this one. */
  static long beatenBy(long revision) {
    return revision == Long.MIN_VALUE ? revision : revision - 1;
  }

  private static List<Integer> key(Relation.Table table) {
    return IntStream.range(0, table.primaryKey().size()).boxed().toList();
  }

  private static long[] longs(Batch rows, int column) {
    return ((LongColumn) rows.column(column)).values();
  }
}
