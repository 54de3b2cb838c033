package dev.dunlin.engine.gateway;

import com.carrotsearch.hppc.LongIntHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.HashRange;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Adds up the outcomes of the pieces of one table's write. */
final class Tally {
  private final SplitWrite split;
  private final long[] positions;
  private final List<Batch> returned = new ArrayList<>();
  private final List<LongColumn> returnedHashes = new ArrayList<>();
  private boolean hasSavedRows;
  private long rowCount;
  private long version;

  /** The last position at which a searched shard logged it, and changed no row. */
  private long idleVersion;

  Tally(SplitWrite split) {
    this.split = split;
    positions = new long[split.hashes().size()];
  }

  boolean hasSavedRows() {
    return hasSavedRows;
  }

  void savedWhole(long epoch) {
    Arrays.fill(positions, epoch);
    hasSavedRows = true;
    version = epoch;
    rowCount = positions.length;
  }

  /** An outcome from before a split has the rows of other shards too. */
  void applied(ShardWrite shardWrite, Outcome.Applied applied) {
    int[] rows = shardWrite.advance(applied.to());
    for (int row : rows) {
      positions[row] = applied.position();
    }
    boolean isSearch = split.request().searched().isPresent();
    if (isSearch
        && applied.unlisted().isEmpty()
        && applied.touched().filter(hashes -> hashes.size() == 0).isPresent()) {
      idleVersion = Math.max(idleVersion, applied.position());
      return;
    }
    hasSavedRows = true;
    version = rows.length == 0 && !isSearch ? version : Math.max(version, applied.position());
    if (applied.touched().isEmpty()) {
      rowCount +=
          split.recallsListed() ? split.listedCount(HashRange.of(shardWrite.shard)) : rows.length;
      return;
    }
    long[] hashes = applied.touched().get().values();
    int[] own =
        IntStream.range(0, hashes.length)
            .filter(row -> shardWrite.shard.holds(hashes[row]))
            .toArray();
    rowCount += own.length;
    for (HashRange range : applied.unlisted()) {
      rowCount += split.listedCount(range.intersect(HashRange.of(shardWrite.shard)));
    }
    if (applied.returned().isPresent()) {
      returned.add(widened(applied.returned().get().gather(own, 0, own.length)));
      returnedHashes.add(
          new LongColumn(Arrays.stream(own).mapToLong(row -> hashes[row]).toArray()));
    }
  }

  /**
   * Clients match the rows of an INSERT with their own by place, as PostgreSQL lets them. Others go
   * by hash, since a repeat may have found other keys, and must get the same order.
   */
  private Batch inOrder(Batch rows) {
    Mutation mutation = split.request().mutation();
    boolean findsKeys = mutation instanceof Mutation.Update || mutation instanceof Mutation.Delete;
    long[] sent = findsKeys ? new long[0] : split.order().values();
    LongIntHashMap places = new LongIntHashMap(sent.length);
    for (int row = sent.length - 1; row >= 0; row--) {
      places.put(sent[row], row);
    }
    long[] hashes =
        returnedHashes.stream().flatMapToLong(part -> Arrays.stream(part.values())).toArray();
    int[] order =
        IntStream.range(0, hashes.length)
            .boxed()
            .sorted(
                Comparator.<Integer>comparingInt(
                        row -> places.getOrDefault(hashes[row], sent.length))
                    .thenComparingLong(row -> hashes[row]))
            .mapToInt(Integer::intValue)
            .toArray();
    return rows.gather(order, 0, order.length);
  }

  /** A repeat gets the rows of the first try, and the table may have gained columns since. */
  private Batch widened(Batch rows) {
    Relation.Table table = split.request().table();
    // The ids of a keyless table's rows are not returned, so any values can stand in for them.
    List<Column> ids = Collections.nCopies(RowIds.widthIn(table), new LongColumn(rows.weights()));
    return RowIds.hide(
        AddedColumns.fit(rows.withColumns(Lists.concat(ids, rows.columns())), table), table);
  }

  /** Nearly every row has the position of the row before it. */
  private LongColumn versions(Numbering numbering) {
    long[] versions = new long[positions.length];
    for (int row = 0; row < positions.length; row++) {
      versions[row] =
          row > 0 && positions[row] == positions[row - 1]
              ? versions[row - 1]
              : numbering.versionOf(positions[row]);
    }
    return new LongColumn(versions);
  }

  Database.Saved saved(Numbering numbering) {
    Relation.Table table = split.request().table();
    split
        .firstRows()
        .ifPresent(first -> Arrays.setAll(positions, row -> positions[(int) first.values()[row]]));
    return new Database.Saved(
        numbering.versionOf(hasSavedRows ? version : idleVersion),
        rowCount,
        versions(numbering),
        returned.isEmpty()
            ? RowIds.hide(Batch.empty(table.types()), table)
            : inOrder(Batch.concat(returned)));
  }
}
