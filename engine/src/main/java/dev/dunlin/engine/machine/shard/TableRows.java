package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.engine.lookup.ScannedTimes;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.Cutoff;
import dev.dunlin.segment.ExpiryReadAhead;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.RowCursor;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.StoreHorizon;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A table's rows in a shard's LSM tree. Each row is stored with the fewest added columns from which
 * it can be {@link AddedColumns#narrowest made again}, and each such width has a store. So a new
 * column rewrites nothing.
 */
final class TableRows {
  /** The stored rows of some keys. If they are over the limit of their read, some are missing. */
  record Read(Batch keys, List<Batch> found, long bytes) {
    int rowCount() {
      return found.stream().mapToInt(Batch::size).sum();
    }
  }

  /** Unwinds a read that has passed its limit. */
  private static final class TooMuch extends RuntimeException {
    private static final long serialVersionUID = 1L;

    TooMuch() {
      super(null, null, false, false);
    }
  }

  private final Relation.Table table;
  private final List<RowSet> byAddedColumns;
  private final StoreHorizon horizon;
  private final Batch noRows;

  /** The table is in its {@link RowIds#stored stored} form. */
  TableRows(Relation.Table table, StoreHorizon horizon) {
    this.horizon = horizon;
    this.table = table;
    noRows = Batch.empty(table.types());
    byAddedColumns =
        IntStream.rangeClosed(0, table.options().fills().size())
            .mapToObj(added ->
                horizon.open(
                    Store.ofTable(table.id(), added),
                    layout(table, added),
                    column -> hasColumn(table, added, column) ? column : Layout.NO_TIME))
            .toList();
  }

  static Layout layout(Relation.Table table, int addedColumns) {
    return Layout.keyed(table.primaryKey())
        .withTime(
            ScannedTimes.columnOf(table).stream()
                .filter(column -> hasColumn(table, addedColumns, column))
                .findFirst()
                .orElse(Layout.NO_TIME));
  }

  void add(long epoch, Batch changes) {
    List<Batch> forms = AddedColumns.narrowest(changes, table);
    for (int added = 0; added < forms.size(); added++) {
      byAddedColumns.get(added).add(epoch, forms.get(added));
    }
  }

  /** Reads the latest rows of some distinct keys, and stops once it has more than so many bytes. */
  Read of(Batch keys, long bytesMax) {
    List<Batch> found = new ArrayList<>();
    long[] bytes = {0};
    try {
      read(
          Long.MAX_VALUE,
          (rows, out) -> rows.get(keys.columns(), keys.size(), out),
          rows -> {
            found.add(rows);
            bytes[0] += RowBytes.of(rows);
            if (bytes[0] > bytesMax) {
              throw new TooMuch();
            }
          });
    } catch (TooMuch _) {
      // The caller sees it by the bytes.
    }
    return new Read(keys, found, bytes[0]);
  }

  KnownRows known(Read read) {
    return new KnownRows(
        table.primaryKey(), read.found().isEmpty() ? noRows : Batch.concat(read.found()));
  }

  /** Of those in files, in the store where it is highest. */
  long meanRowBytes() {
    return byAddedColumns.stream()
        .mapToLong(rows -> rows.latest().meanRowBytes())
        .max()
        .orElseThrow();
  }

  /** Runs a read on each store, and gives what it finds with all the table's columns. */
  void read(long version, BiConsumer<Snapshot, Consumer<Batch>> read, Consumer<Batch> out) {
    for (RowSet rows : byAddedColumns) {
      read.accept(rows.at(version), widening(out));
    }
  }

  /** See {@link Sweep.Scanner}. */
  void scan(Arc arc, TimeRange times, Consumer<Batch> out) {
    for (RowSet rows : byAddedColumns) {
      (rows.layout().timeColumn() == Layout.NO_TIME ? rows.latest() : rows.latest().within(times))
          .scan(arc, widening(out));
    }
  }

  /** Gives what is demanded of a version's rows on an arc, with all the table's columns. */
  void scan(long version, Arc arc, ScanDemand demand, Consumer<Batch> out) {
    TableScan wanted = new TableScan(table, demand);
    for (int added = 0; added < byAddedColumns.size(); added++) {
      RowSet rows = byAddedColumns.get(added);
      Steps scan = wanted.open(added, rows.layout(), rows.at(version), arc)::advance;
      scan.finish(wanted.widened(added, out));
    }
  }

  PinnedTable pin(long version) {
    return new PinnedTable(
        table, byAddedColumns.stream().map(rows -> rows.at(version).pin()).toList());
  }

  /** Names the rows that {@link #expiredIn} will read if the horizon moves to a time. */
  void expectExpiry(int column, long to, ExpiryReadAhead.Expectations expectations) {
    for (RowSet rows : byAddedColumns) {
      if (rows.layout().timeColumn() == column) {
        expectations.expect(rows, column, horizon.latest().time(), to);
      }
    }
  }

  /** The rows that the horizon has passed in an epoch. */
  LongRead.Slices expiredIn(long epoch) {
    List<Snapshot> expired = new ArrayList<>();
    for (int added = 0; added < byAddedColumns.size() && horizon.risesIn(epoch); added++) {
      if (hasColumn(table, added, horizon.at(epoch).column())) {
        expired.add(byAddedColumns.get(added).expiringIn(epoch));
      } else if (fillExpiresIn(epoch)) {
        expired.add(byAddedColumns.get(added).at(epoch - 1));
      }
    }
    return inSlices(expired);
  }

  /** Takes back the rows that expire in an epoch and are stored with no time to hide them by. */
  void removeFilled(long epoch) {
    for (int added = 0;
        !hasColumn(table, added, horizon.at(epoch).column()) && fillExpiresIn(epoch);
        added++) {
      RowSet rows = byAddedColumns.get(added);
      List<Batch> old = new ArrayList<>();
      rows.latest().scan(Arc.WHOLE, old::add);
      old.forEach(some -> rows.add(epoch, some.negate()));
    }
  }

  /** Whether the horizon passes the time that the older rows got when the event time was added. */
  private boolean fillExpiresIn(long epoch) {
    Cutoff cutoff = horizon.at(epoch);
    return table.options().fills().get(cutoff.column() - AddedColumns.firstWidth(table)).cell()
            instanceof Long time
        && time < cutoff.time()
        && time >= horizon.at(epoch - 1).time();
  }

  private static boolean hasColumn(Relation.Table table, int addedColumns, int column) {
    return column < AddedColumns.firstWidth(table) + addedColumns;
  }

  private LongRead.Slices inSlices(List<Snapshot> stores) {
    Deque<RowCursor> left = new ArrayDeque<>();
    stores.forEach(rows -> left.add(rows.cursor(Arc.WHOLE)));
    return out -> {
      if (!left.isEmpty() && !left.getFirst().advance(widening(out))) {
        left.removeFirst();
      }
      return !left.isEmpty();
    };
  }

  /** What a scan would take, counted in narrow rows. */
  long scanCostRows() {
    return byAddedColumns.stream().mapToLong(rows -> rows.latest().scanCostRows()).sum();
  }

  /** After a split it counts the other half's rows too, until they are merged away. */
  long estimatedSize() {
    return byAddedColumns.stream().mapToLong(rows -> rows.latest().estimatedWeight()).sum();
  }

  private Consumer<Batch> widening(Consumer<Batch> out) {
    return rows -> out.accept(AddedColumns.fit(rows, table));
  }
}
