package dev.dunlin.sql.syntax;

import dev.dunlin.core.SqlException;
import dev.dunlin.sql.grammar.SqlLexer;
import java.util.List;
import java.util.StringJoiner;
import org.antlr.v4.runtime.Token;

/** Names the rare parts of PostgreSQL's syntax that the grammar lacks, where the parser stops. */
final class UnsupportedPhrases {
  private static final int TOKENS_BEFORE = 5;

  /** {@code ending} is a regular expression for the tokens up to the one that did not fit. */
  private record Phrase(String ending, String feature, String instead) {
    Phrase(String ending, String feature) {
      this(ending, feature, "");
    }
  }

  private static final List<Phrase> PHRASES =
      List.of(
          new Phrase("BETWEEN ASYMMETRIC \\S+", "BETWEEN ASYMMETRIC"),
          new Phrase(
              "\\[ \\[|\\[ :|: ]", "an array of several dimensions, or a slice with an open end,"),
          new Phrase("\\) \\. \\*|\\$\\d+ \\.", "a field of a row"),
          new Phrase("SUBSTRING \\( .*SIMILAR \\S+", "substring with a SIMILAR pattern"),
          new Phrase("' (\\w+ TO )?SECOND \\(", "a precision after an interval's units"),
          new Phrase("ROWS FROM", "ROWS FROM"),
          new Phrase("\\) (AS )?\\w+ \\( \\w+ \\w+", "a column definition list in FROM"),
          new Phrase("FROM ONLY \\(|TABLE ONLY", "this use of ONLY"),
          new Phrase("UESCAPE '", "UESCAPE"),
          new Phrase("VARIADIC \\S+", "VARIADIC"),
          new Phrase(
              "OPERATOR( \\( PG_CATALOG)?|PG_CATALOG \\. \\S+ \\) (ANY|SOME|ALL)",
              "OPERATOR() in this place"),
          new Phrase("COLLATION FOR \\(", "COLLATION FOR"),
          new Phrase("NATIONAL CHAR(ACTER)? \\S+", "type national character"),
          new Phrase("REVOKE GRANT( OPTION)?", "GRANT OPTION"),
          new Phrase("TRUNCATE .*(RESTART|CONTINUE)", "RESTART IDENTITY or CONTINUE IDENTITY"),
          new Phrase(
              "MATCH_RECOGNIZE \\(.*",
              "MATCH_RECOGNIZE",
              "Count the rows before in a frame: count(*) FILTER (WHERE ...) OVER (... ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING)."),
          new Phrase("FOR READ", "FOR READ ONLY"),
          new Phrase(
              "SYSTEM_TIME",
              "FOR SYSTEM_TIME AS OF",
              "Keep each version of a row with its start, and write ASOF JOIN r ON r.key = p.key AND r.since <= p.at."),
          new Phrase("\\) REPEATABLE", "TABLESAMPLE"),
          new Phrase("XML\\w+ \\( .*", "XML"),
          new Phrase("\\) (SEARCH|CYCLE)", "WITH RECURSIVE"));

  private UnsupportedPhrases() {}

  /** The error for a token that does not fit: a feature's refusal, or else a syntax error. */
  static SqlException errorAt(List<Token> tokens, Token stop) {
    int found = tokens.indexOf(stop);
    // In a join, the parser stops one word before the one that tells.
    int at =
        found >= 0
                && stop.getType() == SqlLexer.FOR
                && word(tokens.get(found + 1)).equals("SYSTEM_TIME")
            ? found + 1
            : found;
    StringJoiner words = new StringJoiner(" ", " ", "");
    tokens
        .subList(Math.max(0, at - TOKENS_BEFORE), at + 1)
        .forEach(token -> words.add(word(token)));
    if (at > 0
        && stop.getType() == SqlLexer.STRING
        && tokens.get(at - 1).getType() == SqlLexer.STRING
        && tokens.get(at - 1).getLine() < stop.getLine()) {
      return SqlException.notSupported("a string continued on another line")
          .at(Errors.position(stop));
    }
    String text = words.toString();
    return PHRASES.stream()
        .filter(phrase -> text.matches("(?s).* (" + phrase.ending() + ")"))
        .findFirst()
        .map(phrase ->
            SqlException.notSupported(phrase.feature())
                .withDetail(phrase.instead())
                .at(Errors.position(stop)))
        .orElseGet(() -> Errors.unexpected(stop));
  }

  /** Every string, and any other long token, is one quote mark. */
  private static String word(Token token) {
    boolean isLong = token.getStopIndex() - token.getStartIndex() > Limits.NAME_BYTES_MAX;
    return token.getType() == SqlLexer.STRING || isLong ? "'" : Names.keyword(token);
  }
}
