package dev.dunlin.plan.connect;

import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Relation;
import java.util.Collection;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The added columns that a source's records may have filled, and the names that those had then.
 * Such a column has a field of its own, so it was not added only to change another's type.
 */
public final class FedColumns {
  private FedColumns() {}

  /** The added columns that no record is known to have filled under their present names. */
  public static IntStream unnoted(Connector source, Relation.Table table) {
    var notes = ColumnNotes.of(source, Option.FED_COLUMNS);
    return IntStream.range(AddedColumns.firstWidth(table), table.fields().size())
        .filter(c -> !table.fields().get(c).isDropped() && !notes.contains(noteOf(table, c)));
  }

  /** The option with these columns too, or nothing if there are none. */
  public static Map<Option, String> with(
      Connector source, Relation.Table table, IntStream columns) {
    var more = columns.mapToObj(c -> noteOf(table, c)).toList();
    return more.isEmpty()
        ? Map.of()
        : Map.of(
            Option.FED_COLUMNS,
            ColumnNotes.text(
                Stream.concat(ColumnNotes.of(source, Option.FED_COLUMNS).stream(), more.stream())));
  }

  /** Before format 8 nothing was noted, so records may have filled any added column. */
  public static Connectors upgraded(Connectors connectors, Collection<Relation> relations) {
    return new Connectors(
        connectors.all().stream().map(each -> upgraded(each, relations)).toList(),
        connectors.lastId());
  }

  private static Connector upgraded(Connector connector, Collection<Relation> relations) {
    for (Relation relation : relations) {
      if (connector.kind() == Connector.Kind.SOURCE
          && relation instanceof Relation.Table table
          && table.name().equals(connector.relation())) {
        return connector.with(with(connector, table, unnoted(connector, table)));
      }
    }
    return connector;
  }

  static boolean hadOtherField(Connector source, int column, String name) {
    return ColumnNotes.of(source, Option.FED_COLUMNS).stream()
        .anyMatch(note -> note.column() == column && !note.text().equals(name));
  }

  private static ColumnNotes.Note noteOf(Relation.Table table, int column) {
    return new ColumnNotes.Note(column, table.fields().get(column).name());
  }
}
