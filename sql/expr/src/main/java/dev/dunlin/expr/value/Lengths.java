package dev.dunlin.expr.value;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Measures cells for the limits on their size. */
public final class Lengths {
  private Lengths() {}

  /**
   * The length of a text, or about that of a number. Other cells have a fixed size, and count as
   * none.
   */
  public static int of(@Nullable Object cell) {
    return switch (cell) {
      case String text -> text.length();
      // Ten bits make three digits. Counting the digits themselves is slow.
      case BigDecimal number -> number.unscaledValue().bitLength() * 3 / 10;
      case null, default -> 0;
    };
  }
}
