package dev.dunlin.dataflow;

import dev.dunlin.dataflow.match.Fanout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * What has been compiled for one operator's feeds. All versions of its {@link Node} share it, so
 * that a query change compiles about as much as it changes. Any thread may call.
 */
final class EdgeIndexes {
  /**
   * Shards differ in the shuffles that they use, and each shuffle has a fan-out for its hot keys.
   */
  private static final int FANOUTS_MAX = 12;

  /** A fan-out is compiled anew once more than one feed in so many has come or gone. */
  private static final int PATCH_ONE_IN = 16;

  private final Deque<Compiled> fanouts = new ArrayDeque<>(0);
  private List<Shuffle> shuffles = List.of();

  private record Compiled(List<Edge> edges, Fanout<ExchangeInput> fanout) {}

  /** Feeds are given in the order of their numbers. */
  synchronized List<Shuffle> shufflesAmong(List<Edge> edges) {
    shuffles = Shuffle.among(edges, shuffles, this);
    return shuffles;
  }

  /** Feeds are given in the order of their numbers. */
  synchronized Fanout<ExchangeInput> fanoutOf(List<Edge> edges) {
    for (Compiled compiled : fanouts) {
      Optional<Fanout<ExchangeInput>> patched = patch(compiled, edges);
      if (patched.isPresent()) {
        return patched.get();
      }
    }
    if (fanouts.size() == FANOUTS_MAX) {
      fanouts.removeLast();
    }
    fanouts.addFirst(new Compiled(edges, Edge.fanout(edges)));
    return fanouts.getFirst().fanout();
  }

  private static Optional<Fanout<ExchangeInput>> patch(Compiled old, List<Edge> edges) {
    int changesLeft = edges.size() / PATCH_ONE_IN;

    BitSet gone = new BitSet();
    List<Edge> added = new ArrayList<>();
    int before = 0;
    int after = 0;
    while (before < old.edges().size() || after < edges.size()) {
      int order = Integer.compare(numberAt(old.edges(), before), numberAt(edges, after));
      if (order == 0) {
        before++;
        after++;
      } else if (--changesLeft < 0 || (order < 0 && !mayStay(old.edges().get(before), edges))) {
        return Optional.empty();
      } else if (order < 0) {
        gone.set(before++);
      } else {
        added.add(edges.get(after++));
      }
    }
    return Optional.of(old.fanout().patched(gone, added.isEmpty() ? null : Edge.fanout(added)));
  }

  /**
   * An index goes on computing its value for a feed that is gone. That must not be slow. And the
   * feed may be of a later plan, whose rows have columns that those of this one lack.
   */
  private static boolean mayStay(Edge gone, List<Edge> edges) {
    int width = widthRead(gone);
    return !gone.isOpenEnded() && edges.stream().anyMatch(edge -> widthRead(edge) >= width);
  }

  private static int widthRead(Edge edge) {
    BitSet read = new BitSet();
    edge.addInputsTo(read);
    return read.length();
  }

  private static int numberAt(List<Edge> edges, int place) {
    return place < edges.size() ? edges.get(place).number() : Integer.MAX_VALUE;
  }
}
