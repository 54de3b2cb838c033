package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongHashSet;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Mutation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows of one write that belong to one shard. They go in pieces, one after another.
 *
 * <p>A piece is named by a run of {@link SplitWrite#place places}, which no split changes. A shard
 * that has settled a piece with the same start says where that one ended, and the shard write goes
 * on from there. So a repeat may be cut in another way than the first copy was.
 */
final class ShardWrite {
  static final int PIECE_ROWS_MAX = 8192;

  /** A piece for each shard is on its way at once, and together they must fit in a link. */
  static final long PIECE_BYTES_MAX = 1 << 20;

  /**
   * The shard write's rows from some place up to {@code to}, with what they weigh on their shard.
   */
  record Piece(long ticket, int to, int rowCount, Bytes command, long weight) {
    /** As admission counts it if it changes no stored row, and nothing in any view. */
    Piece asCommandAlone() {
      return new Piece(ticket, to, 0, command, 0);
    }

    Piece weighing(long bytes) {
      return new Piece(ticket, to, rowCount, command, bytes);
    }
  }

  final Shard shard;
  final SplitWrite write;

  /** Rows of the client's batch, by their places. */
  private final int[] rows;

  /** Those that are encoded already, by their starts. */
  private final Map<Integer, Piece> pieces = new HashMap<>(2);

  private int from;
  private int doneCount;

  /**
   * Whether its shard takes no piece that it has not weighed, though the write has had no trial.
   */
  boolean isHeavy;

  /** How many of the next rows it has then weighed. */
  private int weighedCount;

  ShardWrite(SplitWrite write, Shard shard, int[] rows, int from) {
    this.write = write;
    this.shard = shard;
    this.rows = rows;
    this.from = from;
  }

  /** One that goes its own way from here. */
  ShardWrite copy() {
    ShardWrite copy = new ShardWrite(write, shard, rows, from);
    copy.doneCount = doneCount;
    copy.pieces.putAll(pieces);
    return copy;
  }

  /**
   * One for a trial, which judges each piece alone. A partial row depends on the earlier rows of
   * its key, so it must be tried with them.
   */
  ShardWrite forTrial() {
    if (rows.length == 1
        || !(write.request().mutation() instanceof Mutation.Put put && put.isPartial())) {
      return copy();
    }
    SplitWrite byKey = write.withPlacesByKey();
    return new ShardWrite(
        byKey, shard, byKey.inOrder(Arrays.stream(rows, doneCount, rows.length)), 0);
  }

  /**
   * Encodes all its pieces ahead of time, and adds their bytes to those of the write's other shard
   * writes. Rows may share one long value, such as a default, of which each piece then has a copy.
   */
  long encode(GatewayContext gatewayContext, long bytesBefore) {
    long bytes = bytesBefore;
    long copiesMax = gatewayContext.encoding.bytesMax();
    long ownBytes = -1;
    ShardWrite ahead = copy();
    gatewayContext.encoding.add(bytes);
    try {
      do {
        Piece piece = ahead.next(gatewayContext);
        pieces.put(ahead.from, piece);
        bytes += piece.command().array().length;
        if (gatewayContext.encoding.add(piece.command().array().length) > copiesMax
            || !gatewayContext.encoding.admits(bytes)) {
          // The node has had room for the rows themselves. Only their copies are news.
          ownBytes = ownBytes < 0 ? RowBytes.unshared(write.request().mutation().rows()) : ownBytes;
          checkCopies(bytes, ownBytes, gatewayContext);
        }
        var _ = ahead.advance(piece.to());
      } while (!ahead.isDone());
    } finally {
      gatewayContext.encoding.add(-bytes);
    }
    return bytes;
  }

  /** All writes that are being encoded share the room for copies. */
  private static void checkCopies(long bytes, long ownBytes, GatewayContext gatewayContext) {
    long bytesMax = gatewayContext.encoding.bytesMax() + ownBytes;
    if (bytes > bytesMax) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED, "the write's rows take over %d MB".formatted(bytesMax >> 20))
          .withDetail("Nothing was saved. Write fewer rows at a time.");
    }
    // Encoding adds a little to any rows.
    if (bytes > 2 * ownBytes + PIECE_BYTES_MAX
        && (gatewayContext.encoding.heldBytes() > bytesMax
            || !gatewayContext.encoding.admits(bytes))) {
      throw new SqlException(
              SqlState.OUT_OF_MEMORY, "others hold the memory that this write's rows need")
          .withDetail("Nothing was saved. Try again later, or on another node.");
    }
  }

  boolean repeatsKey() {
    LongHashSet seen = new LongHashSet(rows.length);
    return Arrays.stream(rows).anyMatch(row -> !seen.add(write.hashes().values()[row]));
  }

  /** The first try of a search may have found more rows, whose pieces count for the answer too. */
  boolean isDone() {
    return doneCount == rows.length
        && (from == Command.Write.END || write.request().searched().isEmpty());
  }

  Piece next(GatewayContext gatewayContext) {
    int rowsMax = weighedCount > 0 ? weighedCount : PIECE_ROWS_MAX;
    int end =
        write.weights().endOfPiece(rows, doneCount, Math.min(rows.length, doneCount + rowsMax));
    Piece piece = pieces.get(from);
    if (piece == null || doneCount + piece.rowCount() > end) {
      piece = cut(gatewayContext, end);
      pieces.put(from, piece);
    }
    return piece.weighing(write.weights().of(rows, doneCount, doneCount + piece.rowCount()));
  }

  /** Takes the weight of its next rows, which are then to be saved. */
  void weighed(Outcome.Passed passed) {
    write.weights().note(rows, doneCount, passed);
    weighedCount = passed.rowCount();
  }

  boolean isWeighed() {
    return weighedCount > 0;
  }

  /** For one on trial, which goes on after the rows that have passed. */
  void passed(Outcome.Passed passed) {
    write.weights().note(rows, doneCount, passed);
    if (requireNonNull(pieces.remove(from)).rowCount() > passed.rowCount()) {
      pieces.clear();
    }
    doneCount += passed.rowCount();
    from = doneCount == rows.length ? Command.Write.END : write.place(rows[doneCount]);
  }

  /** For one on trial, which goes on after a piece that is saved, and so weighs nothing. */
  void settled(Outcome.Settled settled) {
    int[] saved = advance(settled.to());
    write.weights().note(saved, 0, new Outcome.Passed(saved.length, 0, settled.returnedBytes()));
  }

  /** The rows before this place are settled. Returns those that were not before. */
  int[] advance(int to) {
    weighedCount = 0;
    pieces.remove(from);
    from = to;
    int first = doneCount;
    while (doneCount < rows.length && write.place(rows[doneCount]) < to) {
      doneCount++;
    }
    return Arrays.copyOfRange(rows, first, doneCount);
  }

  /** What is left of it, by the shards of a later ring. */
  List<ShardWrite> fitTo(Ring ring) {
    return ring.has(shard.id())
        ? List.of(this)
        : write.shardWrites(
            Arrays.copyOfRange(rows, doneCount, rows.length),
            from,
            new Database.Stretch(shard.first(), shard.last()),
            ring);
  }

  private Piece cut(GatewayContext gatewayContext, int endMax) {
    Mutation mutation = write.request().mutation();
    Batch next = mutation.rows().gather(rows, doneCount, endMax);
    if (RowBytes.of(next) > PIECE_BYTES_MAX) {
      next = next.slice(0, RowBytes.endOfRun(next, 0, PIECE_BYTES_MAX));
    }
    int end = doneCount + next.size();
    while (end < rows.length && write.place(rows[end]) == write.place(rows[end - 1])) {
      end++;
    }
    if (end > doneCount + next.size()) {
      next = mutation.rows().gather(rows, doneCount, end);
    }
    int to = end == rows.length ? Command.Write.END : write.place(rows[end]);
    long ticket = gatewayContext.newTicket();
    Command command =
        new Command.Write(
            gatewayContext.place().self(),
            ticket,
            write.id(),
            from,
            to,
            shard.id(),
            write.request().table().id(),
            write.report(),
            write.request().unreturned(),
            mutation.withRows(next));
    return new Piece(ticket, to, next.size(), new Bytes(command.encode()), 0);
  }
}
