package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one operator gives out of its state as an epoch begins: to each feed the rows on the arc
 * that it has gained since the last epoch, and with the other sign those on the arc that it has
 * lost. Feeds that gain or lose the same arc share one scan of it.
 *
 * @param views those that are new on the operator
 */
record Handout(int operator, List<Slice> slices, List<ViewPlan> views) {
  record Slice(Arc arc, List<Feed> gaining, List<Feed> losing) {}

  /** One for each operator that is new, has other readers, or whose cursor has moved. By stage. */
  static Map<Integer, List<Handout>> between(SharedPlan before, SharedPlan after) {
    if (before.hasOperatorsOf(after) && after.fills().cursors().isEmpty()) {
      return Map.of();
    }
    SortedSet<Integer> changed = new TreeSet<>(after.fills().cursors().keySet());
    after
        .nodes()
        .compareWith(
            before.nodes(),
            (_, node) -> {
              if (node != null) {
                changed.add(node.operator().number());
              }
            });
    Map<Integer, List<ViewPlan>> newViews =
        after.views().notIn(before.views()).stream()
            .collect(Collectors.groupingBy(view -> view.tail().source()));
    return changed.stream()
        .map(number ->
            new Handout(
                number, slices(number, before, after), newViews.getOrDefault(number, List.of())))
        .collect(
            Collectors.groupingBy(
                handout -> after.nodes().get(handout.operator).operator().stage()));
  }

  private static List<Slice> slices(int operator, SharedPlan before, SharedPlan after) {
    Node now = after.nodes().get(operator);
    if (now.operator().isReadInPlace()) {
      return List.of();
    }
    Node then = Objects.requireNonNullElse(before.nodes().find(operator), new Node(now.operator()));
    Map<Integer, Feed> feeds = new TreeMap<>();
    Stream.of(
            now.feeds().notIn(then.feeds()).stream(),
            then.feeds().notIn(now.feeds()).stream(),
            now.taps().values().stream().map(Tap::feed),
            then.taps().values().stream().map(Tap::feed))
        .flatMap(Function.identity())
        .filter(feed -> after.takesInput(feed.target()))
        .forEach(feed -> feeds.put(feed.number(), feed));
    Map<Arc, Slice> slices = new LinkedHashMap<>();
    Function<Arc, Slice> empty = arc -> new Slice(arc, new ArrayList<>(), new ArrayList<>());
    for (Feed feed : feeds.values()) {
      Arc had = then.arcOf(feed, before.fills().cursorOf(operator));
      Arc has = now.arcOf(feed, after.fills().cursorOf(operator));
      slices.computeIfAbsent(has.without(had), empty).gaining.add(feed);
      slices.computeIfAbsent(had.without(has), empty).losing.add(feed);
    }
    return slices.values().stream().filter(slice -> !slice.arc.isEmpty()).toList();
  }
}
