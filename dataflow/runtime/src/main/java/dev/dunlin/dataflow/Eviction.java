package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.cursors.ObjectCursor;
import dev.dunlin.dataflow.prefilter.PrefilterState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What came of evicting a shard's caches.
 *
 * @param pinned of the operators that were asked to free their memory, the one that kept the most
 */
public record Eviction(long freedBytes, Optional<Pinned> pinned) {
  public static final Eviction NONE = new Eviction(0, Optional.empty());

  /** A threshold that has lost its cache reads the tree for every later row of its window. */
  private static final int THRESHOLD_WORTH = 16;

  /** An operator needs this much in every epoch, as for a few huge partitions. */
  public record Pinned(int operator, long bytes) {}

  /** Those go first that have lately had the fewest rows for each byte. */
  static Eviction free(long bytes, IntObjectHashMap<Running> operators) {
    List<Running> holding = new ArrayList<>();
    for (ObjectCursor<Running> each : operators.values()) {
      if (each.value.bytes > 0) {
        holding.add(each.value);
      }
    }
    holding.sort(
        Comparator.<Running>comparingDouble(Eviction::worthPerByte)
            .thenComparingInt(each -> each.number));

    long freed = 0;
    Pinned most = new Pinned(0, 0);
    for (Running operator : holding) {
      if (freed < bytes) {
        operator.operatorInstance.shrink();
        long before = operator.bytes;
        operator.weigh();
        long left = operator.bytes;
        freed += before - left;
        most = left > most.bytes() ? new Pinned(operator.number, left) : most;
      }
      operator.rowCountBefore += (operator.rowCount - operator.rowCountBefore) / 2;
    }
    return new Eviction(freed, Optional.of(most).filter(pinned -> pinned.bytes() > 0));
  }

  private static double worthPerByte(Running operator) {
    boolean isThreshold =
        operator.operatorInstance instanceof StatefulInstance holder
            && holder.state instanceof PrefilterState;
    return (double)
            ((1 + operator.rowCount - operator.rowCountBefore)
                * (isThreshold ? THRESHOLD_WORTH : 1))
        / (double) operator.bytes;
  }
}
