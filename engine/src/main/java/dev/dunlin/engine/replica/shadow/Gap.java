package dev.dunlin.engine.replica.shadow;

import java.util.NavigableMap;
import java.util.TreeMap;

/** How far one runner of a shard is ahead of another, in time. */
final class Gap {
  /** When the first had finished each epoch that the second has not. */
  private final NavigableMap<Long, Long> finishedAtMillis = new TreeMap<>();

  /** Takes the last epochs that each has finished. Returns 0 unless the first is ahead. */
  long millis(long firstFinished, long secondFinished, long nowMillis) {
    finishedAtMillis.tailMap(firstFinished, false).clear();
    finishedAtMillis.putIfAbsent(firstFinished, nowMillis);
    finishedAtMillis.headMap(secondFinished, true).clear();
    return finishedAtMillis.isEmpty() ? 0 : nowMillis - finishedAtMillis.firstEntry().getValue();
  }
}
