package dev.dunlin.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cell's mark says whether it holds a value, NULL, or the error that computing it gave. An error
 * is data: it flows through operators, and is retracted when its cause is corrected. A strict
 * function gives the larger of its arguments' marks.
 */
public final class Marks {
  public static final byte VALUE = 0;
  public static final byte NULL = 1;

  /** The message of a write that has lost a race for a row. */
  public static final String CONFLICT = "could not serialize access due to concurrent update";

  private static final int FIRST_ERROR = 2;
  private static final String TOO_MANY_COPIES = "a join gives too many copies of one row";

  /** An error's mark is its place here. Marks are stored, so add only at the end. */
  private static final String[][] ERRORS = {
    {SqlState.INTERNAL_ERROR, "a value could not be computed"},
    {SqlState.DIVISION_BY_ZERO, "division by zero"},
    {SqlState.NUMBER_OUT_OF_RANGE, "numeric value out of range"},
    {SqlState.INVALID_TEXT, "invalid input syntax"},
    {SqlState.INVALID_DATETIME, "invalid input syntax for a date or time"},
    {SqlState.DATETIME_OUT_OF_RANGE, "date or time out of range"},
    {SqlState.STRING_TOO_LONG, "value too long for its type"},
    {SqlState.INVALID_PARAMETER, "invalid argument to a function"},
    {
      SqlState.CARDINALITY_VIOLATION,
      "more than one row returned by a subquery used as an expression"
    },
    {SqlState.NOT_SUPPORTED, "a value is outside what is supported"},
    {SqlState.LIMIT_EXCEEDED, "a value is too large"},
    {SqlState.NUMBER_OUT_OF_RANGE, "smallint out of range"},
    {SqlState.NUMBER_OUT_OF_RANGE, "integer out of range"},
    {SqlState.NUMBER_OUT_OF_RANGE, "bigint out of range"},
    {SqlState.NUMBER_OUT_OF_RANGE, "numeric field overflow"},
    {SqlState.NUMBER_OUT_OF_RANGE, "value overflows numeric format"},
    {SqlState.NUMBER_OUT_OF_RANGE, "value out of range: overflow"},
    {SqlState.NUMBER_OUT_OF_RANGE, "value out of range: underflow"},
    {SqlState.DATETIME_OUT_OF_RANGE, "date out of range"},
    {SqlState.DATETIME_OUT_OF_RANGE, "timestamp out of range"},
    {SqlState.DATETIME_OUT_OF_RANGE, "interval out of range"},
    {SqlState.INVALID_ZONE_OFFSET, "time zone displacement out of range"},
    {SqlState.SUBSTRING_ERROR, "negative substring length not allowed"},
    {SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range"},
    {SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression"},
    {SqlState.INVALID_LOGARITHM, "cannot take logarithm of a negative number"},
    {SqlState.INVALID_LOGARITHM, "cannot take logarithm of zero"},
    {SqlState.INVALID_POWER, "cannot take square root of a negative number"},
    {SqlState.INVALID_POWER, "zero raised to a negative power is undefined"},
    {
      SqlState.INVALID_POWER,
      "a negative number raised to a non-integer power yields a complex result"
    },
    {SqlState.INVALID_CHARACTER, "invalid byte sequence for encoding \"UTF8\""},
    {SqlState.INVALID_ESCAPE, "invalid escape string"},
    {SqlState.INVALID_ESCAPE, "LIKE pattern must not end with escape character"},
    {SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence"},
    {SqlState.LIMIT_EXCEEDED, TOO_MANY_COPIES},
    {SqlState.SUSPENDED, "the view is being suspended, because its query has run away"},
    {SqlState.INVALID_BUCKETS, "invalid argument to width_bucket"},
    {SqlState.LIMIT_EXCEEDED, "a series is too long"},
    {SqlState.OUTDATED_PLAN, CONFLICT},
  };

  private static final byte HALTED = error(SqlState.SUSPENDED);

  private Marks() {}

  public static boolean isError(byte mark) {
    return mark >= FIRST_ERROR;
  }

  static boolean isKnown(byte mark) {
    return mark >= 0 && mark < FIRST_ERROR + ERRORS.length;
  }

  /** The mark for an error with this SQLSTATE. */
  public static byte error(String state) {
    for (int i = 0; i < ERRORS.length; i++) {
      if (ERRORS[i][0].equals(state)) {
        return (byte) (FIRST_ERROR + i);
      }
    }
    return FIRST_ERROR;
  }

  /** The mark for this error. It keeps the SQLSTATE, and the message if that is a fixed one. */
  public static byte error(SqlException error) {
    for (int i = 0; i < ERRORS.length; i++) {
      if (ERRORS[i][0].equals(error.state()) && ERRORS[i][1].equals(error.getMessage())) {
        return (byte) (FIRST_ERROR + i);
      }
    }
    return error(error.state());
  }

  public static byte tooManyCopies() {
    return error(new SqlException(SqlState.LIMIT_EXCEEDED, TOO_MANY_COPIES));
  }

  /** Stands in for all the changes of a view that has stopped. No value ever has this mark. */
  public static byte halted() {
    return HALTED;
  }

  public static SqlException exception(byte errorMark) {
    String[] error = ERRORS[errorMark - FIRST_ERROR];
    return new SqlException(error[0], error[1]);
  }

  static byte @Nullable [] slice(byte @Nullable [] marks, int from, int to) {
    for (int row = from; marks != null && row < to; row++) {
      if (marks[row] != VALUE) {
        return Arrays.copyOfRange(marks, from, to);
      }
    }
    return null;
  }

  static byte @Nullable [] gather(byte @Nullable [] marks, int[] rows, int from, int to) {
    if (marks == null) {
      return null;
    }
    byte[] picked = new byte[to - from];
    int any = VALUE;
    for (int i = from; i < to; i++) {
      picked[i - from] = marks[rows[i]];
      any |= marks[rows[i]];
    }
    // Otherwise one NULL in a batch would cost all that is made from it a byte for each cell.
    return any == VALUE ? null : picked;
  }
}
