package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.plan.Violations;
import dev.dunlin.segment.DamagedSegmentError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Passes one shard's reads back and forth between its worker and the background. */
final class LongReads {
  /** Past this many, a new read waits for a turn, so that a burst of them holds up no write. */
  private static final int STARTED_AT_ONCE_MAX = 4;

  private final ShardId shard;
  private final Turns turns;
  private final BiConsumer<NodeId, Message.Reply> reply;

  /** The oldest first. */
  private final List<LongRead> reads = new ArrayList<>();

  /** The newest first: it may well be a short one, which should not wait for a whole burst. */
  private final Deque<LongRead> unstarted = new ArrayDeque<>();

  private boolean isTurnOfUnstarted;
  private int nextPlace;
  private boolean isScanQueued;

  LongReads(ShardId shard, Turns turns, BiConsumer<NodeId, Message.Reply> reply) {
    this.shard = shard;
    this.turns = turns;
    this.reply = reply;
  }

  /** A second copy of a read is ignored, since each would send parts. */
  void start(LongRead read) {
    if (reads.stream()
        .anyMatch(other ->
            !other.isCanceled()
                && other.ask.ticket() == read.ask.ticket()
                && other.ask.gateway().equals(read.ask.gateway()))) {
      read.close();
      return;
    }
    reads.add(read);
    if (reads.size() <= STARTED_AT_ONCE_MAX) {
      scan(read, true);
    } else {
      unstarted.push(read);
      queueScan();
    }
  }

  /** This version, or the oldest that a read needs and has not pinned. */
  long oldestUnscanned(long version) {
    return reads.stream()
        .filter(read -> read.needsBefore(version))
        .mapToLong(read -> read.ask.version())
        .reduce(version, Math::min);
  }

  void goOn(Predicate<Message.Ask> isMeant, int partsTaken) {
    for (LongRead read : reads) {
      if (isMeant.test(read.ask)) {
        read.partsTaken = Math.max(read.partsTaken, partsTaken);
      }
    }
    queueScan();
  }

  /** Stops some reads, with no reply. */
  void cancel(Predicate<Message.Ask> isMeant) {
    for (LongRead read : List.copyOf(reads)) {
      if (isMeant.test(read.ask)) {
        read.cancel();
        if (!read.isAway) {
          end(read);
        }
      }
    }
  }

  /** Fails the reads that need a version before this one, and have not pinned it. */
  void failBefore(long version) {
    failAll(
        read -> read.needsBefore(version),
        () ->
            new SqlException(
                    SqlState.OUT_OF_MEMORY,
                    "the query has run for so long that a node cannot keep all rows that came meanwhile")
                .withDetail("Narrow it with WHERE, or make it a materialized view."));
  }

  /** Fails the reads of relations that have been dropped. Those of a replaced view go on. */
  void failDropped(CatalogVersion catalog) {
    failAll(
        read ->
            read.origins.stream()
                .anyMatch(origin ->
                    catalog.isDropped(origin)
                        && catalog.whyEnded(origin).state().equals(SqlState.UNDEFINED_TABLE)),
        Violations::dropped);
  }

  private void failAll(Predicate<LongRead> isMeant, Supplier<SqlException> error) {
    for (LongRead read : List.copyOf(reads)) {
      if (!read.isCanceled() && isMeant.test(read)) {
        cancel(read.ask::equals);
        reply.accept(read.ask.gateway(), new Message.Failed(read.ask.ticket(), error.get()));
      }
    }
  }

  /** The shard takes no more turns, so nothing else would give back what its reads hold. */
  void abandon() {
    reads.forEach(LongRead::cancel);
    reads.forEach(LongRead::close);
  }

  private void scan(LongRead read, boolean isFirst) {
    try {
      read.scan();
      if (isFirst && read.tryToFinish()) {
        evaluated(read);
        return;
      }
    } catch (RuntimeException failure) {
      fail(read, failure);
      return;
    }
    read.isAway = true;
    MeterHost.current().runInBackground(read.turnsHad(), () -> evaluate(read));
  }

  /** A read changes no state, so even a bug in one only fails it. */
  private void evaluate(LongRead read) {
    try {
      read.evaluate();
      turns.submit(() -> evaluated(read));
    } catch (RuntimeException failure) {
      turns.submit(() -> fail(read, failure));
    } catch (DamagedSegmentError damage) {
      turns.submit(() -> {
        throw damage;
      });
    }
  }

  private void evaluated(LongRead read) {
    read.isAway = false;
    if (read.isCanceled()) {
      end(read);
    } else if (read.hasPart()) {
      reply.accept(
          read.ask.gateway(),
          new Message.Answered(read.ask.ticket(), shard, read.takePart(), read.partsSent++, false));
      queueScan();
    } else if (read.isScanned()) {
      answer(read);
    } else {
      queueScan();
    }
  }

  private void answer(LongRead read) {
    end(read);
    reply.accept(
        read.ask.gateway(),
        new Message.Answered(read.ask.ticket(), shard, read.answer, read.partsSent, true));
  }

  private void fail(LongRead read, RuntimeException failure) {
    end(read);
    if (!read.isCanceled()) {
      reply.accept(
          read.ask.gateway(), new Message.Failed(read.ask.ticket(), SqlException.of(failure)));
    }
  }

  private void end(LongRead read) {
    reads.remove(read);
    unstarted.remove(read);
    read.close();
    queueScan();
  }

  /** All reads together take one slice in each round of the worker. */
  private void queueScan() {
    if (!isScanQueued && !reads.isEmpty()) {
      isScanQueued = true;
      turns.addSlice(this::scanNext);
    }
  }

  private void scanNext() {
    isScanQueued = false;
    isTurnOfUnstarted = !isTurnOfUnstarted;
    if ((isTurnOfUnstarted || !scanStarted()) && !unstarted.isEmpty()) {
      scan(unstarted.pop(), true);
      queueScan();
    } else if (isTurnOfUnstarted) {
      var _ = scanStarted();
    }
  }

  /** While memory is crowded, the large reads wait for the oldest one to finish. */
  private boolean scanStarted() {
    boolean isCrowded = MeterHost.current().statementMemory().isCrowded();
    for (int tried = 0; tried < reads.size(); tried++) {
      nextPlace = (nextPlace + 1) % reads.size();
      LongRead read = reads.get(nextPlace);
      if (!read.isAway
          && !unstarted.contains(read)
          && read.partsTaken == read.partsSent
          && (nextPlace == 0 || !isCrowded || read.isSmall())) {
        scan(read, false);
        queueScan();
        return true;
      }
    }
    return false;
  }
}
