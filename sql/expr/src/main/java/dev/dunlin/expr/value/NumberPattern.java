package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code to_char} of a number: digits, a point and commas, with plain signs around them. */
public final class NumberPattern {
  private static final Pattern FORM =
      Pattern.compile(
          "(?<bare>FM|fm)?(?<before>[$#( ]*+)(?<whole>[90][90,Gg]*+)(?:[.Dd](?<fraction>[90]++))?(?<after>[%) ]*+)");

  private NumberPattern() {}

  public static String format(BigDecimal value, String pattern) {
    Matcher form = FORM.matcher(pattern);
    if (pattern.length() > Decimals.DECLARED_DIGITS_MAX || !form.matches()) {
      throw SqlException.notSupported("the pattern " + Errors.quote(pattern) + " of to_char");
    }
    boolean bare = form.group("bare") != null;
    String whole = form.group("whole").replaceAll("[Gg]", ",");
    String fraction = form.group("fraction") == null ? "" : form.group("fraction");
    BigDecimal rounded = value.setScale(fraction.length(), RoundingMode.HALF_UP);
    String[] digits = rounded.abs().toPlainString().split("\\.", -1);
    String sign = rounded.signum() < 0 ? "-" : bare ? "" : " ";
    String number;
    if (digits[0].length() > whole.replace(",", "").length()) {
      number = sign + (whole + (fraction.isEmpty() ? "" : "." + fraction)).replaceAll("[90]", "#");
    } else {
      String decimals = fraction.isEmpty() ? "" : decimals(digits[1], fraction, bare);
      // A lone zero is shown only where no digit follows the point.
      String units = units(digits[0].equals("0") && decimals.length() > 1 ? "" : digits[0], whole);
      number = " ".repeat(bare ? 0 : whole.length() - units.length()) + sign + units + decimals;
    }
    return form.group("before") + number + form.group("after");
  }

  /** The digits with their commas, and with zeros from the pattern's first 0 on. */
  private static String units(String digits, String whole) {
    StringBuilder reversed = new StringBuilder();
    int firstZero = whole.indexOf('0') < 0 ? whole.length() : whole.indexOf('0');
    int left = digits.length();
    for (int at = whole.length() - 1; left > 0 || at >= firstZero; at--) {
      reversed.append(whole.charAt(at) == ',' ? ',' : left > 0 ? digits.charAt(--left) : '0');
    }
    return reversed.reverse().toString();
  }

  private static String decimals(String digits, String fraction, boolean bare) {
    int length = digits.length();
    while (bare && length > fraction.lastIndexOf('0') + 1 && digits.charAt(length - 1) == '0') {
      length--;
    }
    return "." + digits.substring(0, length);
  }
}
