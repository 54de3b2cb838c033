package dev.dunlin.sql.syntax;

import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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

  private static final Set<Integer> ENDS_OF_ORDERS = Set.of(SqlLexer.FIRST, SqlLexer.LAST);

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
      } else if (next == SqlLexer.NULLS
          && !ENDS_OF_ORDERS.contains(tokens.get(at + 2).getType())
          && (is(tokens.get(at), "ignore") || is(tokens.get(at), "respect"))) {
        ((WritableToken) tokens.get(at))
            .setType(is(tokens.get(at), "ignore") ? SqlParser.IGNORE : SqlParser.RESPECT);
      } else if (is(tokens.get(at), "qualify")
          && startsCondition(tokens, at + 1)
          && isKeyword(tokens, at, "qualify")) {
        ((WritableToken) tokens.get(at)).setType(SqlParser.QUALIFY);
      }
    }
  }

  /** Whether a condition could start here, after a SELECT. */
  private static boolean startsCondition(List<Token> tokens, int at) {
    String word = Names.keyword(tokens.get(at));
    return (word.matches("\\(|NOT|CASE")
            || (word.matches("(?s)[\\w\"].*")
                && !Names.RESERVED.contains(word.toLowerCase(Locale.ROOT))
                && !word.matches("NULLS|ROWS|RANGE")))
        && !(word.equals("NOT")
            && Names.keyword(tokens.get(at + 1)).matches("IN|LIKE|ILIKE|BETWEEN"))
        && nearby(tokens, at, -1).anyMatch(place -> tokens.get(place).getType() == SqlLexer.SELECT);
  }

  /** The places of a statement's tokens in one direction. */
  private static IntStream nearby(List<Token> tokens, int from, int step) {
    return IntStream.iterate(
            from,
            at ->
                at >= 0 && at < tokens.size() - 1 && tokens.get(at).getType() != SqlLexer.SEMICOLON,
            at -> at + step)
        .limit(SEARCHED_TOKENS_MAX);
  }

  private static boolean isKeyword(List<Token> tokens, int at, String word) {
    return is(tokens.get(at), word)
        && !BEFORE_NAMES.matcher(Names.keyword(tokens.get(at - 1))).matches()
        && !qualifiesName(tokens, at, word, -1)
        && !qualifiesName(tokens, at, word, 1);
  }

  /** Whether the word is an alias, as the rest of its statement shows in one direction. */
  private static boolean qualifiesName(List<Token> tokens, int from, String word, int step) {
    return nearby(tokens, from, step)
        .anyMatch(at -> is(tokens.get(at), word) && tokens.get(at + 1).getText().equals("."));
  }

  private static boolean is(Token token, String word) {
    return token.getType() == SqlLexer.IDENTIFIER && token.getText().equalsIgnoreCase(word);
  }
}
