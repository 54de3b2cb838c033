package dev.dunlin.sql.syntax;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.connect.Secrets;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Makes errors that point at a place in the SQL text. */
public final class Errors {
  public static final String INVALID_ROW_COUNT = "2201W";
  public static final String INVALID_OFFSET = "2201X";
  public static final String INVALID_ESCAPE = "22025";
  public static final String UNDEFINED_SCHEMA = "3F000";
  public static final String NAME_TOO_LONG = "42622";

  public static final String AMBIGUOUS_COLUMN = "42702";
  public static final String UNDEFINED_OBJECT = "42704";
  public static final String DUPLICATE_ALIAS = "42712";
  public static final String AMBIGUOUS_FUNCTION = "42725";
  public static final String GROUPING_ERROR = "42803";
  public static final String UNDEFINED_PARAMETER = "42P02";
  public static final String INVALID_COLUMN_REFERENCE = "42P10";
  public static final String INVALID_TABLE_DEFINITION = "42P16";
  public static final String WINDOWING_ERROR = "42P20";
  public static final String TOO_COMPLEX = "54001";

  private Errors() {}

  public static int position(Token token) {
    return token.getStartIndex() + 1;
  }

  public static int position(ParserRuleContext node) {
    return position(node.getStart());
  }

  public static SqlException at(ParserRuleContext node, String state, String message) {
    return at(node.getStart(), state, message);
  }

  public static SqlException at(Token token, String state, String message) {
    return new SqlException(state, message).at(position(token));
  }

  public static SqlException syntax(ParserRuleContext node, String message) {
    return at(node, SqlState.SYNTAX_ERROR, message);
  }

  public static SqlException unexpected(Token token) {
    return near(token, "syntax error");
  }

  static SqlException near(Token token, String problem) {
    if (token.getText().chars().anyMatch(letter -> "'\"$".indexOf(letter) >= 0)
        && Secrets.mayBeIn(token.getInputStream().getText(Interval.of(0, token.getStopIndex())))) {
      return at(token, SqlState.SYNTAX_ERROR, problem);
    }
    String place =
        token.getType() == Token.EOF ? "end of input" : "or near " + quote(token.getText());
    return at(token, SqlState.SYNTAX_ERROR, problem + " at " + place);
  }

  public static SqlException unsupported(ParserRuleContext node, String feature) {
    return SqlException.notSupported(feature).at(position(node));
  }

  /** Refuses a feature if its part of the syntax is there. */
  public static void refuse(@Nullable ParserRuleContext node, String feature) {
    if (node != null) {
      throw unsupported(node, feature);
    }
  }

  public static void refuse(@Nullable TerminalNode node, String feature) {
    if (node != null) {
      throw SqlException.notSupported(feature).at(position(node.getSymbol()));
    }
  }

  /** Runs a step whose errors have no place of their own. */
  public static <T> T located(ParserRuleContext node, Supplier<T> step) {
    try {
      return step.get();
    } catch (SqlException error) {
      throw error.at(position(node));
    }
  }

  public static String quote(String name) {
    return '"' + name + '"';
  }
}
