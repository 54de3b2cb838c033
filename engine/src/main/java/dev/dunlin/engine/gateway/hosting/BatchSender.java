package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.Loop;
import dev.dunlin.core.Section;
import dev.dunlin.engine.gateway.WriteBatcher;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.log.InputLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * Sends a guest's writes for the write route to its host, in one session. They go in numbered
 * batches, each of which the host logs with whichever close comes next. While a spare leads the
 * host's log, a guest that keeps that log sends them to its {@link StandInHost} instead.
 */
final class BatchSender {
  /** The ways to whoever leads. */
  interface Outbox {
    void sendToHost(ToHost.Writes writes);

    void sendTo(InputLog.StandIn standIn, ToHost.Writes writes);

    /** Whether a majority of the members is known to have heard of this epoch. */
    boolean hasMajorityHeardOf(long epoch);
  }

  /** What a stand-in had logged is in one of so many epochs, counted from the current one. */
  private static final int EPOCHS_UNDER_WAY = 2;

  private static final long NEVER = Long.MAX_VALUE;

  private final Loop eventLoop;
  private final WriteBatcher batcher;
  private final CatalogHistory catalogHistory;
  private final Outbox out;
  private final long pauseMillis;

  /** The batches that stand-ins have yet to answer, and the epoch at which each is given up. */
  private final Map<Long, Long> withStandIns = new HashMap<>();

  private Optional<InputLog.StandIn> standIn = Optional.empty();
  private long nextBatch = 1;
  private long answeredEpoch;
  private long answeredBatch;
  private int heardCount;
  private long sentAtMillis = Long.MIN_VALUE / 2;
  private int unansweredCount;
  private boolean isQueued;
  private boolean abandoned;

  /** A message costs more than its few rows, so batches are {@code pauseMillis} apart at least. */
  BatchSender(
      Loop eventLoop,
      WriteBatcher batcher,
      CatalogHistory catalogHistory,
      long pauseMillis,
      Outbox out) {
    this.eventLoop = eventLoop;
    this.batcher = batcher;
    this.catalogHistory = catalogHistory;
    this.pauseMillis = pauseMillis;
    this.out = out;
  }

  void abandon() {
    abandoned = true;
  }

  void sendSoon() {
    if (!isQueued) {
      isQueued = true;
      eventLoop.schedule(
          Math.clamp(sentAtMillis + pauseMillis - eventLoop.nowMillis(), 0, pauseMillis),
          this::sendWaiting);
    }
  }

  boolean isDue() {
    return isQueued;
  }

  /** Whether the host has, or is about to get, writes for which it makes epochs unasked. */
  boolean isBusy() {
    return isQueued || unansweredCount > 0;
  }

  /**
   * Gives how many members are known to have heard of a batch that was sent after this call. The
   * barrier after its epoch's may show a majority with no count.
   */
  IntSupplier heardCountFromNow() {
    long batch = nextBatch;
    return () -> {
      if (answeredBatch < batch) {
        return 0;
      }
      return out.hasMajorityHeardOf(answeredEpoch + 1) ? Integer.MAX_VALUE : heardCount;
    };
  }

  /** Takes who leads the host's log now, if that is not the host. */
  void follow(Optional<InputLog.StandIn> newest) {
    long current = catalogHistory.current();
    if (!newest.equals(standIn)) {
      standIn = newest;
      withStandIns.replaceAll((_, epoch) -> Math.min(epoch, current + EPOCHS_UNDER_WAY));
      batcher.repeatAll();
    }
    List<Long> overdue =
        withStandIns.keySet().stream()
            .filter(batch -> withStandIns.getOrDefault(batch, NEVER) < current)
            .toList();
    withStandIns.keySet().removeAll(overdue);
    overdue.forEach(this::cutOff);
  }

  void answeredByStandIn(ToGuest.Answered answer) {
    if (withStandIns.keySet().removeAll(answer.batches())) {
      answered(answer);
    }
  }

  void answered(ToGuest.Answered answer) {
    List<RoutedOutcome> unusual = RoutedOutcome.allIn(answer.unusual());
    unansweredCount -= answer.batches().size();
    for (long batch : answer.batches()) {
      if (batch > answeredBatch) {
        answeredBatch = batch;
        answeredEpoch = answer.epoch();
        heardCount = answer.heardCount();
      }
      batcher.answered(batch, answer.epoch(), unusual);
    }
  }

  /** The host has sent its barriers first, so this node's catalog is now newer than the writes. */
  void returned(long batch) {
    unansweredCount--;
    send(batch, true, batcher.takeAgain(batch, catalogHistory.epochCatalog().catalog()));
  }

  void cutOff(long batch) {
    unansweredCount--;
    batcher.cutOff(batch);
  }

  private void sendWaiting() {
    if (!abandoned) {
      batcher.admitArrivals();
      isQueued = false;
      sentAtMillis = eventLoop.nowMillis();
      long batch = nextBatch++;
      send(batch, false, batcher.take(batch, catalogHistory.epochCatalog().catalog()));
    }
  }

  private void send(long batch, boolean isConfirmed, List<Section> rows) {
    if (!rows.isEmpty()) {
      unansweredCount++;
      ToHost.Writes writes =
          new ToHost.Writes(
              batch, catalogHistory.current(), isConfirmed, batcher.sizeOf(batch), rows);
      if (standIn.isPresent()) {
        withStandIns.put(batch, NEVER);
        out.sendTo(standIn.get(), writes);
      } else {
        out.sendToHost(writes);
      }
    }
  }
}
