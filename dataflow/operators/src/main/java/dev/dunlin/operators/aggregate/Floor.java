package dev.dunlin.operators.aggregate;

import dev.dunlin.operators.state.KeyTable;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/**
 * A test of a group's total that costs no result.
 *
 * @param high the number that has the total's high half, or {@link #NARROW}
 */
record Floor(int number, int high, long least) {
  static final int NARROW = -1;

  private static final BigDecimal LOWEST = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal HIGHEST = BigDecimal.valueOf(Long.MAX_VALUE);

  /** For a total that is held unscaled. */
  static Floor of(int number, int high, BigDecimal least, int scale) {
    BigDecimal unscaled = least.scaleByPowerOfTen(scale).max(LOWEST).min(HIGHEST);
    return new Floor(number, high, unscaled.setScale(0, RoundingMode.FLOOR).longValueExact());
  }

  /** Whether a group may have reached one of some floors, or there are none. */
  static boolean mayBeReached(List<Floor> floors, KeyTable groups, int id) {
    for (int at = 0; at < floors.size(); at++) {
      Floor floor = floors.get(at);
      if (groups.number(id, floor.number) >= floor.least
          || (floor.high != NARROW && groups.number(id, floor.high) != 0)) {
        return true;
      }
    }
    return floors.isEmpty();
  }
}
