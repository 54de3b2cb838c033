package dev.dunlin.serve.copy;

import dev.dunlin.core.Type;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Types;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * How a file writes dates and numbers. Nothing is guessed: a value that does not fit the notation
 * which was named is an error.
 */
public record Notation(DateOrder dateOrder, boolean hasDecimalComma) {
  static final Notation SQL = new Notation(DateOrder.YMD, false);

  private static final Pattern YEAR_LAST =
      Pattern.compile("^\\s*(\\d\\d?)([-./])(\\d\\d?)\\2(\\d{4})(?!\\d)");

  /** Points may group the thousands. Any other point would be a decimal one, from another file. */
  private static final Pattern WITH_COMMA =
      Pattern.compile("\\s*[+-]?(\\d*|[1-9]\\d{0,2}(\\.\\d{3}){1,30})(,\\d*)?([eE][+-]?\\d+)?\\s*");

  /** A date that begins with its year is read under all three. */
  public enum DateOrder {
    YMD,
    DMY,
    MDY
  }

  /** From the options DATE_ORDER and DECIMAL. */
  static Notation of(String dateOrder, String decimal) {
    if (!dateOrder.matches("(?i)ymd|dmy|mdy") || !decimal.matches("[.,]")) {
      throw Errors.invalidParameter("DATE_ORDER is ymd, dmy or mdy, and DECIMAL is '.' or ','");
    }
    return new Notation(DateOrder.valueOf(dateOrder.toUpperCase(Locale.ROOT)), decimal.equals(","));
  }

  /** Whether a text that SQL reads may have another value here. */
  boolean differsFromSql(Type type) {
    return hasDecimalComma && (Types.isExact(type) || Floats.isFloat(type));
  }

  String toSql(Type type, String text) {
    if (differsFromSql(type)) {
      if (!WITH_COMMA.matcher(text).matches()) {
        throw Errors.invalidText(type, text);
      }
      return text.replace(".", "").replace(',', '.');
    }
    return dateOrder != DateOrder.YMD && TimeBounds.isTime(type)
        ? YEAR_LAST.matcher(text).replaceFirst(dateOrder == DateOrder.DMY ? "$4-$3-$1" : "$4-$1-$3")
        : text;
  }
}
