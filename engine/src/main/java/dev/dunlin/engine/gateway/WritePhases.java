package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.WriteWaits;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.engine.replica.epoch.Sizing;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Takes admitted writes through their {@linkplain PendingWrite.Phase phases}: sends their pieces to
 * the owners, and tells each client saved, refused or unknown.
 */
final class WritePhases {
  /** The node's room for writes. */
  interface Room {
    /** Keeps a step until there is room for it. */
    void enqueue(PendingWrite write, Runnable step);

    /** Runs the steps that there is room for. */
    void admit();

    /** The write has ended. */
    void leave(PendingWrite write, boolean mayBeWaiting);

    boolean fitsAnswerOf(PendingWrite write);
  }

  /** A write that weighs no more goes on from its trial at once. */
  private static final long LIGHT_BYTES = 64 << 10;

  /** Beside an epoch's length, about what a small commit needs for its sync and its answers. */
  private static final long FIRST_HOLD_MILLIS = 30;

  /** {@code toSave} is what it takes of the budget. */
  private record Sent(
      PendingWrite write,
      ShardWrite shardWrite,
      Optional<ShardWrite.Piece> toSave,
      long sentAtMillis) {}

  private record Blocked(PendingWrite write, ShardWrite shardWrite) {}

  private final GatewayContext gatewayContext;
  private final WriteAdmission writeAdmission;
  private final Room room;
  final WriteBatcher batcher;

  /** Those whose keys a large write holds. They ask again at each version. */
  private final List<Blocked> blocked = new ArrayList<>();

  /** Those that wait for this node to catch up with the definitions. */
  private final Map<PendingWrite, CompletableFuture<?>> unconfirmed = new HashMap<>();

  private final Map<Long, Sent> sent = new LinkedHashMap<>();

  /**
   * The tickets of pieces that were given up on their way. A later write on the route could land in
   * an earlier epoch, so all go in pieces, behind these, until their shards have answered.
   */
  final Set<Long> strays = new HashSet<>();

  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private final Attempt.Listener endings = new Endings();
  private long reviewedEpoch;

  WritePhases(
      GatewayContext gatewayContext,
      WriteAdmission writeAdmission,
      Room room,
      BooleanSupplier isInTenure) {
    this.gatewayContext = gatewayContext;
    this.writeAdmission = writeAdmission;
    this.room = room;
    batcher = new WriteBatcher(gatewayContext, isInTenure, new FromBatcher());
  }

  void start(PendingWrite write) {
    if (dev.dunlin.core.Trials.has("notrial") && write.wantsWhole && write.kind instanceof WriteKind.Plain) {
      // A bound: nothing has weighed the stored rows that its pieces may read.
      begin(write, PendingWrite.Phase.COMMITTING);
      return;
    }
    begin(write, write.needsTrial ? PendingWrite.Phase.TRYING : PendingWrite.Phase.SAVING);
  }

  /** What an admitted write waits for. */
  WriteWaits.Cause waitOf(PendingWrite write) {
    if (unconfirmed.containsKey(write)) {
      return WriteWaits.Cause.HOST;
    } else if (blocked.stream().anyMatch(entry -> entry.write().equals(write))) {
      return WriteWaits.Cause.HELD_KEYS;
    }
    return switch (write.phase) {
      case TRYING -> WriteWaits.Cause.TRIAL;
      case COMMITTING -> WriteWaits.Cause.COMMIT;
      case QUEUED, REFUSING, SAVING ->
          write.isUncut() ? WriteWaits.Cause.EPOCH : WriteWaits.Cause.SHARDS;
    };
  }

  /** Call at each version. */
  void askAgain() {
    List<Blocked> waited = List.copyOf(blocked);
    blocked.clear();
    waited.forEach(entry -> send(entry.write(), entry.shardWrite()));
  }

  void reserved(Message.Reserved reserved) {
    Attempt attempt = attempts.get(reserved.ticket());
    if (attempt != null) {
      attempt.reserved(reserved);
    }
  }

  /** The ledger may have taken more barriers. */
  void decided(CatalogHistory catalogHistory) {
    if (catalogHistory.current() > reviewedEpoch) {
      reviewedEpoch = catalogHistory.current();
      attempts.values().stream()
          .filter(Attempt::isDeciding)
          .toList()
          .forEach(attempt -> attempt.review(catalogHistory));
    }
  }

  /** False if the answer is for none of its writes. */
  boolean written(Message.Written written) {
    Attempt attempt = attempts.get(written.ticket());
    if (attempt != null) {
      attempt.answered(written);
      return true;
    }
    Sent answered = sent.remove(written.ticket());
    if (answered == null) {
      return strays.remove(written.ticket());
    }
    settle(answered, written.outcome());
    return true;
  }

  private void settle(Sent answered, Outcome outcome) {
    PendingWrite write = answered.write();
    ShardWrite shardWrite = answered.shardWrite();
    switch (outcome) {
      case Outcome.Registered _, Outcome.Committed _, Outcome.Prepared _ ->
          throw new IllegalStateException("no answer to a plain piece: " + outcome);
      case Outcome.Settled settled -> {
        write.isSettledInPart = true;
        shardWrite.settled(settled);
        goOnTrying(write, shardWrite);
      }
      case Outcome.Passed passed when write.phase == PendingWrite.Phase.TRYING ->
          passed(write, shardWrite, passed);
      case Outcome.Passed passed -> {
        shardWrite.weighed(passed);
        pause(write, () -> send(write, shardWrite));
      }
      case Outcome.Postponed _ when answered.toSave().isEmpty() -> {
        writeAdmission.release(write);
        blocked.add(new Blocked(write, shardWrite));
      }
      case Outcome.Postponed _ -> {
        answered.toSave().ifPresent(writeAdmission::abandon);
        shardWrite.isHeavy = true;
        send(write, shardWrite);
      }
      case Outcome.Applied applied -> applied(answered, applied);
      case Outcome.Rejected rejected -> {
        answered.toSave().ifPresent(writeAdmission::abandon);
        rejected(write, shardWrite, rejected.error());
      }
    }
  }

  void begin(PendingWrite write, PendingWrite.Phase phase) {
    withdraw(write);
    if (phase == PendingWrite.Phase.SAVING
        && write.isUncut()
        && strays.isEmpty()
        && batcher.offer(write)) {
      write.beginOnRoute(gatewayContext.nowMillis());
      writeAdmission.take(write.asOnePiece());
      writeAdmission.noteRows(write.tables().getFirst(), write.rowCount());
      return;
    }
    confirm(write, phase);
  }

  /** No host checks a piece against its own catalog, so a guest asks first. */
  private void confirm(PendingWrite write, PendingWrite.Phase phase) {
    if (write.isConfirmed || !gatewayContext.mayBeLate) {
      beginInPieces(write, phase);
      return;
    }
    CompletableFuture<?> inquiry = gatewayContext.inquiries.ask(Cluster::catchUp, true);
    unconfirmed.put(write, inquiry);
    writeAdmission.hold(write, write.bytes);
    // One that fails leaves the write to its own time limit, which ends in the same tick.
    var _ =
        inquiry.thenRun(() -> {
          if (unconfirmed.remove(write, inquiry)) {
            writeAdmission.release(write);
            beginInPieces(write, phase);
          }
        });
  }

  private void beginInPieces(PendingWrite write, PendingWrite.Phase phase) {
    Optional<SqlException> objection = write.objection();
    if (objection.isPresent()) {
      fail(write, objection.get());
      return;
    }
    write.isConfirmed = true;
    write.begin(phase, gatewayContext.place().ring());
    if (phase == PendingWrite.Phase.TRYING) {
      writeAdmission.hold(write, 0);
    }
    if (phase == PendingWrite.Phase.COMMITTING) {
      writeAdmission.hold(write, write.weight());
      write.attempt =
          new Attempt(
              write, holdMillisFor(write), gatewayContext, writeAdmission, attempts, endings);
      write.attempt.start();
    } else if (write.open.isEmpty()) {
      endPhase(write);
    } else if (phase == PendingWrite.Phase.SAVING && write.weight() > LIGHT_BYTES) {
      write.open.keySet().forEach(shardWrite -> room.enqueue(write, () -> send(write, shardWrite)));
    } else {
      List.copyOf(write.open.keySet()).forEach(shardWrite -> send(write, shardWrite));
    }
  }

  /**
   * How long a commit may keep an epoch open for everybody. Where there are guests, any node may
   * stall and hold up nothing else. So a small commit gets little time at first, and twice as much
   * after each lost attempt.
   */
  private long holdMillisFor(PendingWrite write) {
    Roster roster = gatewayContext.place().ring().roster();
    if (!roster.hasGuests() || write.weight() > LIGHT_BYTES || write.kind.sealing().isPresent()) {
      return Message.Reserve.HOLD_MILLIS_MAX;
    }
    long firstMillis = Sizing.epochMillis(roster) + FIRST_HOLD_MILLIS;
    return Math.min(
        Message.Reserve.HOLD_MILLIS_MAX, firstMillis << Math.min(write.lostAttempts, Short.SIZE));
  }

  private void pause(PendingWrite write, Runnable step) {
    room.enqueue(write, step);
    room.admit();
  }

  private void passed(PendingWrite write, ShardWrite shardWrite, Outcome.Passed passed) {
    if (shardWrite.write.slowCheck().isPresent()) {
      SqlException error = shardWrite.write.slowCheck().get();
      fail(write, write.isInDoubt() ? Violations.unknownOutcome(error.getMessage()) : error);
      return;
    }
    write.hasNewPieces = true;
    write.tried(passed.rowCount(), gatewayContext.nowMillis());
    shardWrite.passed(passed);
    goOnTrying(write, shardWrite);
  }

  private void goOnTrying(PendingWrite write, ShardWrite shardWrite) {
    if (shardWrite.isDone()) {
      close(write, shardWrite);
    } else {
      send(write, shardWrite);
    }
  }

  private void applied(Sent answered, Outcome.Applied applied) {
    PendingWrite write = answered.write();
    ShardWrite shardWrite = answered.shardWrite();
    answered
        .toSave()
        .ifPresent(
            piece -> writeAdmission.saved(piece, applied.position(), answered.sentAtMillis()));
    write.movedAtMillis = gatewayContext.nowMillis();
    write.applied(shardWrite, applied);
    if (shardWrite.isDone() || write.phase == PendingWrite.Phase.REFUSING) {
      close(write, shardWrite);
    } else {
      pause(write, () -> send(write, shardWrite));
    }
  }

  private void rejected(PendingWrite write, ShardWrite shardWrite, SqlException error) {
    if (write.kind.stage().isPresent()
        && (write.phase == PendingWrite.Phase.SAVING || Conflicts.isConflict(error))) {
      // It starts over with other stages, so its name must not be used up.
      fail(write, error);
    } else if (write.phase == PendingWrite.Phase.TRYING
        || error.state().equals(SqlState.UNDEFINED_TABLE)) {
      refuse(write, error);
    } else {
      write.rejected(error);
      close(write, shardWrite);
    }
  }

  private void refuse(PendingWrite write, SqlException error) {
    if (error.state().equals(SqlState.UNDEFINED_TABLE)) {
      // No copy of it matters now, and one that some shards saved must not keep it unknown for
      // ever.
      fail(write, error);
    } else if (Conflicts.isConflict(error) && write.searchesAgain()) {
      // A logged refusal would be the answer to its next try too.
      fail(write, error);
    } else {
      // A trial leaves no trace, and an earlier copy of the write may have passed its own. So the
      // client is told no only once every shard has logged that no copy will be applied.
      write.rejected(error);
      begin(write, PendingWrite.Phase.REFUSING);
    }
  }

  private void close(PendingWrite write, ShardWrite shardWrite) {
    write.close(shardWrite);
    if (write.open.isEmpty()) {
      endPhase(write);
    }
  }

  private void endPhase(PendingWrite write) {
    if (write.phase != PendingWrite.Phase.TRYING || write.kind.isTrial()) {
      finish(write);
    } else if (write.isOrphan(false)) {
      dropOrphan(write);
    } else if (write.returnedBytes() > LIGHT_BYTES && !room.fitsAnswerOf(write)) {
      // No refusal is logged: a repeat under its name may find room, here or on another node.
      fail(write, WriteErrors.returnsTooMuch(write, gatewayContext.memory));
    } else if (write.weight() > LIGHT_BYTES) {
      writeAdmission.release(write);
      pause(
          write,
          () ->
              save(
                  write,
                  requireNonNull(gatewayContext.cluster()).diskRoomBytes()
                      / WriteAdmission.DISK_ROOM_PARTS));
    } else {
      save(write, Long.MAX_VALUE);
    }
  }

  /** What is saved whole cannot wait on the way for merges to make room. */
  private void save(PendingWrite write, long diskBytesMax) {
    if (write.kind.stage().isPresent()
        && write.onlyDeletes
        && write.hasNewPieces
        && write.stagedKeyBytes() > Math.max(LIGHT_BYTES, diskBytesMax)) {
      fail(write, StagingTable.noRoom());
    } else if (!write.wantsWhole || (write.isSettledInPart && !write.hasNewPieces)) {
      begin(write, PendingWrite.Phase.SAVING);
    } else if (write.fitsInEpoch(gatewayContext.memory) && write.weight() <= diskBytesMax) {
      begin(write, PendingWrite.Phase.COMMITTING);
    } else if (write.isGuarded()) {
      // Its reader then makes a smaller one.
      fail(write, Conflicts.in(write.splits.getFirst().request().table()));
    } else {
      fail(write, write.isCommit() ? WriteErrors.diskFull() : new PendingWrite.TooLarge());
    }
  }

  private void finish(PendingWrite write) {
    withdraw(write);
    room.leave(write, false);
    write.finish();
  }

  private void send(PendingWrite write, ShardWrite shardWrite) {
    ShardId shard = shardWrite.shard.id();
    if (write.phase == PendingWrite.Phase.REFUSING) {
      long ticket = gatewayContext.newTicket();
      Bytes refusal =
          new Bytes(write.refusal(gatewayContext.place().self(), ticket, shardWrite).encode());
      transmit(write, shardWrite, ticket, Optional.empty(), new Message.Append(shard, refusal));
      return;
    }
    ShardWrite.Piece piece = shardWrite.next(gatewayContext);
    boolean isOnTrial = write.phase == PendingWrite.Phase.TRYING;
    if (isOnTrial || (shardWrite.isHeavy && !shardWrite.isWeighed() && piece.rowCount() > 0)) {
      long ticket = gatewayContext.newTicket();
      transmit(
          write,
          shardWrite,
          ticket,
          Optional.empty(),
          new Message.Try(
              shard,
              ticket,
              piece.command(),
              isOnTrial ? Message.Try.Aim.JUDGE : Message.Try.Aim.WEIGH,
              write.kind.holder()));
      return;
    }
    Message.Append append =
        new Message.Append(
            shard,
            write
                .kind
                .stage()
                .map(stage -> Command.StagedWrite.encode(stage, piece.command().array()))
                .orElse(piece.command()));
    boolean stagesOnlyKeys =
        write.kind.stage().isPresent() && write.onlyDeletes && write.returnedBytes() <= LIGHT_BYTES;
    boolean isSafe =
        write.needsTrial
            || shardWrite.isHeavy
            || piece.rowCount() == 0
            || !shardWrite.write.readsStoredRows();
    transmit(
        write,
        shardWrite,
        piece.ticket(),
        Optional.of(stagesOnlyKeys ? piece.asCommandAlone() : piece),
        isSafe
            ? append
            : new Message.Offer(
                append,
                gatewayContext.place().self(),
                piece.ticket(),
                shardWrite.write.request().table().id(),
                Message.Offer.rowBytesMaxFor(piece.command().array().length, piece.rowCount())));
  }

  private void transmit(
      PendingWrite write,
      ShardWrite shardWrite,
      long ticket,
      Optional<ShardWrite.Piece> toSave,
      Message message) {
    write.open.put(shardWrite, OptionalLong.of(ticket));
    sent.put(ticket, new Sent(write, shardWrite, toSave, gatewayContext.nowMillis()));
    toSave.ifPresent(writeAdmission::take);
    // Staged rows cause nothing in views, and so say nothing of their table.
    toSave
        .filter(_ -> write.kind.stage().isEmpty())
        .ifPresent(taken ->
            writeAdmission.noteRows(shardWrite.write.request().table().id(), taken.rowCount()));
    Cluster cluster = gatewayContext.cluster();
    if (cluster != null) {
      cluster.sendToOwner(shardWrite.shard.id(), message);
    }
  }

  private void withdraw(PendingWrite write) {
    if (batcher.withdraw(write)) {
      writeAdmission.abandon(write.asOnePiece());
    }
    unconfirmed.remove(write);
    blocked.removeIf(entry -> entry.write().equals(write));
    writeAdmission.release(write);
    if (write.attempt != null) {
      write.attempt.close();
      write.attempt = null;
    }
    for (OptionalLong ticket : write.open.values()) {
      Sent unanswered = ticket.isPresent() ? sent.remove(ticket.getAsLong()) : null;
      if (unanswered != null) {
        unanswered.toSave().ifPresent(writeAdmission::abandon);
      }
    }
  }

  void fail(PendingWrite write, RuntimeException error) {
    write.open.values().stream()
        .flatMapToLong(OptionalLong::stream)
        .filter(ticket -> Optional.ofNullable(sent.get(ticket)).flatMap(Sent::toSave).isPresent())
        .forEach(strays::add);
    withdraw(write);
    room.leave(write, true);
    write.result.completeExceptionally(error);
  }

  void dropOrphan(PendingWrite write) {
    fail(
        write,
        write.mayBeLogged
            ? Violations.unknownOutcome("the client closed its connection")
            : new SqlException(
                SqlState.UNAVAILABLE,
                "the client closed its connection, and the write was not saved"));
  }

  private final class FromBatcher implements WriteBatcher.Listener {
    @Override
    public void answered(PendingWrite write, long epoch, Map<ShardId, Outcome> unusual) {
      writeAdmission.saved(write.asOnePiece(), epoch, write.routedAtMillis);
      if (unusual.isEmpty()) {
        write.savedWhole(epoch);
        finish(write);
        return;
      }
      write.begin(PendingWrite.Phase.SAVING, gatewayContext.place().ring());
      for (ShardWrite part : List.copyOf(write.open.keySet())) {
        Outcome outcome = unusual.getOrDefault(part.shard.id(), RoutedOutcome.usual(epoch));
        if (write.result.isDone()) {
          return;
        } else if (!(outcome instanceof Outcome.Postponed)) {
          settle(new Sent(write, part, Optional.empty(), write.routedAtMillis), outcome);
        } else if (write.isOrphan(false)) {
          dropOrphan(write);
        } else {
          send(write, part);
        }
      }
    }

    @Override
    public void leftOut(PendingWrite write) {
      if (write.isOrphan(false)) {
        dropOrphan(write);
      } else {
        withdraw(write);
        write.leaveRoute();
        confirm(write, PendingWrite.Phase.SAVING);
      }
    }
  }

  private final class Endings implements Attempt.Listener {
    @Override
    public void won(PendingWrite write, long epoch, List<Attempt.Answer> answers) {
      write.won(epoch, answers);
      finish(write);
    }

    @Override
    public void lost(PendingWrite write) {
      write.lostAttempts++;
      begin(write, PendingWrite.Phase.TRYING);
    }

    @Override
    public void rejected(PendingWrite write, SqlException error) {
      refuse(write, error);
    }

    @Override
    public void orphaned(PendingWrite write) {
      dropOrphan(write);
    }

    @Override
    public void missed(PendingWrite write) {
      fail(write, Violations.unknownOutcome("this node has missed its version"));
    }
  }
}
