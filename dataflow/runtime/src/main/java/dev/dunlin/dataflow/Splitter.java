package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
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

  /** The rows of several epochs, made smaller before they are split. */
  Batch fold(Batch rows);

  /** For any lane but a join's. */
  static Splitter of(Section section, SharedPlan plan) {
    if (Shuffle.hasLane(section.lane())) {
      return new Matching(Shuffle.of(section.lane(), plan.nodes()), plan.nodes());
    }
    Inlet inlet = plan.inletsByLane().get(section.lane());
    return new Tagged(
        section.lane() - inlet.firstLane(), section.sumCount(), inlet instanceof Inlet.Partials);
  }

  /** A family's rows, each of which starts with its operator's number. */
  record Tagged(int part, int sumCount, boolean arePartials) implements Splitter {
    @Override
    public void split(Batch rows, IntPredicate isWanted, Sink sink) {
      Family.forEachMember(rows, isWanted, (operator, own) -> sink.accept(operator, part, own));
    }

    @Override
    public Batch fold(Batch rows) {
      return (arePartials && part == 0) || rows.hasDeletes() ? Folding.fold(rows, sumCount) : rows;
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
    public Batch fold(Batch rows) {
      return rows;
    }
  }
}
