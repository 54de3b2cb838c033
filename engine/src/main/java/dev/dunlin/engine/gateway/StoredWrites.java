package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.Horizons;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.Violations;
import java.util.Arrays;

/** Brings a client's write into the form in which its table is stored. */
final class StoredWrites {
  /**
   * A row this near the end of its retention may have passed it by the time of its trial, which a
   * write waits for in a fault.
   */
  private static final long NEAR_EXPIRY_MICROS = 15 * Timestamps.SECOND;

  private StoredWrites() {}

  static Database.Write of(Database.Write write, WriteId id) {
    Relation.Table table = RowIds.stored(write.table());
    Mutation mutation =
        AddedColumns.fit(
            write.table().key().isEmpty() ? RowIds.stored(write.mutation(), id) : write.mutation(),
            table);
    if (table.options().revision().isPresent()
        && (mutation instanceof Mutation.Insert || mutation instanceof Mutation.Upsert)) {
      mutation = mutation.withRows(highestRevisions(mutation, table));
    }
    return write.with(table, mutation);
  }

  /**
   * Whether a shard may find a row too old. Only a shard can refuse it, since this may be a repeat
   * of a write that was saved in time.
   */
  static boolean mayBeTooOld(Database.Write write, long clockMicros, Horizons horizons) {
    return !(write.mutation() instanceof Mutation.Sourced)
        && write
            .table()
            .options()
            .retention()
            .filter(kept ->
                // The shards keep their time while the cluster cannot agree on one.
                clockMicros == ClusterTime.UNKNOWN.earliestMicros()
                    || kept.firstTooOld(
                            write.mutation().rows(),
                            horizons.clockFor(write.table(), clockMicros + NEAR_EXPIRY_MICROS))
                        >= 0)
            .isPresent();
  }

  /** One statement may bring several revisions of a key, unless that is generated. */
  private static Batch highestRevisions(Mutation mutation, Relation.Table table) {
    Batch rows = mutation.rows();
    Violations.checkCells(table, rows, false);
    long[] revisions =
        ((LongColumn) rows.column(table.options().revision().orElseThrow())).values();
    int[] first = Grouping.firstRows(rows.columns(table.primaryKey()), rows.size());
    long[] highest = revisions.clone();
    for (int row = 0; row < first.length; row++) {
      if (first[row] != row && mutation.hasGeneratedKey(row)) {
        throw Violations.duplicateKey(table, rows, row);
      }
      highest[first[row]] = Math.max(highest[first[row]], revisions[row]);
    }
    int[] loses = new int[first.length];
    Arrays.setAll(loses, row -> revisions[row] < highest[first[row]] ? 1 : 0);
    return new Buckets(loses, 2).take(rows, 0);
  }
}
