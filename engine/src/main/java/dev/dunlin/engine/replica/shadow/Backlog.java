package dev.dunlin.engine.replica.shadow;

import dev.dunlin.engine.replica.resident.Step;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The steps that a {@link ShardReplica} has yet to take, and how far its owner has got. */
final class Backlog {
  /** One route in one epoch. */
  private record Round(long epoch, int route) {
    static final Comparator<Round> ORDER =
        Comparator.comparingLong(Round::epoch).thenComparingInt(Round::route);
  }

  /** It gets every step of each later epoch. */
  final long after;

  private final Deque<Step> logged = new ArrayDeque<>();
  private final NavigableMap<Round, Step.Delivery> deliveries = new TreeMap<>(Round.ORDER);

  /** The rounds in which the replica has sent its own part, and whether it has taken their rows. */
  private final NavigableMap<Round, Boolean> sent = new TreeMap<>(Round.ORDER);

  private final Deque<Step.Delivery> due = new ArrayDeque<>();

  /** When word came that the owner had finished each epoch. */
  private final NavigableMap<Long, Long> finishedAtMillis = new TreeMap<>();

  /** When word came of the close of each epoch that the owner has yet to finish. */
  private final NavigableMap<Long, Long> closedAtMillis = new TreeMap<>();

  private long bytes;
  private long droppedThrough;
  private long ownerFinished;

  Backlog(long after) {
    this.after = after;
    droppedThrough = after;
    ownerFinished = after;
  }

  /** Inputs and closes must come once, and in the order of the log. */
  void add(Step step, long nowMillis) {
    switch (step) {
      case Step.Barrier _ -> noteClosed(step.epoch(), nowMillis);
      case Step.Finish _ -> noteOwnerFinished(step.epoch(), nowMillis);
      case Step.Input _, Step.Close _, Step.Delivery _ when step.epoch() <= droppedThrough -> {}
      case Step.Input _, Step.Close _ -> {
        logged.add(step);
        bytes += step.bytes();
      }
      case Step.Delivery delivery -> {
        // A new routing term delivers the rounds of unfinished epochs again.
        Round round = new Round(delivery.epoch(), delivery.route());
        if (!sent.getOrDefault(round, false) && deliveries.putIfAbsent(round, delivery) == null) {
          bytes += step.bytes();
          release(round);
        }
      }
    }
  }

  void noteClosed(long epoch, long nowMillis) {
    if (epoch > ownerFinished) {
      closedAtMillis.put(epoch, nowMillis);
    }
  }

  void noteOwnerFinished(long epoch, long nowMillis) {
    if (epoch > ownerFinished) {
      finishedAtMillis.put(epoch, nowMillis);
      ownerFinished = epoch;
      closedAtMillis.headMap(epoch, true).clear();
    }
  }

  long ownerFinished() {
    return ownerFinished;
  }

  long bytes() {
    return bytes;
  }

  /** No step up to this epoch is wanted. */
  long droppedThrough() {
    return droppedThrough;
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

  /** How long ago the owner finished the oldest epoch for whose rows the replica waits, or 0. */
  long gapMillis(long nowMillis) {
    return sent.entrySet().stream()
        .filter(round -> !round.getValue())
        .findFirst()
        .map(round -> lagMillis(round.getKey().epoch() - 1, nowMillis))
        .orElse(0L);
  }

  /** The next input or close, in the order of the log. */
  @Nullable Step peekLogged() {
    return logged.peekFirst();
  }

  void popLogged() {
    bytes -= logged.removeFirst().bytes();
  }

  /**
   * The replica has sent its own part of a round. An owner gets no rows before that, and a shard's
   * stages rely on it.
   */
  void sent(int route, long epoch) {
    Round round = new Round(epoch, route);
    sent.putIfAbsent(round, false);
    release(round);
  }

  /** The rows of some round in which the replica has sent. */
  Step.@Nullable Delivery takeDelivery() {
    Step.Delivery delivery = due.pollFirst();
    bytes -= delivery == null ? 0 : delivery.bytes();
    return delivery;
  }

  /** Drops all steps up to an epoch that the replica has finished, or will be opened at. */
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
  }

  private void release(Round round) {
    if (sent.containsKey(round) && deliveries.containsKey(round)) {
      sent.put(round, true);
      due.add(deliveries.remove(round));
    }
  }
}
