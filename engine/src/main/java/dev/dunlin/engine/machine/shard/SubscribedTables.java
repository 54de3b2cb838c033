package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import java.util.HashMap;
import java.util.Map;

/**
 * The tables that only a subscription to PostgreSQL, or a history sink, may write to. A client's
 * node refuses other writes too, but its catalog may be older than that of the epoch in which the
 * write is logged.
 */
final class SubscribedTables {
  private record Entry(String tableName, Connector subscription) {}

  private final Map<RelationId, Entry> entries = new HashMap<>();

  void follow(Catalog catalog) {
    entries.clear();
    for (Connector each : catalog.connectors().all()) {
      for (String name : each.filledTables()) {
        catalog.find(name).ifPresent(table -> entries.put(table.id(), new Entry(name, each)));
      }
    }
  }

  boolean contains(RelationId table) {
    return entries.containsKey(table);
  }

  void checkMayWrite(WriteId write, RelationId table) {
    Entry entry = entries.get(table);
    if (entry != null && !write.isOfSubscription(entry.subscription().id())) {
      throw ConnectorTables.filledBy(entry.subscription(), entry.tableName());
    }
  }
}
