package dev.dunlin.sql.syntax;

import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.WritableToken;

/**
 * Finds the keywords of other systems that are plain names to PostgreSQL. Each counts only where it
 * could hardly be a name, so a table, a column or an alias may still have it for one.
 */
final class ContextualKeywords {
  private static final Set<Integer> STARTS_OF_JOINS =
      Set.of(SqlLexer.JOIN, SqlLexer.INNER, SqlLexer.LEFT, SqlLexer.RIGHT, SqlLexer.FULL);

  /** A name or a value must follow these. */
  private static final Pattern BEFORE_NAMES =
      Pattern.compile(
          "[-.,(\\[+*/%^<>=!~|&#@?:]+|AS|FROM|JOIN|ONLY|ON|USING|AND|OR|NOT|LIKE|ILIKE|SELECT|DISTINCT|ALL"
              + "|WHERE|BY|HAVING|CASE|WHEN|THEN|ELSE|BETWEEN|WITH|TABLE|RETURNING");

  private static final int SEARCHED_TOKENS_MAX = 2000;

  private ContextualKeywords() {}

  static void mark(List<Token> tokens) {
    boolean hasAsOf = false;
    for (int at = 1; at < tokens.size() - 1; at++) {
      int next = tokens.get(at + 1).getType();
      if (STARTS_OF_JOINS.contains(next) && isKeyword(tokens, at, "asof")) {
        ((WritableToken) tokens.get(at)).setType(SqlParser.ASOF);
        hasAsOf = true;
      } else if (hasAsOf && next == SqlLexer.OPEN && isKeyword(tokens, at, "match_condition")) {
        ((WritableToken) tokens.get(at)).setType(SqlParser.MATCH_CONDITION);
      }
    }
  }

  private static boolean isKeyword(List<Token> tokens, int at, String word) {
    return is(tokens.get(at), word)
        && !BEFORE_NAMES.matcher(Names.keyword(tokens.get(at - 1))).matches()
        && !qualifiesName(tokens, at, word, -1)
        && !qualifiesName(tokens, at, word, 1);
  }

  /** Whether the word is an alias, as the rest of its statement shows in one direction. */
  private static boolean qualifiesName(List<Token> tokens, int from, String word, int step) {
    for (int at = from;
        at >= 0
            && at < tokens.size() - 1
            && Math.abs(at - from) < SEARCHED_TOKENS_MAX
            && tokens.get(at).getType() != SqlLexer.SEMICOLON;
        at += step) {
      if (is(tokens.get(at), word) && tokens.get(at + 1).getText().equals(".")) {
        return true;
      }
    }
    return false;
  }

  private static boolean is(Token token, String word) {
    return token.getType() == SqlLexer.IDENTIFIER && token.getText().equalsIgnoreCase(word);
  }
}
