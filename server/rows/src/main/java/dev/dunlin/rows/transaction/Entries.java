package dev.dunlin.rows.transaction;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.plan.Mutation.CompareAndSet;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The form in which a {@link Draft} holds a key's change: its weight, what it expects, and then
 * each column of the new row beside that of the row which was read.
 */
final class Entries {
  private static final int FIRST_CELL = 2;

  private Entries() {}

  static List<Integer> key(Relation.Table stored) {
    return stored.primaryKey().stream().map(c -> FIRST_CELL + 2 * c).toList();
  }

  static Batch of(CompareAndSet change) {
    Batch puts = change.puts();
    Batch read = change.read();
    List<Column> columns =
        new ArrayList<>(List.of(new LongColumn(puts.weights()), change.expectations()));
    for (int c = 0; c < puts.width(); c++) {
      columns.add(puts.column(c));
      columns.add(read.column(c));
    }
    return Batch.inserts(columns, puts.size());
  }

  static CompareAndSet toChange(Batch entries) {
    List<Column> puts = new ArrayList<>();
    List<Column> read = new ArrayList<>();
    for (int c = FIRST_CELL; c < entries.width(); c += 2) {
      puts.add(entries.column(c));
      read.add(entries.column(c + 1));
    }
    long[] weights = ((LongColumn) entries.column(0)).values();
    return CompareAndSet.of(new Batch(puts, weights), entries.column(1), entries.withColumns(read));
  }

  /** For keys that had no row. A tombstone is a put of weight -1. */
  static Batch ofNew(Batch puts) {
    byte[] nulls = new byte[puts.size()];
    Arrays.fill(nulls, Marks.NULL);
    Column noLongs = new LongColumn(new long[puts.size()], nulls);
    Column noObjects = new ObjectColumn(new Object[puts.size()], nulls);
    List<Column> read =
        puts.columns().stream()
            .map(column -> column instanceof LongColumn ? noLongs : noObjects)
            .toList();
    return of(CompareAndSet.of(puts, all(CompareAndSet.NO_ROW, puts), puts.withColumns(read)));
  }

  /** For rows that have just been read. */
  static Batch ofStored(Batch rows) {
    return of(CompareAndSet.of(rows, all(CompareAndSet.THE_ROW_READ, rows), rows));
  }

  static Column all(long expectation, Batch rows) {
    long[] expectations = new long[rows.size()];
    Arrays.fill(expectations, expectation);
    return new LongColumn(expectations);
  }
}
