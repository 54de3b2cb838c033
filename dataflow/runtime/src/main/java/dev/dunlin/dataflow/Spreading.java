package dev.dunlin.dataflow;

import dev.dunlin.core.IntTrie;
import dev.dunlin.dataflow.normal.Step;
import java.util.Optional;

/**
 * How a join that is at rest can go on to another {@link JoinLayout}.
 *
 * @param manySide the side that can have many rows with one key: 0 is the left
 */
record Spreading(Operator join, JoinLayout layout, int manySide) {

  /** Nothing if it is no many-to-one join, or is being built or moved. */
  static Optional<Spreading> of(int number, IntTrie<Node> nodes) {
    Node node = nodes.find(number);
    if (node == null
        || !(node.operator().step() instanceof Step.Join)
        || !node.operator().canMove(nodes)) {
      return Optional.empty();
    }
    JoinInputs inputs = new JoinInputs(node, nodes);
    return inputs.canCopy()
        ? Optional.of(
            new Spreading(node.operator(), JoinLayout.of(node.operator()), inputs.manySide()))
        : Optional.empty();
  }

  /** A join that has come back to its key stays there, so that its rows never go to and fro. */
  boolean canSpread() {
    return layout == JoinLayout.COPIED
        || join.exchangeInputs().stream()
            .allMatch(exchangeInput -> ((ExchangeInput.JoinSide) exchangeInput).isByKey());
  }

  /** The side whose rows move in the next step, onwards or back. */
  int movingSide(boolean onwards) {
    return layout == (onwards ? JoinLayout.COPIED : JoinLayout.SPREAD) ? manySide : 1 - manySide;
  }
}
