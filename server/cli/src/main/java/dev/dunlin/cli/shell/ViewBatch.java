package dev.dunlin.cli.shell;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Consecutive creations of views, which a node overlaps if it gets them as one text. */
final class ViewBatch {
  private static final Pattern CREATES =
      Pattern.compile("(?is)create\\s+materialized\\s+view\\b.*");

  /** The errors for which a node refuses a whole text before it runs any of it. */
  private static final Pattern UNPARSED = Pattern.compile("42...|22...|0A000|54001");

  private static final int CHARACTERS_MAX = 100_000;

  /** A statement may end in a comment. */
  private static final String SEPARATOR = "\n;";

  private final List<Script.Statement> statements = new ArrayList<>();
  private final StringBuilder text = new StringBuilder();

  /** Says whether the statement could join the others. */
  boolean add(Script.Statement statement) {
    if (!CREATES.matcher(statement.text()).matches()
        || text.length() + statement.text().length() > CHARACTERS_MAX) {
      return false;
    }
    statements.add(statement);
    text.append(statement.text()).append(SEPARATOR);
    return true;
  }

  List<Script.Statement> statements() {
    return statements;
  }

  ViewBatch first(int count) {
    ViewBatch some = new ViewBatch();
    statements.stream().limit(count).forEach(some::add);
    return some;
  }

  String text() {
    return text.toString();
  }

  /** Whether an error that came before any statement was done may belong to a later one. */
  static boolean mayBeOfAnyStatement(SQLException error) {
    return UNPARSED.matcher(String.valueOf(error.getSQLState())).matches();
  }

  /** The error of the statement that follows those which are done. */
  String describe(SQLException error, String file, int doneCount) {
    int place = Math.min(doneCount, statements.size() - 1);
    int before =
        statements.subList(0, place).stream()
            .mapToInt(done -> (int) done.text().codePoints().count() + SEPARATOR.length())
            .sum();
    return ErrorText.of(error, file, statements.get(place), before);
  }
}
