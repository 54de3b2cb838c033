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
  record Slice(Arc arc, List<Edge> gaining, List<Edge> losing) {}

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
    Map<Integer, Edge> edges = new TreeMap<>();
    Stream.of(
            now.edges().notIn(then.edges()).stream(),
            then.edges().notIn(now.edges()).stream(),
            now.taps().values().stream().map(Tap::edge),
            then.taps().values().stream().map(Tap::edge))
        .flatMap(Function.identity())
        .filter(edge -> after.takesInput(edge.target()))
        .forEach(edge -> edges.put(edge.number(), edge));
    Map<Arc, Slice> slices = new LinkedHashMap<>();
    Function<Arc, Slice> empty = arc -> new Slice(arc, new ArrayList<>(), new ArrayList<>());
    for (Edge edge : edges.values()) {
      Arc had = then.arcOf(edge, before.fills().cursorOf(operator));
      Arc has = now.arcOf(edge, after.fills().cursorOf(operator));
      slices.computeIfAbsent(has.without(had), empty).gaining.add(edge);
      slices.computeIfAbsent(had.without(has), empty).losing.add(edge);
    }
    return slices.values().stream().filter(slice -> !slice.arc.isEmpty()).toList();
  }
}
