package dev.dunlin.operators.aggregate;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.operators.state.KeyTable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;

/**
 * One term's total in each group.
 *
 * @param place where a group holds it: an object if it is decimal, or else a number
 * @param high the rare number that has its high half, if it is wide
 */
record Total(int operand, AdditiveTerm term, int place, int high) {
  /**
   * Adds to the groups what {@link AdditiveTerm#contribute} gave for each total, from some column
   * on.
   */
  static void addAll(
      List<Total> totals, KeyTable groups, int[] ids, List<Column> columns, int first) {
    int at = first;
    for (Total total : totals) {
      switch (total.term.form) {
        case COUNTER -> addCounts(groups, ids, total.place, longs(columns.get(at)));
        case WIDE -> total.addWide(groups, ids, longs(columns.get(at)), longs(columns.get(at + 1)));
        case DECIMAL -> total.addDecimals(groups, ids, columns.get(at));
      }
      at += total.term.columnCount();
    }
  }

  static void addCounts(KeyTable groups, int[] ids, int number, long[] counts) {
    for (int row = 0; row < ids.length; row++) {
      if (counts[row] != 0) {
        groups.addNumber(ids[row], number, counts[row]);
      }
    }
  }

  /** Gives a decimal total the one form that does not depend on which values have come and gone. */
  void normalize(KeyTable groups, int[] ids) {
    for (int at = 0; term.form == AdditiveTerm.Form.DECIMAL && at < ids.length; at++) {
      if (groups.object(ids[at], place) instanceof BigDecimal total) {
        groups.setObject(ids[at], place, total.stripTrailingZeros());
      }
    }
  }

  /** A counter, or a wide total that {@link #fitsLong}. */
  long asLong(KeyTable groups, int id) {
    return groups.number(id, place);
  }

  boolean fitsLong(KeyTable groups, int id) {
    return groups.number(id, high) == 0;
  }

  /** A decimal total, or a wide one taken as unscaled. */
  BigDecimal asDecimal(KeyTable groups, int id, int scale) {
    if (term.form == AdditiveTerm.Form.DECIMAL) {
      return groups.object(id, place) instanceof BigDecimal total ? total : BigDecimal.ZERO;
    }
    long low = asLong(groups, id);
    if (fitsLong(groups, id)) {
      return BigDecimal.valueOf(low, scale);
    }
    BigInteger highHalf = BigInteger.valueOf(groups.number(id, high));
    return new BigDecimal(highHalf.shiftLeft(Long.SIZE).add(BigInteger.valueOf(low)), scale);
  }

  private void addWide(KeyTable groups, int[] ids, long[] lows, long[] highs) {
    for (int row = 0; row < ids.length; row++) {
      long change = lows[row];
      long after = groups.addNumber(ids[row], place, change);
      long before = after - change;
      boolean wrapped = ((before ^ after) & (change ^ after)) < 0;
      long carry = highs[row] + (wrapped ? Long.signum(change) : 0);
      if (carry != 0) {
        groups.setNumber(ids[row], high, groups.number(ids[row], high) + carry);
      }
    }
  }

  private void addDecimals(KeyTable groups, int[] ids, Column changes) {
    for (int row = 0; row < ids.length; row++) {
      BigDecimal change = (BigDecimal) requireNonNull(changes.cell(row));
      if (change.signum() != 0) {
        // The copies of a row in sliding windows then share one object.
        BigDecimal total =
            groups.object(ids[row], place) instanceof BigDecimal old ? old.add(change) : change;
        groups.setObject(ids[row], place, total.signum() == 0 ? null : total);
      }
    }
  }

  private static long[] longs(Column column) {
    return ((LongColumn) column).values();
  }
}
