package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A pass over one operator's rows. The builds that read them share one, but for the cheap builds of
 * a table, which go ahead in one of their own.
 *
 * @param cursor how far it has got, in which {@link #TURN} is all rows once
 * @param end where the last of its builds will have all rows
 * @param tables those that its rows come from
 * @param amplified whether its rows come from or go to a join that can multiply them
 * @param ofTable present if the operator is a table
 * @param feeds all that take its rows
 */
public record Scan(
    int operator,
    long cursor,
    long end,
    Set<RelationId> tables,
    boolean amplified,
    Optional<OfTable> ofTable,
    List<Feed> feeds) {
  public static final long TURN = Arc.TURN;

  /** Past this many, it is not worth finding out which feeds are cheap. */
  private static final int SEPARABLE_FEEDS_MAX = 64;

  /**
   * What the builds want of a table.
   *
   * @param tag the same on all nodes, and another once a build has joined or left the scan
   * @param ownFeeds those that have gone ahead. Empty if the cursor is the operator's
   * @param separable by their numbers, what the feeds that may go ahead demand of a row
   */
  public record OfTable(
      RelationId table,
      ScanDemand demand,
      long tag,
      List<Integer> ownFeeds,
      Map<Integer, Expr> separable) {}

  /**
   * One way by which the scan's rows reach another operator.
   *
   * @param mayGoAhead whether it could leave the operator's cursor for one of its own
   */
  public record Feed(int number, int target, boolean mayGoAhead) {}

  /** Those of {@link OfTable}, by which an order names the scan. */
  public List<Integer> ownFeeds() {
    return ofTable.map(OfTable::ownFeeds).orElse(List.of());
  }

  /** Of an operator that has taps. The one with the operator's cursor comes first. */
  static List<Scan> of(Node source, SharedPlan plan) {
    long shared = plan.fills().cursorOf(source.operator().number());
    List<Scan> scans = new ArrayList<>();
    source.taps().values().stream()
        .collect(
            Collectors.groupingBy(tap -> tap.cursorAt(shared), TreeMap::new, Collectors.toList()))
        .forEach((cursor, taps) -> {
          boolean amplified =
              plan.downstream(taps.stream().map(tap -> tap.edge().target()).toList()).stream()
                  .anyMatch(target -> plan.nodes().get(target).operator().lineage().amplified());
          scans.add(
              new Scan(
                  source.operator().number(),
                  cursor,
                  taps.stream().mapToLong(Tap::end).max().orElseThrow(),
                  source.operator().lineage().tables(),
                  amplified,
                  source.operator().step() instanceof Step.Table table
                      ? Optional.of(ofTable(table, taps, source, plan))
                      : Optional.empty(),
                  taps.stream()
                      .map(tap ->
                          new Feed(
                              tap.edge().number(),
                              tap.edge().target(),
                              cursor == shared && mayGoAhead(tap, source, plan)))
                      .toList()));
        });
    return scans;
  }

  private static OfTable ofTable(Step.Table table, List<Tap> taps, Node source, SharedPlan plan) {
    long shared = plan.fills().cursorOf(source.operator().number());
    List<Edge> feeds = taps.stream().map(Tap::edge).toList();
    List<Integer> numbers = feeds.stream().map(Edge::number).toList();
    boolean isShared = taps.getFirst().cursorAt(shared) == shared;
    Map<Integer, Expr> separable = new TreeMap<>();
    if (isShared && taps.size() > 1 && taps.size() <= SEPARABLE_FEEDS_MAX) {
      for (Tap tap : taps) {
        if (mayGoAhead(tap, source, plan)) {
          separable.put(tap.edge().number(), ScanDemand.of(List.of(tap.edge()), plan).condition());
        }
      }
    }
    return new OfTable(
        table.scan().relation(),
        ScanDemand.of(feeds, plan),
        numbers.stream()
            .mapToLong(number -> number)
            .reduce(Hashing.combine(0, isShared ? 1 : 2), Hashing::combine),
        isShared ? List.of() : numbers,
        separable);
  }

  /**
   * The feeds of a move must keep in step, so that each row is retracted on the old path as it is
   * sent on the new one. A join may be moved before any view reads it. No move of an operator
   * begins while it has a tap.
   */
  private static boolean mayGoAhead(Tap tap, Node source, SharedPlan plan) {
    int target = tap.edge().target();
    return source.operator().step() instanceof Step.Table
        && tap.start() <= plan.fills().cursorOf(source.operator().number())
        && plan.fills().unready().contains(target)
        && plan.nodes().get(target).operator().edges().stream()
            .map(edge -> plan.nodes().get(edge.source()).taps().find(edge.number()))
            .noneMatch(other -> other != null && other.retiring());
  }
}
