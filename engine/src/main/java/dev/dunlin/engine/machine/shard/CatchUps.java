package dev.dunlin.engine.machine.shard;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The versions that subscribers have come to by comparing each with the next. That may take longer
 * than versions stay readable, so each comparison keeps its version for the one that follows.
 */
final class CatchUps {
  /** The horizon moves about four times a second. */
  private static final int HORIZON_MOVES_KEPT = 40;

  private final NavigableMap<Long, Integer> movesLeft = new TreeMap<>();

  void keep(long version) {
    movesLeft.put(version, HORIZON_MOVES_KEPT);
  }

  /** The horizon has moved to this version. Gives the oldest one that must stay readable. */
  long oldestKept(long horizon) {
    movesLeft.replaceAll((_, moves) -> moves - 1);
    movesLeft.values().removeIf(moves -> moves < 0);
    return movesLeft.isEmpty() ? horizon : Math.min(horizon, movesLeft.firstKey());
  }

  void giveUpBefore(long version) {
    movesLeft.headMap(version).clear();
  }
}
