package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.operators.Aggregation;
import dev.dunlin.operators.aggregate.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Divides the rows of one lane among the operators that they are for. */
sealed interface Splitter {
  /** Stands for a part if an expression of the operator's feed has thrown. It has to halt. */
  int FAILED = -1;

  /** Takes rows of one part of an operator's input. */
  interface Sink {
    void accept(int operator, int part, Batch rows);
  }

  void split(Batch rows, IntPredicate isWanted, Sink sink);

  /** The same for at least one batch, end to end. */
  default void split(List<Batch> rows, IntPredicate isWanted, Sink sink) {
    split(Batch.concat(rows), isWanted, sink);
  }

  /** Whether the lane can have rows for an operator. */
  boolean serves(Operator operator);

  /** One that need only split off an operator that it serves, and may do that for less. */
  default Splitter narrowedTo(int operator) {
    return this;
  }

  /** For any lane but a join's. */
  static Splitter of(Section section, SharedPlan plan) {
    if (Shuffle.hasLane(section.lane())) {
      Shuffle shuffle = Shuffle.of(section.lane(), plan.nodes());
      return new Matching(shuffle, shuffle.atRoot());
    }
    ExchangeInput exchangeInput = plan.exchangeInputsByLane().get(section.lane());
    return new Tagged(exchangeInput.firstLane(), section.lane() - exchangeInput.firstLane());
  }

  /** A family's rows, each of which starts with its operator's number. */
  record Tagged(int firstLane, int part) implements Splitter {
    @Override
    public void split(Batch rows, IntPredicate isWanted, Sink sink) {
      TaggedRows.split(rows, isWanted, (operator, own) -> sink.accept(operator, part, own));
    }

    @Override
    public void split(List<Batch> rows, IntPredicate isWanted, Sink sink) {
      TaggedRows.split(rows, isWanted, (operator, own) -> sink.accept(operator, part, own));
    }

    @Override
    public boolean serves(Operator operator) {
      return operator.exchangeInputs().stream()
          .anyMatch(exchangeInput -> exchangeInput.firstLane() == firstLane);
    }
  }

  /** A source's rows, which are matched with the aggregates' filters here. */
  record Matching(Shuffle shuffle, Fanout<ExchangeInput> fanout) implements Splitter {
    /** An index would look every row up for the constants of all the others. */
    @Override
    public Matching narrowedTo(int operator) {
      return new Matching(
          shuffle,
          Edge.fanout(shuffle.edges().stream().filter(edge -> edge.target() == operator).toList()));
    }

    @Override
    public void split(Batch rows, IntPredicate isWanted, Sink sink) {
      if (trySplit(rows, isWanted, sink)) {
        return;
      }
      for (int operator : shuffle.edges().stream().mapToInt(Edge::target).distinct().toArray()) {
        if (isWanted.test(operator) && !narrowedTo(operator).trySplit(rows, isWanted, sink)) {
          sink.accept(operator, FAILED, rows);
        }
      }
    }

    /** Gives the sink nothing if an expression fails. */
    private boolean trySplit(Batch rows, IntPredicate isWanted, Sink sink) {
      List<Runnable> shares = new ArrayList<>();
      Sink later = (operator, part, own) -> shares.add(() -> sink.accept(operator, part, own));
      if (ExpressionFailure.interrupts(() -> match(rows, isWanted, later))) {
        return false;
      }
      shares.forEach(Runnable::run);
      return true;
    }

    private void match(Batch rows, IntPredicate isWanted, Sink sink) {
      fanout.match(
          shuffle.widen(rows),
          isWanted,
          (exchangeInput, matches) -> {
            Aggregation aggregation = ((ExchangeInput.Partials) exchangeInput).atRoot();
            for (Selection selection : matches.selections(Family.TAG_COLUMNS)) {
              aggregation.fold(
                  selection, (part, _, own) -> sink.accept(selection.operator(), part, own));
            }
          });
    }

    @Override
    public boolean serves(Operator operator) {
      return shuffle.has(operator.number());
    }
  }
}
