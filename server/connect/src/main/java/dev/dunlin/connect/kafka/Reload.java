package dev.dunlin.connect.kafka;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;

/** Tells an operator how to fill a source's table anew. */
final class Reload {
  private Reload() {}

  /** A sentence with no full stop. */
  static String advice(Connector source, Relation.Table table, Catalog catalog) {
    boolean isShared = !ConnectorTables.otherSources(source, catalog).isEmpty();
    if (table.options().revision().isPresent()) {
      return "Deleted rows would leave tombstones that beat the records, so drop the table with CASCADE, and create it, its views and %s again"
          .formatted(isShared ? "its other sources again. Create this source" : "the source");
    }
    return isShared
        ? "Drop all the table's sources, empty it and create them again"
        : "Drop the source, empty its table and create the source again";
  }
}
