package dev.dunlin.tree;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.cursors.IntObjectCursor;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The rounds that are open at a node, and one bit for each that is finished and not forgotten. */
final class Rounds {
  private final int coverCount;
  private final IntObjectHashMap<Route> routes = new IntObjectHashMap<>();
  private long epochMin = Long.MIN_VALUE;

  private static final class Route {
    final LongObjectHashMap<Round> open = new LongObjectHashMap<>();

    /** Words of 64 epochs. A route that skips a whole word stores nothing for it. */
    final LongLongHashMap finished = new LongLongHashMap();
  }

  Rounds(int coverCount) {
    this.coverCount = coverCount;
  }

  /** The round, which this opens if need be, or null if it is finished or forgotten. */
  @Nullable Round open(int route, long epoch) {
    if (isForgotten(epoch)) {
      return null;
    }
    Route state = routes.get(route);
    if (state == null) {
      state = new Route();
      routes.put(route, state);
    }
    Round round = state.open.get(epoch);
    if (round == null && (state.finished.get(word(epoch)) & bit(epoch)) == 0) {
      round = new Round(route, epoch, coverCount);
      state.open.put(epoch, round);
    }
    return round;
  }

  void finish(Round round) {
    if (!isForgotten(round.epoch())) {
      Route state = routes.get(round.route());
      state.open.remove(round.epoch());
      state.finished.addTo(word(round.epoch()), bit(round.epoch()));
    }
  }

  /** The first later epoch in which one of some routes has an open round, or the largest number. */
  long firstOpenAfter(long epoch, IntPredicate isCounted) {
    long first = Long.MAX_VALUE;
    for (IntObjectCursor<Route> route : routes) {
      if (isCounted.test(route.key)) {
        for (long open : route.value.open.keys().toArray()) {
          first = open > epoch ? Math.min(first, open) : first;
        }
      }
    }
    return first;
  }

  boolean isForgotten(long epoch) {
    return epoch < epochMin;
  }

  void forgetBefore(long epoch) {
    if (epoch <= epochMin) {
      return;
    }
    epochMin = epoch;
    routes.removeAll((_, state) -> {
      state.open.removeAll((long open) -> open < epoch);
      state.finished.removeAll((long word) -> word < word(epoch));
      return state.open.isEmpty() && state.finished.isEmpty();
    });
  }

  private static long word(long epoch) {
    return Math.floorDiv(epoch, Long.SIZE);
  }

  private static long bit(long epoch) {
    return 1L << Math.floorMod(epoch, Long.SIZE);
  }
}
