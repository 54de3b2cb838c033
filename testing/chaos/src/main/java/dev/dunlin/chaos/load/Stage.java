package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.chaos.history.Recorder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What all the clients share. */
final class Stage {
  /** A write, and the time by which it was sent. */
  record Mark(long sent, long version) {}

  final List<String> addresses;
  final Recorder recorder;
  private final AtomicLong lastNumber = new AtomicLong();
  private final AtomicLong shownVersion = new AtomicLong();
  private final Map<Long, List<Long>> savedCards = new ConcurrentHashMap<>();
  private volatile Mark newestBatch = new Mark(-1, 0);
  private volatile long newestPayment;
  private volatile boolean stopping;

  Stage(List<String> addresses, Recorder recorder) {
    this.addresses = addresses;
    this.recorder = recorder;
  }

  /** For keys, stamps and writes. It rises, and is never given twice. */
  long nextNumber() {
    return lastNumber.incrementAndGet();
  }

  boolean isStopping() {
    return stopping;
  }

  void stop() {
    stopping = true;
  }

  synchronized void batchSaved(long sent, long version) {
    if (sent > newestBatch.sent()) {
      newestBatch = new Mark(sent, version);
    }
  }

  void rowSaved(Query table, List<Long> row) {
    if (table == Query.PAYMENTS) {
      newestPayment = row.getFirst();
    } else if (!Rows.isAbsent(row)) {
      savedCards.put(row.getFirst(), row);
    }
  }

  /** The key of the last payment that a batch put or deleted. */
  long newestPayment() {
    return newestPayment;
  }

  /** A recent row of each card, which may have been revised or deleted since. */
  List<List<Long>> savedCards() {
    return List.copyOf(savedCards.values());
  }

  Mark newestBatch() {
    return newestBatch;
  }

  void viewShown(long version) {
    shownVersion.accumulateAndGet(version, Math::max);
  }

  long shownVersion() {
    return shownVersion.get();
  }

  void failed(String client, int node, String doing, String state, @Nullable String message) {
    recorder.add(
        new Event.Failure(client, node, doing, recorder.now(), state, String.valueOf(message)));
  }
}
