package dev.dunlin.sql;

import dev.dunlin.core.SqlException;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.Token;

/** Splits SQL text into statements and checks their syntax. Any thread may call. */
public final class Sql {
  private Sql() {}

  /**
   * The statements of a text, in order. Empty ones are left out, so the list may be empty.
   *
   * @throws SqlException if any statement has a syntax error, or the text is over a limit
   */
  public static List<ParsedStatement> parse(String text) {
    return LiteralRows.find(text).flatMap(Sql::parseShortened).orElseGet(() -> parseWhole(text));
  }

  private static Optional<List<ParsedStatement>> parseShortened(LiteralRows rows) {
    try {
      List<ParsedStatement> statements = parseWhole(rows.shortened());
      return statements.size() == 1 && statements.getFirst().insertsOneListedRow()
          ? Optional.of(List.of(new ParsedStatement(statements.getFirst(), rows)))
          : Optional.empty();
    } catch (SqlException _) {
      // Its position counts in the whole text.
      return Optional.empty();
    }
  }

  static List<ParsedStatement> parseWhole(String text) {
    List<Token> tokens = Tokens.of(text);
    List<ParsedStatement> statements = new ArrayList<>();
    int first = 0;
    for (int at = 0; at < tokens.size(); at++) {
      int type = tokens.get(at).getType();
      if (type == SqlLexer.SEMICOLON || type == Token.EOF) {
        if (at > first) {
          statements.add(new ParsedStatement(tokens.subList(first, at + 1)));
        }
        first = at + 1;
      }
    }
    return statements;
  }
}
