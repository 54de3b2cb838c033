package dev.dunlin.engine.replica.shadow;

import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.Step;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds the rows of each round until the shard has sent its own part, as a shard's stages expect.
 * They come sooner if another runner has sent that part.
 */
public final class Deliveries {
  /** One route in one epoch. */
  private record Round(long epoch, int route) {
    static final Comparator<Round> ORDER =
        Comparator.comparingLong(Round::epoch).thenComparingInt(Round::route);
  }

  private final NavigableMap<Round, Step.Delivery> early = new TreeMap<>(Round.ORDER);

  /** The rounds in which the shard has sent its own part, and whether their rows have come. */
  private final NavigableMap<Round, Boolean> sent = new TreeMap<>(Round.ORDER);

  private final Deque<Step.Delivery> due = new ArrayDeque<>();
  private long bytes;

  /** A new routing term delivers the rounds of unfinished epochs again, which changes nothing. */
  public void add(Step.Delivery delivery) {
    Round round = new Round(delivery.epoch(), delivery.route());
    if (!sent.getOrDefault(round, false) && early.putIfAbsent(round, delivery) == null) {
      bytes += delivery.bytes();
      release(round);
    }
  }

  /** The shard has sent its own part of a round. */
  public void sent(int route, long epoch) {
    Round round = new Round(epoch, route);
    sent.putIfAbsent(round, false);
    release(round);
  }

  /** The rows of some round in which it has sent. */
  Step.@Nullable Delivery take() {
    Step.Delivery delivery = due.pollFirst();
    bytes -= delivery == null ? 0 : delivery.bytes();
    return delivery;
  }

  /** Gives a shard all rows that it can take. */
  public void giveTo(LocalShard localShard) {
    for (Step.Delivery next = take(); next != null; next = take()) {
      localShard.deliver(next.route(), next.epoch(), next.sections());
    }
  }

  public void dropThrough(long epoch) {
    Round last = new Round(epoch, Integer.MAX_VALUE);
    Map<Round, Step.Delivery> passed = early.headMap(last, true);
    passed.values().forEach(delivery -> bytes -= delivery.bytes());
    passed.clear();
    sent.headMap(last, true).clear();
  }

  long bytes() {
    return bytes;
  }

  /** The oldest epoch for whose rows the shard waits. */
  OptionalLong awaitedEpoch() {
    return sent.entrySet().stream()
        .filter(round -> !round.getValue())
        .mapToLong(round -> round.getKey().epoch())
        .findFirst();
  }

  private void release(Round round) {
    if (sent.containsKey(round) && early.containsKey(round)) {
      sent.put(round, true);
      due.add(early.remove(round));
    }
  }
}
