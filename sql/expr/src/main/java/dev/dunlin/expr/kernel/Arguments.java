package dev.dunlin.expr.kernel;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Column;
import dev.dunlin.core.Interval;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Json;
import dev.dunlin.expr.value.JsonText;
import java.math.BigDecimal;

/** The arguments of a call, seen one row at a time. */
public final class Arguments {
  private final Type[] types;
  private final Column[] columns;
  private final Growth growth;
  private int row;

  /** Throws if a row's result may not be this long. */
  interface Growth {
    void check(int row, long length);
  }

  Arguments(Type[] types, Column[] columns, Growth growth) {
    this.growth = growth;
    this.types = types;
    this.columns = columns;
  }

  void moveTo(int next) {
    row = next;
  }

  /** Throws if the result may not be this long, which saves making it first. */
  public void checkLength(long length) {
    growth.check(row, length);
  }

  public int count() {
    return columns.length;
  }

  public Type type(int index) {
    return types[index];
  }

  public boolean isNull(int index) {
    return columns[index].mark(row) == Marks.NULL;
  }

  public Object cell(int index) {
    return requireNonNull(columns[index].cell(row));
  }

  /** An integer, a date or a timestamp. */
  public long whole(int index) {
    return ((LongColumn) columns[index]).values()[row];
  }

  public double real(int index) {
    return Floats.value(whole(index));
  }

  public BigDecimal decimal(int index) {
    return columns[index] instanceof LongColumn
        ? BigDecimal.valueOf(whole(index), Math.max(0, types[index].scale()))
        : (BigDecimal) cell(index);
  }

  public String text(int index) {
    return (String) cell(index);
  }

  public Interval interval(int index) {
    return (Interval) cell(index);
  }

  public Json json(int index) {
    return JsonText.parse(text(index));
  }
}
