package dev.dunlin.operators;

import static dev.dunlin.store.RowStore.NONE;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.store.Crowds;
import dev.dunlin.store.RowMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pairs some rows of one side of a join with the other side's stored rows, a slice at a time. */
final class JoinProbe {
  static final int PAIRS_MAX = 2048;

  final JoinSide own;
  final JoinSide other;
  final Batch rows;

  private final boolean ownIsLeft;
  private final @Nullable Evaluator condition;

  private final @Nullable Crowds crowds;

  /** The other side's rows in memory, and after those each part of the crowds. */
  private RowMultimap stored;

  /** For each row, the stored row to pair it with next. */
  private int[] cursors;

  private int row;
  private int[] pairedRows = {};
  private int[] pairedIds = {};

  /** {@code condition} is over the left side's condition columns and then the right side's. */
  JoinProbe(
      JoinSide own, JoinSide other, boolean ownIsLeft, Batch rows, @Nullable Evaluator condition) {
    this.own = own;
    this.other = other;
    this.ownIsLeft = ownIsLeft;
    this.rows = rows;
    this.condition = condition;
    stored = other.rows;
    crowds = stored.newCrowds();
    cursors = own.headsIn(stored, rows, crowds);
  }

  /** Leaves a row unpaired. */
  void skip(int skipped) {
    cursors[skipped] = NONE;
  }

  /** It ends the current slice. */
  boolean hasMore() {
    while (!hasMoreStored()) {
      RowMultimap part = crowds == null ? null : crowds.next();
      if (part == null) {
        return false;
      }
      stored = part;
      cursors = own.headsIn(part, rows, null);
      row = 0;
    }
    return true;
  }

  /** What the slice's ids are in. */
  RowMultimap stored() {
    return stored;
  }

  private boolean hasMoreStored() {
    while (row < cursors.length && cursors[row] == NONE) {
      row++;
    }
    return row < cursors.length;
  }

  /**
   * Tries up to {@link #PAIRS_MAX} more pairs, and says how many. Those that match become the
   * current slice.
   */
  int nextSlice() {
    IntArrayList tried = new IntArrayList(cursors.length - row);
    IntArrayList ids = new IntArrayList(cursors.length - row);
    while (ids.size() < PAIRS_MAX && hasMoreStored()) {
      tried.add(row);
      ids.add(cursors[row]);
      cursors[row] = stored.next(cursors[row]);
    }
    pairedRows = tried.toArray();
    pairedIds = ids.toArray();
    if (condition != null) {
      int[] matched = condition.select(conditionInput());
      pairedRows = pick(pairedRows, matched);
      pairedIds = pick(pairedIds, matched);
    }
    return ids.size();
  }

  /** The slice's rows of {@link #rows}. */
  int[] pairedRows() {
    return pairedRows;
  }

  /** The slice's stored rows. */
  int[] pairedIds() {
    return pairedIds;
  }

  /** Gives the slice as joined rows. */
  void emitPairs(Consumer<Batch> out) {
    int size = pairedRows.length;
    if (size == 0) {
      return;
    }
    long[] weights = new long[size];
    try {
      for (int pair = 0; pair < size; pair++) {
        weights[pair] =
            Math.multiplyExact(rows.weights()[pairedRows[pair]], stored.weight(pairedIds[pair]));
      }
    } catch (ArithmeticException _) {
      // This fails a one-off query. A view's plan caps its weights before they can get here.
      throw Marks.exception(Marks.tooManyCopies());
    }
    boolean eachRowOnce = pairsEachRowOnce();
    List<Column> columns = new ArrayList<>(own.types.size() + other.types.size());
    for (Column column : rows.columns()) {
      columns.add(eachRowOnce ? column : column.gather(pairedRows, 0, size));
    }
    columns.addAll(ownIsLeft ? columns.size() : 0, stored.columns(pairedIds));
    out.accept(new Batch(columns, weights));
  }

  private boolean pairsEachRowOnce() {
    int pair = 0;
    while (pair < pairedRows.length && pairedRows[pair] == pair) {
      pair++;
    }
    return pair == pairedRows.length && pair == rows.size();
  }

  private Batch conditionInput() {
    List<Column> columns = new ArrayList<>();
    for (int column : own.conditionColumns) {
      columns.add(rows.column(column).gather(pairedRows, 0, pairedRows.length));
    }
    int at = ownIsLeft ? columns.size() : 0;
    for (int column : other.conditionColumns) {
      columns.add(at++, stored.column(pairedIds, column));
    }
    return Batch.inserts(columns, pairedRows.length);
  }

  private static int[] pick(int[] values, int[] places) {
    int[] picked = new int[places.length];
    for (int i = 0; i < places.length; i++) {
      picked[i] = values[places[i]];
    }
    return picked;
  }
}
