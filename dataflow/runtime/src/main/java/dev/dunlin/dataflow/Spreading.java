package dev.dunlin.dataflow;

import dev.dunlin.core.Section;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Rel;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * How a join that is at rest can go on to another {@link JoinLayout}.
 *
 * @param manySide the side that can have many rows with one key: 0 is the left
 * @param ownKey the columns that place that side's rows while it is spread
 */
record Spreading(Operator join, JoinLayout layout, int manySide, List<Integer> ownKey) {
  /** Nothing if it is no many-to-one join, or is being built or moved. */
  static Optional<Spreading> of(int number, IntTrie<Node> nodes) {
    Node node = nodes.find(number);
    if (node == null || !(node.operator().step() instanceof Step.Join step)) {
      return Optional.empty();
    }
    Operator join = node.operator();
    IntFunction<Lineage> sources = source -> nodes.get(source).operator().lineage();
    int manySide = join.lineage().arcsByLeft(step) ? 0 : 1;
    // Each copy of a row that shows on its own would show.
    boolean canCopy =
        step.kind() != Rel.JoinKind.FULL
            && Lineage.hasKeyIn(
                step.inputs().get(1 - manySide),
                sources,
                manySide == 0 ? step.rightKey() : step.leftKey());
    if (!canCopy || !join.canMove(nodes)) {
      return Optional.empty();
    }
    List<Arm> many = step.inputs().get(manySide);
    List<Integer> ownKey =
        Lineage.keysOf(many, sources, 0).stream()
            .findFirst()
            .map(key -> key.stream().sorted().toList())
            .orElseGet(() -> Lineage.places(0, Arm.types(many).size()));
    return Optional.of(new Spreading(join, JoinLayout.of(join), manySide, ownKey));
  }

  /** A join that has come back to its key stays there, so that its rows never go to and fro. */
  boolean canSpread() {
    return layout == JoinLayout.COPIED || join.inlets().size() == JoinLayout.SIDES;
  }

  /** The side whose rows move in the next step, onwards or back. */
  int movingSide(boolean onwards) {
    return layout == (onwards ? JoinLayout.COPIED : JoinLayout.SPREAD) ? manySide : 1 - manySide;
  }

  /** Where the rows of a side go when they are not placed by the join key. */
  Section.Target target(int side) {
    return side == manySide ? new Section.ByKey(ownKey) : new Section.EveryShard();
  }
}
