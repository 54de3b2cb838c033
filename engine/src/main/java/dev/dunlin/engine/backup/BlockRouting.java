package dev.dunlin.engine.backup;

import static dev.dunlin.core.MalformedException.require;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks the rows of a backup's block, and says which shards of a ring get which of them. */
public final class BlockRouting {
  private BlockRouting() {}

  /** Throws if the rows do not fit their kind, since a shard could not apply them once logged. */
  public static Map<ShardId, Batch> split(
      BackupBlock block, Batch rows, CatalogVersion catalog, Ring ring) {
    require(Arrays.stream(rows.weights()).allMatch(weight -> weight == 1), "a row has a weight");
    return switch (block.kind()) {
      case ROWS -> {
        Relation.Table table = tableOf(block, catalog);
        int width = Math.clamp(rows.width(), AddedColumns.firstWidth(table), table.types().size());
        checkColumns(rows, table.types().subList(0, width));
        yield byKey(rows, rows.columns(table.primaryKey()), ring);
      }
      case TOMBSTONES -> {
        Relation.Table table = tableOf(block, catalog);
        require(table.options().revision().isPresent(), "the table has no revision column");
        yield byLeadingKey(rows, table, List.of(Type.BIGINT, Type.BIGINT), ring);
      }
      case KEY_ORDER ->
          byLeadingKey(rows, tableOf(block, catalog), BackupBlock.KEY_ORDER_TYPES, ring);
      case WRITES -> {
        checkColumns(rows, BackupBlock.WRITE_TYPES);
        for (int row = 0; row < rows.size(); row++) {
          require(rows.column(2).cell(row) instanceof String, "a write has no producer");
          Bytes outcome = (Bytes) requireNonNull(rows.column(5).cell(row));
          var _ = Outcome.read(new WireReader(outcome.array()));
        }
        yield byRange(rows, ring);
      }
      case FORGOTTEN_WRITES -> {
        checkColumns(rows, BackupBlock.FORGOTTEN_TYPES);
        yield byRange(rows, ring);
      }
      case SOURCE_POSITIONS -> {
        require(block.owner() > 0, "positions belong to no source");
        checkColumns(rows, BackupBlock.POSITION_TYPES);
        yield byRange(rows, ring);
      }
    };
  }

  private static Relation.Table tableOf(BackupBlock block, CatalogVersion catalog) {
    return RowIds.stored((Relation.Table) catalog.require(new RelationId(block.owner())));
  }

  private static void checkColumns(Batch rows, List<Type> types) {
    require(rows.width() == types.size(), "a block has the wrong number of columns");
    for (int c = 0; c < types.size(); c++) {
      require(
          (rows.column(c) instanceof LongColumn) == types.get(c).heldAsLong(),
          "a block has a column of the wrong type");
    }
  }

  private static Map<ShardId, Batch> byKey(Batch rows, List<Column> key, Ring ring) {
    long[] hashes = Hashing.hash(key, rows.size());
    int[] indexes = new int[hashes.length];
    Arrays.setAll(indexes, row -> ring.indexOf(hashes[row]));
    List<Shard> shards = ring.roster().shards();
    Buckets buckets = new Buckets(indexes, shards.size());
    Map<ShardId, Batch> parts = new TreeMap<>();
    for (int index = 0; index < shards.size(); index++) {
      if (buckets.size(index) > 0) {
        parts.put(shards.get(index).id(), buckets.take(rows, index));
      }
    }
    return parts;
  }

  private static Map<ShardId, Batch> byRange(Batch rows, Ring ring) {
    long[] firsts = ((LongColumn) rows.column(0)).values();
    long[] lasts = ((LongColumn) rows.column(1)).values();
    Map<ShardId, Batch> parts = new TreeMap<>();
    for (Shard shard : ring.roster().shards()) {
      Batch own = rows.where(row -> firsts[row] <= shard.last() && shard.first() <= lasts[row]);
      if (!own.isEmpty()) {
        parts.put(shard.id(), own);
      }
    }
    return parts;
  }

  private static Map<ShardId, Batch> byLeadingKey(
      Batch rows, Relation.Table table, List<Type> afterKey, Ring ring) {
    List<Type> key = table.primaryKey().stream().map(table.types()::get).toList();
    checkColumns(rows, Lists.concat(key, afterKey));
    return byKey(rows, rows.columns().subList(0, key.size()), ring);
  }
}
