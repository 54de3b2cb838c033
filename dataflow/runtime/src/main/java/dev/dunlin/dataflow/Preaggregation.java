package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.function.FixedWindow;
import dev.dunlin.expr.kernel.Windows;
import dev.dunlin.expr.value.Timestamps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How a join's many side is aggregated before the join, when its readers need only totals. Times
 * are rounded down to the windows that are read, and columns that are only summed become sums. The
 * rows of a key and a window then fold into one, on their way and in the store. So no key is hot,
 * and a correction of the other side costs the key's groups, not its rows.
 *
 * <p>A <em>folded</em> row has a zero or a NULL in the place of each summed column, and the sums
 * after all its columns. The join is given <em>stand-ins</em>: plain rows with the same count and
 * sums. They depend on how rows were folded, so a reader that tells values apart must never see
 * them. See {@link JoinInputs#hasStandInsFor}.
 *
 * <p>A rounded row expires with the start of its window, and so before the rows that it stands for.
 * That is too early for a reader whose oldest window has begun before the horizon, and stays. The
 * side is then sent again, and the window that holds the horizon is rounded only as far as that.
 *
 * @param rounded by column of the side's input
 * @param summed columns of the side's input, in rising order
 * @param cutoffs for some of the rounded columns, the time that stands for its own window
 */
record Preaggregation(
    SortedMap<Integer, Windows> rounded, List<Integer> summed, SortedMap<Integer, Long> cutoffs) {
  static final Preaggregation NONE = of(Map.of());

  /** A larger value stays in its place, so that billions of rows add up within a long. */
  private static final long SUMMED_MAX = Integer.MAX_VALUE;

  static Preaggregation of(Map<Integer, ColumnDetail> details) {
    SortedMap<Integer, Windows> rounded = new TreeMap<>();
    List<Integer> summed = new ArrayList<>();
    new TreeMap<>(details)
        .forEach((column, detail) -> {
          switch (detail) {
            case ColumnDetail.Rounded(Windows windows) -> rounded.put(column, windows);
            case ColumnDetail.Summed _ -> summed.add(column);
            case ColumnDetail.Exact _ -> {}
          }
        });
    return new Preaggregation(rounded, summed, new TreeMap<>());
  }

  /** The same, with those of these cutoffs that lie inside a window of their column. */
  Preaggregation withCutoffs(Map<Integer, Long> wanted) {
    SortedMap<Integer, Long> inside = new TreeMap<>();
    wanted.forEach((column, time) -> {
      if (rounded.containsKey(column) && windowStart(column, time) < time) {
        inside.put(column, time);
      }
    });
    return new Preaggregation(rounded, summed, inside);
  }

  static Preaggregation read(WireReader in, boolean hasCutoffs) {
    return new Preaggregation(
        new TreeMap<>(
            in.readMap(WireReader::readInt, from -> new Windows(from.readLong(), from.readLong()))),
        in.readInts(),
        new TreeMap<>(
            hasCutoffs ? in.readMap(WireReader::readInt, WireReader::readLong) : Map.of()));
  }

  void write(WireWriter out) {
    out.writeMap(
            rounded,
            (column, to) -> to.writeInt(column),
            (windows, to) -> to.writeLong(windows.stride()).writeLong(windows.origin()))
        .writeInts(summed);
    if (!cutoffs.isEmpty()) {
      out.writeMap(cutoffs, (column, to) -> to.writeInt(column), (time, to) -> to.writeLong(time));
    }
  }

  boolean isNone() {
    return rounded.isEmpty() && summed.isEmpty();
  }

  /** What is left of a column that the side carries. */
  ColumnDetail detailOf(int column) {
    Windows windows = rounded.get(column);
    if (windows != null) {
      return new ColumnDetail.Rounded(windows);
    }
    return summed.contains(column) ? new ColumnDetail.Summed() : new ColumnDetail.Exact();
  }

  /** All columns of the side's input, with the times rounded. */
  List<Expr> round(List<Expr> columns) {
    List<Expr> all = new ArrayList<>(columns);
    rounded.forEach(
        (column, windows) -> all.set(column, new FixedWindow(all.get(column), windows).start()));
    return all;
  }

  /** Puts rows, which lack the {@code omitted} columns, into the form in which they fold. */
  Batch toFolded(Batch rows, BitSet omitted) {
    List<Column> columns = new ArrayList<>(rows.columns());
    cutoffs.forEach((column, cutoff) -> {
      int place = ExchangeInput.JoinSide.placesOf(List.of(column), omitted).getFirst();
      columns.set(
          place, replaced((LongColumn) rows.column(place), windowStart(column, cutoff), cutoff));
    });
    long[] weights = rows.weights();
    for (int place : ExchangeInput.JoinSide.placesOf(summed, omitted)) {
      LongColumn column = (LongColumn) rows.column(place);
      long[] kept = new long[weights.length];
      long[] sums = new long[weights.length];
      for (int row = 0; row < weights.length; row++) {
        long value = column.values()[row];
        if (isSmall(value) && isSmall(weights[row])) {
          sums[row] = value * weights[row];
        } else {
          kept[row] = value;
        }
      }
      columns.set(place, new LongColumn(kept, column.marks()));
      columns.add(new LongColumn(sums));
    }
    return rows.withColumns(columns);
  }

  /**
   * For each folded row, one row that has its sums, and one with zeros and the rest of its count.
   */
  Batch toStandIns(Batch folded, BitSet omitted) {
    if (summed.isEmpty()) {
      return folded;
    }
    int width = folded.width() - summed.size();
    int size = folded.size();
    boolean[] hasSums = new boolean[size];
    for (int sum = width; sum < folded.width(); sum++) {
      long[] sums = ((LongColumn) folded.column(sum)).values();
      for (int row = 0; row < size; row++) {
        hasSums[row] |= sums[row] != 0;
      }
    }
    int[] origins = new int[2 * size];
    int count = size;
    for (int row = 0; row < size; row++) {
      origins[row] = row;
      if (hasSums[row] && folded.weights()[row] != 1) {
        origins[count++] = row;
      }
    }
    // Nobody else has seen this copy, so it may still be changed.
    Batch rows = folded.withColumns(0, width).gather(origins, 0, count);
    for (int rest = size; rest < count; rest++) {
      rows.weights()[origins[rest]] = 1;
      rows.weights()[rest]--;
    }
    int sum = width;
    for (int place : ExchangeInput.JoinSide.placesOf(summed, omitted)) {
      long[] values = ((LongColumn) rows.column(place)).values();
      long[] sums = ((LongColumn) folded.column(sum++)).values();
      for (int row = 0; row < size; row++) {
        values[row] += sums[row];
      }
    }
    return rows;
  }

  private long windowStart(int column, long time) {
    Windows windows = requireNonNull(rounded.get(column));
    return time - Timestamps.intoWindow(time, windows.stride(), windows.origin());
  }

  private static LongColumn replaced(LongColumn times, long old, long next) {
    long[] values = times.values().clone();
    for (int row = 0; row < values.length; row++) {
      if (values[row] == old && times.mark(row) == Marks.VALUE) {
        values[row] = next;
      }
    }
    return new LongColumn(values, times.marks());
  }

  private static boolean isSmall(long number) {
    return number >= -SUMMED_MAX && number <= SUMMED_MAX;
  }
}
