package dev.dunlin.operators.window;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Interval;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.store.Cells;
import java.math.BigDecimal;
import java.math.BigInteger;

/** An exact sum, which is rounded or found too large only when it is given. */
abstract class SumTally extends Tally {
  private static final byte OUT_OF_RANGE = Marks.error(SqlState.NUMBER_OUT_OF_RANGE);

  private SumTally(Cells rows, int cell) {
    super(rows, cell);
  }

  static Tally of(Cells rows, int cell, Type argument, Type result) {
    if (argument.kind() == Type.Kind.INTERVAL) {
      return new OfIntervals(rows, cell);
    }
    return argument.heldAsLong() && !Floats.isFloat(argument)
        ? new OfLongs(rows, cell, Math.max(0, argument.scale()), result)
        : new OfDecimals(rows, cell, result);
  }

  /** A sum of 128 bits: {@code high * 2^64}, plus {@code low} without a sign. */
  private static final class Wide {
    long low;
    long high;

    void clear() {
      low = 0;
      high = 0;
    }

    void addTimes(long value, long copies) {
      add(value * copies, Math.multiplyHigh(value, copies));
    }

    void add(long otherLow, long otherHigh) {
      low += otherLow;
      high += otherHigh + (Long.compareUnsigned(low, otherLow) < 0 ? 1 : 0);
    }

    boolean isSameAs(Wide other) {
      return low == other.low && high == other.high;
    }

    boolean fitsLong() {
      return high == low >> 63;
    }

    boolean fitsInt() {
      return fitsLong() && low == (int) low;
    }

    BigDecimal unscaled(int scale) {
      if (fitsLong()) {
        return BigDecimal.valueOf(low, scale);
      }
      BigInteger top = BigInteger.valueOf(high + (low >>> 63)).shiftLeft(Long.SIZE);
      return new BigDecimal(top.add(BigInteger.valueOf(low)), scale);
    }
  }

  /** The result is a BIGINT, or a NUMERIC of any size. */
  private static final class OfLongs extends SumTally {
    private final int scale;
    private final Type result;
    private final Wide sum = new Wide();

    OfLongs(Cells rows, int cell, int scale, Type result) {
      super(rows, cell);
      this.scale = scale;
      this.result = result;
    }

    @Override
    void clearValues() {
      sum.clear();
    }

    @Override
    void addValue(int row, long copies) {
      sum.addTimes(rows.longCell(row, cell), copies);
    }

    @Override
    void addValues(Tally later) {
      Wide other = ((OfLongs) later).sum;
      sum.add(other.low, other.high);
    }

    @Override
    boolean hasSameValue(Tally other) {
      return sum.isSameAs(((OfLongs) other).sum);
    }

    @Override
    void giveValue(ColumnBuilder out) {
      if (!result.heldAsLong()) {
        out.add(sum.unscaled(scale));
      } else if (sum.fitsLong()) {
        out.addLong(sum.low);
      } else {
        out.addMark(OUT_OF_RANGE);
      }
    }
  }

  /** Of floats, or of NUMERICs that are held as objects. The sum has their largest scale. */
  private static final class OfDecimals extends SumTally {
    private final Type result;
    private BigDecimal sum = BigDecimal.ZERO;

    /** The sum of the floats that are not finite. It stays -0 only while every float is -0. */
    private double special = -0.0;

    OfDecimals(Cells rows, int cell, Type result) {
      super(rows, cell);
      this.result = result;
    }

    @Override
    void clearValues() {
      sum = BigDecimal.ZERO;
      special = -0.0;
    }

    @Override
    void addValue(int row, long copies) {
      BigDecimal value;
      if (Floats.isFloat(result)) {
        double number = Floats.value(rows.longCell(row, cell));
        special += Double.isFinite(number) && number != 0 ? 0 : number;
        value = Double.isFinite(number) ? new BigDecimal(number) : BigDecimal.ZERO;
      } else {
        value = (BigDecimal) requireNonNull(rows.objectCell(row, cell));
      }
      sum = sum.add(copies == 1 ? value : value.multiply(BigDecimal.valueOf(copies)));
    }

    @Override
    void addValues(Tally later) {
      sum = sum.add(((OfDecimals) later).sum);
      special += ((OfDecimals) later).special;
    }

    @Override
    boolean hasSameValue(Tally other) {
      OfDecimals tally = (OfDecimals) other;
      return sum.compareTo(tally.sum) == 0
          && sum.scale() == tally.sum.scale()
          && Double.compare(special, tally.special) == 0;
    }

    @Override
    void giveValue(ColumnBuilder out) {
      if (!Floats.isFloat(result)) {
        out.add(sum);
        return;
      }
      double rounded = result.kind() == Type.Kind.REAL ? sum.floatValue() : sum.doubleValue();
      if (special == 0 && Double.isInfinite(rounded)) {
        out.addMark(OUT_OF_RANGE);
      } else {
        out.addLong(Double.doubleToLongBits(special == 0 && rounded != 0 ? rounded : special));
      }
    }
  }

  private static final class OfIntervals extends SumTally {
    private final Wide months = new Wide();
    private final Wide days = new Wide();
    private final Wide micros = new Wide();

    OfIntervals(Cells rows, int cell) {
      super(rows, cell);
    }

    @Override
    void clearValues() {
      months.clear();
      days.clear();
      micros.clear();
    }

    @Override
    void addValue(int row, long copies) {
      Interval span = (Interval) requireNonNull(rows.objectCell(row, cell));
      months.addTimes(span.months(), copies);
      days.addTimes(span.days(), copies);
      micros.addTimes(span.micros(), copies);
    }

    @Override
    void addValues(Tally later) {
      OfIntervals run = (OfIntervals) later;
      months.add(run.months.low, run.months.high);
      days.add(run.days.low, run.days.high);
      micros.add(run.micros.low, run.micros.high);
    }

    @Override
    boolean hasSameValue(Tally other) {
      OfIntervals run = (OfIntervals) other;
      return months.isSameAs(run.months) && days.isSameAs(run.days) && micros.isSameAs(run.micros);
    }

    @Override
    void giveValue(ColumnBuilder out) {
      if (months.fitsInt() && days.fitsInt() && micros.fitsLong()) {
        out.add(new Interval((int) months.low, (int) days.low, micros.low));
      } else {
        out.addMark(Marks.error(SqlState.DATETIME_OUT_OF_RANGE));
      }
    }
  }
}
