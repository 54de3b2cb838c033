package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Column;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.Horizons;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.HashRange;
import dev.dunlin.engine.machine.shard.TrialMeter;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.RowLimit;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A write, checked as far as its own rows allow, with the place of each row on the ring.
 *
 * @param firstRows for each of the client's rows, the one that stands for it, if some may be
 *     repeats
 * @param placesByKey whether the rows of a key share a place, and so a piece
 * @param order the hashes by which the rows of an INSERT are returned
 * @param slowCheck why its CHECKs were given up. It may then only be the repeat of a saved write
 * @param recallsListed whether it recalls a write that had just the keys of {@code order}
 */
record SplitWrite(
    Database.Write request,
    WriteId id,
    LongColumn hashes,
    Optional<LongColumn> firstRows,
    Command.Report report,
    boolean placesByKey,
    RowWeights weights,
    LongColumn order,
    Optional<SqlException> slowCheck,
    boolean recallsListed) {
  static SplitWrite of(Database.Write write, WriteId id) {
    Mutation mutation = write.mutation();
    Batch rows = mutation.rows();
    Optional<SqlException> slowCheck = checkCells(write);
    List<Column> key = rows.columns(write.table().primaryKey());
    LongColumn hashes = hashesOf(write);
    return new SplitWrite(
        write,
        id,
        hashes,
        mutation instanceof Mutation.Put || mutation instanceof Mutation.Sourced
            ? Optional.empty()
            : Optional.of(findRepeats(write, key)),
        write.returning()
            ? (write.unreturned().isEmpty() ? Command.Report.ROWS : Command.Report.COLUMNS)
            : write.searched().isPresent() ? Command.Report.HASHES : Command.Report.COUNT,
        findsItsKeys(mutation),
        new RowWeights(rows.size()),
        hashes,
        slowCheck,
        false);
  }

  static LongColumn hashesOf(Database.Write write) {
    Batch rows = write.mutation().rows();
    return new LongColumn(Hashing.hash(rows.columns(write.table().primaryKey()), rows.size()));
  }

  /** Time depends on the node, so a named write that takes too long here may have been saved. */
  static Optional<SqlException> checkCells(Database.Write write) {
    Mutation mutation = write.mutation();
    Batch rows =
        mutation instanceof Mutation.CompareAndSet change ? change.puts() : mutation.rows();
    // Only the owner knows the whole of a row that is merged.
    boolean isPartial = mutation instanceof Mutation.Put put && put.isPartial();
    try {
      // No time-out could stop a slow CHECK here.
      return new TrialMeter(rows.size(), () -> RowBytes.of(rows))
          .during(() -> {
            Violations.checkCells(write.table(), rows, findsItsKeys(mutation) || isPartial);
            return Optional.empty();
          });
    } catch (SqlException error) {
      if (write.id().isEmpty() || !error.state().equals(SqlState.LIMIT_EXCEEDED)) {
        throw error;
      }
      // A row that is too long has the same SQLSTATE, and is so on every node.
      RowLimit.check(write.table(), rows);
      return Optional.of(error);
    }
  }

  /** A write with no rows, which asks shards how their pieces under this name ended. */
  static SplitWrite recalling(
      WriteId id, Relation.Table table, LongColumn order, boolean isListed) {
    Relation.Table stored = RowIds.stored(table);
    Mutation nothing = new Mutation.Put(Batch.empty(stored.types()));
    return new SplitWrite(
        new Database.Write(
            Optional.of(id), stored, nothing, false, Optional.of(Database.Stretch.WHOLE), false),
        id,
        new LongColumn(new long[0]),
        Optional.empty(),
        Command.Report.EARLIER_OUTCOME,
        false,
        new RowWeights(0),
        order,
        Optional.empty(),
        isListed);
  }

  /** How many distinct keys of {@link #order} are in a range. */
  long listedCount(HashRange range) {
    return Arrays.stream(order.values()).filter(range::holds).distinct().count();
  }

  SplitWrite withPlacesByKey() {
    return new SplitWrite(
        request, id, hashes, firstRows, report, true, weights, order, slowCheck, recallsListed);
  }

  /**
   * What names a row in a piece. That is its number in the batch, except in an update or a delete.
   * A repeat of those may find other keys, so their places follow from the keys, and may tie.
   */
  int place(int row) {
    return placesByKey ? (int) hashes.values()[row] >>> 2 : row;
  }

  /** The rows to send, in the order of their places. A row whose key came earlier is left out. */
  int[] rowsToSend() {
    IntStream all = IntStream.range(0, hashes.size());
    return inOrder(
        firstRows.map(first -> all.filter(row -> first.values()[row] == row)).orElse(all));
  }

  /** Sorts ascending rows by their places. */
  int[] inOrder(IntStream rows) {
    return placesByKey
        ? rows.mapToLong(row -> (long) place(row) << Integer.SIZE | row)
            .sorted()
            .mapToInt(both -> (int) both)
            .toArray()
        : rows.toArray();
  }

  private static boolean findsItsKeys(Mutation mutation) {
    return mutation instanceof Mutation.Update
        || mutation instanceof Mutation.Delete
        || mutation instanceof Mutation.CompareAndSet;
  }

  /**
   * Sorts the rows of a stretch by shard. All those before the place {@code from} are settled. A
   * shard that was searched gets a shard write even if it has none.
   */
  List<ShardWrite> shardWrites(int[] rows, int from, Database.Stretch stretch, Ring ring) {
    List<Shard> shards = ring.roster().shards();
    int[] shardOfRow = new int[rows.length];
    Arrays.setAll(shardOfRow, row -> ring.indexOf(hashes.values()[rows[row]]));
    Buckets buckets = new Buckets(shardOfRow, shards.size());
    List<ShardWrite> shardWrites = new ArrayList<>();
    for (int s = 0; s < shards.size(); s++) {
      long first = shards.get(s).first();
      if (buckets.size(s) > 0
          || (request.searched().isPresent()
              && request.searched().get().holds(first)
              && stretch.holds(first)
              && (!recallsListed || listedCount(HashRange.of(shards.get(s))) > 0))) {
        int[] places = buckets.rows(s);
        Arrays.setAll(places, row -> rows[places[row]]);
        shardWrites.add(new ShardWrite(this, shards.get(s), places, from));
      }
    }
    return shardWrites;
  }

  /** Throws if a repeat of a key is an error. */
  private static LongColumn findRepeats(Database.Write write, List<Column> key) {
    Batch rows = write.mutation().rows();
    int[] first = Grouping.firstRows(key, rows.size());
    for (int row = 0; row < first.length; row++) {
      if (first[row] == row) {
        continue;
      }
      if (write.mutation() instanceof Mutation.Upsert) {
        throw new SqlException(
            SqlState.CARDINALITY_VIOLATION,
            "ON CONFLICT DO UPDATE command cannot affect row a second time");
      }
      // Under a revision column, the same revision may come any number of times.
      if (write.mutation() instanceof Mutation.Insert insert
          && !insert.skipConflicts()
          && (write.table().options().revision().isEmpty()
              || !rows.sameRow(row, rows, first[row]))) {
        throw Violations.duplicateKey(write.table(), rows, row);
      }
    }
    return new LongColumn(Arrays.stream(first).asLongStream().toArray());
  }

  /** Whether it must be tried before any piece of it is logged. */
  boolean needsTrial(long clockMicros, Horizons horizons) {
    // Nothing can stop an expression or a CHECK once its write is logged.
    boolean judges =
        !request.mutation().expressions().isEmpty()
            || request.mutation() instanceof Mutation.CompareAndSet
            || (request.mutation() instanceof Mutation.Put put && put.isPartial());
    // Only some shards may have a trace of a forgotten sequence. Dated producers count theirs up.
    boolean mayBeForgotten = request.id().isPresent() && id.date().isEmpty();
    return (hashes.size() > 0 && judges)
        || (hashes.size() > 1
            && (mayBeRejected()
                || mayBeForgotten
                || StoredWrites.mayBeTooOld(request, clockMicros, horizons)));
  }

  /** Whether its keys may have stored rows, which its shards will read. */
  boolean readsStoredRows() {
    return RowIds.widthIn(request.table()) == 0
        || !(request.mutation() instanceof Mutation.Put
            || request.mutation() instanceof Mutation.Sourced);
  }

  /** Whether its rows could take the place of ones that were saved after it began. */
  boolean mayOverwrite() {
    return switch (request.mutation()) {
      case Mutation.Update _, Mutation.Delete _, Mutation.Upsert _ -> true;
      case Mutation.Put _ -> request.table().key().isPresent();
      case Mutation.Insert _, Mutation.CompareAndSet _, Mutation.Sourced _ -> false;
    };
  }

  /** Whether a shard could reject some of its rows. */
  private boolean mayBeRejected() {
    return switch (request.mutation()) {
      case Mutation.Put put -> put.isPartial();
      case Mutation.Sourced _ -> false;
      case Mutation.Insert insert -> !insert.skipConflicts();
      case Mutation.Delete _, Mutation.Upsert _, Mutation.Update _, Mutation.CompareAndSet _ ->
          true;
    };
  }
}
