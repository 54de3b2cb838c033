package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.cursors.ObjectCursor;
import dev.dunlin.dataflow.prefilter.PrefilterState;
import dev.dunlin.segment.LookupCosts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Chooses what a shard's operators evict, and lets them grow again once there is room. Past windows
 * go first. The operators give way whose lookups have lately cost the least for each byte that they
 * hold, so memory goes to where it spares reads. See journal/returns-and-overload.md.
 */
final class CacheEvictor {
  /** A prefilter that has lost its cache reads the tree for every later row of its window. */
  private static final int PREFILTER_WORTH = 16;

  /** Each round halves the past windows. */
  private static final int PAST_ROUNDS_MAX = 4;

  private final IntObjectHashMap<Running> operators;

  /** For each operator that has lost rows which it uses, the size of its caches before that. */
  private final Map<Integer, Long> formerBytes = new TreeMap<>();

  private final Supplier<LookupCosts> lookupCosts;

  private record Ranked(Running operator, double worthPerByte) {}

  CacheEvictor(IntObjectHashMap<Running> operators, Supplier<LookupCosts> lookupCosts) {
    this.lookupCosts = lookupCosts;
    this.operators = operators;
  }

  /** As {@link ShardFlow#shrink}. */
  Eviction free(long neededBytes, long wantedBytes) {
    List<Running> holding = leastWorthFirst();
    holding.forEach(each -> each.rowCountBefore += (each.rowCount - each.rowCountBefore) / 2);
    long freed = freePast(holding, wantedBytes);
    if (freed >= neededBytes) {
      return new Eviction(freed, Optional.empty());
    }
    Eviction.Pinned most = new Eviction.Pinned(0, 0);
    for (int at = 0; at < holding.size() && freed < wantedBytes; at++) {
      Running operator = holding.get(at);
      formerBytes.merge(operator.number, operator.bytes, Math::max);
      freed += evict(operator, OperatorInstance::shrink);
      if (operator.bytes > most.bytes()) {
        most = new Eviction.Pinned(operator.number, operator.bytes);
      }
    }
    return new Eviction(freed, Optional.of(most).filter(pinned -> pinned.bytes() > 0));
  }

  /** An operator that refilled with less room than it had would only be evicted again. */
  void regrow(long roomBytes) {
    long left = roomBytes;
    Iterator<Map.Entry<Integer, Long>> shrunk = formerBytes.entrySet().iterator();
    while (shrunk.hasNext()) {
      Map.Entry<Integer, Long> former = shrunk.next();
      Running operator = operators.get(former.getKey());
      if (operator == null) {
        shrunk.remove();
      } else if (former.getValue() - operator.bytes <= left) {
        left -= Math.max(0, former.getValue() - operator.bytes);
        operator.operatorInstance.regrow();
        shrunk.remove();
      }
    }
  }

  private List<Running> leastWorthFirst() {
    IntLongHashMap costs = new IntLongHashMap();
    lookupCosts
        .get()
        .forEach((store, cost) -> {
          if (StoreNumbers.isOfOperator(store)) {
            costs.addTo(StoreNumbers.operatorOf(store), cost);
          }
        });
    List<Ranked> holding = new ArrayList<>();
    for (ObjectCursor<Running> each : operators.values()) {
      if (each.value.bytes > 0) {
        holding.add(new Ranked(each.value, worthPerByte(each.value, costs.get(each.value.number))));
      }
    }
    holding.sort(
        Comparator.comparingDouble(Ranked::worthPerByte)
            .thenComparingInt(each -> each.operator().number));
    return holding.stream().map(Ranked::operator).toList();
  }

  private static long freePast(List<Running> holding, long wantedBytes) {
    long freed = 0;
    long freedBefore = -1;
    for (int round = 0; round < PAST_ROUNDS_MAX && freed > freedBefore; round++) {
      freedBefore = freed;
      for (int at = 0; at < holding.size() && freed < wantedBytes; at++) {
        freed += evict(holding.get(at), OperatorInstance::evictPast);
      }
    }
    return freed;
  }

  private static long evict(Running operator, Consumer<OperatorInstance> how) {
    long before = operator.bytes;
    how.accept(operator.operatorInstance);
    operator.weigh();
    return before - operator.bytes;
  }

  private static double worthPerByte(Running operator, long lookupCost) {
    boolean isPrefilter =
        operator.operatorInstance instanceof StatefulInstance stateful
            && stateful.state instanceof PrefilterState;
    long rows = 1 + operator.rowCount - operator.rowCountBefore;
    return (double) (lookupCost + rows * (isPrefilter ? PREFILTER_WORTH : 1))
        / (double) operator.bytes;
  }
}
