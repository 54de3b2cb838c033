package dev.dunlin.engine.replica.shadow;

import java.util.NavigableMap;
import java.util.TreeMap;

/** How far one runner of a shard is ahead of another, in time. */
final class Gap {
  /** When the first had finished each epoch that the second has not. */
  private final NavigableMap<Long, Long> finishedAtMillis = new TreeMap<>();

  void firstFinished(long epoch, long nowMillis) {
    finishedAtMillis.putIfAbsent(epoch, nowMillis);
  }

  /** 0 unless the first is ahead. */
  long millis(long secondFinished, long nowMillis) {
    finishedAtMillis.headMap(secondFinished, true).clear();
    return finishedAtMillis.isEmpty() ? 0 : nowMillis - finishedAtMillis.firstEntry().getValue();
  }
}
