package dev.dunlin.cli.shell;

import java.sql.SQLException;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** An error as the shell shows it: its SQLSTATE, and a caret under its place in the statement. */
final class ErrorText {
  /** How much of a long line is shown on each side of the place. */
  private static final int CONTEXT_CHARACTERS = 50;

  private ErrorText() {}

  /**
   * @param file where the statement is from, or empty
   * @param prefixLength how many characters were sent ahead of the statement's text
   */
  static String of(SQLException error, String file, Script.Statement statement, int prefixLength) {
    ServerErrorMessage server =
        error instanceof PSQLException known ? known.getServerErrorMessage() : null;
    StringJoiner lines = new StringJoiner(System.lineSeparator());
    String message = server == null ? error.getMessage() : server.getMessage();
    lines.add("ERROR:  " + error.getSQLState() + ": " + message);
    int line = statement.line();
    if (server != null) {
      String text = statement.text();
      if (server.getPosition() > 0) {
        int before =
            Math.clamp(
                server.getPosition() - 1L - prefixLength, 0, text.codePointCount(0, text.length()));
        int place = text.offsetByCodePoints(0, before);
        int linesBefore = (int) text.chars().limit(place).filter(c -> c == '\n').count();
        line += linesBefore;
        point(lines, "LINE " + (file.isEmpty() ? 1 + linesBefore : line) + ": ", text, place);
      }
      addIfAny(lines, "DETAIL", server.getDetail());
      addIfAny(lines, "HINT", server.getHint());
      addIfAny(lines, "CONTEXT", server.getWhere());
    }
    return (file.isEmpty() ? "" : file + ":" + line + ": ") + lines;
  }

  private static void point(StringJoiner lines, String label, String text, int place) {
    int start = text.lastIndexOf('\n', place - 1) + 1;
    int newline = text.indexOf('\n', place);
    int end = newline < 0 ? text.length() : newline;
    int from = Math.max(start, place - CONTEXT_CHARACTERS);
    int to = Math.min(end, place + CONTEXT_CHARACTERS);
    String left = (label + (from > start ? "..." : "") + text.substring(from, place));
    lines.add((left + text.substring(place, to) + (to < end ? "..." : "")).replace('\t', ' '));
    lines.add(" ".repeat(Table.width(left.replace('\t', ' '))) + "^");
  }

  private static void addIfAny(StringJoiner lines, String label, @Nullable String text) {
    if (text != null) {
      lines.add(label + ":  " + text);
    }
  }
}
