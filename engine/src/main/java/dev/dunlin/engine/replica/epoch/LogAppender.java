package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Appends what gateways ask for to the logs of a node's shards, in order and once.
 *
 * <p>Requests wait here while another replica leads the log. That replica may have cut off some
 * that this node had appended. They are appended again when it leads once more, so to a gateway a
 * takeover is only a delay.
 *
 * <p>Writes also wait while an epoch is open that is set aside, for expiry or to move the time of
 * views. Such an epoch closes at once.
 */
final class LogAppender {
  /** A record to be logged, unless its sender has left by then. */
  @SuppressWarnings("ArrayRecordComponent") // Payloads are large, and these are never compared.
  record Request(byte[] payload, BooleanSupplier isVoid) {}

  @SuppressWarnings("ArrayRecordComponent") // As above.
  private record Appended(long epoch, byte[] payload, Runnable ifCutOff) {}

  private static final class Queues {
    final Deque<Request> controlRecords = new ArrayDeque<>();
    final Deque<Request> pieces = new ArrayDeque<>();

    /** Appended, and not yet seen to be committed. A takeover keeps a prefix of these. */
    final Deque<Appended> uncommitted = new ArrayDeque<>();

    boolean isDeposed;

    Queues(boolean isDeposed) {
      this.isDeposed = isDeposed;
    }
  }

  private final CatalogHistory catalogHistory;
  private final InputLog log;
  private final Expiry expiry;
  private final Map<ShardId, Queues> queues = new HashMap<>();

  LogAppender(CatalogHistory catalogHistory, InputLog log, Expiry expiry) {
    this.catalogHistory = catalogHistory;
    this.log = log;
    this.expiry = expiry;
  }

  boolean isSetAside(long epoch) {
    return catalogHistory.epochCatalog().isSetAside(epoch);
  }

  /** Whether this node leads the log, and knows the fate of all that it appended before. */
  boolean isOpen(ShardId shard) {
    return log.leads(shard) && !of(shard).isDeposed;
  }

  boolean hasWaiting(ShardId shard) {
    return !of(shard).pieces.isEmpty() || !of(shard).controlRecords.isEmpty();
  }

  /** Logs a piece of a write, in the first epoch that can take it. */
  void appendPiece(ShardId shard, Request piece) {
    of(shard).pieces.add(piece);
    appendWaiting(shard);
  }

  void appendControlRecord(ShardId shard, Request record) {
    of(shard).controlRecords.add(record);
    appendWaiting(shard);
  }

  /** Appends a record that is good only for the open epoch. The log must be {@link #isOpen}. */
  void appendNow(ShardId shard, byte[] payload, Runnable ifCutOff) {
    of(shard).uncommitted.add(new Appended(log.openEpoch(shard), payload, ifCutOff));
    log.append(shard, payload);
  }

  /** Appends all that can go in the open epoch. */
  void appendWaiting(ShardId shard) {
    if (!isOpen(shard)) {
      return;
    }
    Queues waiting = of(shard);
    appendAll(shard, waiting.controlRecords);
    long epoch = log.openEpoch(shard);
    // A node that is back from a pause cannot tell yet whether a later epoch is set aside.
    if (!waiting.pieces.isEmpty() && epoch <= catalogHistory.current() + 1 && !isSetAside(epoch)) {
      expiry.beforeWrite(shard);
      appendAll(shard, waiting.pieces);
    }
  }

  private void appendAll(ShardId shard, Deque<Request> waiting) {
    while (!waiting.isEmpty()) {
      Request next = waiting.removeFirst();
      if (!next.isVoid().getAsBoolean()) {
        appendNow(shard, next.payload(), () -> waiting.addFirst(next));
      }
    }
  }

  void deposed(ShardId shard) {
    of(shard).isDeposed = true;
  }

  /** Takes the log's next committed entry. */
  void committed(ShardId shard, Entry entry) {
    Deque<Appended> uncommitted = of(shard).uncommitted;
    Appended first = uncommitted.peekFirst();
    if (first == null || first.epoch() != entry.epoch()) {
      return;
    }
    switch (entry) {
      case Entry.Input input when Arrays.equals(input.payload(), first.payload()) ->
          uncommitted.removeFirst();
      case Entry.Input _ -> {}
      case Entry.Close _ -> giveUp(uncommitted);
    }
  }

  /**
   * Call once every committed entry has been taken. Says whether this node has got the log back.
   * Its new ballot has then fenced the old one, so what is not committed never will be.
   */
  boolean reopens(ShardId shard) {
    Queues own = of(shard);
    if (!own.isDeposed || !log.leads(shard)) {
      return false;
    }
    own.isDeposed = false;
    giveUp(own.uncommitted);
    return true;
  }

  private static void giveUp(Deque<Appended> uncommitted) {
    while (!uncommitted.isEmpty()) {
      uncommitted.removeLast().ifCutOff().run();
    }
  }

  private Queues of(ShardId shard) {
    return queues.computeIfAbsent(shard, _ -> new Queues(!log.leads(shard)));
  }
}
