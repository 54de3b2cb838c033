package dev.dunlin.dataflow.prefilter;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.operators.state.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Rows without their keys, which are only ever appended, and are linked into chains. A row is a few
 * longs: its link, its numbers, and its <em>kind</em>. The kind stands for all that many rows have
 * in common, which is their texts, marks, mask and weight. So the collector has nothing to follow.
 */
final class RowPool {
  static final int NONE = -1;

  private static final int PAGE_BITS = 9;
  private static final int PAGE_ROWS = 1 << PAGE_BITS;

  // A kind's words are its weight, its mask, and what the tallies know of that mask.
  private static final int WEIGHT = 0;
  private static final int MASK = 1;

  private final Bounds bounds;
  private final Tallies tallies;
  private final KeyTable kinds;
  private final int kindStride;
  private long[] kindWords = {};

  /** For each column that is held as longs and follows the key, its place in a row. Else 0. */
  private final int[] places;

  private final int stride;
  private long[][] pages = new long[1][];
  private int size;

  RowPool(Bounds bounds, Tallies tallies) {
    this.bounds = bounds;
    this.tallies = tallies;
    places = new int[bounds.givenCount];
    int next = 1;
    for (int column = bounds.keyCount; column < places.length; column++) {
      places[column] = bounds.types.get(column).heldAsLong() ? next++ : 0;
    }
    stride = next;
    List<Type> kindTypes = new ArrayList<>(bounds.types.subList(bounds.keyCount, places.length));
    kindTypes.addAll(Collections.nCopies(bounds.maskWords + 1, Type.BIGINT));
    kinds = new KeyTable(kindTypes, 0, 0);
    kindStride = MASK + bounds.maskWords + Tallies.descriptionWords(bounds);
  }

  int size() {
    return size;
  }

  long bytes() {
    return (long) Long.BYTES * stride * Math.ceilDiv(size, PAGE_ROWS) * PAGE_ROWS
        + kinds.bytes()
        + (long) Long.BYTES * kindWords.length;
  }

  /**
   * Appends masked rows, with no links yet. Gives the number of the first, which the others follow.
   */
  int addAll(Batch masked) {
    int first = size;
    int[] kindOfRow = kindsOf(masked);
    for (int kind : kindOfRow) {
      if (size % PAGE_ROWS == 0) {
        addPage();
      }
      set(size++, 0, kind);
    }
    for (int column = bounds.keyCount; column < places.length; column++) {
      if (masked.column(column) instanceof LongColumn longs) {
        for (int row = 0; row < kindOfRow.length; row++) {
          set(first + row, places[column], longs.values()[row]);
        }
      }
    }
    return first;
  }

  void link(int row, int next) {
    set(row, 0, ((long) next << Integer.SIZE) | kind(row));
  }

  int next(int row) {
    return (int) (get(row, 0) >> Integer.SIZE);
  }

  /** The oldest row of a chain. */
  int last(int head) {
    int row = head;
    while (next(row) != NONE) {
      row = next(row);
    }
    return row;
  }

  /**
   * Reads some chains side by side, which brings them into the processor's cache with misses that
   * do not wait for each other. It uses up the array.
   */
  void warm(int[] heads, int count) {
    for (int left = count; left > 0; ) {
      int kept = 0;
      for (int at = 0; at < left; at++) {
        int row = next(heads[at]);
        heads[kept] = row;
        kept += row == NONE ? 0 : 1;
      }
      left = kept;
    }
  }

  long value(int row, int column) {
    return get(row, places[column]);
  }

  long weight(int row) {
    return kindWords[kind(row) * kindStride + WEIGHT];
  }

  long mask(int row, int word) {
    return kindWords[kind(row) * kindStride + MASK + word];
  }

  long[] kindWords() {
    return kindWords;
  }

  /** Where those have the {@link Tallies#describe description} of a row's mask. */
  int descriptionOf(int row) {
    return kind(row) * kindStride + MASK + bounds.maskWords;
  }

  /** The columns of some rows, from the first that follows the key. Those not given are NULL. */
  List<Column> columns(int[] rows) {
    int[] kindOfRow = new int[rows.length];
    Arrays.setAll(kindOfRow, at -> kind(rows[at]));
    List<Column> columns = kinds.keys(kindOfRow).subList(0, places.length - bounds.keyCount);
    for (int column = bounds.keyCount; column < places.length; column++) {
      if (columns.get(column - bounds.keyCount) instanceof LongColumn marked) {
        long[] values = new long[rows.length];
        for (int at = 0; at < rows.length; at++) {
          values[at] = value(rows[at], column);
        }
        columns.set(column - bounds.keyCount, new LongColumn(values, marked.marks()));
      }
    }
    columns.addAll(
        Batch.nulls(bounds.types.subList(places.length, bounds.types.size()), rows.length));
    return columns;
  }

  private int[] kindsOf(Batch masked) {
    List<Column> shared = new ArrayList<>(masked.columns().subList(bounds.keyCount, places.length));
    long[] zeros = new long[masked.size()];
    for (int column = bounds.keyCount; column < places.length; column++) {
      if (masked.column(column) instanceof LongColumn longs) {
        shared.set(column - bounds.keyCount, new LongColumn(zeros, longs.marks()));
      }
    }
    shared.addAll(masked.columns().subList(bounds.types.size(), masked.width()));
    shared.add(new LongColumn(masked.weights()));
    int next = kinds.size();
    int[] kindOfRow = kinds.findOrAdd(masked.withColumns(shared));
    if (kindWords.length < (long) kinds.size() * kindStride) {
      kindWords = Arrays.copyOf(kindWords, Math.multiplyExact(2 * kindStride, kinds.size()));
    }
    for (int row = 0; next < kinds.size(); row++) {
      if (kindOfRow[row] == next) {
        describe(next++, masked, row);
      }
    }
    return kindOfRow;
  }

  private void describe(int kind, Batch masked, int row) {
    long[] mask = new long[bounds.maskWords];
    Arrays.setAll(
        mask, word -> ((LongColumn) masked.column(bounds.types.size() + word)).values()[row]);
    int first = kind * kindStride;
    kindWords[first + WEIGHT] = masked.weights()[row];
    System.arraycopy(mask, 0, kindWords, first + MASK, mask.length);
    tallies.describe(mask, kindWords, first + MASK + mask.length);
  }

  private void addPage() {
    int page = size >>> PAGE_BITS;
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, 2 * page);
    }
    pages[page] = new long[PAGE_ROWS * stride];
  }

  private int kind(int row) {
    return (int) get(row, 0);
  }

  private long get(int row, int place) {
    return pages[row >>> PAGE_BITS][(row & (PAGE_ROWS - 1)) * stride + place];
  }

  private void set(int row, int place, long word) {
    pages[row >>> PAGE_BITS][(row & (PAGE_ROWS - 1)) * stride + place] = word;
  }
}
