package dev.dunlin.dataflow;

import dev.dunlin.segment.Increment;
import dev.dunlin.segment.Snapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Takes the caches of a shard that another node runs from one cut to the next. An operator stores
 * its input, so the checkpoint has all that the owner gave it, already matched, routed and folded.
 *
 * <p>Only the operators that a version waits for are kept warm. Any other that the checkpoint
 * changes loses its cache, which would be out of date.
 */
final class Warming implements BooleanSupplier {
  /** What one operator's stores gained from one cut to the next, by part. */
  record Added(long after, long through, Map<Integer, Snapshot> parts) {}

  private final ShardOperators operators;
  private final Watchers watchers;
  private final Increment.Reader increment;
  private final Deque<Long> stores = new ArrayDeque<>();
  private BooleanSupplier steps = () -> false;

  Warming(ShardOperators operators, Watchers watchers, Increment.Reader increment) {
    this.operators = operators;
    this.watchers = watchers;
    this.increment = increment;
    for (long store : increment.stores()) {
      if (StoreNumbers.isOfOperator(store)) {
        stores.add(store);
      }
    }
  }

  /** Does a step of the work, and says whether more may be left. */
  @Override
  public boolean getAsBoolean() {
    if (steps.getAsBoolean()) {
      return true;
    }
    steps = () -> false;
    while (!stores.isEmpty()) {
      if (beginNextOperator()) {
        return true;
      }
    }
    return false;
  }

  private boolean beginNextOperator() {
    int number = StoreNumbers.operatorOf(stores.getFirst());
    Running operator = operators.get(number);
    boolean isAwaited = operator != null && (operator.node.hasFeeds() || watchers.watches(number));
    Map<Integer, Snapshot> parts = new TreeMap<>();
    while (!stores.isEmpty() && StoreNumbers.operatorOf(stores.getFirst()) == number) {
      long store = stores.removeFirst();
      if (isAwaited) {
        parts.put(StoreNumbers.partOf(store), increment.rowsOf(store).orElseThrow());
      }
    }
    if (operator == null) {
      return false;
    }
    if (!isAwaited || parts.containsKey(StoreNumbers.HALT_PART)) {
      operator.dropCaches();
      return false;
    }
    operator.isWarm = true;
    BooleanSupplier own =
        operator.operatorInstance.warm(new Added(increment.after(), increment.through(), parts));
    steps =
        () -> {
          boolean more = own.getAsBoolean();
          operator.weigh();
          return more;
        };
    return true;
  }
}
