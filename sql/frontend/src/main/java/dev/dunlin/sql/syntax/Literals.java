package dev.dunlin.sql.syntax;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.OptionValueContext;
import dev.dunlin.sql.grammar.SqlParser.StringContext;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;

/** The values of numbers and quoted strings. */
public final class Literals {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "''|\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})"
              + "|(?<unicode>(?:u\\p{XDigit}{4}\\\\(?=u[dD][c-fC-F]))?u\\p{XDigit}{4}"
              + "|U\\p{XDigit}{8})|(?<other>.))",
          Pattern.DOTALL);

  private Literals() {}

  /** A number, of the narrowest of INTEGER, BIGINT and NUMERIC that holds it as it is written. */
  public static Expr.Literal number(Token token, boolean negative) {
    String text = negative ? "-" + token.getText() : token.getText();
    boolean whole = token.getType() == SqlLexer.INTEGER;
    if (whole && text.length() <= Type.LONG_DIGITS_MAX) {
      return integer(Long.parseLong(text));
    }
    BigDecimal value;
    try {
      value = (BigDecimal) TextFormat.parse(Type.NUMERIC, text);
    } catch (SqlException error) {
      throw error.at(Errors.position(token));
    }
    if (whole && value.toBigInteger().bitLength() < Long.SIZE) {
      return integer(value.longValueExact());
    }
    Type exact = Type.numeric(Math.max(value.precision(), value.scale()), value.scale());
    return exact.heldAsLong() && value.scale() >= 0
        ? new Expr.Literal(exact, value.unscaledValue().longValueExact())
        : new Expr.Literal(Type.NUMERIC, value);
  }

  public static Expr.Literal bigint(long value) {
    return new Expr.Literal(Type.BIGINT, value);
  }

  /** The value of a run of digits, or Long.MAX_VALUE if it is larger. */
  public static long count(TerminalNode digits) {
    String text = digits.getText();
    return text.length() > Type.LONG_DIGITS_MAX ? Long.MAX_VALUE : Long.parseLong(text);
  }

  public static String string(StringContext node) {
    String text = node.getStart().getText();
    return switch (node.getStart().getType()) {
      case SqlLexer.STRING -> text.substring(1, text.length() - 1).replace("''", "'");
      case SqlLexer.ESCAPED_STRING ->
          Errors.located(node, () -> unescape(text.substring(2, text.length() - 1)));
      case SqlLexer.DOLLAR_STRING -> {
        int delimiter = text.indexOf('$', 1) + 1;
        yield text.substring(delimiter, text.length() - delimiter);
      }
      default -> throw Errors.unsupported(node, "a bit string, or quotes after N or U&");
    };
  }

  /** The value of an option or a setting, as text. */
  public static String option(OptionValueContext value) {
    if (value.string() != null) {
      return string(value.string());
    }
    return value.label() != null ? Names.of(value.label()) : value.getText();
  }

  static SqlException invalidBytes() {
    return new SqlException(
        SqlState.INVALID_CHARACTER, "invalid byte sequence for encoding \"UTF8\"");
  }

  private static Expr.Literal integer(long value) {
    return new Expr.Literal(value == (int) value ? Type.INTEGER : Type.BIGINT, value);
  }

  /** Octal and hexadecimal escapes give bytes, several of which may make one character. */
  private static String unescape(String text) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher escape = ESCAPE.matcher(text);
    int done = 0;
    while (escape.find()) {
      bytes.writeBytes(text.substring(done, escape.start()).getBytes(StandardCharsets.UTF_8));
      done = escape.end();
      if (escape.group("octal") != null) {
        bytes.write(Integer.parseInt(escape.group("octal"), 8));
      } else if (escape.group("hex") != null) {
        bytes.write(Integer.parseInt(escape.group("hex"), 16));
      } else {
        bytes.writeBytes(character(escape).getBytes(StandardCharsets.UTF_8));
      }
    }
    bytes.writeBytes(text.substring(done).getBytes(StandardCharsets.UTF_8));
    try {
      String value =
          StandardCharsets.UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(bytes.toByteArray()))
              .toString();
      if (value.indexOf(0) >= 0) {
        throw invalidBytes();
      }
      return value;
    } catch (CharacterCodingException malformed) {
      throw invalidBytes();
    }
  }

  private static String character(Matcher escape) {
    String unicode = escape.group("unicode");
    if (unicode != null) {
      StringBuilder character = new StringBuilder();
      for (String part : unicode.split("\\\\", -1)) {
        int code = Integer.parseUnsignedInt(part.substring(1), 16);
        character.appendCodePoint(
            Character.isValidCodePoint(code) ? code : Character.MIN_SURROGATE);
      }
      if (!StandardCharsets.UTF_8.newEncoder().canEncode(character)) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
      }
      return character.toString();
    }
    String other = escape.group("other");
    return switch (other == null ? "'" : other) {
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "u", "U" -> throw new SqlException(Errors.INVALID_ESCAPE, "invalid Unicode escape");
      case String itself -> itself;
    };
  }

  /** A text as a literal that means the same under any {@code standard_conforming_strings}. */
  public static String quote(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }
}
