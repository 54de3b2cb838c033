package dev.dunlin.client;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One table's writers. A table that has been altered gets a new one, and the older ones may still
 * be in use. Only one at a time has rows gathered, so that rows leave in the order of the calls.
 */
final class TableWriters {
  private final Map<RelationInfo, TableWriter> byShape = new ConcurrentHashMap<>();
  private @Nullable TableWriter gathering;

  TableWriter of(RelationInfo table, Producer producer, Duration linger) {
    return byShape.computeIfAbsent(table, _ -> new TableWriter(producer, table, linger, this));
  }

  /** The caller holds this object's lock until it has added its row. */
  @SuppressWarnings("ReferenceEquality") // Writers have no other equality.
  void passTo(TableWriter writer) {
    if (gathering != writer) {
      send();
      gathering = writer;
    }
  }

  void send() {
    byShape.values().forEach(TableWriter::send);
  }
}
