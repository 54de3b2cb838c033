package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;

/** The errors that values of more than one type give, in PostgreSQL's words. */
public final class Errors {
  private static final int QUOTED_CHARACTERS_MAX = 200;

  private Errors() {}

  public static SqlException divisionByZero() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  /** A computed value does not fit its type. */
  public static SqlException outOfRange(Type type) {
    return switch (type.kind()) {
      case DATE, TIME, INTERVAL ->
          new SqlException(SqlState.DATETIME_OUT_OF_RANGE, type.sqlName() + " out of range");
      case TIMESTAMP, TIMESTAMPTZ ->
          new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "timestamp out of range");
      case NUMERIC ->
          new SqlException(SqlState.NUMBER_OUT_OF_RANGE, "value overflows numeric format");
      case REAL, DOUBLE ->
          new SqlException(SqlState.NUMBER_OUT_OF_RANGE, "value out of range: overflow");
      default -> new SqlException(SqlState.NUMBER_OUT_OF_RANGE, type.sqlName() + " out of range");
    };
  }

  public static SqlException invalidText(Type type, String text) {
    String state =
        switch (type.kind()) {
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> SqlState.INVALID_DATETIME;
          default -> SqlState.INVALID_TEXT;
        };
    String name = type.kind() == Type.Kind.TIMESTAMP ? "timestamp" : type.sqlName();
    return new SqlException(state, "invalid input syntax for type " + name + ": " + quote(text));
  }

  public static SqlException invalidParameter(String reason) {
    return new SqlException(SqlState.INVALID_PARAMETER, reason);
  }

  static void checkLogarithm(double sign) {
    if (sign <= 0) {
      String of = sign == 0 ? "zero" : "a negative number";
      throw new SqlException(SqlState.INVALID_LOGARITHM, "cannot take logarithm of " + of);
    }
  }

  static void checkSquareRoot(double sign) {
    if (sign < 0) {
      throw new SqlException(
          SqlState.INVALID_POWER, "cannot take square root of a negative number");
    }
  }

  static void checkPower(double baseSign, double exponentSign, boolean wholeExponent) {
    if (baseSign == 0 && exponentSign < 0) {
      throw new SqlException(
          SqlState.INVALID_POWER, "zero raised to a negative power is undefined");
    }
    if (baseSign < 0 && !wholeExponent) {
      throw new SqlException(
          SqlState.INVALID_POWER,
          "a negative number raised to a non-integer power yields a complex result");
    }
  }

  /** Input as a message shows it: in quotes, and cut if it is long. */
  static String quote(String text) {
    String shown = Texts.left(text, QUOTED_CHARACTERS_MAX);
    return '"' + shown + (shown.length() < text.length() ? "...\"" : "\"");
  }
}
