package dev.dunlin.engine;

import dev.dunlin.core.Loop;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.core.disk.ForwardingDisk;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Watches the log's disk and the workers, which can hold up the whole cluster while the hub still
 * answers.
 */
final class Health {
  private static final long SYNC_STUCK_MILLIS = 2_000;
  private static final long SYNC_SLOW_MILLIS = 250;
  private static final int SLOW_SYNCS_MAX = 8;

  /** A one-off query, or a switch of a large view with subscribers, is one long task. */
  private static final long WORKER_STUCK_MILLIS = 60_000;

  private static final long PROBE_MILLIS = 1_000;
  private static final String PROBE_FILE = "probe";

  private final Loop hub;
  private final List<Executor> workers;
  private final Deque<Long> syncsAskedAtMillis = new ArrayDeque<>();
  private int slowSyncsInARow;
  private long probedAtMillis;
  private int probesOut;

  Health(Loop hub, List<Executor> workers) {
    this.hub = hub;
    this.workers = workers;
  }

  /** The same disk, with its syncs timed. */
  Disk watching(Disk disk) {
    return new ForwardingDisk(disk) {
      @Override
      public void sync(Runnable done) {
        syncsAskedAtMillis.add(hub.nowMillis());
        disk.sync(() -> {
          slowSyncsInARow =
              hub.nowMillis() - syncsAskedAtMillis.removeFirst() > SYNC_SLOW_MILLIS
                  ? slowSyncsInARow + 1
                  : 0;
          done.run();
        });
      }
    };
  }

  /**
   * Whether all is well. An idle disk is probed, so that a node which was slow can find that it no
   * longer is.
   */
  boolean probe(Disk watched) {
    long now = hub.nowMillis();
    if (probesOut == 0 && now - probedAtMillis >= PROBE_MILLIS) {
      probedAtMillis = now;
      probesOut = workers.size();
      workers.forEach(worker -> worker.execute(() -> hub.execute(() -> probesOut--)));
      if (slowSyncsInARow > 0 && syncsAskedAtMillis.isEmpty()) {
        watched.append(PROBE_FILE, new byte[1]);
        watched.sync(() -> watched.delete(PROBE_FILE));
      }
    }
    return (probesOut == 0 || now - probedAtMillis < WORKER_STUCK_MILLIS)
        && slowSyncsInARow < SLOW_SYNCS_MAX
        && (syncsAskedAtMillis.isEmpty()
            || now - syncsAskedAtMillis.getFirst() < SYNC_STUCK_MILLIS);
  }
}
