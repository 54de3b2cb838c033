package dev.dunlin.operators.aggregate;

import dev.dunlin.store.RowStore;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * A test of a group's total that costs no result.
 *
 * @param wide whether the next number is the total's high half
 */
public record Floor(int number, boolean wide, long least) {
  private static final BigDecimal LOWEST = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal HIGHEST = BigDecimal.valueOf(Long.MAX_VALUE);

  /** For a total that is held unscaled. */
  static Floor of(int number, boolean wide, BigDecimal least, int scale) {
    BigDecimal unscaled = least.scaleByPowerOfTen(scale).max(LOWEST).min(HIGHEST);
    return new Floor(number, wide, unscaled.setScale(0, RoundingMode.FLOOR).longValueExact());
  }

  boolean mayBeReached(RowStore groups, int id) {
    return groups.number(id, number) >= least || (wide && groups.number(id, number + 1) != 0);
  }
}
