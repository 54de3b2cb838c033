package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Reads the text form of NUMERIC. */
public final class DecimalText {
  /** The syntax of a finite number, which floats share. */
  static final Pattern NUMBER =
      Pattern.compile("[+-]?(?:\\d++(?:\\.\\d*+)?|\\.\\d++)(?:[eE][+-]?\\d++)?");

  static final Pattern NOT_FINITE = Pattern.compile("(?i)nan|[+-]?inf(?:inity)?");

  private static final int CHARACTERS_MAX = Decimals.WHOLE_DIGITS_MAX + Decimals.SCALE_MAX + 16;

  private DecimalText() {}

  public static Object parse(Type type, String input) {
    String text = Texts.trimSpace(input);
    if (type.heldAsLong()) {
      byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
      long unscaled = PlainText.decimal(type, bytes, 0, bytes.length);
      if (unscaled != PlainText.NOT_PLAIN) {
        return unscaled;
      }
    }
    if (!NUMBER.matcher(text).matches()) {
      throw NOT_FINITE.matcher(text).matches() ? notFinite() : Errors.invalidText(type, input);
    }
    return Decimals.cell(type, parseChecked(text));
  }

  public static SqlException notFinite() {
    return SqlException.notSupported("NaN or Infinity as a numeric value");
  }

  /** Reads text that is known to have the syntax of a number. */
  static BigDecimal parseChecked(String text) {
    // Reading digits takes quadratic time, so refuse what cannot fit before reading it.
    if (text.length() > CHARACTERS_MAX) {
      throw Errors.outOfRange(Type.NUMERIC);
    }
    BigDecimal value;
    try {
      value = new BigDecimal(text);
    } catch (NumberFormatException _) {
      throw Errors.outOfRange(Type.NUMERIC);
    }
    if (value.scale() > Decimals.SCALE_MAX) {
      throw Errors.outOfRange(Type.NUMERIC);
    }
    return Decimals.bounded(value);
  }
}
