package dev.dunlin.dataflow;

import dev.dunlin.core.Section;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/**
 * The joins of one shard that a {@link Survey} must look at: those that have had input since the
 * last one, and those that it had to report. So a survey costs nothing for the other joins.
 */
final class BusyJoins {
  private final SortedSet<Integer> numbers = new TreeSet<>();

  void add(List<Section> sections, SharedPlan plan) {
    for (Section section : sections) {
      if (plan.exchangeInputsByLane().find(section.lane()) instanceof ExchangeInput.JoinSide side) {
        numbers.add(side.join());
      }
    }
  }

  /** Shows each to a visitor, which says whether it wants to see that join again in any case. */
  void visit(ShardOperators operators, BiPredicate<Running, JoinInstance> visitor) {
    numbers.removeIf(number -> {
      Running operator = operators.get(number);
      return operator == null || !visitor.test(operator, (JoinInstance) operator.operatorInstance);
    });
  }
}
