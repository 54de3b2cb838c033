package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.overlay.Ring;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.StaleWrites;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A write or a commit on its way, with the answers that have come so far. */
final class PendingWrite {
  /**
   * A write goes from QUEUED through TRYING, if it needs a trial, to SAVING. Until then nothing of
   * it is logged. If it fails its trial, it is REFUSING until that is logged. One that must be
   * whole is COMMITTING in place of SAVING, and goes back to TRYING whenever an {@link Attempt} is
   * lost. The pieces of a part of a large write go to its stage while it is SAVING.
   */
  enum Phase {
    QUEUED,
    TRYING,
    REFUSING,
    SAVING,
    COMMITTING
  }

  /**
   * A definition that counts together with a commit, and how it has ended. Its guards go by {@code
   * id}.
   */
  record Defining(Command.Define command, WriteId id, CompletableFuture<Database.Defined> result) {
    Map<RelationId, Long> unchangedSince() {
      return ((Definition.Batch) command.definition()).scope().unchangedSince();
    }
  }

  /** The commit of a large write, whose pieces were staged under this id if they were named. */
  record Sealing(WriteId id, Database.Staging staging) {}

  /** Ends one that must be whole and does not fit in an epoch. Nothing of it is logged. */
  static final class TooLarge extends RuntimeException {
    private static final long serialVersionUID = 1L;

    TooLarge() {
      super(null, null, false, false);
    }
  }

  /** What a row takes in a stage, beside its key. */
  private static final long STAGED_KEY_BYTES = 16;

  /** A record may delete one row and store another. */
  private static final int RECORD_ROWS_MAX = 2;

  /** The errors that leave open whether rows were saved, the vaguest last. */
  private static final List<String> DOUBTS =
      List.of(SqlState.VERSION_TOO_OLD, SqlState.OUTCOME_UNKNOWN);

  /** One for each of a commit's writes. */
  final List<SplitWrite> splits;

  final WriteKind kind;

  /** Whether it is to be saved by an {@link Attempt}, if it is not too large. */
  final boolean wantsWhole;

  final CompletableFuture<Database.Saved> result;
  final long bytes;
  final boolean onlyDeletes;

  /** Whether one row could be rejected and another saved, or its shards must agree on an epoch. */
  final boolean needsTrial;

  private final int rowCount;
  private final List<RelationId> tables = new ArrayList<>(1);
  private final boolean mayOverwrite;
  private final Caller caller;
  private final GatewayContext gatewayContext;

  Phase phase = Phase.QUEUED;

  /** When it arrived, or was last sent again. */
  long queuedAtMillis;

  /** When it arrived, or last got further than it had been. Starting over does not count. */
  long movedAtMillis;

  /** When it was last given to the write route. */
  long routedAtMillis;

  private boolean isUncut;
  private long triedRows;
  private long triedRowsMax;

  /** Whether its pieces have ever been sent to be saved. */
  boolean mayBeLogged;

  /** What that was before the write route took it, which may give it back unsent. */
  private boolean wasLoggedBeforeRoute;

  /** Whether a catalog from after its arrival has allowed it. */
  boolean isConfirmed;

  /** How many of its attempts have been lost. */
  int lostAttempts;

  /** Whether a trial has found pieces that an earlier try has saved, and any that none has. */
  boolean isSettledInPart;

  boolean hasNewPieces;

  /** Whether an answer to a logged piece may have been lost. */
  boolean mayBeUnheard;

  /**
   * The shard writes that the present phase has yet to finish, each with its ticket if it is
   * waiting for an answer.
   */
  final Map<ShardWrite, OptionalLong> open = new LinkedHashMap<>();

  /** While it is COMMITTING. */
  @Nullable Attempt attempt;

  /** The epoch of its first attempt. */
  long firstEpoch = Long.MAX_VALUE;

  private List<ShardWrite> unsettled;
  private final Map<WriteId, Tally> tallies = new LinkedHashMap<>();
  private final Set<RelationId> stagesMet = new TreeSet<>();
  private @Nullable SqlException rejection;
  private long wonEpoch;

  /**
   * From then on it has no new trial, which would leave out the rows of the shard that answered.
   */
  private boolean isRefusalAnswered;

  /** Whether a refusal has come after another copy, which may have saved rows that none told of. */
  private boolean isRefusalTooLate;

  /** Even one that changed no row may be the whole of a write that listed its keys. */
  private boolean hasRecalledPiece;

  /** This is the costly part of a write, so it runs on the client's thread. */
  PendingWrite(
      SplitWrite split,
      boolean onlyDeletes,
      Caller caller,
      GatewayContext gatewayContext,
      CompletableFuture<Database.Saved> result) {
    this(
        List.of(split),
        new WriteKind.Plain(),
        onlyDeletes,
        /* isStreamed= */ false,
        caller,
        gatewayContext,
        result);
  }

  PendingWrite(
      List<SplitWrite> splits,
      WriteKind kind,
      boolean onlyDeletes,
      boolean isStreamed,
      Caller caller,
      GatewayContext gatewayContext,
      CompletableFuture<Database.Saved> result) {
    this.caller = caller;
    isConfirmed = caller.recheck().isEmpty();
    this.splits = splits;
    this.kind = kind;
    this.onlyDeletes = onlyDeletes;
    this.result = result;
    this.gatewayContext = gatewayContext;
    int rows = 0;
    boolean overwrites = false;
    boolean hasRowsToTry = false;
    for (SplitWrite split : splits) {
      tallies.put(split.id(), new Tally(split));
      tables.add(split.request().table().id());
      rows += split.hashes().size();
      overwrites |= split.mayOverwrite();
      hasRowsToTry |=
          split.slowCheck().isPresent()
              || split.needsTrial(gatewayContext.clockMicros, gatewayContext.horizons);
    }
    rowCount = rows;
    mayOverwrite = overwrites;
    wantsWhole =
        kind.naming().isPresent()
            || kind.definition().isPresent()
            || isGuarded()
            || (kind.stage().isEmpty()
                && hasSeveralPieces()
                && splits.stream().allMatch(split -> split.request().inOneEpoch()));
    needsTrial = kind.isTrial() || kind.holder().isPresent() || wantsWhole || hasRowsToTry;
    Ring ring = gatewayContext.place().ring();
    isUncut =
        !needsTrial
            && kind instanceof WriteKind.Plain
            && splits.size() == 1
            && WriteBatcher.suits(
                splits.getFirst(), isStreamed, ring.roster(), gatewayContext.hasLongEpochs);
    unsettled = isUncut ? List.of() : cut(splits, ring);
    long encodedBytes = isUncut ? RowBytes.of(splits.getFirst().request().mutation().rows()) : 0;
    for (ShardWrite shardWrite : unsettled) {
      encodedBytes = shardWrite.encode(gatewayContext, encodedBytes);
    }
    bytes = encodedBytes + kind.naming().map(given -> given.description().array().length).orElse(0);
  }

  private static List<ShardWrite> cut(List<SplitWrite> splits, Ring ring) {
    List<ShardWrite> parts = new ArrayList<>();
    for (SplitWrite split : splits) {
      parts.addAll(split.shardWrites(split.rowsToSend(), 0, Database.Stretch.WHOLE, ring));
    }
    return parts;
  }

  /**
   * Whether it can take the write route. Its rows are sorted by shard only if it has to leave that.
   */
  boolean isUncut() {
    return isUncut;
  }

  void beginOnRoute(long nowMillis) {
    phase = Phase.SAVING;
    wasLoggedBeforeRoute = mayBeLogged;
    mayBeLogged = true;
    routedAtMillis = nowMillis;
  }

  /** It waits for another round, though the last may have logged it. */
  void repeatOnRoute() {
    wasLoggedBeforeRoute = true;
    mayBeUnheard = true;
  }

  /** The write route has sent none of it on. */
  void leaveRoute() {
    mayBeLogged = wasLoggedBeforeRoute;
  }

  /** What its client is to be told, if the node's present catalog no longer allows it. */
  Optional<SqlException> objection() {
    try {
      caller.recheck().filter(_ -> !isConfirmed).ifPresent(Runnable::run);
      return Optional.empty();
    } catch (SqlException error) {
      return Optional.of(isInDoubt() ? Violations.unknownOutcome(error.getMessage()) : error);
    }
  }

  /**
   * What it takes of the node's room while it is uncut. It is not encoded, so its weight counts.
   */
  ShardWrite.Piece asOnePiece() {
    return new ShardWrite.Piece(0, Command.Write.END, rowCount(), new Bytes(new byte[0]), bytes);
  }

  /** All shards have saved all rows of an uncut write in this epoch. */
  void savedWhole(long epoch) {
    tallies.values().forEach(tally -> tally.savedWhole(epoch));
  }

  /** What its rows weigh on their shards, as far as trials have told. */
  long weight() {
    return splits.stream().mapToLong(split -> split.weights().total()).sum();
  }

  /** The disk that a delete takes in its stage. Call after its trial. */
  long stagedKeyBytes() {
    Database.Write request = splits.getFirst().request();
    if (request.staging().stream()
        .flatMap(staging -> staging.stagingTables().stream())
        .allMatch(stagingTable -> stagingTable.condition().isEmpty())) {
      return STAGED_KEY_BYTES * rowCount() + Math.min(bytes, weight());
    }
    // The outcomes of a named search have each row's hash, and the seal copies them.
    return request.searched().isPresent() ? 2L * Long.BYTES * rowCount() : 0;
  }

  /**
   * Call after its trial. A client's commit has been cut to size already, and one record is the
   * least.
   */
  boolean fitsInEpoch(Memory memory) {
    return (isCommit() && !isGuarded())
        || (isGuarded() && rowCount() <= RECORD_ROWS_MAX)
        || (rowCount() <= memory.wholeWriteRowsMax()
            && 2 * weight() <= memory.wholeWriteBytesMax()
            && !hasPiecesThatBuildOnOthers());
  }

  /** An attempt judges each piece by the stored rows alone. A stage lays them over each other. */
  private boolean hasPiecesThatBuildOnOthers() {
    return unsettled.stream()
        .anyMatch(shardWrite ->
            shardWrite.write.request().mutation() instanceof Mutation.Put put
                && put.isPartial()
                && shardWrite.next(gatewayContext).to() != Command.Write.END
                && shardWrite.repeatsKey());
  }

  /** Only an attempt can pass a source's places on all shards or on none. */
  boolean isGuarded() {
    return splits.stream()
        .anyMatch(split ->
            split.request().mutation() instanceof Mutation.Sourced rows && rows.isGuarded());
  }

  /** One row is whole by itself, unless the shards that were searched in vain must log that too. */
  private boolean hasSeveralPieces() {
    return rowCount() > 1
        || splits.stream().anyMatch(split -> split.request().searched().isPresent());
  }

  /** Whether its session answers a conflict by searching again, under the same name. */
  boolean searchesAgain() {
    return splits.stream()
            .map(SplitWrite::request)
            .anyMatch(write ->
                write.searched().isPresent()
                    && (write.mutation() instanceof Mutation.Update
                        || write.mutation() instanceof Mutation.Delete))
        && !isInDoubt();
  }

  boolean isCommit() {
    return splits.stream()
        .allMatch(split -> split.request().mutation() instanceof Mutation.CompareAndSet);
  }

  /** About how much its answer will hold. */
  long returnedBytes() {
    return splits.stream().mapToLong(split -> split.weights().returnedBytes()).sum();
  }

  void tried(int count, long nowMillis) {
    triedRows += count;
    if (triedRows > triedRowsMax) {
      triedRowsMax = triedRows;
      movedAtMillis = nowMillis;
    }
  }

  int rowCount() {
    return rowCount;
  }

  List<RelationId> tables() {
    return tables;
  }

  /** Whether some of it may be saved, or may yet be. */
  boolean isInDoubt() {
    return mayBeLogged || isSettledInPart || (attempt != null && attempt.isDeciding());
  }

  void won(long epoch, List<Attempt.Answer> answers) {
    wonEpoch = epoch;
    answers.forEach(answer -> applied(answer.shardWrite(), answer.applied()));
  }

  /** Starts a phase, or starts it again. Shards may have split since the shard writes were made. */
  void begin(Phase next, Ring ring) {
    if (isUncut) {
      isUncut = false;
      unsettled = cut(splits, ring);
    } else if (phase == Phase.SAVING || phase == Phase.REFUSING) {
      unsettled = List.copyOf(open.keySet());
    }
    unsettled = unsettled.stream().flatMap(shardWrite -> shardWrite.fitTo(ring).stream()).toList();
    // A shard that has logged the last trial's refusal gives it again.
    rejection = next == Phase.TRYING ? null : rejection;
    phase = next;
    triedRows = 0;
    if (next == Phase.TRYING) {
      hasNewPieces = false;
      splits.forEach(split -> split.weights().forgetReturned());
    }
    mayBeLogged |= next == Phase.SAVING && kind.stage().isEmpty();
    open.clear();
    unsettled.forEach(shardWrite ->
        open.put(next == Phase.TRYING ? shardWrite.forTrial() : shardWrite, OptionalLong.empty()));
  }

  /**
   * Whether it is to be dropped because its client has left. One that has begun to be saved is
   * finished, unless it could take the place of rows that the client has saved since. A client that
   * is only leaving counts too if the write {@code hasWaited}, or is about to overwrite: nothing
   * tells how long it lay in the socket of a node that stalled.
   */
  boolean isOrphan(boolean hasWaited) {
    if (mayBeLogged && !mayOverwrite) {
      return false;
    }
    Caller.Presence presence = caller.presence().get();
    return presence == Caller.Presence.GONE
        || (presence == Caller.Presence.LEAVING && (hasWaited || (mayOverwrite && !mayBeLogged)));
  }

  /** Whether it is on trial, or has passed or failed and has heard nothing since. */
  boolean restsOnTrial() {
    return phase == Phase.TRYING
        || phase == Phase.COMMITTING
        || (phase == Phase.REFUSING && !isRefusalAnswered)
        || (phase == Phase.SAVING && needsTrial && !hasSavedRows() && rejection == null);
  }

  /** The present phase has finished a shard write. */
  void close(ShardWrite shardWrite) {
    open.remove(shardWrite);
    isRefusalAnswered |= phase == Phase.REFUSING;
  }

  void applied(ShardWrite shardWrite, Outcome.Applied applied) {
    requireNonNull(tallies.get(shardWrite.write.id())).applied(shardWrite, applied);
    applied.stage().ifPresent(stagesMet::add);
    // A refusal hears only of a shard's first piece, and of a staged one only once it is committed.
    isRefusalTooLate |=
        phase == Phase.REFUSING && (applied.to() != Command.Write.END || kind.stage().isPresent());
    // A list of keys does not tell which of them each of several pieces had.
    boolean lacksCount =
        shardWrite.write.recallsListed()
            ? applied.to() != Command.Write.END && applied.returned().isEmpty()
            : applied.touched().isEmpty() || !applied.unlisted().isEmpty();
    boolean isRecall = shardWrite.write.report() == Command.Report.EARLIER_OUTCOME;
    hasRecalledPiece |= isRecall;
    if (isRecall && lacksCount) {
      rejected(Violations.unknownOutcome("its first try has left no count of its rows"));
    }
  }

  boolean hasStagedRows() {
    return kind.stage().filter(stagesMet::contains).isPresent();
  }

  /** They are committed, or no shard would have told of them. */
  List<RelationId> stagesOfEarlierTries() {
    List<RelationId> stages = new ArrayList<>(stagesMet);
    kind.stage().ifPresent(stages::remove);
    return stages;
  }

  private boolean hasSavedRows() {
    return tallies.values().stream().anyMatch(Tally::hasSavedRows);
  }

  void rejected(SqlException error) {
    if (rejection == null || rank(error) >= rank(rejection)) {
      rejection = error;
    }
  }

  /**
   * Every repeat of an overtaken write must hear of that, since it then goes on by another name.
   */
  private static int rank(SqlException error) {
    return StaleWrites.isConflict(error) ? 1 : 2 * (DOUBTS.indexOf(error.state()) + 1);
  }

  /** What to log for a shard write, once the write has failed its trial. */
  Command refusal(NodeId gateway, long ticket, ShardWrite shardWrite) {
    return new Command.Refusal(
        gateway, ticket, shardWrite.write.id(), shardWrite.shard.id(), requireNonNull(rejection));
  }

  /**
   * Call once no shard write is open. A rejection says "none of it is saved" only if no shard has
   * said otherwise.
   */
  void finish() {
    SqlException error = rejection;
    if (error == null) {
      result.complete(saved());
    } else {
      boolean isInDoubt =
          (hasSavedRows() && kind.stage().isEmpty())
              || isRefusalTooLate
              || (hasRecalledPiece && error.state().equals(SqlState.INVALID_PARAMETER))
              || (mayBeUnheard && DOUBTS.contains(error.state()));
      result.completeExceptionally(isInDoubt ? Violations.inPart(error) : error);
    }
  }

  private Database.Saved saved() {
    Numbering numbering = gatewayContext.numbering();
    if (tallies.size() == 1) {
      return tallies.values().iterator().next().saved(numbering);
    }
    return new Database.Saved(
        numbering.versionOf(wonEpoch),
        tallies.values().stream().mapToLong(tally -> tally.saved(numbering).rowCount()).sum(),
        new LongColumn(new long[0]),
        Batch.empty(List.of()));
  }
}
