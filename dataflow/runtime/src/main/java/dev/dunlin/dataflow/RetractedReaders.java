package dev.dunlin.dataflow;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The readers of one operator that have to be given the rows which it drops. A table has thousands
 * of readers, so only those that a new plan has changed are looked at again.
 */
final class RetractedReaders {
  private @Nullable SharedPlan plan;
  private Node all;
  private Node some;

  RetractedReaders(Operator operator) {
    all = new Node(operator);
    some = all;
  }

  /** A node with those of {@code node}'s feeds. If they are most, it is the node itself. */
  Node of(Node node, SharedPlan next) {
    if (plan == null || !plan.hasOperatorsOf(next)) {
      follow(node, next);
    }
    return 2 * some.feedCount() > all.feedCount() ? all : some;
  }

  private void follow(Node node, SharedPlan next) {
    List<Edge> changed;
    if (plan == null || !plan.hasRetentionsOf(next) || !all.operator().equals(node.operator())) {
      some = new Node(node.operator());
      changed = node.allFeeds();
    } else {
      changed = changedFeeds(plan, next, node);
    }
    Node none = new Node(node.operator());
    for (Edge edge : changed) {
      Edge now = node.feed(edge.number());
      boolean isWanted = now != null && next.lifetimes().needsRetractions(now, next.nodes());
      some = some.withFeedOf(isWanted ? node : none, edge);
    }
    all = node;
    plan = next;
  }

  /** Those that have come or gone, and those whose targets have changed. */
  private List<Edge> changedFeeds(SharedPlan last, SharedPlan next, Node node) {
    List<Edge> changed = new ArrayList<>();
    node.edges()
        .compareWith(all.edges(), (before, after) -> both(before, after).forEach(changed::add));
    node.taps()
        .compareWith(
            all.taps(),
            (before, after) -> both(before, after).map(Tap::edge).forEach(changed::add));
    next.nodes()
        .compareWith(
            last.nodes(),
            (before, after) ->
                both(before, after)
                    .flatMap(target -> target.operator().edges().stream())
                    .filter(edge -> edge.source() == node.operator().number())
                    .forEach(changed::add));
    return changed;
  }

  private static <T> Stream<T> both(@Nullable T before, @Nullable T after) {
    return Stream.of(before, after).filter(Objects::nonNull);
  }
}
