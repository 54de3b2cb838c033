package dev.dunlin.connect.kafka;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;

/** Tells an operator how to fill a source's table anew. */
final class Reload {
  private Reload() {}

  static boolean hasOtherSources(Connector source, Catalog catalog) {
    return catalog.connectors().all().stream()
        .anyMatch(other ->
            other.kind() == Connector.Kind.SOURCE
                && other.id() != source.id()
                && other.relation().equals(source.relation()));
  }

  /** A sentence with no full stop. */
  static String advice(Connector source, Relation.Table table, Catalog catalog) {
    boolean isShared = hasOtherSources(source, catalog);
    if (table.options().revision().isPresent()) {
      return "Deleted rows would leave tombstones that beat the records, so drop the table with CASCADE, and create it, its views and %s again"
          .formatted(isShared ? "its other sources again. Create this source" : "the source");
    }
    return isShared
        ? "Drop all the table's sources, empty it and create them again"
        : "Drop the source, empty its table and create the source again";
  }
}
