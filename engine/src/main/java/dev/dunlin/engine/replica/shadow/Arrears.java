package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The rows that have come for an owner in epochs which only its spares have finished. The cluster
 * goes at the spares' pace, so nothing else bounds them.
 */
public final class Arrears {
  private final NavigableMap<Long, Long> bytesByEpoch = new TreeMap<>();

  public void add(long epoch, List<Section> sections) {
    long bytes = sections.stream().mapToLong(each -> RowBytes.onHeap(each.rows())).sum();
    bytesByEpoch.merge(epoch, bytes, Long::sum);
  }

  public long bytes(long ownerFinished, long quickestFinished) {
    bytesByEpoch.headMap(ownerFinished, true).clear();
    return bytesByEpoch.headMap(quickestFinished, true).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }
}
