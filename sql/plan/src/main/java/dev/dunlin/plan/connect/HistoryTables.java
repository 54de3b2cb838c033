package dev.dunlin.plan.connect;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RetentionZone;
import dev.dunlin.plan.Violations;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The two tables of a <em>history sink</em>, which keeps a view's changes in this cluster. */
public final class HistoryTables {
  /** Follows the history's name in that of its state table. So both are in one schema. */
  public static final String STATE_SUFFIX = "_state";

  private HistoryTables() {}

  /** A row for each change. Its rows are JSON, so it outlasts any replace of the view. */
  public static Relation.Table history(String name) {
    return ConnectorTables.table(
        name,
        2,
        new Field("version", Type.BIGINT, false),
        new Field("number", Type.BIGINT, false),
        new Field("at", Type.TIMESTAMPTZ, false),
        new Field("late", Type.BOOLEAN, false),
        new Field("query_version", Type.INTEGER, false),
        new Field("cause", Type.TEXT, false),
        new Field("op", Type.TEXT, false),
        new Field("key", Type.JSON, true),
        new Field("old_row", Type.JSON, true),
        new Field("new_row", Type.JSON, true));
  }

  /** The view's rows after the last change in the history, and the sink's position. */
  public static Relation.Table state(String history) {
    return ConnectorTables.table(
        history + STATE_SUFFIX,
        1,
        new Field("id", Type.TEXT, false),
        new Field("key", Type.JSON, true),
        new Field("last_row", Type.JSON, true),
        new Field("copies", Type.BIGINT, true),
        new Field("seen_version", Type.BIGINT, true),
        new Field("seen_copies", Type.BIGINT, true));
  }

  /** The tables to create with a new sink. It goes on in those that an earlier one has left. */
  public static List<Relation.Table> missing(Connector sink, Catalog catalog) {
    String name = sink.option(Option.INTO).orElse(null);
    if (name == null || catalog.find(name).isPresent()) {
      return List.of();
    }
    Relation.Table history = history(name);
    return List.of(
        sink.option(Option.RETENTION)
            .map(micros ->
                new Alteration.SetRetention(
                        Optional.of("at"),
                        OptionalLong.of(Long.parseLong(micros)),
                        RetentionZone.UTC)
                    .applyTo(history))
            .orElse(history),
        state(name));
  }

  /** Throws an error for the client unless a new sink can record this view under its names. */
  static void checkNew(Connector sink, Relation view, Catalog catalog) {
    if (view.kind() != Relation.Kind.MATERIALIZED_VIEW) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "\"%s\" is not a materialized view".formatted(view.name()))
          .withDetail("Create one that selects from it, and keep the history of that.");
    }
    String name = sink.option(Option.INTO).orElseThrow();
    sink.filledTables().forEach(table -> ConnectorTables.checkHasNoFeeder(table, catalog));
    Relation found = catalog.find(name).orElse(null);
    if (found == null) {
      if (catalog.find(name + STATE_SUFFIX).isPresent()) {
        throw Violations.exists(name + STATE_SUFFIX);
      }
    } else if (!areIntact(name, catalog)) {
      throw Violations.exists(name)
          .withDetail(
              "A sink goes on only in a history and its state table as an earlier sink left them.");
    } else if (sink.option(Option.RETENTION).isPresent()
        && !sink.option(Option.RETENTION)
            .equals(
                ((Relation.Table) found)
                    .options()
                    .retention()
                    .map(kept -> Long.toString(kept.micros())))) {
      throw Option.RETENTION.invalid("The table exists with another. Use ALTER TABLE to set it.");
    }
  }

  /** Throws an error for the client if a definition has changed the columns that a sink writes. */
  public static void checkAllIntact(Catalog catalog) {
    for (Connector sink : catalog.connectors().all()) {
      sink.option(Option.INTO)
          .filter(name -> !areIntact(name, catalog))
          .ifPresent(name -> {
            throw new SqlException(
                SqlState.DEPENDENTS_EXIST,
                "cannot alter the tables of history %s because %s needs them as they are"
                    .formatted(name, sink));
          });
    }
  }

  public static boolean isHistory(Relation table, Catalog catalog) {
    return catalog.connectors().all().stream()
        .anyMatch(sink -> sink.option(Option.INTO).equals(Optional.of(table.name())));
  }

  private static boolean areIntact(String name, Catalog catalog) {
    return List.of(history(name), state(name)).stream()
        .allMatch(wanted ->
            catalog.find(wanted.name()).orElse(null) instanceof Relation.Table table
                && table.fields().equals(wanted.fields())
                && table.primaryKey().equals(wanted.primaryKey())
                && table.options().revision().isEmpty()
                && table.options().checks().isEmpty());
  }
}
