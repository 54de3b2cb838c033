package dev.dunlin.operators.aggregate;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Column;
import dev.dunlin.core.Interval;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Something about a value that can be added up exactly, in any order, and subtracted again.
 *
 * <p>A wide term is two longs, {@code low + high * 2^64}, so no product of a value and a weight
 * overflows. Its high half is nearly always zero, which costs nothing on the wire or in a record.
 */
enum AdditiveTerm {
  COUNT(Form.COUNTER),
  NAN(Form.COUNTER),
  INFINITY(Form.COUNTER),
  NEGATIVE_INFINITY(Form.COUNTER),
  NEGATIVE_ZERO(Form.COUNTER),
  LONG(Form.WIDE),
  MONTHS(Form.WIDE),
  DAYS(Form.WIDE),
  MICROS(Form.WIDE),
  /** A NUMERIC that is held as an object, or the exact value of a finite float. */
  DECIMAL(Form.DECIMAL);

  /** How a term's total is held. */
  enum Form {
    COUNTER,
    WIDE,
    DECIMAL
  }

  final Form form;

  AdditiveTerm(Form form) {
    this.form = form;
  }

  int columnCount() {
    return form == Form.WIDE ? 2 : 1;
  }

  /** Appends this term of each value, times its weight: two columns if it is wide, or else one. */
  void contribute(Column values, long[] weights, List<Column> out) {
    switch (this) {
      case COUNT -> out.add(new LongColumn(weights));
      case NAN -> out.add(weightsOf(Double.NaN, values, weights));
      case INFINITY -> out.add(weightsOf(Double.POSITIVE_INFINITY, values, weights));
      case NEGATIVE_INFINITY -> out.add(weightsOf(Double.NEGATIVE_INFINITY, values, weights));
      case NEGATIVE_ZERO -> out.add(weightsOf(-0.0, values, weights));
      case LONG -> addProducts(((LongColumn) values).values(), weights, out);
      case MONTHS -> addProducts(parts(values, Interval::months), weights, out);
      case DAYS -> addProducts(parts(values, Interval::days), weights, out);
      case MICROS -> addProducts(parts(values, Interval::micros), weights, out);
      case DECIMAL -> out.add(decimals(values, weights));
    }
  }

  private static Column weightsOf(double special, Column values, long[] weights) {
    long bits = Double.doubleToLongBits(special);
    long[] floats = ((LongColumn) values).values();
    long[] counts = new long[weights.length];
    for (int row = 0; row < counts.length; row++) {
      counts[row] = floats[row] == bits ? weights[row] : 0;
    }
    return new LongColumn(counts);
  }

  private static long[] parts(Column values, ToLongFunction<Interval> part) {
    long[] parts = new long[values.size()];
    for (int row = 0; row < parts.length; row++) {
      parts[row] = values.cell(row) instanceof Interval span ? part.applyAsLong(span) : 0;
    }
    return parts;
  }

  private static void addProducts(long[] values, long[] weights, List<Column> out) {
    long[] lows = new long[weights.length];
    long[] highs = new long[weights.length];
    for (int row = 0; row < lows.length; row++) {
      lows[row] = values[row] * weights[row];
      // The low half is signed, so a negative one has borrowed from the high half.
      highs[row] = Math.multiplyHigh(values[row], weights[row]) + (lows[row] >>> 63);
    }
    out.add(new LongColumn(lows));
    out.add(new LongColumn(highs));
  }

  private static Column decimals(Column values, long[] weights) {
    @Nullable Object[] products = new Object[weights.length];
    for (int row = 0; row < products.length; row++) {
      BigDecimal value = weights[row] == 0 ? BigDecimal.ZERO : exact(values, row);
      products[row] = weights[row] == 1 ? value : value.multiply(BigDecimal.valueOf(weights[row]));
    }
    return new ObjectColumn(products, null);
  }

  private static BigDecimal exact(Column values, int row) {
    if (values instanceof LongColumn floats) {
      double value = Double.longBitsToDouble(floats.values()[row]);
      return Double.isFinite(value) ? new BigDecimal(value) : BigDecimal.ZERO;
    }
    return (BigDecimal) requireNonNull(values.cell(row));
  }
}
