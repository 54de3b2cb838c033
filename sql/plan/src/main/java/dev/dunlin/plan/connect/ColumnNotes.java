package dev.dunlin.plan.connect;

import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An option in which a source remembers what migrations have changed in its table's columns. */
final class ColumnNotes {
  record Note(int column, String text) {}

  private ColumnNotes() {}

  static List<Note> of(Connector source, Option option) {
    return source.option(option).stream()
        .flatMap(text -> Stream.of(text.split(Connector.TABLE_SEPARATOR, -1)))
        .map(entry -> entry.split(":", 2))
        .map(sides -> new Note(Integer.parseInt(sides[0]), sides[1]))
        .toList();
  }

  /** Only a source of that table takes them. */
  static Connector with(Connector connector, Relation table, Option option, Stream<Note> more) {
    if (connector.kind() != Connector.Kind.SOURCE || !connector.relation().equals(table.name())) {
      return connector;
    }
    String all = text(Stream.concat(of(connector, option).stream(), more));
    return all.isEmpty() ? connector : connector.with(Map.of(option, all));
  }

  static String text(Stream<Note> notes) {
    return notes
        .distinct()
        .map(note -> note.column() + ":" + note.text())
        .collect(Collectors.joining(Connector.TABLE_SEPARATOR));
  }
}
