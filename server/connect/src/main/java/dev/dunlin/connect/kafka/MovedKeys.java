package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Option;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Stalls a source whose topic has a key's records in several partitions, in an order that nothing
 * tells. That follows when the count of partitions grows by other than a multiple, since keys then
 * move between old partitions. Producers notice the growth minutes apart, so no offset marks the
 * move, and {@link NewPartitions} has nothing to wait for.
 */
final class MovedKeys {
  /** Values of {@link Option#KEYS_MOVED}, which stays until the operator accepts the count. */
  private static final String FOUND = "true";

  private static final String UNKNOWN = "unknown";

  private final Connector source;
  private final Relation.Table table;
  private final boolean hasMovedKeys;

  MovedKeys(Connector source, Relation.Table table) {
    this.source = source;
    this.table = table;
    hasMovedKeys = table.key().isPresent() && source.option(Option.KEYS_MOVED).isPresent();
  }

  /** Whether the operator has said that this count does no harm. Throws if that cannot be read. */
  static boolean isAccepted(Connector source, int partitionCount) {
    Optional<String> accepted = source.option(Option.ACCEPT_PARTITIONS);
    if (accepted.isPresent() && !accepted.get().matches("\\d{1,9}")) {
      throw Option.ACCEPT_PARTITIONS.invalid("Give the topic's count of partitions.");
    }
    return accepted.map(Integer::valueOf).equals(Optional.of(partitionCount));
  }

  static Map<Option, String> optionsFor(KeyPlacement.Verdict verdict) {
    return switch (verdict) {
      case ORDERED -> Map.of();
      case MOVED -> Map.of(Option.KEYS_MOVED, FOUND);
      case TOO_MANY_KEYS -> Map.of(Option.KEYS_MOVED, UNKNOWN);
    };
  }

  /** What to log with the topic's growth to this count. */
  Map<Option, String> optionsForGrowth(int partitionCount) {
    if (table.key().isEmpty() || isAccepted(source, partitionCount)) {
      return Map.of();
    }
    // A multiple may have come in steps that no reader saw, as from 2 to 3 to 6.
    return partitionCount % source.partitions() == 0
        ? BacklogScan.request(source.partitions())
        : optionsFor(KeyPlacement.Verdict.MOVED);
  }

  /** Throws unless the records' revisions give their order. */
  void checkTable() {
    OptionalInt revision = table.options().revision();
    // A revision such as now() gives only the order of reading.
    boolean isOrdered =
        revision.isPresent()
            && (table.defaults().get(revision.getAsInt()) instanceof Expr.Literal
                || revision.equals(ConnectorTables.timestampColumn(source, table)));
    if (hasMovedKeys && !isOrdered) {
      throw stall("an old record could replace a newer one");
    }
  }

  /** Throws if a delete has no revision, so that it could be read before the row that it is for. */
  void checkDeletes(SourceBatch batch) {
    OptionalInt revision = table.options().revision();
    if (!hasMovedKeys || revision.isEmpty()) {
      return;
    }
    for (SourceBatch.Event event : batch.events()) {
      var deleted = event.effect().deleted();
      if (deleted != null && deleted[revision.getAsInt()] == null) {
        throw stall("a delete with no revision could be read out of its order");
      }
    }
  }

  private SqlException stall(String danger) {
    String cause =
        source.option(Option.KEYS_MOVED).equals(Optional.of(UNKNOWN))
            ? "no standard partitioner has placed the topic's records, and it has too many keys to check that none has moved between partitions"
            : "keys have moved between the topic's partitions, as when it gains some";
    return new SqlException(SqlState.VERSION_TOO_OLD, cause + ", so " + danger)
        .withDetail(
            "Read the topic anew into a table whose revision column is the source's timestamp_column. If no row changes, or to accept rows that may be outdated, use "
                + acceptStatement(source));
  }

  static String acceptStatement(Connector source) {
    return Offsets.alterStatement(
        source, Option.ACCEPT_PARTITIONS, Integer.toString(source.partitions()));
  }
}
