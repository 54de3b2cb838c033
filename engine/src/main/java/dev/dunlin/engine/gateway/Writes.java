package dev.dunlin.engine.gateway;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.engine.message.Shortage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Admits writes, sends their pieces to the owners, and tells each client saved, refused or unknown.
 */
final class Writes {
  /** How long a write waits for room before it is refused. */
  private static final long ROOM_WAIT_MILLIS = 1_000;

  private static final long ANSWER_WAIT_MILLIS = 60_000;

  /** {@code queue} holds the piece and those that follow it on its shard. */
  private record Sent(
      PendingWrite write,
      SplitWrite.Piece piece,
      Deque<SplitWrite.Piece> queue,
      long sentAtMillis) {}

  private record Paused(PendingWrite write, Deque<SplitWrite.Piece> queue) {}

  private final Desk desk;
  private final Budget budget;
  private final Set<PendingWrite> pending = new LinkedHashSet<>();
  private final Deque<PendingWrite> queued = new ArrayDeque<>();
  private final Deque<Paused> paused = new ArrayDeque<>();
  private final Map<Long, Sent> sent = new LinkedHashMap<>();
  private long heldBytes;

  Writes(Desk desk) {
    this.desk = desk;
    budget = new Budget(desk.memory.unfinishedWriteBytesMax());
  }

  void start(PendingWrite write) {
    Cluster cluster = desk.cluster();
    if (cluster != null && isBarred(write, cluster)) {
      write.result.completeExceptionally(barred(cluster));
      return;
    }
    if (heldBytes > desk.memory.heldWriteBytesMax()
        || (cluster != null && cluster.isBehindWithCheckpoints())) {
      write.result.completeExceptionally(cluster == null ? Desk.unavailable() : overloaded());
      return;
    }
    write.movedAtMillis = desk.nowMillis();
    heldBytes += write.bytes;
    pending.add(write);
    queued.add(write);
    admit();
  }

  /** Pieces keep their ids, so one that was logged before is not applied again. */
  void resend() {
    for (PendingWrite write : pending) {
      write.movedAtMillis = desk.nowMillis();
    }
    // A trial may have been answered by an owner that had been voted out, from old rows.
    List<PendingWrite> toRetry = pending.stream().filter(PendingWrite::restsOnTrial).toList();
    toRetry.forEach(this::withdraw);
    sent.values().forEach(this::transmit);
    toRetry.forEach(this::beginTrial);
    admit();
  }

  void finished(long version) {
    budget.finished(version, desk.nowMillis());
    admit();
  }

  void written(Message.Written written) {
    Sent answered = sent.get(written.ticket());
    if (answered == null) {
      return;
    }
    PendingWrite write = answered.write();
    write.movedAtMillis = desk.nowMillis();
    switch (written.outcome()) {
      case Outcome.Rejected rejected -> {
        switch (write.phase) {
          case TRYING -> {
            if (isDropped(rejected.error())) {
              // No copy of it matters now, and one that some shards saved must not keep it unknown
              // for ever.
              fail(write, rejected.error());
            } else {
              beginRefusing(write, rejected.error());
            }
          }
          case REFUSING -> refused(answered, rejected.error());
          case QUEUED, SAVING -> fail(write, inPart(write, rejected.error()));
        }
      }
      case Outcome.Applied _ when write.phase == PendingWrite.Phase.REFUSING ->
          fail(
              write,
              unknown("some of its rows are saved, and others can never be under this name"));
      case Outcome.Applied _ when write.phase == PendingWrite.Phase.TRYING -> passed(answered);
      case Outcome.Passed _ -> {
        if (write.phase == PendingWrite.Phase.TRYING) {
          passed(answered);
        }
      }
      case Outcome.Applied applied -> applied(answered, applied);
    }
  }

  void tick() {
    long now = desk.nowMillis();
    for (PendingWrite write : List.copyOf(pending)) {
      boolean givenUp =
          desk.outageOutlasts(write.movedAtMillis)
              || now - write.movedAtMillis > ANSWER_WAIT_MILLIS;
      if (givenUp) {
        fail(write, write.mayBeLogged ? unknown("the cluster did not answer") : Desk.unavailable());
      } else if (write.phase == PendingWrite.Phase.QUEUED
          && desk.cluster() != null
          && now - write.movedAtMillis > ROOM_WAIT_MILLIS) {
        fail(write, overloaded());
      }
    }
  }

  /** Large writes that have begun take turns with new ones, so that neither starves. */
  private void admit() {
    Cluster cluster = desk.cluster();
    if (cluster == null || cluster.isShortOf(Shortage.RECENT)) {
      return;
    }
    while (budget.hasRoom() && !(paused.isEmpty() && queued.isEmpty())) {
      if (!paused.isEmpty()) {
        Paused next = paused.removeFirst();
        if (outgrowsMemory(next.write(), cluster)) {
          fail(next.write(), unknown("the cluster ran out of memory for it"));
        } else {
          send(next.write(), next.queue().getFirst(), next.queue());
        }
      }
      if (!queued.isEmpty()) {
        PendingWrite write = queued.removeFirst();
        if (isBarred(write, cluster)) {
          fail(write, barred(cluster));
        } else if (write.split.needsTrial()) {
          beginTrial(write);
        } else {
          beginSaving(write);
        }
      }
    }
  }

  private void beginTrial(PendingWrite write) {
    write.phase = PendingWrite.Phase.TRYING;
    write.unanswered = 0;
    for (Deque<SplitWrite.Piece> queue : write.split.queues()) {
      write.unanswered += queue.size();
      Deque<SplitWrite.Piece> untried = new ArrayDeque<>(queue);
      send(write, untried.getFirst(), untried);
    }
  }

  /**
   * A trial leaves no trace, and an earlier copy of the write may have passed its own. So the
   * client is told no only once every piece's shard has logged that no copy will be applied.
   */
  private void beginRefusing(PendingWrite write, SqlException error) {
    withdraw(write);
    write.phase = PendingWrite.Phase.REFUSING;
    write.unanswered = write.pieceCount;
    for (Deque<SplitWrite.Piece> queue : write.split.queues()) {
      List<SplitWrite.Piece> refusals =
          queue.stream().map(piece -> piece.refusal(desk.newTicket(), error)).toList();
      queue.clear();
      queue.addAll(refusals);
      refusals.forEach(refusal -> send(write, refusal, queue));
    }
  }

  private void refused(Sent answered, SqlException error) {
    sent.remove(answered.piece().ticket);
    if (--answered.write().unanswered == 0) {
      fail(answered.write(), error);
    }
  }

  private void beginSaving(PendingWrite write) {
    write.phase = PendingWrite.Phase.SAVING;
    write.mayBeLogged = true;
    for (Deque<SplitWrite.Piece> queue : write.split.queues()) {
      write.unanswered += queue.size();
      send(write, queue.getFirst(), queue);
    }
  }

  private void passed(Sent answered) {
    sent.remove(answered.piece().ticket);
    answered.queue().removeFirst();
    if (!answered.queue().isEmpty()) {
      send(answered.write(), answered.queue().getFirst(), answered.queue());
    }
    if (--answered.write().unanswered == 0) {
      beginSaving(answered.write());
    }
  }

  private void applied(Sent answered, Outcome.Applied applied) {
    PendingWrite write = answered.write();
    sent.remove(answered.piece().ticket);
    budget.saved(answered.piece(), applied.position(), answered.sentAtMillis());
    write.applied(answered.queue().removeFirst(), applied);
    if (!answered.queue().isEmpty()) {
      paused.add(new Paused(write, answered.queue()));
      admit();
    }
    if (--write.unanswered == 0) {
      forget(write);
      write.result.complete(write.saved());
    }
  }

  private void send(PendingWrite write, SplitWrite.Piece piece, Deque<SplitWrite.Piece> queue) {
    Sent entry = new Sent(write, piece, queue, desk.nowMillis());
    sent.put(piece.ticket, entry);
    if (write.phase == PendingWrite.Phase.SAVING) {
      budget.take(piece);
    }
    transmit(entry);
  }

  private void transmit(Sent entry) {
    Cluster cluster = desk.cluster();
    if (cluster != null) {
      ShardId shard = entry.piece().shard;
      Bytes command = entry.piece().command;
      cluster.sendToOwner(
          shard,
          entry.write().phase == PendingWrite.Phase.TRYING
              ? new Message.Try(shard, command)
              : new Message.Append(shard, command));
    }
  }

  private void withdraw(PendingWrite write) {
    for (SplitWrite.Piece piece : write.pieces()) {
      if (sent.remove(piece.ticket) != null && write.phase == PendingWrite.Phase.SAVING) {
        budget.abandon(piece);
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

  private void forget(PendingWrite write) {
    pending.remove(write);
    heldBytes -= write.bytes;
  }

  /**
   * One piece's rejection says "none of it is saved" only if there is no other piece, or no table.
   */
  private static SqlException inPart(PendingWrite write, SqlException cause) {
    boolean whole = write.pieceCount == 1 || isDropped(cause);
    return whole ? cause : unknown(cause.getMessage()).withDetail(cause.detail());
  }

  private static boolean isBarred(PendingWrite write, Cluster cluster) {
    return cluster.isShortOf(Shortage.DISK) || outgrowsMemory(write, cluster);
  }

  /** Only a shard knows whether a row is new, so any write that is no delete may grow the state. */
  private static boolean outgrowsMemory(PendingWrite write, Cluster cluster) {
    return cluster.isShortOf(Shortage.STATE) && !write.onlyDeletes;
  }

  private static SqlException barred(Cluster cluster) {
    return cluster.isShortOf(Shortage.DISK)
        ? new SqlException(
            SqlState.DISK_FULL, "a node's disk is nearly full, and the write was not saved")
        : Desk.outOfMemory("the write was not saved");
  }

  private static boolean isDropped(SqlException error) {
    return error.state().equals(SqlState.UNDEFINED_TABLE);
  }

  private static SqlException unknown(String cause) {
    return new SqlException(
        SqlState.OUTCOME_UNKNOWN,
        "the write may be saved in whole, in part or not at all: " + cause);
  }

  private static SqlException overloaded() {
    return new SqlException(
            SqlState.OVERLOADED, "the cluster is overloaded, and the write was not saved")
        .withDetail("Send it again later.");
  }
}
