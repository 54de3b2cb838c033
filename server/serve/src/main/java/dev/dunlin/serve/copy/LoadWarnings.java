package dev.dunlin.serve.copy;

import dev.dunlin.core.SqlException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * What a load of CSV or text reads as PostgreSQL does, though the file's author may have meant
 * something else. Each cause is told once, with its first line.
 */
final class LoadWarnings {
  private static final String WARNING = "01000";

  enum Cause {
    EMPTY_ROW(
        "has only empty fields, and is loaded as a row",
        "Spreadsheets leave such lines. If they are not meant as rows, remove them."),
    SPACES(
        "has a space after each delimiter, which a text column keeps",
        "If the spaces are no part of the values, remove them."),
    ROUNDED(
        "has a value that is rounded to fit its column",
        "A wider type may keep all its digits. None keeps nanoseconds."),
    OFFSET_DROPPED(
        "has a time whose offset is dropped", "To convert such times, use a timestamptz column."),
    SHORT_YEAR(
        "has a year of two digits, which is read as one from 1970 to 2069",
        "Write any other year with four digits.");

    private final String fact;
    private final String advice;

    Cause(String fact, String advice) {
      this.fact = fact;
      this.advice = advice;
    }
  }

  private final Map<Cause, String> firstPlaces = new EnumMap<>(Cause.class);
  private long line;

  /** What is noted from now on is about this line. */
  void beginLine(long number) {
    line = number;
  }

  /** The same for a row with delimiters. */
  void beginRow(RawRow row, long rowLine) {
    beginLine(rowLine);
    boolean isEmpty = row.count() > 1 && row.length(0) == 0;
    boolean isSpaced = row.count() > 1;
    for (int field = 1; field < row.count() && (isEmpty || isSpaced); field++) {
      isEmpty &= row.length(field) == 0;
      isSpaced &= row.beginsWithSpace(field);
    }
    if (isEmpty || isSpaced) {
      firstPlaces.computeIfAbsent(isEmpty ? Cause.EMPTY_ROW : Cause.SPACES, _ -> "line " + line);
    }
  }

  boolean has(Cause cause) {
    return firstPlaces.containsKey(cause);
  }

  void note(Cause cause, String column) {
    firstPlaces.computeIfAbsent(cause, _ -> "line %d, %s,".formatted(line, column));
  }

  void addLater(LoadWarnings later) {
    later.firstPlaces.forEach(firstPlaces::putIfAbsent);
  }

  List<SqlException> all() {
    return firstPlaces.entrySet().stream()
        .map(each ->
            new SqlException(WARNING, each.getValue() + " " + each.getKey().fact)
                .withDetail("Later lines like it are not listed. " + each.getKey().advice))
        .toList();
  }
}
