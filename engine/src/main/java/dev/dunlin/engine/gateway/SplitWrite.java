package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Column;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.message.Command;
import dev.dunlin.expr.Failures;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * A write, checked as far as its own rows allow, and cut into encoded pieces by shard. This is the
 * costly part of a write, so it runs on the client's thread.
 *
 * @param queues each shard's pieces, which must be applied in order
 * @param firstRows for each of the client's rows, the one that stands for it, if some were repeats
 * @param needsTrial whether one piece could be rejected after another was saved
 */
record SplitWrite(
    Relation.Table table,
    int rowCount,
    List<Deque<Piece>> queues,
    Optional<LongColumn> firstRows,
    boolean needsTrial) {
  static final int PIECE_ROWS_MAX = 8192;

  /** A piece for each shard is on its way at once, and together they must fit in a link. */
  private static final long PIECE_BYTES_MAX = 1 << 20;

  /** Rows bound for one shard. {@code rows} are their places in the client's batch. */
  static final class Piece {
    final long ticket;
    final ShardId shard;
    final Bytes command;
    final int[] rows;

    Piece(long ticket, ShardId shard, Bytes command, int[] rows) {
      this.ticket = ticket;
      this.shard = shard;
      this.command = command;
      this.rows = rows;
    }

    /** What to log in place of this piece, once it has failed its trial. */
    Piece refusal(long refusalTicket, SqlException error) {
      Command.Write write = (Command.Write) Command.decode(command.array());
      Command refusal =
          new Command.Refusal(write.gateway(), refusalTicket, write.id(), write.slice(), error);
      return new Piece(refusalTicket, shard, new Bytes(refusal.encode()), rows);
    }
  }

  static SplitWrite of(Database.Write write, WriteId id, Desk desk) {
    Mutation mutation = write.mutation();
    Batch rows = mutation.rows();
    Violations.checkCells(
        write.table(),
        rows,
        mutation instanceof Mutation.Update || mutation instanceof Mutation.Delete);
    List<Column> key = rows.columns(write.table().primaryKey());
    Ring ring = desk.place().ring();
    List<Shard> shards = ring.roster().shards();
    long[] hashes = Hashing.hash(key, rows.size());
    int[] shardOfRow = new int[rows.size()];
    for (int row = 0; row < shardOfRow.length; row++) {
      shardOfRow[row] = ring.indexOf(hashes[row]);
    }
    Optional<LongColumn> firstRows =
        mutation instanceof Mutation.Put
            ? Optional.empty()
            : Optional.of(setRepeatsAside(write, key, shardOfRow, shards.size()));
    Buckets buckets = new Buckets(shardOfRow, shards.size() + 1);
    List<Deque<Piece>> queues = new ArrayList<>();
    int pieceCount = 0;
    for (int s = 0; s < shards.size(); s++) {
      if (buckets.size(s) > 0) {
        queues.add(pieces(write, id, shards.get(s).id(), buckets.rows(s), desk));
        pieceCount += queues.getLast().size();
      }
    }
    return new SplitWrite(
        write.table(),
        rows.size(),
        queues,
        firstRows,
        pieceCount > 1
            && (mayBeRejected(mutation) || StoredWrites.mayBeTooOld(write, desk.clockMicros)));
  }

  private static Deque<Piece> pieces(
      Database.Write write, WriteId id, ShardId shard, int[] rows, Desk desk) {
    Deque<Piece> pieces = new ArrayDeque<>(1);
    for (int from = 0; from < rows.length; from += pieces.getLast().rows.length) {
      Batch next =
          write.mutation().rows().gather(rows, from, Math.min(rows.length, from + PIECE_ROWS_MAX));
      if (RowBytes.of(next) > PIECE_BYTES_MAX) {
        next = next.slice(0, RowBytes.endOfRun(next, 0, PIECE_BYTES_MAX));
      }
      int[] slice = Arrays.copyOfRange(rows, from, from + next.size());
      Mutation part = write.mutation().withRows(next);
      long ticket = desk.newTicket();
      Command command =
          new Command.Write(
              desk.place().self(),
              ticket,
              id,
              pieces.size(),
              write.table().id(),
              write.returning(),
              part);
      pieces.add(new Piece(ticket, shard, new Bytes(command.encode()), slice));
    }
    return pieces;
  }

  /**
   * Moves each row whose key came earlier to the bucket {@code nowhere}, or throws if the repeat is
   * an error.
   */
  private static LongColumn setRepeatsAside(
      Database.Write write, List<Column> key, int[] shardOfRow, int nowhere) {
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
      if (write.mutation() instanceof Mutation.Insert insert
          && !insert.skipConflicts()
          && !rows.sameRow(row, rows, first[row])) {
        throw Violations.duplicateKey(write.table(), rows, row);
      }
      shardOfRow[row] = nowhere;
    }
    return new LongColumn(Arrays.stream(first).asLongStream().toArray());
  }

  private static boolean mayBeRejected(Mutation mutation) {
    return switch (mutation) {
      case Mutation.Put _ -> false;
      case Mutation.Insert insert -> !insert.skipConflicts();
      case Mutation.Delete delete -> Failures.mayFail(delete.condition());
      case Mutation.Upsert _, Mutation.Update _ -> true;
    };
  }
}
