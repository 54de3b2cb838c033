package dev.dunlin.dataflow;

import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.IntTrie;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The columns of a view that decide where its rows live, and by which a shard finds them.
 *
 * @param columns in the order in which they are hashed
 * @param mayFail whether a row can have an error in one of them. Such a cell hashes as a NULL does
 * @param placedBy the places among those columns that choose the shard, or none if all do, after
 *     the operator's number
 */
public record ViewIndex(
    int operator, List<Integer> columns, boolean mayFail, List<Integer> placedBy) {
  /** The view's index, if it shows all the cells that place the rows of its operator. */
  static Optional<ViewIndex> of(ViewPlan view, IntTrie<Node> nodes) {
    FilterProject tail = view.tail();
    Step step = nodes.get(tail.source()).operator().step();
    List<Integer> places =
        IntStream.range(0, step.keyTypes().size())
            .mapToObj(column -> placeIn(view, step, column))
            .toList();
    if (!step.canBeScanned() || places.contains(-1)) {
      return Optional.empty();
    }
    Fallibility fallibility = new Fallibility(nodes);
    return Optional.of(
        new ViewIndex(
            tail.source(),
            places,
            IntStream.range(0, places.size())
                .anyMatch(column -> fallibility.mayFail(tail.source(), column)),
            placedBy(nodes.get(tail.source()).operator().exchangeInputs().getFirst())));
  }

  /** A family's rows travel after their operator's number. */
  private static List<Integer> placedBy(ExchangeInput exchangeInput) {
    List<Integer> hashed = ((Section.ByKey) exchangeInput.target()).columns();
    return hashed.contains(0)
        ? GroupPlacement.SCATTERED
        : hashed.stream().map(column -> column - 1).toList();
  }

  /** Where a view shows one of its operator's first columns, or a copy of it. -1 if it does not. */
  private static int placeIn(ViewPlan view, Step step, int column) {
    List<FilterProject> input = step.inputs().getFirst();
    for (int place = 0; place < view.shownColumns().size(); place++) {
      if (view.shownColumns().get(place) instanceof Expr.Input shown
          && shown.index() < input.getFirst().columns().size()
          && input.stream()
              .allMatch(filterProject ->
                  filterProject
                      .columns()
                      .get(shown.index())
                      .equals(filterProject.columns().get(column)))) {
        return place;
      }
    }
    return -1;
  }

  /** The point on the ring of each key. */
  public long[] homes(List<Column> key, int size) {
    if (!placedBy.equals(GroupPlacement.SCATTERED)) {
      return Hashing.hash(placedBy.stream().map(key::get).toList(), size);
    }
    long[] tags = new long[size];
    Arrays.fill(tags, operator);
    return Hashing.hash(Lists.concat(List.of(new LongColumn(tags)), key), size);
  }

  /** Which columns of operators can hold an error. When unsure, it says yes. */
  private static final class Fallibility {
    private final IntTrie<Node> nodes;
    private final Map<List<Integer>, Boolean> known = new HashMap<>();

    Fallibility(IntTrie<Node> nodes) {
      this.nodes = nodes;
    }

    boolean mayFail(int operator, int column) {
      Boolean fails = known.get(List.of(operator, column));
      if (fails == null) {
        Node node = nodes.find(operator);
        fails = node == null || mayFail(node.operator().step(), column);
        known.put(List.of(operator, column), fails);
      }
      return fails;
    }

    /** An operator's first columns are those of its inputs, end to end. It computes the rest. */
    private boolean mayFail(Step step, int column) {
      int place = column;
      for (List<FilterProject> input : step.inputs()) {
        if (place < input.getFirst().columns().size()) {
          return mayFail(input, place);
        }
        place -= input.getFirst().columns().size();
      }
      return !(step instanceof Step.Table);
    }

    private boolean mayFail(List<FilterProject> input, int column) {
      return input.stream()
          .anyMatch(filterProject -> {
            Expr value = filterProject.columns().get(column);
            return Failures.mayFail(value)
                || value.inputs().stream().anyMatch(read -> mayFail(filterProject.source(), read));
          });
    }
  }
}
