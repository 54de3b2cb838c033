package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Section;
import dev.dunlin.operators.aggregate.SharedPartials;
import java.util.IdentityHashMap;
import java.util.function.IntPredicate;

/** Divides the rows of one lane among the operators that they are for. */
sealed interface Splitter {
  /** Takes rows of one part of an operator's input. */
  interface Sink {
    void accept(int operator, int part, Batch rows);
  }

  void split(Batch rows, IntPredicate isWanted, Sink sink);

  /** Whether the lane can have rows for an operator. */
  boolean serves(Operator operator);

  /** For any lane but a join's. */
  static Splitter of(Section section, SharedPlan plan) {
    if (Shuffle.hasLane(section.lane())) {
      return new Matching(Shuffle.of(section.lane(), plan.nodes()), plan.nodes());
    }
    Inlet inlet = plan.inletsByLane().get(section.lane());
    return new Tagged(inlet.firstLane(), section.lane() - inlet.firstLane());
  }

  /** A family's rows, each of which starts with its operator's number. */
  record Tagged(int firstLane, int part) implements Splitter {
    @Override
    public void split(Batch rows, IntPredicate isWanted, Sink sink) {
      Family.forEachMember(rows, isWanted, (operator, own) -> sink.accept(operator, part, own));
    }

    @Override
    public boolean serves(Operator operator) {
      return operator.inlets().stream().anyMatch(inlet -> inlet.firstLane() == firstLane);
    }
  }

  /** A source's rows, which are matched with the aggregates' filters here. */
  record Matching(Shuffle shuffle, IntTrie<Node> nodes) implements Splitter {
    @Override
    public void split(Batch rows, IntPredicate isWanted, Sink sink) {
      IdentityHashMap<Batch, SharedPartials> byInput = new IdentityHashMap<>();
      shuffle
          .matcher()
          .match(
              shuffle.widen(rows),
              isWanted,
              (operator, input, selected, count) ->
                  byInput
                      .computeIfAbsent(
                          input,
                          _ -> StateHolder.aggregation(nodes.get(operator).operator()).share(input))
                      .select(selected, count, (part, _, own) -> sink.accept(operator, part, own)));
    }

    @Override
    public boolean serves(Operator operator) {
      return shuffle.has(operator.number());
    }
  }
}
