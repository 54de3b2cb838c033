package dev.dunlin.sql.syntax;

import dev.dunlin.core.meter.Meter;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.WritableToken;
import org.antlr.v4.runtime.misc.Interval;

/** Cuts a text into tokens, and prepares them for the parser. */
public final class Tokens {
  private static final int TOKENS_PER_CHARGE = 1024;

  /** A token with its nodes in the tree, and what binding makes of them. */
  private static final long PARSING_BYTES = 300;

  private Tokens() {}

  /** The tokens of a text, ending with EOF. */
  public static List<Token> of(String text) {
    Limits.checkSize(text.length(), Limits.TEXT_CHARACTERS_MAX, "the SQL text", "characters");
    int zero = text.indexOf(0);
    if (zero >= 0) {
      throw Literals.invalidBytes().at(text.codePointCount(0, zero) + 1);
    }
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(text));
    lexer.removeErrorListeners();
    List<Token> tokens = new ArrayList<>();
    Token token;
    do {
      token = lexer.nextToken();
      checkWhole(token);
      tokens.add(token);
      if (tokens.size() % TOKENS_PER_CHARGE == 0) {
        Meter.current().charge(TOKENS_PER_CHARGE * PARSING_BYTES);
      }
      Limits.checkSize(tokens.size(), Limits.TOKENS_MAX, "the SQL text", "tokens");
    } while (token.getType() != Token.EOF);
    markQueries(tokens);
    ContextualKeywords.mark(tokens);
    return tokens;
  }

  /** The text from one token through another, as it was written. */
  public static String text(Token first, Token last) {
    return first.getInputStream().getText(Interval.of(first.getStartIndex(), last.getStopIndex()));
  }

  /** The n of a {@code $n}. */
  public static int parameterNumber(Token token) {
    String digits = token.getText().substring(1);
    int number = digits.length() > 9 ? 0 : Integer.parseInt(digits);
    if (number < 1 || number > Limits.PARAMETERS_MAX) {
      throw Errors.at(
          token, Errors.UNDEFINED_PARAMETER, "there is no parameter " + token.getText());
    }
    return number;
  }

  private static void checkWhole(Token token) {
    if (token.getType() == SqlLexer.JUNK_NUMBER) {
      throw Errors.near(token, "trailing junk after numeric literal");
    }
    if (token.getType() == SqlLexer.UNTERMINATED) {
      String what =
          switch (token.getText().charAt(0)) {
            case '"' -> "quoted identifier";
            case '$' -> "dollar-quoted string";
            case '/' -> "/* comment";
            default -> "quoted string";
          };
      throw Errors.near(token, "unterminated " + what);
    }
  }

  /**
   * Tells {@code ((SELECT 1) UNION ...)} from {@code ((SELECT 1) + 2)} in one pass. Left to the
   * parser, that takes a look through the whole inner query at every level.
   */
  private static void markQueries(List<Token> tokens) {
    Deque<Integer> open = new ArrayDeque<>();
    BitSet holdsQuery = new BitSet();
    for (int at = 0; at < tokens.size() - 1; at++) {
      int type = tokens.get(at).getType();
      int next = tokens.get(at + 1).getType();
      if (type == SqlLexer.SEMICOLON) {
        open.clear();
      } else if (type == SqlLexer.OPEN) {
        open.push(at);
        Limits.checkDepth(open.size(), Limits.PARENTHESES_DEPTH_MAX, "the statement");
        if (startsQuery(next)) {
          holdsQuery.set(at);
          ((WritableToken) tokens.get(at)).setType(SqlParser.QUERY_OPEN);
        }
      } else if (type == SqlLexer.SHUT && !open.isEmpty()) {
        int inner = open.pop();
        // Otherwise the parser would look ahead to the end of every parenthesis, at a cost of
        // kilobytes a token.
        if (tokens.get(at + 1).getText().equals(".")
            && tokens.get(inner).getType() == SqlLexer.OPEN) {
          ((WritableToken) tokens.get(inner)).setType(SqlParser.FIELD_OPEN);
        }
        if (holdsQuery.get(inner) && !open.isEmpty() && open.element() == inner - 1) {
          holdsQuery.set(inner - 1, continuesQuery(next) || next == SqlLexer.SHUT);
          if (continuesQuery(next)) {
            ((WritableToken) tokens.get(inner - 1)).setType(SqlParser.QUERY_OPEN);
          }
        }
      }
    }
  }

  private static boolean startsQuery(int type) {
    return switch (type) {
      case SqlLexer.SELECT, SqlLexer.VALUES, SqlLexer.TABLE, SqlLexer.WITH -> true;
      default -> false;
    };
  }

  private static boolean continuesQuery(int type) {
    return switch (type) {
      case SqlLexer.UNION, SqlLexer.EXCEPT, SqlLexer.INTERSECT -> true;
      case SqlLexer.ORDER, SqlLexer.LIMIT, SqlLexer.OFFSET, SqlLexer.FETCH -> true;
      default -> false;
    };
  }
}
