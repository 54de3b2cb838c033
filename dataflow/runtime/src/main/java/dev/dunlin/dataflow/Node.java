package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntHashSet;
import dev.dunlin.core.Arc;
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
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An operator with what reads it, in one version of the plan. */
final class Node {
  /** Taps that have the same arc as this one, wherever the cursor is. */
  record Bundle(Tap like, Fanout<Inlet> fanout) {}

  /** Shards seldom differ in the shuffles that they use. */
  private static final int FANOUTS_MAX = 8;

  private final Operator operator;
  private final IntTrie<Feed> feeds;
  private final IntTrie<Tap> taps;
  private final int viewCount;
  private final FeedIndexes indexes;
  private @Nullable Map<BitSet, Fanout<Inlet>> fanouts;
  private @Nullable List<Shuffle> shuffles;
  private @Nullable List<Bundle> bundles;
  private @Nullable BitSet columnsRead;

  Node(Operator operator) {
    this(operator, new IntTrie<>(), new IntTrie<>(), 0, new FeedIndexes());
  }

  private Node(
      Operator operator,
      IntTrie<Feed> feeds,
      IntTrie<Tap> taps,
      int viewCount,
      FeedIndexes indexes) {
    this.indexes = indexes;
    this.operator = operator;
    this.feeds = feeds;
    this.taps = taps;
    this.viewCount = viewCount;
  }

  /** Some operators, and all that their rows reach. */
  static NavigableSet<Integer> downstream(IntTrie<Node> nodes, Collection<Integer> operators) {
    NavigableSet<Integer> found = new TreeSet<>(operators);
    Deque<Integer> unvisited = new ArrayDeque<>(found);
    while (!unvisited.isEmpty()) {
      for (Feed feed : nodes.get(unvisited.pop()).allFeeds()) {
        if (found.add(feed.target())) {
          unvisited.push(feed.target());
        }
      }
    }
    return found;
  }

  Operator operator() {
    return operator;
  }

  /** The feeds that carry all its rows. */
  IntTrie<Feed> feeds() {
    return feeds;
  }

  /** The other feeds that leave it, by their numbers. */
  IntTrie<Tap> taps() {
    return taps;
  }

  List<Feed> allFeeds() {
    return Step.concat(feeds.values(), taps.values().stream().map(Tap::feed).toList());
  }

  /** Of a {@link ValueSplit}. Every other operator is older than those that it feeds. */
  boolean isHelper() {
    return operator.step() instanceof Step.Aggregate
        && allFeeds().stream().anyMatch(feed -> feed.target() < operator.number());
  }

  boolean hasFeeds() {
    return !feeds.isEmpty() || !taps.isEmpty();
  }

  boolean feedsAnyRowsAt(long cursor) {
    return !feeds.isEmpty()
        || (!taps.isEmpty()
            && bundles().stream().anyMatch(bundle -> !bundle.like().arcAt(cursor).isEmpty()));
  }

  /** The rows that a feed carries when the cursor is here. */
  Arc arcOf(Feed feed, long cursor) {
    Tap tap = taps.find(feed.number());
    if (tap != null) {
      return tap.arcAt(cursor);
    }
    return feeds.find(feed.number()) == null ? Arc.EMPTY : Arc.WHOLE;
  }

  /** The views that are read from its state. */
  int viewCount() {
    return viewCount;
  }

  Node with(Feed feed) {
    int number = feed.number();
    return new Node(operator, feeds.with(number, feed), taps.without(number), viewCount, indexes);
  }

  Node with(Tap tap) {
    int number = tap.feed().number();
    return new Node(operator, feeds.without(number), taps.with(number, tap), viewCount, indexes);
  }

  Node without(Feed feed) {
    int number = feed.number();
    return new Node(operator, feeds.without(number), taps.without(number), viewCount, indexes);
  }

  Node withOperator(Operator changed) {
    return new Node(changed, feeds, taps, viewCount, indexes);
  }

  Node withMoreViews(int more) {
    return new Node(operator, feeds, taps, viewCount + more, indexes);
  }

  /** Built by the first shard that has rows for it: many versions never see any. */
  synchronized List<Shuffle> shuffles() {
    if (shuffles == null) {
      // What a threshold gives is at its root already.
      shuffles = operator.isThreshold() ? List.of() : indexes.shufflesAmong(feeds.values());
    }
    return shuffles;
  }

  /** For its feeds, less those of the shuffles at these places in {@link #shuffles}. */
  synchronized Fanout<Inlet> fanoutWithout(BitSet shuffled) {
    if (fanouts == null || (fanouts.size() == FANOUTS_MAX && !fanouts.containsKey(shuffled))) {
      fanouts = new HashMap<>();
    }
    return fanouts.computeIfAbsent(
        shuffled,
        _ -> {
          IntHashSet taken = new IntHashSet();
          shuffled.stream()
              .forEach(
                  place -> shuffles().get(place).feeds().forEach(feed -> taken.add(feed.number())));
          return indexes.fanoutOf(
              feeds.values().stream().filter(feed -> !taken.contains(feed.number())).toList());
        });
  }

  /** The columns of its rows that any feed looks at. */
  synchronized BitSet columnsRead() {
    if (columnsRead == null) {
      columnsRead = new BitSet();
      for (Feed feed : allFeeds()) {
        feed.addInputsTo(columnsRead);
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
        .filter(feed -> !arcOf(feed, cursor).isEmpty())
        .forEach(feed -> feed.addInputsTo(read));
    return read;
  }

  synchronized List<Bundle> bundles() {
    if (bundles == null) {
      bundles =
          taps.values().stream()
              .collect(
                  Collectors.groupingBy(
                      tap -> List.of(tap.start(), tap.retiring()),
                      LinkedHashMap::new,
                      Collectors.toList()))
              .values()
              .stream()
              .map(alike ->
                  new Bundle(alike.getFirst(), Feed.fanout(alike.stream().map(Tap::feed).toList())))
              .toList();
    }
    return bundles;
  }
}
