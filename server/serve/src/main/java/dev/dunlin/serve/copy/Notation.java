package dev.dunlin.serve.copy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.ExactValues;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Types;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a file writes dates and numbers, alone or in arrays. A value that does not fit the notation
 * which was named is an error.
 */
public record Notation(DateOrder dateOrder, Decimal decimal) {
  static final Notation SQL = new Notation(DateOrder.YMD, Decimal.UNNAMED);

  /** As in PostgreSQL, a year of two digits is one from 1970 to 2069. */
  private static final int SHORT_YEAR_PIVOT = 70;

  private static final Pattern YEAR_LAST =
      Pattern.compile("\\s*(\\d\\d?)([-/]|\\. ?)(\\d\\d?)\\2(\\d{4}|\\d\\d)(?!\\d)");
  private static final Pattern WITH_DECIMALS =
      Pattern.compile("\\s*+[+-]?\\d++\\.(?!\\d{3}$)\\d++\\s*+");
  private static final Pattern LIKE_NUMBER =
      Pattern.compile("\\s*+[+-]?\\d++[.,'’\\h][\\d.,'’\\h]++");

  /** A date that begins with its year of four digits is read under all three. */
  public enum DateOrder {
    YMD,
    DMY,
    MDY
  }

  /**
   * Once one mark is named as the decimal one, the other may group the thousands, as may spaces and
   * apostrophes. In any other place it would be the decimal mark of another file.
   */
  public enum Decimal {
    UNNAMED('.', ','),
    POINT('.', ','),
    COMMA(',', '.');

    private final Pattern number;

    Decimal(char mark, char other) {
      number =
          Pattern.compile(
              "\\s*[+-]?(\\d*|[1-9]\\d{0,2}(?<gap>[%c'’\\h])\\d{3}(\\k<gap>\\d{3}){0,29})([%c]\\d*)?([eE][+-]?\\d+)?\\s*"
                  .formatted(other, mark));
    }
  }

  /** From the options DATE_ORDER and DECIMAL, which is empty if it was not given. */
  static Notation of(String dateOrder, String decimal) {
    if (!dateOrder.matches("(?i)ymd|dmy|mdy") || !decimal.matches("[.,]?")) {
      throw Errors.invalidParameter("DATE_ORDER is ymd, dmy or mdy, and DECIMAL is '.' or ','");
    }
    return new Notation(
        DateOrder.valueOf(dateOrder.toUpperCase(Locale.ROOT)),
        decimal.isEmpty() ? Decimal.UNNAMED : decimal.equals(",") ? Decimal.COMMA : Decimal.POINT);
  }

  /** Whether a text that SQL reads may have another value here. */
  boolean differsFromSql(Type type) {
    return decimal == Decimal.COMMA && isNumber(type);
  }

  String toSql(Type type, String text) {
    if (!isNamedFor(type.element())) {
      return text;
    }
    if (type.isArray()) {
      List<@Nullable String> elements = ArrayText.parse(text);
      elements.replaceAll(element -> element == null ? null : toSql(type.element(), element));
      return ArrayText.format(elements);
    }
    return isNumber(type) ? number(type, text) : date(text);
  }

  boolean hasShortYear(Type type, String text) {
    return dateOrder != DateOrder.YMD
        && TimeBounds.isTime(type.element())
        && ExactValues.valuesIn(type, text).stream()
            .map(YEAR_LAST::matcher)
            .anyMatch(date -> date.lookingAt() && date.group(4).length() == 2);
  }

  /**
   * Has a value's error quote the file and not {@code sql}, and name the option that it may need.
   */
  SqlException explain(SqlException error, Type type, String written, String sql) {
    String detail = error.detail();
    if (TimeBounds.isTime(type) && YEAR_LAST.matcher(written).lookingAt()) {
      detail =
          dateOrder == DateOrder.YMD
              ? "For a file whose dates end with the year, give the option DATE_ORDER dmy or mdy. For CSV over HTTP, that is ?date_order=dmy."
              : "It was read under DATE_ORDER %s."
                  .formatted(dateOrder.name().toLowerCase(Locale.ROOT));
    } else if (Types.isExact(type)
        && type.kind() != Type.Kind.NUMERIC
        && WITH_DECIMALS.matcher(sql).matches()) {
      detail = "An integer has no decimals. Write it without them, or use a numeric column.";
    } else if (detail.isEmpty()
        && isNumber(type)
        && error.state().equals(SqlState.INVALID_TEXT)
        && LIKE_NUMBER.matcher(written).matches()) {
      detail =
          "The option DECIMAL ',' reads 1.234,5 and 1 234,5, and DECIMAL '.' reads 1,234.5 and 1 234.5. For CSV over HTTP, that is ?decimal=%2C.";
    }
    return new SqlException(
            error.state(), error.getMessage().replace('"' + sql + '"', '"' + written + '"'))
        .withDetail(detail);
  }

  private boolean isNamedFor(Type type) {
    return isNumber(type)
        ? decimal != Decimal.UNNAMED
        : dateOrder != DateOrder.YMD && TimeBounds.isTime(type);
  }

  private static boolean isNumber(Type type) {
    return Types.isExact(type) || Floats.isFloat(type);
  }

  private String number(Type type, String text) {
    Matcher number = decimal.number.matcher(text);
    if (number.matches()) {
      String gap = number.group("gap");
      return (gap == null ? text : text.replace(gap, "")).replace(',', '.');
    }
    if (decimal == Decimal.COMMA && text.contains(".")) {
      throw Errors.invalidText(type, text);
    }
    return text;
  }

  private String date(String text) {
    Matcher date = YEAR_LAST.matcher(text);
    if (!date.lookingAt()) {
      return text;
    }
    String year = date.group(4);
    String century =
        year.length() > 2 ? "" : Integer.parseInt(year) < SHORT_YEAR_PIVOT ? "20" : "19";
    return century + date.replaceFirst(dateOrder == DateOrder.DMY ? "$4-$3-$1" : "$4-$1-$3");
  }
}
