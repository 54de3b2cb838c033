package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Loop;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.shard.ShardWorker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds what a shard sends until its worker pauses, so that rounds which begin at about the same
 * time share one frame on each link. A frame costs far more than a message in it. The wait costs
 * little, since the receivers' workers are busy with the same step meanwhile. See
 * journal/fewer-frames-and-wake-ups.md.
 *
 * <p>Only epochs in which this node has logged bulk writes are held: those of a cluster under load.
 */
final class BatchingSender implements ShardWorker.ExchangeSender {
  /** A shard that is further behind is catching up, and its worker does not pause. */
  private static final int EPOCHS_BEHIND_MAX = 4;

  private final ShardWorker.ExchangeSender sender;
  private final Loop eventLoop;
  private final long holdMillisMax;
  private final Map<ShardId, List<Runnable>> held = new LinkedHashMap<>();

  /** The last epoch in which a worker has sent something. With no view, none ever does. */
  private long workersEpoch = Long.MIN_VALUE;

  private long routedEpoch = -1;
  private volatile boolean isHolding;
  private long dueAtMillis;
  private boolean isTimerSet;

  BatchingSender(ShardWorker.ExchangeSender sender, Loop eventLoop, long holdMillisMax) {
    this.sender = sender;
    this.eventLoop = eventLoop;
    this.holdMillisMax = holdMillisMax;
  }

  @Override
  public void send(ShardId shard, int route, long epoch, List<Section> sections) {
    if (route != Routes.BARRIER && route != Routes.HANDSHAKE && !Routes.isOfWrites(route)) {
      workersEpoch = Math.max(workersEpoch, epoch);
    }
    if (route == Routes.WRITES && !sections.isEmpty()) {
      routedEpoch = epoch;
    }
    isHolding =
        dev.dunlin.overlay.Turns.of("hold", 1) == 1 && epoch <= routedEpoch
            && epoch > routedEpoch - EPOCHS_BEHIND_MAX
            && workersEpoch >= epoch - 1;
    // The epoch's work begins only after these, so nothing could join them.
    if (route == Routes.WRITES
        || route == Routes.BARRIER
        || route == Routes.HANDSHAKE
        || !isHolding) {
      flush(shard);
      sender.send(shard, route, epoch, sections);
      return;
    }
    if (held.isEmpty()) {
      dueAtMillis = eventLoop.nowMillis() + holdMillisMax;
      setTimer(holdMillisMax);
    }
    held.computeIfAbsent(shard, _ -> new ArrayList<>())
        .add(() -> sender.send(shard, route, epoch, sections));
  }

  @Override
  public void flush(ShardId shard) {
    List<Runnable> sends = held.remove(shard);
    if (sends != null) {
      sends.forEach(Runnable::run);
    }
  }

  @Override
  public boolean needsFlush() {
    return isHolding;
  }

  @Override
  public void whenClear(Runnable task) {
    sender.whenClear(task);
  }

  private void setTimer(long millis) {
    if (!isTimerSet) {
      isTimerSet = true;
      eventLoop.schedule(millis, this::flushIfDue);
    }
  }

  /** A worker in a long step must not hold up the views that do not need it. */
  private void flushIfDue() {
    isTimerSet = false;
    long millisLeft = dueAtMillis - eventLoop.nowMillis();
    if (millisLeft <= 0 || millisLeft > holdMillisMax) {
      List.copyOf(held.keySet()).forEach(this::flush);
    } else if (!held.isEmpty()) {
      setTimer(millisLeft);
    }
  }
}
