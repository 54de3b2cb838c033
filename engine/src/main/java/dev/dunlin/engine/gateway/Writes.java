package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.api.WriteWaits;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.replica.epoch.Sizing;
import dev.dunlin.plan.Violations;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits writes as the cluster has room for them, and ends those that have waited too long. {@link
 * WritePhases} takes each from there.
 */
final class Writes {

  private static final long ANSWER_WAIT_MILLIS = 60_000;
  private static final long ORPHAN_WAIT_MILLIS = 20;
  private static final int EPOCHS_TO_A_RESULT = 4;

  /**
   * How much longer a write waits if recent changes held it up. Even with no load, their memory
   * comes back only after the next cut, once the versions before that are no longer readable.
   */
  private static final long CHECKPOINT_WAIT_MILLIS = 1_000;

  /** The next step of a write that has begun, which waits for room. */
  private record Paused(PendingWrite write, Runnable step) {}

  private final GatewayContext gatewayContext;
  private static final long STORM_MILLIS = 250;

  /** So many overlap anyway, when all views keep up. */
  private static final int STORM_EPOCHS = 3;

  private final WriteAdmission writeAdmission;
  final Registrations registrations;
  private final Shedding shedding = new Shedding();
  private final Trickle trickle = new Trickle();
  private final Stalls stalls = new Stalls();
  private final Set<PendingWrite> pending = new LinkedHashSet<>();
  private final Deque<PendingWrite> queued = new ArrayDeque<>();
  private final Deque<Paused> paused = new ArrayDeque<>();

  private final WritePhases phases;
  private final MemoryAccount held;
  private long awaitedCheckpointAtMillis = Long.MIN_VALUE;

  /** {@code isInTenure} first gives up the writes of any tenure that has ended. */
  Writes(GatewayContext gatewayContext, BooleanSupplier isInTenure) {
    this.gatewayContext = gatewayContext;
    held = gatewayContext.memory.of(MemoryUse.WRITES);
    writeAdmission = new WriteAdmission(gatewayContext.memory);
    registrations = new Registrations(gatewayContext);
    phases = new WritePhases(gatewayContext, writeAdmission, new Room(), isInTenure);
  }

  WriteBatcher batcher() {
    return phases.batcher;
  }

  /** Any thread may call. */
  void checkRoom() {
    if (shedding.isOn()) {
      throw WriteErrors.overloaded();
    }
  }

  void start(PendingWrite write) {
    Cluster cluster = gatewayContext.cluster();
    askForDiskRoom(write, cluster);
    if (cluster != null && isBarred(write, cluster)) {
      write.result.completeExceptionally(WriteErrors.barred(cluster));
      return;
    }
    if (pending.isEmpty() && writeAdmission.isIdle() && cluster != null) {
      stalls.idle(gatewayContext.nowMillis());
    }
    if (cluster != null && passesBacklog(write, cluster)) {
      trickle.take(write, cluster.finished());
      hold(write);
      phases.start(write);
      return;
    }
    boolean isExcused = cluster == null || stalls.excuse(gatewayContext.nowMillis());
    // Those that fill the queue may be waiting for this very write.
    if (!write.kind.continues()
        && (held.isOverdrawn() || (cluster != null && cluster.isBehindWithCheckpoints()))) {
      if (!isExcused) {
        shedding.refusedOne(gatewayContext.nowMillis());
      }
      write.result.completeExceptionally(
          cluster == null ? gatewayContext.outage() : WriteErrors.overloaded());
      return;
    }
    hold(write);
    queued.add(write);
    admit();
  }

  private void hold(PendingWrite write) {
    write.queuedAtMillis = gatewayContext.nowMillis();
    write.movedAtMillis = gatewayContext.nowMillis();
    held.add(write.bytes);
    pending.add(write);
  }

  /**
   * Only while some view lags, or just after. A write never passes one to its own table, whose
   * order it might change.
   */
  private boolean passesBacklog(PendingWrite write, Cluster cluster) {
    return !phases.batcher.hasAbandonedWrites()
        && trickle.fits(write, cluster.finished(), gatewayContext.nowMillis())
        && (!hasRoom(cluster) || cluster.isBehindWithCheckpoints())
        && (cluster.finishedFor(write.tables()) > cluster.finished() || awaitsCheckpoint(cluster))
        && !write.isOrphan(false)
        && pending.stream().allMatch(other -> Collections.disjoint(other.tables(), write.tables()));
  }

  /** A large correction stays in memory after its version, until the next checkpoint has it. */
  private boolean awaitsCheckpoint(Cluster cluster) {
    return writeAdmission.hasRoom(cluster.bytesCausedByRow()) && !cluster.isBehindWithCheckpoints();
  }

  private boolean hasRoom(Cluster cluster) {
    return lackOfRoom(cluster).isEmpty();
  }

  private Optional<WriteWaits.Cause> lackOfRoom(Cluster cluster) {
    if (cluster.isShortOf(Shortage.RECENT)) {
      return Optional.of(WriteWaits.Cause.MEMORY);
    } else if (phases.batcher.hasAbandonedWrites()) {
      return Optional.of(WriteWaits.Cause.EARLIER_WRITE);
    } else if (!writeAdmission.fitsOnDisk(cluster.diskRoomBytes(), cluster.bytesCausedByRow())) {
      return Optional.of(WriteWaits.Cause.DISK);
    }
    return writeAdmission.hasRoom(cluster.bytesCausedByRow())
        ? Optional.empty()
        : Optional.of(WriteWaits.Cause.BACKLOG);
  }

  /** Takes each write to have waited for so long for what it waits for now. */
  void noteWaits(long millis) {
    Cluster cluster = gatewayContext.cluster();
    if (cluster == null) {
      gatewayContext.writeWaits.add(WriteWaits.Cause.OUTAGE, millis * pending.size());
      return;
    }
    Set<PendingWrite> withoutRoom = new HashSet<>(queued);
    paused.forEach(step -> withoutRoom.add(step.write()));
    WriteWaits.Cause lack = lackOfRoom(cluster).orElse(WriteWaits.Cause.BACKLOG);
    for (PendingWrite write : pending) {
      gatewayContext.writeWaits.add(
          withoutRoom.contains(write) ? lack : phases.waitOf(write), millis);
    }
  }

  void resend() {
    stalls.resumed(requireNonNull(gatewayContext.cluster()).openEpoch());
    writeAdmission.allowBacklog(gatewayContext.nowMillis());
    resend(List.copyOf(pending));
  }

  /** The same for all but the writes that are on the route. */
  void resendPieces() {
    resend(pending.stream().filter(write -> !phases.batcher.has(write)).toList());
  }

  /** Pieces keep their names, so one that was logged before is not applied again. */
  private void resend(List<PendingWrite> writes) {
    registrations.resend();
    paused.clear();
    phases.strays.clear();
    for (PendingWrite write : writes) {
      write.queuedAtMillis = gatewayContext.nowMillis();
      write.mayBeUnheard = write.mayBeLogged;
      if (write.attempt != null && write.attempt.isDeciding()) {
        // Its barrier settles it, under any roster.
        write.attempt.releaseAll();
        continue;
      }
      if (write.isOrphan(true)) {
        phases.dropOrphan(write);
      } else if (write.phase != PendingWrite.Phase.QUEUED) {
        // A trial may have been answered by an owner that had been voted out, from old rows.
        phases.begin(write, write.restsOnTrial() ? PendingWrite.Phase.TRYING : write.phase);
      }
    }
    admit();
  }

  void giveUpAll() {
    for (PendingWrite write : List.copyOf(pending)) {
      phases.fail(
          write,
          write.isInDoubt()
              ? Violations.unknownOutcome("this node was out of the cluster")
              : GatewayContext.wasOut());
    }
  }

  void finished(long version) {
    long now = gatewayContext.nowMillis();
    if (pending.isEmpty() && writeAdmission.isIdle()) {
      stalls.idle(now);
    }
    if (stalls.finished(version, now, graceMillis())) {
      writeAdmission.disregardUntil(now);
    }
    writeAdmission.finished(version, now, graceMillis());
    writeAdmission.noteViews(requireNonNull(gatewayContext.cluster()).epochCatalog().catalog());
    if (!stalls.isRecovering()) {
      writeAdmission.reviewBacklog(now);
    }
    phases.askAgain();
    admit();
  }

  void reserved(Message.Reserved reserved) {
    phases.reserved(reserved);
  }

  /** The ledger may have taken more barriers. */
  void decided(CatalogHistory catalogHistory) {
    phases.decided(catalogHistory);
  }

  void written(Message.Written written) {
    if (!phases.written(written)) {
      registrations.answered(written);
    }
  }

  static boolean hasWaitedTooLong(GatewayContext gatewayContext, long sinceMillis) {
    return gatewayContext.outageOutlasts(sinceMillis)
        || gatewayContext.nowMillis() - sinceMillis > ANSWER_WAIT_MILLIS;
  }

  void tick() {
    gatewayContext.arrivals.runAll();
    registrations.tick();
    Cluster cluster = gatewayContext.cluster();
    long now = gatewayContext.nowMillis();
    if (cluster != null
        && cluster.isShortOf(Shortage.RECENT)
        && writeAdmission.isIdle()
        && !cluster.isBehindWithCheckpoints()) {
      awaitedCheckpointAtMillis = now;
    }
    if (cluster != null && isInStorm(cluster, now)) {
      writeAdmission.allowStorm(now);
      admit();
    }
    for (PendingWrite write : List.copyOf(pending)) {
      askForDiskRoom(write, cluster);
      if (hasWaitedTooLong(gatewayContext, write.movedAtMillis)) {
        phases.fail(
            write,
            write.isInDoubt()
                ? Violations.unknownOutcome("the cluster did not answer")
                : gatewayContext.outage());
      } else if (cluster != null && isStarved(write, cluster)) {
        phases.fail(
            write,
            write.isInDoubt()
                ? Violations.unknownOutcome("a node's disk ran out of room for it")
                : WriteErrors.barred(cluster));
      } else if (write.phase == PendingWrite.Phase.QUEUED
          && cluster != null
          && !write.kind.continues()
          && now - write.queuedAtMillis > roomWaitMillis(write, now)) {
        shedding.refusedOne(now);
        phases.fail(write, WriteErrors.overloaded());
      }
    }
    reviewQueue();
  }

  /**
   * Whether some views are busy with a few rows of one version, as with a correction that revises a
   * million joined rows, while the tables go on. Holding fresh writes back would not shorten that,
   * and would delay the views that do not read it.
   */
  private boolean isInStorm(Cluster cluster, long nowMillis) {
    return stalls.standsStill(nowMillis, STORM_MILLIS + graceMillis())
        && cluster.finishedFor(List.of()) > cluster.finished() + STORM_EPOCHS
        && writeAdmission.hasFewRowsThrough(cluster.finished() + 1, nowMillis);
  }

  /** Large writes that have begun take turns with new ones, so that neither starves. */
  private void admit() {
    Cluster cluster = gatewayContext.cluster();
    while (cluster != null && hasRoom(cluster) && !(paused.isEmpty() && queued.isEmpty())) {
      if (!paused.isEmpty()) {
        Paused next = paused.removeFirst();
        PendingWrite write = next.write();
        // The step of a large write can stop anywhere, and so leaves the reserve to deletes.
        if (write.kind.continues() && isBarred(write, cluster)) {
          phases.fail(write, WriteErrors.barred(cluster));
        } else if (outgrowsMemory(write, cluster)) {
          phases.fail(
              write,
              write.mayBeLogged
                  ? Violations.unknownOutcome("the cluster ran out of memory for it")
                  : WriteErrors.barred(cluster));
        } else if (write.isOrphan(false)) {
          phases.dropOrphan(write);
        } else {
          next.step().run();
        }
      }
      if (!queued.isEmpty()) {
        PendingWrite write = queued.removeFirst();
        if (isBarred(write, cluster)) {
          phases.fail(write, WriteErrors.barred(cluster));
        } else if (write.isOrphan(hasWaited(write))) {
          phases.dropOrphan(write);
        } else {
          phases.start(write);
        }
      }
    }
    reviewQueue();
  }

  /** Writes that wait for a failover to end are no overload. */
  private void reviewQueue() {
    long now = gatewayContext.nowMillis();
    shedding.review(
        gatewayContext.cluster() == null || queued.isEmpty() || stalls.isOn(now)
            ? 0
            : now - queued.getFirst().queuedAtMillis,
        now);
  }

  private long roomWaitMillis(PendingWrite write, long now) {
    return stalls.roomWaitMillis(now)
        + graceMillis()
        + (write.queuedAtMillis <= awaitedCheckpointAtMillis ? CHECKPOINT_WAIT_MILLIS : 0);
  }

  private long graceMillis() {
    return EPOCHS_TO_A_RESULT * Sizing.slackMillis(gatewayContext.place().ring().roster());
  }

  private boolean hasWaited(PendingWrite write) {
    return gatewayContext.nowMillis() - write.queuedAtMillis > ORPHAN_WAIT_MILLIS;
  }

  private static void askForDiskRoom(PendingWrite write, @Nullable Cluster cluster) {
    if (write.onlyDeletes && cluster != null && cluster.isShortOf(Shortage.DISK)) {
      cluster.wantDiskForDeletes();
    }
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

  private final class Room implements WritePhases.Room {
    @Override
    public void enqueue(PendingWrite write, Runnable step) {
      paused.add(new Paused(write, step));
    }

    @Override
    public void admit() {
      Writes.this.admit();
    }

    @Override
    public void leave(PendingWrite write, boolean mayBeWaiting) {
      if (mayBeWaiting) {
        queued.remove(write);
        paused.removeIf(entry -> entry.write().equals(write));
      }
      pending.remove(write);
      held.add(-write.bytes);
    }

    /** Its rows are gathered, and then joined into one more copy. */
    @Override
    public boolean fitsAnswerOf(PendingWrite write) {
      return 2
              * pending.stream()
                  .filter(other -> other.equals(write) || other.phase != PendingWrite.Phase.TRYING)
                  .mapToLong(PendingWrite::returnedBytes)
                  .sum()
          <= gatewayContext.memory.answerBytesMax();
    }
  }
}
