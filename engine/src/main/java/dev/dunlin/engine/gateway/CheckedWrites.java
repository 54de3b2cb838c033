package dev.dunlin.engine.gateway;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.Optional;

/** The gateway's checks of a write, for a caller that keeps the write to itself. */
public final class CheckedWrites {
  private CheckedWrites() {}

  /**
   * The mutation as shards would get it. New rows of a table with no key get their ids from {@code
   * id}.
   */
  public static Mutation stored(Relation.Table table, Mutation mutation, WriteId id) {
    SplitWrite split =
        SplitWrite.of(
            StoredWrites.of(new Database.Write(Optional.empty(), table, mutation, false), id), id);
    Mutation stored = split.request().mutation();
    int[] rows = split.rowsToSend();
    return stored.withRows(stored.rows().gather(rows, 0, rows.length));
  }

  /** Throws if the gateway would refuse a cell of this named write, and ask no shard. */
  public static void checkCells(Relation.Table table, Mutation mutation, WriteId id) {
    var _ =
        SplitWrite.checkCells(
            StoredWrites.of(new Database.Write(Optional.of(id), table, mutation, false), id));
  }

  /** The hashes by which its returned rows are put in order. */
  public static LongColumn keyHashes(Relation.Table table, Mutation mutation, WriteId id) {
    return SplitWrite.hashesOf(
        StoredWrites.of(new Database.Write(Optional.empty(), table, mutation, false), id));
  }
}
