package dev.dunlin.plan.connect;

import dev.dunlin.core.Field;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.stream.IntStream;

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

  /** A connector after the columns of {@code before} have become {@code newFields}. */
  public static Connector noted(Connector connector, Relation before, List<Field> newFields) {
    return ColumnNotes.with(
        connector,
        before,
        Option.FORMER_NAMES,
        IntStream.range(0, newFields.size())
            .filter(c -> !before.fields().get(c).name().equals(newFields.get(c).name()))
            .mapToObj(c -> new ColumnNotes.Note(c, before.fields().get(c).name())));
  }
}
