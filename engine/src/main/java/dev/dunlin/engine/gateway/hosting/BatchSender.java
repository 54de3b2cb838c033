package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.Loop;
import dev.dunlin.core.Section;
import dev.dunlin.engine.gateway.WriteBatcher;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Sends a guest's writes for the write route to its host, in one session. They go in numbered
 * batches, each of which the host logs with whichever close comes next.
 */
final class BatchSender {
  private final Loop eventLoop;
  private final WriteBatcher batcher;
  private final CatalogHistory catalogHistory;
  private final Consumer<ToHost> toHost;
  private final long pauseMillis;

  private long nextBatch = 1;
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
      Consumer<ToHost> toHost) {
    this.eventLoop = eventLoop;
    this.batcher = batcher;
    this.catalogHistory = catalogHistory;
    this.pauseMillis = pauseMillis;
    this.toHost = toHost;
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

  /** Gives how many members are known to have heard of a batch that was sent after this call. */
  IntSupplier heardCountFromNow() {
    long batch = nextBatch;
    return () -> answeredBatch >= batch ? heardCount : 0;
  }

  void answered(ToGuest.Answered answer) {
    List<RoutedOutcome> unusual = RoutedOutcome.allIn(answer.unusual());
    unansweredCount -= answer.batches().size();
    for (long batch : answer.batches()) {
      if (batch > answeredBatch) {
        answeredBatch = batch;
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
      toHost.accept(
          new ToHost.Writes(
              batch, catalogHistory.current(), isConfirmed, batcher.sizeOf(batch), rows));
    }
  }
}
