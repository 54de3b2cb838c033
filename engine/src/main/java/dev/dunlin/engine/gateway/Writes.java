package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.epoch.Sizing;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.engine.message.Shortage;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Violations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Admits writes, sends their pieces to the owners, and tells each client saved, refused or unknown.
 */
final class Writes {

  private static final long ANSWER_WAIT_MILLIS = 60_000;
  private static final long ORPHAN_WAIT_MILLIS = 20;
  private static final int EPOCHS_TO_A_RESULT = 4;

  /** A write that weighs no more goes on from its trial at once. */
  private static final long LIGHT_BYTES = 64 << 10;

  /** An untried piece may read stored rows this wide, and so many times as wide as its own. */
  private static final long UNTRIED_ROW_BYTES = 1024;

  private static final long UNTRIED_ROW_FACTOR = 8;

  /** {@code toSave} is what it takes of the budget. */
  private record Sent(
      PendingWrite write, Strand strand, Optional<Strand.Piece> toSave, long sentAtMillis) {}

  /** The next step of a write that has begun, which waits for room. */
  private record Paused(PendingWrite write, Runnable step) {}

  private final Desk desk;
  private final Budget budget;
  final Registrations registrations;
  private final Shedding shedding = new Shedding();
  private final Trickle trickle = new Trickle();
  private final Stalls stalls = new Stalls();
  private final Set<PendingWrite> pending = new LinkedHashSet<>();
  private final Deque<PendingWrite> queued = new ArrayDeque<>();
  private final Deque<Paused> paused = new ArrayDeque<>();

  /** Those whose keys a large commit holds. They ask again at each version. */
  private final List<Paused> blocked = new ArrayList<>();

  private final List<Long> holdersToEnd = new ArrayList<>();
  private final Map<Long, Sent> sent = new LinkedHashMap<>();
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private final Attempt.Listener endings = new Endings();
  private long reviewedEpoch;
  private long heldBytes;

  Writes(Desk desk) {
    this.desk = desk;
    budget = new Budget(desk.memory);
    registrations = new Registrations(desk);
  }

  /** Any thread may call. */
  void checkRoom() {
    if (shedding.isOn()) {
      throw overloaded();
    }
  }

  void start(PendingWrite write) {
    Cluster cluster = desk.cluster();
    if (cluster != null && isBarred(write, cluster)) {
      write.result.completeExceptionally(barred(cluster));
      return;
    }
    if (pending.isEmpty() && budget.isIdle() && cluster != null) {
      stalls.idle(desk.nowMillis());
    }
    if (cluster != null && passesBacklog(write, cluster)) {
      trickle.take(write, cluster.finished());
      hold(write);
      begin(write, write.needsTrial ? PendingWrite.Phase.TRYING : PendingWrite.Phase.SAVING);
      return;
    }
    boolean isExcused = cluster == null || stalls.excuse(desk.nowMillis());
    // Those that fill the queue may be waiting for this very commit.
    if ((heldBytes > desk.memory.heldWriteBytesMax() && write.terms.holder().isEmpty())
        || (cluster != null && cluster.isBehindWithCheckpoints())) {
      if (!isExcused) {
        shedding.refusedOne(desk.nowMillis());
      }
      write.result.completeExceptionally(cluster == null ? desk.outage() : overloaded());
      return;
    }
    hold(write);
    queued.add(write);
    admit();
  }

  private void hold(PendingWrite write) {
    write.queuedAtMillis = desk.nowMillis();
    write.movedAtMillis = desk.nowMillis();
    heldBytes += write.bytes;
    pending.add(write);
  }

  /**
   * Only while some view lags, or just after. A write never passes one to its own table, whose
   * order it might change.
   */
  private boolean passesBacklog(PendingWrite write, Cluster cluster) {
    return trickle.fits(write, cluster.finished(), desk.nowMillis())
        && (!hasRoom(cluster) || cluster.isBehindWithCheckpoints())
        && (cluster.finishedFor(write.tables()) > cluster.finished() || awaitsCheckpoint(cluster))
        && !write.isOrphan(false)
        && pending.stream().allMatch(other -> Collections.disjoint(other.tables(), write.tables()));
  }

  /** A large correction stays in memory after its version, until the next checkpoint has it. */
  private boolean awaitsCheckpoint(Cluster cluster) {
    return budget.hasRoom(cluster.bytesCausedByRow()) && !cluster.isBehindWithCheckpoints();
  }

  private boolean hasRoom(Cluster cluster) {
    return !cluster.isShortOf(Shortage.RECENT)
        && budget.fitsOnDisk(cluster.diskRoomBytes(), cluster.bytesCausedByRow())
        && budget.hasRoom(cluster.bytesCausedByRow());
  }

  /** Pieces keep their names, so one that was logged before is not applied again. */
  void resend() {
    stalls.resumed(requireNonNull(desk.cluster()).versionWithAllSaved());
    budget.allowBacklog(desk.nowMillis());
    registrations.resend();
    paused.clear();
    endHolds();
    for (PendingWrite write : List.copyOf(pending)) {
      write.queuedAtMillis = desk.nowMillis();
      write.mayBeUnheard = write.mayBeLogged;
      if (write.attempt != null && write.attempt.isDeciding()) {
        // Its barrier settles it, under any roster.
        continue;
      }
      if (write.isOrphan(true)) {
        dropOrphan(write);
      } else if (write.phase != PendingWrite.Phase.QUEUED) {
        // A trial may have been answered by an owner that had been voted out, from old rows.
        begin(write, write.restsOnTrial() ? PendingWrite.Phase.TRYING : write.phase);
      }
    }
    admit();
  }

  void giveUpAll() {
    for (PendingWrite write : List.copyOf(pending)) {
      fail(
          write,
          write.isInDoubt()
              ? Violations.unknownOutcome("this node was out of the cluster")
              : Desk.wasOut());
    }
  }

  void finished(long version) {
    long now = desk.nowMillis();
    if (pending.isEmpty() && budget.isIdle()) {
      stalls.idle(now);
    }
    if (stalls.finished(version, now, graceMillis())) {
      budget.disregardUntil(now);
    }
    budget.finished(version, now, graceMillis());
    budget.noteViews(requireNonNull(desk.cluster()).rules().catalog());
    if (!stalls.isRecovering()) {
      budget.reviewBacklog(now);
    }
    List<Paused> waited = List.copyOf(blocked);
    blocked.clear();
    waited.forEach(entry -> entry.step().run());
    admit();
  }

  void letGo(long holder) {
    holdersToEnd.add(holder);
    endHolds();
  }

  private void endHolds() {
    Cluster cluster = desk.cluster();
    if (cluster != null) {
      for (Shard shard : desk.place().ring().roster().shards()) {
        holdersToEnd.forEach(
            holder -> cluster.sendToOwner(shard.id(), new Message.LetGo(shard.id(), holder)));
      }
      holdersToEnd.clear();
    }
  }

  void reserved(Message.Reserved reserved) {
    Attempt attempt = attempts.get(reserved.ticket());
    if (attempt != null) {
      attempt.reserved(reserved);
    }
  }

  /** The ledger may have taken more barriers. */
  void decided(Ledger ledger) {
    if (ledger.current() > reviewedEpoch) {
      reviewedEpoch = ledger.current();
      attempts.values().stream()
          .filter(Attempt::isDeciding)
          .toList()
          .forEach(attempt -> attempt.review(ledger));
    }
  }

  void written(Message.Written written) {
    Attempt attempt = attempts.get(written.ticket());
    if (attempt != null) {
      attempt.answered(written);
      return;
    }
    Sent answered = sent.remove(written.ticket());
    if (answered == null) {
      registrations.answered(written);
      return;
    }
    PendingWrite write = answered.write();
    Strand strand = answered.strand();
    switch (written.outcome()) {
      case Outcome.Registered _, Outcome.Committed _, Outcome.Prepared _ ->
          throw new IllegalStateException("no answer to a plain piece: " + written);
      case Outcome.Passed passed when write.phase == PendingWrite.Phase.TRYING ->
          passed(write, strand, passed);
      case Outcome.Passed passed -> {
        strand.weighed(passed);
        pause(write, () -> send(write, strand));
      }
      case Outcome.Postponed _ when answered.toSave().isEmpty() -> {
        budget.release(write);
        blocked.add(new Paused(write, () -> send(write, strand)));
      }
      case Outcome.Postponed _ -> {
        answered.toSave().ifPresent(budget::abandon);
        strand.isHeavy = true;
        send(write, strand);
      }
      case Outcome.Applied applied -> applied(answered, applied);
      case Outcome.Rejected rejected -> {
        answered.toSave().ifPresent(budget::abandon);
        rejected(write, strand, rejected.error());
      }
    }
  }

  static boolean hasWaitedTooLong(Desk desk, long sinceMillis) {
    return desk.outageOutlasts(sinceMillis) || desk.nowMillis() - sinceMillis > ANSWER_WAIT_MILLIS;
  }

  void tick() {
    registrations.tick();
    Cluster cluster = desk.cluster();
    long now = desk.nowMillis();
    for (PendingWrite write : List.copyOf(pending)) {
      if (hasWaitedTooLong(desk, write.movedAtMillis)) {
        fail(
            write,
            write.isInDoubt()
                ? Violations.unknownOutcome("the cluster did not answer")
                : desk.outage());
      } else if (cluster != null && isStarved(write, cluster)) {
        fail(
            write,
            write.isInDoubt()
                ? Violations.unknownOutcome("a node's disk ran out of room for it")
                : barred(cluster));
      } else if (write.phase == PendingWrite.Phase.QUEUED
          && cluster != null
          && now - write.queuedAtMillis > stalls.roomWaitMillis(now) + graceMillis()) {
        shedding.refusedOne(now);
        fail(write, overloaded());
      }
    }
    reviewQueue();
  }

  /** Large writes that have begun take turns with new ones, so that neither starves. */
  private void admit() {
    Cluster cluster = desk.cluster();
    while (cluster != null && hasRoom(cluster) && !(paused.isEmpty() && queued.isEmpty())) {
      if (!paused.isEmpty()) {
        Paused next = paused.removeFirst();
        PendingWrite write = next.write();
        if (outgrowsMemory(write, cluster)) {
          fail(
              write,
              write.mayBeLogged
                  ? Violations.unknownOutcome("the cluster ran out of memory for it")
                  : barred(cluster));
        } else if (write.isOrphan(false)) {
          dropOrphan(write);
        } else {
          next.step().run();
        }
      }
      if (!queued.isEmpty()) {
        PendingWrite write = queued.removeFirst();
        if (isBarred(write, cluster)) {
          fail(write, barred(cluster));
        } else if (write.isOrphan(hasWaited(write))) {
          dropOrphan(write);
        } else {
          begin(write, write.needsTrial ? PendingWrite.Phase.TRYING : PendingWrite.Phase.SAVING);
        }
      }
    }
    reviewQueue();
  }

  /** Writes that wait for a failover to end are no overload. */
  private void reviewQueue() {
    long now = desk.nowMillis();
    shedding.review(
        desk.cluster() == null || queued.isEmpty() || stalls.isOn(now)
            ? 0
            : now - queued.getFirst().queuedAtMillis,
        now);
  }

  private long graceMillis() {
    return EPOCHS_TO_A_RESULT * Sizing.slackMillis(desk.place().ring().roster());
  }

  private void begin(PendingWrite write, PendingWrite.Phase phase) {
    withdraw(write);
    write.begin(phase, desk.place().ring());
    if (phase == PendingWrite.Phase.TRYING) {
      budget.hold(write, 0);
    }
    if (phase == PendingWrite.Phase.COMMITTING) {
      budget.hold(write, write.weight());
      write.attempt = new Attempt(write, desk, budget, attempts, endings);
      write.attempt.start();
    } else if (write.open.isEmpty()) {
      endPhase(write);
    } else if (phase == PendingWrite.Phase.SAVING && write.weight() > LIGHT_BYTES) {
      write
          .open
          .keySet()
          .forEach(strand -> paused.add(new Paused(write, () -> send(write, strand))));
    } else {
      List.copyOf(write.open.keySet()).forEach(strand -> send(write, strand));
    }
  }

  private void pause(PendingWrite write, Runnable step) {
    paused.add(new Paused(write, step));
    admit();
  }

  private void passed(PendingWrite write, Strand strand, Outcome.Passed passed) {
    write.tried(passed.rowCount(), desk.nowMillis());
    strand.passed(passed);
    if (strand.isDone()) {
      close(write, strand);
    } else {
      send(write, strand);
    }
  }

  private void applied(Sent answered, Outcome.Applied applied) {
    PendingWrite write = answered.write();
    Strand strand = answered.strand();
    answered
        .toSave()
        .ifPresent(piece -> budget.saved(piece, applied.position(), answered.sentAtMillis()));
    write.movedAtMillis = desk.nowMillis();
    write.applied(strand, applied);
    if (strand.isDone() || write.phase == PendingWrite.Phase.REFUSING) {
      close(write, strand);
    } else {
      pause(write, () -> send(write, strand));
    }
  }

  private void rejected(PendingWrite write, Strand strand, SqlException error) {
    if (write.phase == PendingWrite.Phase.TRYING
        || error.state().equals(SqlState.UNDEFINED_TABLE)) {
      refuse(write, error);
    } else {
      write.rejected(error);
      close(write, strand);
    }
  }

  private void refuse(PendingWrite write, SqlException error) {
    if (error.state().equals(SqlState.UNDEFINED_TABLE)) {
      // No copy of it matters now, and one that some shards saved must not keep it unknown for
      // ever.
      fail(write, error);
    } else {
      // A trial leaves no trace, and an earlier copy of the write may have passed its own. So the
      // client is told no only once every shard has logged that no copy will be applied.
      write.rejected(error);
      begin(write, PendingWrite.Phase.REFUSING);
    }
  }

  private void close(PendingWrite write, Strand strand) {
    write.open.remove(strand);
    if (write.open.isEmpty()) {
      endPhase(write);
    }
  }

  private void endPhase(PendingWrite write) {
    if (write.phase != PendingWrite.Phase.TRYING || write.terms.isTrial()) {
      finish(write);
    } else if (write.isOrphan(false)) {
      dropOrphan(write);
    } else if (write.returnedBytes() > LIGHT_BYTES && !hasRoomToReturn(write)) {
      // No refusal is logged: a repeat under its name may find room, here or on another node.
      fail(
          write,
          write.mayBeLogged
              ? Violations.unknownOutcome("this node has no room for its answer")
              : returnsTooMuch(write));
    } else if (write.weight() > LIGHT_BYTES) {
      budget.release(write);
      pause(
          write,
          () ->
              save(write, requireNonNull(desk.cluster()).diskRoomBytes() / Budget.DISK_ROOM_PARTS));
    } else {
      save(write, Long.MAX_VALUE);
    }
  }

  /** What is saved whole cannot wait on the way for merges to make room. */
  private void save(PendingWrite write, long diskBytesMax) {
    if (!write.isWhole(desk.memory)) {
      begin(write, PendingWrite.Phase.SAVING);
    } else if (write.weight() <= diskBytesMax) {
      begin(write, PendingWrite.Phase.COMMITTING);
    } else if (write.isCommit()) {
      fail(write, diskFull());
    } else {
      begin(write, PendingWrite.Phase.SAVING);
    }
  }

  /** Its rows are gathered, and then joined into one more copy. */
  private boolean hasRoomToReturn(PendingWrite write) {
    return 2
            * pending.stream()
                .filter(other -> other.equals(write) || other.phase != PendingWrite.Phase.TRYING)
                .mapToLong(PendingWrite::returnedBytes)
                .sum()
        <= desk.memory.answerBytesMax();
  }

  private SqlException returnsTooMuch(PendingWrite write) {
    long bytesMax = desk.memory.answerBytesMax() / 2;
    if (write.splits.stream().anyMatch(split -> split.request().id().isPresent())) {
      // A trial weighs the rows as they are now, and does not tell of an earlier try.
      return Violations.unknownOutcome("this node has no room for the rows of its RETURNING")
          .withDetail("This try saved nothing, but an earlier one under its name may have.");
    }
    return write.returnedBytes() > bytesMax
        ? new SqlException(
                SqlState.LIMIT_EXCEEDED,
                "the rows of RETURNING would take over %d MB".formatted(bytesMax >> 20))
            .withDetail("Nothing was saved. Write fewer rows at a time.")
        : Desk.outOfMemory("the write was not saved");
  }

  private void finish(PendingWrite write) {
    withdraw(write);
    forget(write);
    write.finish();
  }

  private void send(PendingWrite write, Strand strand) {
    ShardId shard = strand.shard.id();
    if (write.phase == PendingWrite.Phase.REFUSING) {
      long ticket = desk.newTicket();
      Bytes refusal = new Bytes(write.refusal(desk.place().self(), ticket, strand).encode());
      transmit(write, strand, ticket, Optional.empty(), new Message.Append(shard, refusal));
      return;
    }
    Strand.Piece piece = strand.next(desk);
    boolean isOnTrial = write.phase == PendingWrite.Phase.TRYING;
    if (isOnTrial || (strand.isHeavy && !strand.isWeighed() && piece.rowCount() > 0)) {
      long ticket = desk.newTicket();
      transmit(
          write,
          strand,
          ticket,
          Optional.empty(),
          new Message.Try(shard, ticket, piece.command(), write.aim(), write.terms.holder()));
      return;
    }
    Message.Append append = new Message.Append(shard, piece.command());
    boolean isSafe =
        write.needsTrial
            || strand.isHeavy
            || piece.rowCount() == 0
            || !strand.write.readsStoredRows();
    transmit(
        write,
        strand,
        piece.ticket(),
        Optional.of(piece),
        isSafe
            ? append
            : new Message.Offer(
                append,
                desk.place().self(),
                piece.ticket(),
                strand.write.request().table().id(),
                UNTRIED_ROW_BYTES
                    + UNTRIED_ROW_FACTOR * piece.command().array().length / piece.rowCount()));
  }

  private void transmit(
      PendingWrite write,
      Strand strand,
      long ticket,
      Optional<Strand.Piece> toSave,
      Message message) {
    write.open.put(strand, OptionalLong.of(ticket));
    sent.put(ticket, new Sent(write, strand, toSave, desk.nowMillis()));
    toSave.ifPresent(budget::take);
    toSave.ifPresent(
        taken -> budget.noteRows(strand.write.request().table().id(), taken.rowCount()));
    Cluster cluster = desk.cluster();
    if (cluster != null) {
      cluster.sendToOwner(strand.shard.id(), message);
    }
  }

  private void withdraw(PendingWrite write) {
    blocked.removeIf(entry -> entry.write().equals(write));
    budget.release(write);
    if (write.attempt != null) {
      write.attempt.close();
      write.attempt = null;
    }
    for (OptionalLong ticket : write.open.values()) {
      Sent unanswered = ticket.isPresent() ? sent.remove(ticket.getAsLong()) : null;
      if (unanswered != null) {
        unanswered.toSave().ifPresent(budget::abandon);
      }
    }
  }

  private void fail(PendingWrite write, SqlException error) {
    withdraw(write);
    queued.remove(write);
    paused.removeIf(entry -> entry.write().equals(write));
    forget(write);
    write.result.completeExceptionally(error);
  }

  private boolean hasWaited(PendingWrite write) {
    return desk.nowMillis() - write.queuedAtMillis > ORPHAN_WAIT_MILLIS;
  }

  private void dropOrphan(PendingWrite write) {
    fail(
        write,
        write.mayBeLogged
            ? Violations.unknownOutcome("the client closed its connection")
            : new SqlException(
                SqlState.UNAVAILABLE,
                "the client closed its connection, and the write was not saved"));
  }

  private void forget(PendingWrite write) {
    pending.remove(write);
    heldBytes -= write.bytes;
  }

  /** Deletes are how room is made, and the reserve of the disk is for them too. */
  private static boolean isBarred(PendingWrite write, Cluster cluster) {
    return cluster.isShortOf(write.onlyDeletes ? Shortage.DISK_FOR_DELETES : Shortage.DISK)
        || outgrowsMemory(write, cluster);
  }

  /** Whether it waits for room that will not come. */
  private boolean isStarved(PendingWrite write, Cluster cluster) {
    return write.phase == PendingWrite.Phase.QUEUED
        ? isBarred(write, cluster)
        : cluster.isShortOf(Shortage.DISK_FOR_DELETES)
            && paused.stream().anyMatch(entry -> entry.write().equals(write));
  }

  /** Only a shard knows whether a row is new, so any write that is no delete may grow the state. */
  private static boolean outgrowsMemory(PendingWrite write, Cluster cluster) {
    return cluster.isShortOf(Shortage.STATE) && !write.onlyDeletes;
  }

  private static SqlException barred(Cluster cluster) {
    return cluster.isShortOf(Shortage.DISK)
        ? diskFull()
        : Desk.outOfMemory("the write was not saved");
  }

  private static SqlException diskFull() {
    return new SqlException(
        SqlState.DISK_FULL, "a node's disk is nearly full, and the write was not saved");
  }

  private static SqlException overloaded() {
    return new SqlException(
            SqlState.OVERLOADED, "the cluster is overloaded, and the write was not saved")
        .withDetail("Send it again later.");
  }

  private final class Endings implements Attempt.Listener {
    @Override
    public void won(PendingWrite write, long epoch, List<Attempt.Answer> answers) {
      write.won(epoch, answers);
      finish(write);
    }

    @Override
    public void lost(PendingWrite write) {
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
