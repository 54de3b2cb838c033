package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.plan.RowIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A write on its way, with the answers that have come so far. */
final class PendingWrite {
  /**
   * A write goes from QUEUED through TRYING, if it needs a trial, to SAVING. Until then nothing of
   * it is logged. If it fails its trial, it is REFUSING until that is logged.
   */
  enum Phase {
    QUEUED,
    TRYING,
    REFUSING,
    SAVING
  }

  final SplitWrite split;
  final CompletableFuture<Database.Saved> result;
  final long bytes;
  final int pieceCount;
  final boolean onlyDeletes;
  Phase phase = Phase.QUEUED;

  /** When it arrived, or a piece of it was last answered. */
  long movedAtMillis;

  /** Whether its pieces have ever been sent to be saved. */
  boolean mayBeLogged;

  /** The pieces that the present phase has yet to hear about. */
  int unanswered;

  private final long[] positions;
  private final List<Batch> returned = new ArrayList<>();
  private long rowCount;
  private long version;

  PendingWrite(SplitWrite split, boolean onlyDeletes, CompletableFuture<Database.Saved> result) {
    this.onlyDeletes = onlyDeletes;
    this.split = split;
    this.result = result;
    positions = new long[split.rowCount()];
    List<SplitWrite.Piece> pieces = pieces();
    pieceCount = pieces.size();
    long total = 0;
    for (SplitWrite.Piece piece : pieces) {
      total += piece.command.array().length;
    }
    bytes = total;
  }

  /** The pieces that are not saved yet. */
  List<SplitWrite.Piece> pieces() {
    List<SplitWrite.Piece> pieces = new ArrayList<>();
    split.queues().forEach(pieces::addAll);
    return pieces;
  }

  /** Whether it is on trial, or has passed and has nothing saved yet as far as is known. */
  boolean restsOnTrial() {
    return phase == Phase.TRYING
        || (phase == Phase.SAVING && split.needsTrial() && pieces().size() == pieceCount);
  }

  void applied(SplitWrite.Piece piece, Outcome.Applied applied) {
    for (int row : piece.rows) {
      positions[row] = applied.position();
    }
    returned.addAll(applied.returned());
    rowCount += applied.rowCount();
    version = Math.max(version, applied.position());
  }

  Database.Saved saved() {
    split
        .firstRows()
        .ifPresent(first -> Arrays.setAll(positions, row -> positions[(int) first.values()[row]]));
    return new Database.Saved(
        version,
        rowCount,
        new LongColumn(positions),
        returned.isEmpty()
            ? RowIds.hide(Batch.empty(split.table().types()), split.table())
            : Batch.concat(returned));
  }
}
