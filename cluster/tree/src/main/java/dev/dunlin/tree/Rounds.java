package dev.dunlin.tree;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.cursors.IntObjectCursor;
import com.carrotsearch.hppc.cursors.LongObjectCursor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The rounds that are open at a node, and one bit for each that is finished and not forgotten. */
final class Rounds {
  private final Station station;
  private final Consumer<Round> opened;
  private final IntObjectHashMap<Route> routes = new IntObjectHashMap<>();
  private long epochMin = Long.MIN_VALUE;

  private static final class Route {
    final LongObjectHashMap<Round> open = new LongObjectHashMap<>();

    /** Words of 64 epochs. A route that skips a whole word stores nothing for it. */
    final LongLongHashMap finished = new LongLongHashMap();
  }

  Rounds(Station station, Consumer<Round> opened) {
    this.station = station;
    this.opened = opened;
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
      round = new Round(route, epoch, station);
      state.open.put(epoch, round);
      opened.accept(round);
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

  /**
   * The first later epoch in which one of some routes has an undelivered round, or the largest
   * number.
   */
  long firstOpenAfter(long epoch, IntPredicate isCounted) {
    long first = Long.MAX_VALUE;
    for (IntObjectCursor<Route> route : routes) {
      if (isCounted.test(route.key)) {
        for (LongObjectCursor<Round> open : route.value.open) {
          if (open.key > epoch && open.value.deliveredAtMillis.isEmpty()) {
            first = Math.min(first, open.key);
          }
        }
      }
    }
    return first;
  }

  boolean isOpen(Round round) {
    Route state = routes.get(round.route());
    return state != null && round.equals(state.open.get(round.epoch()));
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
