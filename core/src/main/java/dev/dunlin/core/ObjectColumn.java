package dev.dunlin.core;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A column whose cells are immutable objects. See {@link Type}. */
public final class ObjectColumn extends Column {
  private final @Nullable Object[] values;
  private final byte @Nullable [] marks;

  public ObjectColumn(@Nullable Object[] values, byte @Nullable [] marks) {
    this.values = values;
    this.marks = marks;
  }

  public @Nullable Object[] values() {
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
    return values[row];
  }

  @Override
  public ObjectColumn gather(int[] rows, int from, int to) {
    @Nullable Object[] picked = new Object[to - from];
    for (int i = from; i < to; i++) {
      picked[i - from] = values[rows[i]];
    }
    return new ObjectColumn(picked, Marks.gather(marks, rows, from, to));
  }

  @Override
  public boolean sameCell(int row, Column other, int otherRow) {
    ObjectColumn objects = (ObjectColumn) other;
    return Objects.equals(values[row], objects.values[otherRow])
        && mark(row) == objects.mark(otherRow);
  }
}
