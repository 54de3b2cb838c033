package dev.dunlin.plan.connect;

import dev.dunlin.core.Field;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The names that the columns of a source's table have had. Its records may still use them. */
public final class FormerNames {
  /** A column keeps its place, even once it is dropped. */
  public record Entry(int column, String name) {}

  private FormerNames() {}

  public static List<Entry> of(Connector source) {
    return ColumnNotes.of(source, Option.FORMER_NAMES).stream()
        .map(note -> new Entry(note.column(), note.text()))
        .toList();
  }

  /** The option for a source whose records are said to use the columns' present names. */
  public static Map<Option, String> accepted(Connector source, Relation table) {
    Stream<ColumnNotes.Note> names =
        of(source).stream()
            .map(entry ->
                new ColumnNotes.Note(entry.column(), table.fields().get(entry.column()).name()));
    return Map.of(Option.ACCEPTED_NAMES, ColumnNotes.text(names));
  }

  /** Whether a column that has had another name had its present one when that was last said. */
  public static boolean isAccepted(Connector source, Relation table, int column) {
    return ColumnNotes.of(source, Option.ACCEPTED_NAMES)
        .contains(new ColumnNotes.Note(column, table.fields().get(column).name()));
  }

  /**
   * Whether a column that gets a dropped one's name may have had a field of its own, and so does
   * not stand for that one. A change of type adds a column of another type, which no record fills
   * until it has that name.
   */
  public static boolean displaces(
      Connector source, Relation.Table table, int column, String name, int dropped) {
    boolean isChangeOfType =
        column > dropped
            && column >= table.fields().size() - table.options().fills().size()
            && !table.fields().get(column).type().equals(table.fields().get(dropped).type())
            && !FedColumns.hadOtherField(source, column, name);
    return !isChangeOfType && of(source).stream().anyMatch(entry -> entry.column() == column);
  }

  /** The paths that a column had when it was dropped. */
  public static List<String> droppedPaths(Connector source, int column) {
    return ColumnNotes.of(source, Option.DROPPED_PATHS).stream()
        .filter(note -> note.column() == column)
        .map(ColumnNotes.Note::text)
        .toList();
  }

  /** A connector after the columns of {@code before} have become {@code newFields}. */
  public static Connector noted(Connector connector, Relation before, List<Field> newFields) {
    List<ColumnNotes.Note> names =
        IntStream.range(0, newFields.size())
            .filter(c -> !before.fields().get(c).name().equals(newFields.get(c).name()))
            .mapToObj(c -> new ColumnNotes.Note(c, before.fields().get(c).name()))
            .toList();
    return ColumnNotes.with(
        ColumnNotes.with(connector, before, Option.FORMER_NAMES, names.stream()),
        before,
        Option.DROPPED_PATHS,
        names.stream()
            .filter(name -> newFields.get(name.column()).isDropped())
            .flatMap(name -> pathsOf(connector, name)));
  }

  private static Stream<ColumnNotes.Note> pathsOf(Connector source, ColumnNotes.Note name) {
    return source.list(Option.PATHS).stream()
        .map(entry -> entry.split(":", 2))
        .filter(sides -> sides.length == 2 && sides[0].strip().equals(name.text()))
        .map(sides -> new ColumnNotes.Note(name.column(), sides[1].strip()));
  }
}
