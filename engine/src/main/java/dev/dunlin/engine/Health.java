package dev.dunlin.engine;

import dev.dunlin.core.Loop;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.core.disk.ForwardingDisk;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.membership.Fitness;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Watches the disks, the checkpoint thread and the workers, which can hold up the whole cluster
 * while the event loop still answers. Their answers come by way of the event loop, so time counts
 * only while the event loop keeps up: a busy event loop, or a pause, is not held against them.
 */
final class Health {
  private static final long SYNC_STUCK_MILLIS = 2_000;
  private static final long SYNC_SLOW_MILLIS = 250;

  /** Load that makes one disk so slow would make the others at least slow. */
  private static final long SYNC_CRAWLING_MILLIS = 4 * SYNC_SLOW_MILLIS;

  /** Writes feel a sync that takes longer than this. */
  private static final long SYNC_LATE_MILLIS = 100;

  /** No load explains this. Writes are refused soon after, once no cut gets safe. */
  private static final long HUNG_MILLIS = 15_000;

  private static final int SLOW_SYNCS_MAX = 8;

  /** A one-off query, or a switch of a large view with subscribers, is one long task. */
  private static final long WORKER_STUCK_MILLIS = 60_000;

  /** A disk that was slow is trusted again after this many quick syncs in a row. */
  private static final int QUICK_SYNCS_MIN = 12;

  /** Checkpoints and merges write about twice as much again as the log. */
  private static final int BYTES_FOR_EACH_LOGGED = 3;

  private static final int PROBE_BYTES_MAX = 8 << 20;

  private static final long PROBE_MILLIS = 1_000;
  private static final String PROBE_FILE = "probe";

  private final Loop eventLoop;
  private final List<Executor> workers;
  private final Deque<Long> syncsAskedAtMillis = new ArrayDeque<>();
  private final Environment.Observer observer;
  private final Consumer<Fitness> setFitness;
  private final Loop checkpointThread;
  private final Disk checkpoints;
  private long tickedMillis;
  private long awakeAtTickMillis;
  private Fitness fitness = Fitness.WELL;
  private boolean isCheckpointThreadProbeOut;
  private long checkpointThreadProbedAtMillis;
  private int slowSyncsInARow;
  private int crawlingSyncsInARow;
  private int quickSyncsInARow;
  private boolean isDiskOnTrial;
  private boolean hadLateSync;
  private long loggedBytes;

  /** The most that the log has lately written in a second. It fades while the disk is trusted. */
  private long loggedBytesPerSecond;

  private long probedAtMillis;
  private long diskProbedAtMillis;
  private int probesOut;

  Health(Environment environment, Consumer<Fitness> setFitness) {
    checkpointThread = environment.checkpointThread();
    checkpoints = environment.disks().checkpoints();
    eventLoop = environment.eventLoop();
    workers = environment.workers();
    observer = environment.observer();
    this.setFitness = setFitness;
    tickedMillis = eventLoop.nowMillis();
  }

  /** The same disk, with its syncs timed. */
  Disk watching(Disk disk) {
    return new ForwardingDisk(disk) {
      @Override
      public void append(String file, byte[] bytes) {
        loggedBytes += file.equals(PROBE_FILE) ? 0 : bytes.length;
        disk.append(file, bytes);
      }

      @Override
      public void sync(Runnable done) {
        syncsAskedAtMillis.add(awakeMillis());
        disk.sync(() -> {
          long millis = awakeMillis() - syncsAskedAtMillis.removeFirst();
          hadLateSync |= millis > SYNC_LATE_MILLIS;
          boolean isSlow = millis > SYNC_SLOW_MILLIS;
          slowSyncsInARow = isSlow ? slowSyncsInARow + 1 : 0;
          crawlingSyncsInARow = millis > SYNC_CRAWLING_MILLIS ? crawlingSyncsInARow + 1 : 0;
          quickSyncsInARow = isSlow ? 0 : Math.min(QUICK_SYNCS_MIN, quickSyncsInARow + 1);
          done.run();
        });
      }
    };
  }

  /**
   * Call on each tick. A disk that was slow is probed with as much as its work would bring, or one
   * that is only slow under load would return again and again.
   *
   * @param isUnused whether the node keeps no log, so that only a probe would find its disk slow
   */
  void probe(Disk watched, boolean isUnused) {
    long now = awakeMillis();
    awakeAtTickMillis = now;
    tickedMillis = eventLoop.nowMillis();
    if (probesOut == 0 && now - probedAtMillis >= PROBE_MILLIS) {
      probedAtMillis = now;
      probesOut = workers.size();
      workers.forEach(worker -> worker.execute(() -> eventLoop.execute(() -> probesOut--)));
      if (!isDiskOnTrial) {
        loggedBytesPerSecond =
            Math.max(loggedBytes, loggedBytesPerSecond - loggedBytesPerSecond / 16);
      }
      loggedBytes = 0;
    }
    if (!isCheckpointThreadProbeOut && now - checkpointThreadProbedAtMillis >= PROBE_MILLIS) {
      isCheckpointThreadProbeOut = true;
      checkpointThreadProbedAtMillis = now;
      checkpointThread.execute(() ->
          checkpoints.sync(() -> eventLoop.execute(() -> isCheckpointThreadProbeOut = false)));
    }
    isDiskOnTrial &= quickSyncsInARow < QUICK_SYNCS_MIN;
    boolean isDue = isDiskOnTrial || (isUnused && now - diskProbedAtMillis >= PROBE_MILLIS);
    if (isDue && syncsAskedAtMillis.isEmpty()) {
      diskProbedAtMillis = now;
      long bytes =
          isDiskOnTrial
              ? BYTES_FOR_EACH_LOGGED * loggedBytesPerSecond * SYNC_SLOW_MILLIS / PROBE_MILLIS
              : 0;
      watched.append(PROBE_FILE, new byte[Math.clamp(bytes, 1, PROBE_BYTES_MAX)]);
      watched.sync(() -> watched.delete(PROBE_FILE));
    }
    Optional<String> ailment = ailment(now);
    Fitness before = fitness;
    Fitness unwell = crawlingSyncsInARow >= SLOW_SYNCS_MAX ? Fitness.CRAWLING : Fitness.AILING;
    fitness = isStuck(now) ? Fitness.STUCK : ailment.isPresent() ? unwell : Fitness.WELL;
    if (fitness != before) {
      setFitness.accept(fitness);
    }
    if ((fitness == Fitness.WELL) != (before == Fitness.WELL)) {
      observer.log(
          ailment
              .map(why -> "this node asks to be voted out: " + why)
              .orElse("this node's disk and workers answer again"));
    }
  }

  /** Whether a sync of the log has been late since the last call. */
  boolean takeLateSync() {
    boolean had = hadLateSync;
    hadLateSync = false;
    return had;
  }

  private boolean isStuck(long now) {
    return isWorkerStuck(now)
        || isCheckpointThreadStuck(now)
        || (!syncsAskedAtMillis.isEmpty() && now - syncsAskedAtMillis.getFirst() >= HUNG_MILLIS);
  }

  private boolean isWorkerStuck(long now) {
    return probesOut > 0 && now - probedAtMillis >= WORKER_STUCK_MILLIS;
  }

  private boolean isCheckpointThreadStuck(long now) {
    return isCheckpointThreadProbeOut && now - checkpointThreadProbedAtMillis >= HUNG_MILLIS;
  }

  private Optional<String> ailment(long now) {
    if (isCheckpointThreadStuck(now)) {
      return Optional.of(
          "a read or sync of its checkpoints has taken over "
              + HUNG_MILLIS
              + " ms. Check its disk");
    }
    if (isWorkerStuck(now)) {
      return Optional.of("a worker has been on one task for " + WORKER_STUCK_MILLIS + " ms");
    }
    if (slowSyncsInARow >= SLOW_SYNCS_MAX) {
      isDiskOnTrial = true;
      return Optional.of(
          "%d syncs of its log in a row took over %d ms. Check its disk"
              .formatted(SLOW_SYNCS_MAX, SYNC_SLOW_MILLIS));
    }
    if (!syncsAskedAtMillis.isEmpty() && now - syncsAskedAtMillis.getFirst() >= SYNC_STUCK_MILLIS) {
      isDiskOnTrial = true;
      quickSyncsInARow = 0;
      return Optional.of(
          "a sync of its log has taken over " + SYNC_STUCK_MILLIS + " ms. Check its disk");
    }
    return isDiskOnTrial ? Optional.of("its disk was slow") : Optional.empty();
  }

  /** A clock that stands still while a tick is overdue. */
  long awakeMillis() {
    return awakeAtTickMillis
        + Math.clamp(eventLoop.nowMillis() - tickedMillis, 0, Engine.TICK_MILLIS);
  }
}
