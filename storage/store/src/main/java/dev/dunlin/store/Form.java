package dev.dunlin.store;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.segment.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a container's cold rows look like, and how they are asked for. */
final class Form {
  static final int NO_COLUMN = -1;

  /** How a container uses its keys. */
  enum Keys {
    /** Each change first asks for its key, and all of a key's rows are read together. */
    ASKED_FIRST,
    /** Rows are added unasked, and a key may have more of them than memory holds. */
    CROWDED,
    /** The key is the whole row, and nobody asks for one. */
    SCANNED
  }

  private record Fill(int column, Type type, @Nullable Object cell) {}

  final List<Integer> key;
  final Keys keys;
  int ageColumn = NO_COLUMN;
  private final List<Fill> fills = new ArrayList<>(0);

  Form(List<Integer> key, Keys keys) {
    this.key = key;
    this.keys = keys;
  }

  static List<Integer> firstColumns(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  long[] hashes(Batch rows) {
    return Hashing.hash(rows.columns(key), rows.size());
  }

  long[] positions(Batch rows) {
    long[] positions = hashes(rows);
    for (int row = 0; row < positions.length; row++) {
      positions[row] = Positions.first(positions[row]);
    }
    if (keys == Keys.CROWDED) {
      long[] whole = Hashing.hash(rows.columns(), rows.size());
      for (int row = 0; row < positions.length; row++) {
        positions[row] |= whole[row] >>> (Long.SIZE - Positions.ROW_BITS);
      }
    }
    return positions;
  }

  /** A row's time. One that has none never expires. */
  long time(Batch rows, int row) {
    LongColumn times = (LongColumn) rows.column(ageColumn);
    return times.mark(row) == Marks.VALUE ? times.values()[row] : Long.MAX_VALUE;
  }

  /** Rows that were written before now lack this column, and have this cell in it. */
  void addColumn(int column, Type type, @Nullable Object cell) {
    fills.add(new Fill(column, type, cell));
  }

  Batch widen(Batch rows) {
    if (fills.isEmpty() || fills.getLast().column() < rows.width()) {
      return rows;
    }
    List<Column> columns = new ArrayList<>(rows.columns());
    for (Fill fill : fills) {
      if (fill.column() == columns.size()) {
        ColumnBuilder one = new ColumnBuilder(fill.type(), 1);
        one.add(fill.cell());
        columns.add(one.build().gather(new int[rows.size()], 0, rows.size()));
      }
    }
    return rows.withColumns(columns);
  }
}
