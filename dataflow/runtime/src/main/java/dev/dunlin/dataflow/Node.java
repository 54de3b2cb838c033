package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntHashSet;
import dev.dunlin.core.Arc;
import dev.dunlin.core.IntTrie;
import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.dataflow.normal.Step;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An operator with what reads it, in one version of the plan. */
final class Node {
  /** Taps that have the same arc as this one, wherever the cursor is. */
  record Bundle(Tap like, Fanout<ExchangeInput> fanout) {}

  /** Shards seldom differ in the shuffles that they use. */
  private static final int FANOUTS_MAX = 8;

  private final Operator operator;
  private final IntTrie<Edge> edges;
  private final IntTrie<Tap> taps;
  private final int viewCount;
  private final EdgeIndexes indexes;
  private @Nullable Map<BitSet, Fanout<ExchangeInput>> fanouts;
  private @Nullable List<Shuffle> shuffles;
  private @Nullable List<Bundle> bundles;
  private @Nullable BitSet columnsRead;

  Node(Operator operator) {
    this(operator, new IntTrie<>(), new IntTrie<>(), 0, new EdgeIndexes());
  }

  private Node(
      Operator operator,
      IntTrie<Edge> edges,
      IntTrie<Tap> taps,
      int viewCount,
      EdgeIndexes indexes) {
    this.indexes = indexes;
    this.operator = operator;
    this.edges = edges;
    this.taps = taps;
    this.viewCount = viewCount;
  }

  /** Some operators, and all that their rows reach. */
  static NavigableSet<Integer> downstream(IntTrie<Node> nodes, Collection<Integer> operators) {
    NavigableSet<Integer> found = new TreeSet<>(operators);
    Deque<Integer> unvisited = new ArrayDeque<>(found);
    while (!unvisited.isEmpty()) {
      for (Edge edge : nodes.get(unvisited.pop()).allFeeds()) {
        if (found.add(edge.target())) {
          unvisited.push(edge.target());
        }
      }
    }
    return found;
  }

  Operator operator() {
    return operator;
  }

  /** The feeds that carry all its rows. */
  IntTrie<Edge> edges() {
    return edges;
  }

  /** The other feeds that leave it, by their numbers. */
  IntTrie<Tap> taps() {
    return taps;
  }

  List<Edge> allFeeds() {
    return Step.concat(edges.values(), taps.values().stream().map(Tap::edge).toList());
  }

  /**
   * Of a {@link ValueSplit} or a {@link RankSplit}. Every other operator is older than those that
   * it feeds.
   */
  boolean isHelper() {
    return (operator.step() instanceof Step.Aggregate
            || operator.step() instanceof Step.Partitioned)
        && allFeeds().stream().anyMatch(edge -> edge.target() < operator.number());
  }

  boolean hasFeeds() {
    return !edges.isEmpty() || !taps.isEmpty();
  }

  boolean feedsAnyRowsAt(long cursor) {
    return !edges.isEmpty()
        || (!taps.isEmpty()
            && bundles().stream().anyMatch(bundle -> !bundle.like().arcAt(cursor).isEmpty()));
  }

  /** The rows that a feed carries when the cursor is here. */
  Arc arcOf(Edge edge, long cursor) {
    Tap tap = taps.find(edge.number());
    if (tap != null) {
      return tap.arcAt(cursor);
    }
    return edges.find(edge.number()) == null ? Arc.EMPTY : Arc.WHOLE;
  }

  /** The views that are read from its state. */
  int viewCount() {
    return viewCount;
  }

  Node with(Edge edge) {
    int number = edge.number();
    return new Node(operator, edges.with(number, edge), taps.without(number), viewCount, indexes);
  }

  Node with(Tap tap) {
    int number = tap.edge().number();
    return new Node(operator, edges.without(number), taps.with(number, tap), viewCount, indexes);
  }

  Node without(Edge edge) {
    int number = edge.number();
    return new Node(operator, edges.without(number), taps.without(number), viewCount, indexes);
  }

  Node withOperator(Operator changed) {
    return new Node(changed, edges, taps, viewCount, indexes);
  }

  Node withMoreViews(int more) {
    return new Node(operator, edges, taps, viewCount + more, indexes);
  }

  @Nullable Edge feed(int number) {
    Tap tap = taps.find(number);
    return tap == null ? edges.find(number) : tap.edge();
  }

  int feedCount() {
    return edges.size() + taps.size();
  }

  /** This node, with an edge as another node has it: whole, as a tap, or not at all. */
  Node withFeedOf(Node other, Edge edge) {
    Edge whole = other.edges.find(edge.number());
    Tap tap = other.taps.find(edge.number());
    if (Objects.equals(whole, edges.find(edge.number()))
        && Objects.equals(tap, taps.find(edge.number()))) {
      return this;
    }
    return whole != null ? with(whole) : tap != null ? with(tap) : without(edge);
  }

  /** Built by the first shard that has rows for it: many versions never see any. */
  synchronized List<Shuffle> shuffles() {
    if (shuffles == null) {
      // What a threshold gives is at its root already.
      shuffles = operator.isThreshold() ? List.of() : indexes.shufflesAmong(edges.values());
    }
    return shuffles;
  }

  /** For its feeds, less those of the shuffles at these places in {@link #shuffles}. */
  synchronized Fanout<ExchangeInput> fanoutWithout(BitSet shuffled) {
    if (fanouts == null || (fanouts.size() == FANOUTS_MAX && !fanouts.containsKey(shuffled))) {
      fanouts = new HashMap<>();
    }
    return fanouts.computeIfAbsent(
        shuffled,
        _ -> {
          IntHashSet taken = new IntHashSet();
          shuffled.stream()
              .forEach(
                  place -> shuffles().get(place).edges().forEach(edge -> taken.add(edge.number())));
          return indexes.fanoutOf(
              edges.values().stream().filter(edge -> !taken.contains(edge.number())).toList());
        });
  }

  /** The columns of its rows that any feed looks at. */
  synchronized BitSet columnsRead() {
    if (columnsRead == null) {
      columnsRead = new BitSet();
      for (Edge edge : allFeeds()) {
        edge.addInputsTo(columnsRead);
      }
    }
    return columnsRead;
  }

  /** The same, but without the taps that carry no row when the cursor is here. */
  BitSet columnsReadAt(long cursor) {
    if (taps.isEmpty()) {
      return columnsRead();
    }
    BitSet read = new BitSet();
    allFeeds().stream()
        .filter(edge -> !arcOf(edge, cursor).isEmpty())
        .forEach(edge -> edge.addInputsTo(read));
    return read;
  }

  synchronized List<Bundle> bundles() {
    if (bundles == null) {
      bundles =
          taps.values().stream()
              .collect(
                  Collectors.groupingBy(
                      tap -> List.of(tap.start(), tap.retiring(), tap.ownCursor()),
                      LinkedHashMap::new,
                      Collectors.toList()))
              .values()
              .stream()
              .map(alike ->
                  new Bundle(alike.getFirst(), Edge.fanout(alike.stream().map(Tap::edge).toList())))
              .toList();
    }
    return bundles;
  }
}
