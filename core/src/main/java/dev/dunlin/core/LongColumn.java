package dev.dunlin.core;

import org.jspecify.annotations.Nullable;

/** A column whose cells are longs. See {@link Type}. */
public final class LongColumn extends Column {
  private final long[] values;
  private final byte @Nullable [] marks;

  public LongColumn(long[] values, byte @Nullable [] marks) {
    this.values = values;
    this.marks = marks;
  }

  public LongColumn(long[] values) {
    this(values, null);
  }

  public long[] values() {
    return values;
  }

  @Override
  public int size() {
    return values.length;
  }

  @Override
  public byte @Nullable [] marks() {
    return marks;
  }

  @Override
  public @Nullable Object cell(int row) {
    return mark(row) == Marks.VALUE ? values[row] : null;
  }

  @Override
  public LongColumn gather(int[] rows, int from, int to) {
    return new LongColumn(gather(values, rows, from, to), Marks.gather(marks, rows, from, to));
  }

  static long[] gather(long[] values, int[] rows, int from, int to) {
    long[] picked = new long[to - from];
    for (int i = from; i < to; i++) {
      picked[i - from] = values[rows[i]];
    }
    return picked;
  }

  @Override
  public boolean sameCell(int row, Column other, int otherRow) {
    LongColumn longs = (LongColumn) other;
    return values[row] == longs.values[otherRow] && mark(row) == longs.mark(otherRow);
  }
}
