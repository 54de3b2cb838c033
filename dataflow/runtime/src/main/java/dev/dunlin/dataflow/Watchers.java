package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.core.RelationId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The watched views of a plan, by the operator that each is read from. */
final class Watchers {
  private final SharedPlan plan;
  private final Set<RelationId> watched;
  private final IntObjectHashMap<List<ViewPlan>> byOperator = new IntObjectHashMap<>();

  private final BitSet operators = new BitSet();

  Watchers(SharedPlan plan, Set<RelationId> watched) {
    this.plan = plan;
    this.watched = watched;
    for (RelationId id : new TreeSet<>(watched)) {
      ViewPlan view = plan.views().find(id.number());
      if (view != null) {
        int operator = view.tail().source();
        if (!byOperator.containsKey(operator)) {
          byOperator.put(operator, new ArrayList<>());
        }
        byOperator.get(operator).add(view);
        operators.set(operator);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // The set is the same object until it changes.
  boolean isFor(SharedPlan otherPlan, Set<RelationId> otherWatched) {
    return plan.hasOperatorsOf(otherPlan) && watched == otherWatched;
  }

  boolean includes(RelationId view) {
    return watched.contains(view);
  }

  boolean watches(int operator) {
    return operators.get(operator);
  }

  void removeFrom(BitSet others) {
    others.andNot(operators);
  }

  List<ViewPlan> of(int operator) {
    return byOperator.getOrDefault(operator, List.of());
  }
}
