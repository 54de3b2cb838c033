package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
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
    Matcher form = form(pattern);
    BigDecimal rounded = value.setScale(fraction(form).length(), RoundingMode.HALF_UP);
    return format(rounded, rounded.signum() < 0, form);
  }

  /** A float is rounded from its binary value, and gets no decimals that its type cannot hold. */
  public static String format(Type type, double value, String pattern) {
    Matcher form = form(pattern);
    BigDecimal exact = Floats.exact(value);
    int wholeDigits = exact.setScale(0, RoundingMode.HALF_EVEN).precision();
    int scale =
        Math.clamp((long) FloatText.trustedDigits(type) - wholeDigits, 0, fraction(form).length());
    return format(exact.setScale(scale, RoundingMode.HALF_EVEN), Math.copySign(1, value) < 0, form);
  }

  private static Matcher form(String pattern) {
    Matcher form = FORM.matcher(pattern);
    if (pattern.length() > Decimals.DECLARED_DIGITS_MAX || !form.matches()) {
      throw SqlException.notSupported("the pattern " + Errors.quote(pattern) + " of to_char");
    }
    return form;
  }

  private static String fraction(Matcher form) {
    return form.group("fraction") == null ? "" : form.group("fraction");
  }

  private static String format(BigDecimal rounded, boolean negative, Matcher form) {
    boolean bare = form.group("bare") != null;
    String whole = form.group("whole").replaceAll("[Gg]", ",");
    String fraction = fraction(form).substring(0, rounded.scale());
    String[] digits = rounded.abs().toPlainString().split("\\.", -1);
    String sign = negative ? "-" : bare ? "" : " ";
    String number;
    boolean overflows = digits[0].length() > whole.replace(",", "").length();
    boolean isCorrected = !Meaning.FORMAT_5.applies();
    if (overflows) {
      number =
          sign + (whole + (fraction(form).isEmpty() ? "" : "." + fraction)).replaceAll("[90]", "#");
    } else {
      String decimals = fraction.isEmpty() ? "" : decimals(digits[1], fraction, bare);
      // A lone zero is shown only where no digit follows the point.
      String units = units(digits[0].equals("0") && decimals.length() > 1 ? "" : digits[0], whole);
      if (isCorrected && digits[0].equals("0") && decimals.equals(".") && !whole.contains("0")) {
        // Such a zero stands at the point, after any commas.
        units = "0";
      }
      number = " ".repeat(bare ? 0 : whole.length() - units.length()) + sign + units + decimals;
    }
    // PostgreSQL leaves the pattern where a float's digits end, unless FM trims what they lack.
    String lacking = fraction(form).substring(fraction.length());
    boolean isTrimmed =
        bare && (!isCorrected || (!lacking.contains("0") && (overflows || !fraction.isEmpty())));
    boolean endsEarly = !lacking.isEmpty() && !isTrimmed;
    return form.group("before") + number + (endsEarly ? "" : form.group("after"));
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
