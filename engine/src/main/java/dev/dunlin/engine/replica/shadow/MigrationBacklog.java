package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.Bytes;
import dev.dunlin.engine.replica.resident.Step;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts one stream's frames in order, and keeps the steps that the migration replica has yet to
 * take.
 */
final class MigrationBacklog {
  /** One route in one epoch. */
  private record Round(long epoch, int route) {
    static final Comparator<Round> ORDER =
        Comparator.comparingLong(Round::epoch).thenComparingInt(Round::route);
  }

  final long stream;

  /** The stream has every step of each later epoch. */
  final long after;

  private final Map<Long, List<Step>> early = new HashMap<>();
  private final Deque<Step> logged = new ArrayDeque<>();
  private final NavigableMap<Round, Step.Delivery> deliveries = new TreeMap<>(Round.ORDER);

  /**
   * The rounds in which the migration replica has sent its own part, and whether it has taken their
   * rows.
   */
  private final NavigableMap<Round, Boolean> sent = new TreeMap<>(Round.ORDER);

  private final Deque<Step.Delivery> due = new ArrayDeque<>();
  private final NavigableMap<Long, List<Bytes>> barriers = new TreeMap<>();

  /** When word came that the owner had finished each epoch. */
  private final NavigableMap<Long, Long> finishedAtMillis = new TreeMap<>();

  /** When word came that all had closed each epoch which the owner has yet to finish. */
  private final NavigableMap<Long, Long> closedAtMillis = new TreeMap<>();

  private long nextSequence;
  private long movedAtMillis;
  private long bytes;
  private long droppedThrough;
  private long ownerFinished;

  MigrationBacklog(long stream, long after) {
    this.stream = stream;
    this.after = after;
    droppedThrough = after;
    ownerFinished = after;
  }

  void add(long sequence, List<Step> steps, long nowMillis) {
    if (early.isEmpty()) {
      movedAtMillis = nowMillis;
    }
    if (sequence >= nextSequence && early.putIfAbsent(sequence, steps) == null) {
      bytes += steps.stream().mapToLong(Step::bytes).sum();
    }
    for (List<Step> next = early.remove(nextSequence);
        next != null;
        next = early.remove(nextSequence)) {
      nextSequence++;
      movedAtMillis = nowMillis;
      next.forEach(step -> file(step, nowMillis));
    }
  }

  long bytes() {
    return bytes;
  }

  /** No step up to this epoch is wanted. */
  long droppedThrough() {
    return droppedThrough;
  }

  /** How long later frames have waited for one that is missing. */
  long gapMillis(long nowMillis) {
    return early.isEmpty() ? 0 : nowMillis - movedAtMillis;
  }

  /** How long ago the owner finished the epoch after this one, or 0 if it has not. */
  long lagMillis(long finished, long nowMillis) {
    Map.Entry<Long, Long> next = finishedAtMillis.higherEntry(finished);
    return next == null ? 0 : nowMillis - next.getValue();
  }

  /**
   * How long ago the oldest epoch closed that the owner has not finished, or 0 if there is none.
   */
  long ownerLagMillis(long nowMillis) {
    return closedAtMillis.isEmpty() ? 0 : nowMillis - closedAtMillis.firstEntry().getValue();
  }

  /** The next input or close, in the order of the log. */
  @Nullable Step peekLogged() {
    return logged.peekFirst();
  }

  void popLogged() {
    bytes -= logged.removeFirst().bytes();
  }

  /**
   * The migration replica has sent its own part of a round. The trees deliver no rows before that,
   * and a shard's stages rely on it.
   */
  void sent(int route, long epoch) {
    Round round = new Round(epoch, route);
    sent.putIfAbsent(round, false);
    release(round);
  }

  /** The rows of some round in which the migration replica has sent. */
  Step.@Nullable Delivery takeDelivery() {
    Step.Delivery delivery = due.pollFirst();
    bytes -= delivery == null ? 0 : delivery.bytes();
    return delivery;
  }

  /** The notices of an epoch's barrier. Those of earlier epochs are dropped. */
  Optional<List<Bytes>> takeBarrier(long epoch) {
    barriers.headMap(epoch).clear();
    return Optional.ofNullable(barriers.remove(epoch));
  }

  /**
   * Drops all steps up to an epoch that the migration replica has finished, or will be opened at.
   */
  void dropThrough(long epoch) {
    droppedThrough = Math.max(droppedThrough, epoch);
    while (!logged.isEmpty() && logged.getFirst().epoch() <= epoch) {
      popLogged();
    }
    Round last = new Round(epoch, Integer.MAX_VALUE);
    Map<Round, Step.Delivery> passed = deliveries.headMap(last, true);
    passed.values().forEach(delivery -> bytes -= delivery.bytes());
    passed.clear();
    sent.headMap(last, true).clear();
    finishedAtMillis.headMap(epoch, true).clear();
    barriers.headMap(epoch).clear();
  }

  private void release(Round round) {
    if (sent.containsKey(round) && deliveries.containsKey(round)) {
      sent.put(round, true);
      due.add(deliveries.remove(round));
    }
  }

  private void file(Step step, long nowMillis) {
    switch (step) {
      case Step.Input _, Step.Close _ -> logged.add(step);
      case Step.Delivery delivery -> {
        // A new routing term delivers the rounds of unfinished epochs again.
        Round round = new Round(delivery.epoch(), delivery.route());
        if (sent.getOrDefault(round, false) || deliveries.putIfAbsent(round, delivery) != null) {
          bytes -= step.bytes();
        }
        release(round);
      }
      case Step.Barrier barrier -> {
        barriers.put(step.epoch(), barrier.notices());
        if (step.epoch() > ownerFinished) {
          closedAtMillis.put(step.epoch(), nowMillis);
        }
        bytes -= step.bytes();
      }
      case Step.Finish _ -> {
        finishedAtMillis.put(step.epoch(), nowMillis);
        ownerFinished = step.epoch();
        closedAtMillis.headMap(ownerFinished, true).clear();
        bytes -= step.bytes();
      }
    }
  }
}
