package dev.dunlin.core;

import java.math.BigDecimal;

/** Gets at a decimal's digits without the BigInteger that {@code unscaledValue} makes. */
final class Decimals {
  private static final int LONG_DIGITS = 18;

  private Decimals() {}

  static boolean isShort(BigDecimal number) {
    return number.precision() <= LONG_DIGITS;
  }

  /** The low 64 bits of the unscaled value, which are all of a short one. */
  static long lowBits(BigDecimal number) {
    return number.scaleByPowerOfTen(number.scale()).longValue();
  }
}
