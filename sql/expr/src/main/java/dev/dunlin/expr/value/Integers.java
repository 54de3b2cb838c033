package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;

/** SMALLINT, INTEGER and BIGINT, which are all held as longs. */
public final class Integers {
  private Integers() {}

  public static boolean isInteger(Type type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> true;
      default -> false;
    };
  }

  /** The largest value of a type. The least is its complement. */
  public static long largest(Type type) {
    return switch (type.kind()) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  public static boolean fits(Type type, long value) {
    long largest = largest(type);
    return value <= largest && value >= ~largest;
  }

  public static long fit(Type type, long value) {
    if (!fits(type, value)) {
      throw Errors.outOfRange(type);
    }
    return value;
  }

  public static long parse(Type type, String input) {
    String text = Texts.trimSpace(input);
    boolean negative = text.startsWith("-");
    int first = negative || text.startsWith("+") ? 1 : 0;
    if (first == text.length()) {
      throw Errors.invalidText(type, input);
    }
    // Gathered below zero, where there is room for the least value.
    long least = negative ? ~largest(type) : -largest(type);
    long negated = 0;
    for (int at = first; at < text.length(); at++) {
      int digit = text.charAt(at) - '0';
      if (digit < 0 || digit > 9) {
        throw Errors.invalidText(type, input);
      }
      if (negated < Long.MIN_VALUE / 10 || negated * 10 < least + digit) {
        throw new SqlException(
            SqlState.NUMBER_OUT_OF_RANGE,
            "value " + Errors.quote(input) + " is out of range for type " + type.sqlName());
      }
      negated = negated * 10 - digit;
    }
    return negative ? negated : -negated;
  }
}
