package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.expr.OpenEnded;
import dev.dunlin.overlay.Ring;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /** The errors that leave open whether rows were saved, the vaguest last. */
  private static final List<String> DOUBTS =
      List.of(SqlState.VERSION_TOO_OLD, SqlState.OUTCOME_UNKNOWN);

  final SplitWrite split;
  final CompletableFuture<Database.Saved> result;
  final long bytes;
  final boolean onlyDeletes;

  /** Whether one row could be rejected and another saved, or its shards must agree on an epoch. */
  final boolean needsTrial;

  private final Caller caller;

  Phase phase = Phase.QUEUED;

  /** When it arrived, or a piece of it was last answered. */
  long movedAtMillis;

  /** Whether its pieces have ever been sent to be saved. */
  boolean mayBeLogged;

  /** Whether an answer to one of those may have been lost. */
  boolean mayBeUnheard;

  /**
   * The strands that the present phase has yet to finish, each with its ticket if it is waiting for
   * an answer.
   */
  final Map<Strand, OptionalLong> open = new LinkedHashMap<>();

  /** From the start of its trial, if it is to land in one epoch. */
  @Nullable Booking booking;

  private List<Strand> unsettled;
  private final long[] positions;
  private final List<Batch> returned = new ArrayList<>();
  private @Nullable SqlException rejection;
  private boolean hasSavedRows;
  private long rowCount;
  private long version;

  /** The last position at which a searched shard logged it, and changed no row. */
  private long idleVersion;

  /** This is the costly part of a write, so it runs on the client's thread. */
  PendingWrite(
      SplitWrite split,
      boolean onlyDeletes,
      Caller caller,
      Desk desk,
      CompletableFuture<Database.Saved> result) {
    this.caller = caller;
    this.split = split;
    this.onlyDeletes = onlyDeletes;
    this.result = result;
    positions = new long[split.hashes().size()];
    int[] rows = split.rowsToSend();
    // Nothing can stop a slow expression once its write is logged.
    boolean mayBeSlow =
        rows.length > 0
            && split.request().mutation().expressions().stream().anyMatch(OpenEnded::isIn);
    // Even one row of a commit must give way to a commit that has passed its trial.
    needsTrial =
        mayBeSlow
            || (rows.length > (split.request().mutation() instanceof Mutation.CompareAndSet ? 0 : 1)
                && (split.mayBeRejected()
                    || split.request().inOneEpoch()
                    || StoredWrites.mayBeTooOld(split.request(), desk.clockMicros)));
    unsettled = split.strands(rows, 0, Database.Stretch.WHOLE, desk.place().ring());
    bytes = unsettled.stream().mapToLong(strand -> strand.encode(desk)).sum();
  }

  /** Starts a phase, or starts it again. Shards may have split since the strands were made. */
  void begin(Phase next, Ring ring) {
    if (phase == Phase.SAVING || phase == Phase.REFUSING) {
      unsettled = List.copyOf(open.keySet());
    }
    unsettled = unsettled.stream().flatMap(strand -> strand.fitTo(ring).stream()).toList();
    // A shard that has logged the last trial's refusal gives it again.
    rejection = next == Phase.TRYING ? null : rejection;
    phase = next;
    mayBeLogged |= next == Phase.SAVING;
    open.clear();
    unsettled.forEach(strand ->
        open.put(next == Phase.TRYING ? strand.forTrial() : strand, OptionalLong.empty()));
  }

  /** Whether its client has left. If it {@code hasWaited}, one that is only leaving counts too. */
  boolean isOrphan(boolean hasWaited) {
    Caller.Presence presence = caller.presence().get();
    return presence == Caller.Presence.GONE || (hasWaited && presence == Caller.Presence.LEAVING);
  }

  /** Whether its rows could take the place of ones that were saved after it began. */
  boolean mayOverwrite() {
    return switch (split.request().mutation()) {
      case Mutation.Update _, Mutation.Delete _, Mutation.Upsert _ -> true;
      case Mutation.Put _ -> split.request().table().key().isPresent();
      case Mutation.Insert _, Mutation.CompareAndSet _, Mutation.Sourced _ -> false;
    };
  }

  /** Whether it is on trial, or has passed or failed and has heard nothing since. */
  boolean restsOnTrial() {
    return phase == Phase.TRYING
        || (phase == Phase.REFUSING && open.size() == unsettled.size())
        || (phase == Phase.SAVING && needsTrial && !hasSavedRows && rejection == null);
  }

  /** An outcome from before a split has the rows of other shards too. */
  void applied(Strand strand, Outcome.Applied applied) {
    int[] rows = strand.advance(applied.to());
    for (int row : rows) {
      positions[row] = applied.position();
    }
    boolean isSearch = split.request().searched().isPresent();
    if (isSearch && applied.touched().filter(hashes -> hashes.size() == 0).isPresent()) {
      idleVersion = Math.max(idleVersion, applied.position());
      return;
    }
    hasSavedRows = true;
    version = rows.length == 0 && !isSearch ? version : Math.max(version, applied.position());
    if (applied.touched().isEmpty()) {
      rowCount += rows.length;
      return;
    }
    long[] hashes = applied.touched().get().values();
    int[] own =
        IntStream.range(0, hashes.length).filter(row -> strand.shard.holds(hashes[row])).toArray();
    rowCount += own.length;
    applied.returned().ifPresent(all -> returned.add(widened(all.gather(own, 0, own.length))));
  }

  /** A repeat gets the rows of the first try, and the table may have gained columns since. */
  private Batch widened(Batch rows) {
    Relation.Table table = split.request().table();
    // The ids of a keyless table's rows are not returned, so any values can stand in for them.
    List<Column> ids = Collections.nCopies(RowIds.widthIn(table), new LongColumn(rows.weights()));
    return RowIds.hide(
        AddedColumns.fit(rows.withColumns(Lists.concat(ids, rows.columns())), table), table);
  }

  void rejected(SqlException error) {
    if (rejection == null || DOUBTS.indexOf(error.state()) >= DOUBTS.indexOf(rejection.state())) {
      rejection = error;
    }
  }

  /** What to log for a strand, once the write has failed its trial. */
  Command refusal(NodeId gateway, long ticket, ShardId shard) {
    return new Command.Refusal(gateway, ticket, split.id(), shard, requireNonNull(rejection));
  }

  /**
   * Call once no strand is open. A rejection says "none of it is saved" only if no shard has said
   * otherwise.
   */
  void finish() {
    SqlException error = rejection;
    if (error == null) {
      result.complete(saved());
    } else {
      boolean isInDoubt = hasSavedRows || (mayBeUnheard && DOUBTS.contains(error.state()));
      result.completeExceptionally(isInDoubt ? Violations.inPart(error) : error);
    }
  }

  private Database.Saved saved() {
    Relation.Table table = split.request().table();
    split
        .firstRows()
        .ifPresent(first -> Arrays.setAll(positions, row -> positions[(int) first.values()[row]]));
    return new Database.Saved(
        hasSavedRows ? version : idleVersion,
        rowCount,
        new LongColumn(positions),
        returned.isEmpty()
            ? RowIds.hide(Batch.empty(table.types()), table)
            : Batch.concat(returned));
  }
}
