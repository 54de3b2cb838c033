package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Interval;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.operators.state.KeyTable;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns exact totals into a SUM's type. This is the one place where a sum rounds or overflows. */
final class SumReader implements CallReader {
  private static final byte OUT_OF_RANGE = Marks.error(SqlState.NUMBER_OUT_OF_RANGE);

  private final Type argumentType;
  private final Type type;
  private final Total count;
  private final List<Total> totals;
  private final @Nullable Pick largestScale;

  /** The largest cell of {@link #type}, if that is an integer or a long NUMERIC. */
  private final long cellMax;

  /** {@code totals} are those of {@link #terms}, in order. */
  SumReader(
      Type argumentType, Type type, Total count, List<Total> totals, @Nullable Pick largestScale) {
    this.argumentType = argumentType;
    this.type = type;
    this.count = count;
    this.totals = totals;
    this.largestScale = largestScale;
    cellMax =
        switch (type.kind()) {
          case SMALLINT -> Short.MAX_VALUE;
          case INTEGER -> Integer.MAX_VALUE;
          case NUMERIC -> type.heldAsLong() ? Math.powExact(10L, type.precision()) - 1 : 0;
          default -> Long.MAX_VALUE;
        };
  }

  /** What a sum of this type adds up. */
  static List<AdditiveTerm> terms(Type argumentType) {
    return switch (argumentType.kind()) {
      case REAL, DOUBLE ->
          List.of(
              AdditiveTerm.DECIMAL,
              AdditiveTerm.NAN,
              AdditiveTerm.INFINITY,
              AdditiveTerm.NEGATIVE_INFINITY,
              AdditiveTerm.NEGATIVE_ZERO);
      case INTERVAL -> List.of(AdditiveTerm.MONTHS, AdditiveTerm.DAYS, AdditiveTerm.MICROS);
      default -> List.of(argumentType.heldAsLong() ? AdditiveTerm.LONG : AdditiveTerm.DECIMAL);
    };
  }

  @Override
  public Column read(KeyTable groups, int[] ids) {
    ColumnBuilder column = new ColumnBuilder(type, ids.length);
    for (int id : ids) {
      if (count.asLong(groups, id) == 0) {
        column.addMark(Marks.NULL);
      } else {
        switch (type.kind()) {
          case REAL, DOUBLE -> addFloat(groups, id, column);
          case INTERVAL -> addInterval(groups, id, column);
          default -> addExact(groups, id, column);
        }
      }
    }
    return column.build();
  }

  @Override
  public Optional<Floor> floor(BigDecimal least) {
    Total total = totals.getFirst();
    return total.term() == AdditiveTerm.LONG && scaleOf(argumentType) == scaleOf(type)
        ? Optional.of(Floor.of(total.place(), total.high(), least, scaleOf(type)))
        : Optional.empty();
  }

  private void addExact(KeyTable groups, int id, ColumnBuilder column) {
    Total total = totals.getFirst();
    int argumentScale = scaleOf(argumentType);
    if (type.heldAsLong()
        && total.term() == AdditiveTerm.LONG
        && argumentScale == scaleOf(type)
        && total.fitsLong(groups, id)) {
      addInRange(total.asLong(groups, id), column);
      return;
    }
    int scale = scaleOf(type) != Type.ANY ? scaleOf(type) : largestScale(groups, id);
    BigDecimal sum =
        total.asDecimal(groups, id, argumentScale).setScale(scale, RoundingMode.HALF_UP);
    if (!type.heldAsLong()
        && (type.precision() == Type.ANY || sum.precision() <= type.precision())) {
      column.add(sum);
    } else if (type.heldAsLong() && sum.unscaledValue().bitLength() < Long.SIZE) {
      addInRange(sum.unscaledValue().longValue(), column);
    } else {
      column.addMark(OUT_OF_RANGE);
    }
  }

  private void addInRange(long cell, ColumnBuilder column) {
    long cellMin = type.kind() == Type.Kind.NUMERIC ? -cellMax : -cellMax - 1;
    if (cell >= cellMin && cell <= cellMax) {
      column.addLong(cell);
    } else {
      column.addMark(OUT_OF_RANGE);
    }
  }

  private int largestScale(KeyTable groups, int id) {
    return largestScale == null ? scaleOf(argumentType) : (int) largestScale.asLong(groups, id);
  }

  private void addFloat(KeyTable groups, int id, ColumnBuilder column) {
    boolean above = totals.get(2).asLong(groups, id) != 0;
    boolean below = totals.get(3).asLong(groups, id) != 0;
    double sum;
    if (totals.get(1).asLong(groups, id) != 0 || (above && below)) {
      sum = Double.NaN;
    } else if (above || below) {
      sum = above ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
    } else if (totals.get(4).asLong(groups, id) == count.asLong(groups, id)) {
      sum = -0.0;
    } else {
      BigDecimal exact = totals.getFirst().asDecimal(groups, id, 0);
      sum = type.kind() == Type.Kind.REAL ? exact.floatValue() : exact.doubleValue();
      if (Double.isInfinite(sum)) {
        column.addMark(OUT_OF_RANGE);
        return;
      }
    }
    column.addLong(Double.doubleToLongBits(sum));
  }

  private void addInterval(KeyTable groups, int id, ColumnBuilder column) {
    long months = totals.get(0).asLong(groups, id);
    long days = totals.get(1).asLong(groups, id);
    boolean fits = months == (int) months && days == (int) days;
    for (Total total : totals) {
      fits &= total.fitsLong(groups, id);
    }
    if (fits) {
      column.add(new Interval((int) months, (int) days, totals.get(2).asLong(groups, id)));
    } else {
      column.addMark(Marks.error(SqlState.DATETIME_OUT_OF_RANGE));
    }
  }

  private static int scaleOf(Type type) {
    return type.kind() == Type.Kind.NUMERIC ? type.scale() : 0;
  }
}
