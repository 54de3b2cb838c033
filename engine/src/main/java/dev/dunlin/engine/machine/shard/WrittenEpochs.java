package dev.dunlin.engine.machine.shard;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The epochs in which writes may have changed one table on one shard: all up to the last write, but
 * for a few gaps. Checkpoints do not keep it.
 */
final class WrittenEpochs {
  private static final int GAPS_MAX = 16;

  /** From the epoch of a write to that of the next. */
  private final NavigableMap<Long, Long> gaps = new TreeMap<>();

  private long last;

  /** A shard may make a table only at its first write, after switches that nothing has noted. */
  private boolean keepsGap = true;

  /** Any epoch up to a checkpoint's may have had a write. */
  void openAt(long cut) {
    keepsGap = false;
    last = cut;
  }

  void add(long epoch) {
    if (keepsGap) {
      keepsGap = false;
      gaps.put(last, epoch);
      if (gaps.size() > GAPS_MAX) {
        gaps.pollFirstEntry();
      }
    }
    last = epoch;
  }

  /** Has the time since the last write remembered, also once another write has ended it. */
  void keepGap() {
    keepsGap = true;
  }

  boolean mayHaveAny(long after, long through) {
    Map.Entry<Long, Long> gap = gaps.floorEntry(after);
    return last > after && (gap == null || gap.getValue() <= through);
  }
}
