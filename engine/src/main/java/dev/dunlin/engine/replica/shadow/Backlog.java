package dev.dunlin.engine.replica.shadow;

import dev.dunlin.engine.replica.resident.Step;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The steps that a {@link ShardReplica} has yet to take, and how far its owner has got. */
final class Backlog {

  /** It gets every step of each later epoch. */
  final long after;

  private final Deque<Step> logged = new ArrayDeque<>();
  final Deliveries deliveries = new Deliveries();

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
      case Step.Delivery delivery -> deliveries.add(delivery);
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
    return bytes + deliveries.bytes();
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
    return deliveries.awaitedEpoch().stream().map(epoch -> lagMillis(epoch - 1, nowMillis)).sum();
  }

  /** The next input or close, in the order of the log. */
  @Nullable Step peekLogged() {
    return logged.peekFirst();
  }

  void popLogged() {
    bytes -= logged.removeFirst().bytes();
  }

  /** Drops all steps up to an epoch that the replica has finished, or will be opened at. */
  void dropThrough(long epoch) {
    droppedThrough = Math.max(droppedThrough, epoch);
    while (!logged.isEmpty() && logged.getFirst().epoch() <= epoch) {
      popLogged();
    }
    deliveries.dropThrough(epoch);
    finishedAtMillis.headMap(epoch, true).clear();
  }
}
