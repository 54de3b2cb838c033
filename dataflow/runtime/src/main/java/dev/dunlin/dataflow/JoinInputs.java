package dev.dunlin.dataflow;

import dev.dunlin.core.IntTrie;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.kernel.Windows;
import dev.dunlin.plan.Rel;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the two inputs of a join must carry, and where their rows go. Only the columns that
 * something reads travel and are stored, in no more {@linkplain Preaggregation detail} than is
 * read. When a new reader wants more, or the {@link JoinLayout} changes, a side's rows move to
 * another exchange input, which has a store of its own.
 */
final class JoinInputs {
  /** The first plan version whose joins may be pre-aggregated. */
  static final int PREAGGREGATION_FROM = 7;

  private final Node node;
  private final IntTrie<Node> nodes;
  private final Step.Join step;
  private final IntFunction<Lineage> sources;

  /** One side's way in, less its lane. */
  record Way(
      int side,
      boolean isByKey,
      BitSet omitted,
      Preaggregation preaggregation,
      Section.Target target) {}

  JoinInputs(Node node, IntTrie<Node> nodes) {
    this.node = node;
    this.nodes = nodes;
    step = (Step.Join) node.operator().step();
    sources = source -> nodes.get(source).operator().lineage();
  }

  /** The exchange input through which all of a side's rows come, or will once they have moved. */
  static ExchangeInput.JoinSide current(Operator join, int side) {
    return (ExchangeInput.JoinSide)
        feedsOf(join, side).stream()
            .max(Comparator.comparingInt(Edge::number))
            .orElseThrow()
            .exchangeInput();
  }

  static List<Edge> feedsOf(Operator join, int side) {
    return join.edges().stream()
        .filter(edge -> ((ExchangeInput.JoinSide) edge.exchangeInput()).side() == side)
        .toList();
  }

  /** The side that a column of a join's result comes from. */
  static int sideOf(Step.Join step, int column) {
    return column < FilterProject.types(step.left()).size() ? 0 : 1;
  }

  /** Its place in that side's input. */
  static int inSide(Step.Join step, int column) {
    return column - sideOf(step, column) * FilterProject.types(step.left()).size();
  }

  /** Whether all stored rows of its side have a column of the result. */
  static boolean carries(Operator join, int column) {
    Step.Join step = (Step.Join) join.step();
    return feedsOf(join, sideOf(step, column)).stream()
        .map(edge -> (ExchangeInput.JoinSide) edge.exchangeInput())
        .noneMatch(way -> way.omitted().get(inSide(step, column)));
  }

  /** The windows to which a join's stored rows have a column of its result rounded. */
  static Set<Windows> roundings(Operator join, int column) {
    Step.Join step = (Step.Join) join.step();
    return feedsOf(join, sideOf(step, column)).stream()
        .map(edge -> ((ExchangeInput.JoinSide) edge.exchangeInput()).preaggregation())
        .flatMap(way -> Stream.ofNullable(way.rounded().get(inSide(step, column))))
        .collect(Collectors.toSet());
  }

  /** The side that can have many rows with one key, if only one can. 0 is the left. */
  int manySide() {
    return node.operator().lineage().arcsByLeft(step) ? 0 : 1;
  }

  /** Whether the other side has one row for a key, of which each shard could keep a copy. */
  boolean canCopy() {
    int one = 1 - manySide();
    // Each copy of a row that shows on its own would show.
    return step.kind() != Rel.JoinKind.FULL
        && Lineage.hasKeyIn(step.inputs().get(one), sources, step.key(one));
  }

  /** Whether a side lacks a column that is read, detail in one, or the rows at the horizon. */
  boolean isTooNarrow(int side, RowLifetimes lifetimes, Map<RelationId, TableHorizon> horizons) {
    ExchangeInput.JoinSide current = current(node.operator(), side);
    return current.omitted().intersects(needed(side))
        || (!current.preaggregation().isNone()
            && !current
                .preaggregation()
                .equals(preaggregation(side, current.omitted(), lifetimes, horizons)));
  }

  /**
   * Whether one of these inputs of a join brings stand-ins for a column whose single values one of
   * its readers needs. That reader must get no rows before the side has been sent again in full.
   */
  static boolean hasStandInsFor(
      Operator join, List<? extends ExchangeInput> inputs, List<Edge> readers) {
    for (ExchangeInput input : inputs) {
      if (input instanceof ExchangeInput.JoinSide side
          && !side.preaggregation().summed().isEmpty()) {
        Map<Integer, ColumnDetail> needed = ColumnDetail.neededBy(readers);
        int first = firstColumn((Step.Join) join.step(), side.side());
        if (side.preaggregation().summed().stream()
            .anyMatch(column -> needed.get(first + column) instanceof ColumnDetail.Exact)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether the scan of an operator, which need not be a join, has to wait for that. */
  static boolean holdsBackScan(Node source) {
    return hasStandInsFor(
        source.operator(),
        source.operator().edges().stream().map(Edge::exchangeInput).toList(),
        source.taps().values().stream().map(Tap::edge).toList());
  }

  /** The way for a side, with the columns that it has and those that are read. */
  Way way(
      int side, boolean isByKey, RowLifetimes lifetimes, Map<RelationId, TableHorizon> horizons) {
    List<FilterProject> input = step.inputs().get(side);
    List<Integer> placedBy =
        isByKey ? step.key(side) : side == manySide() ? Lineage.rowKey(input, sources) : List.of();
    BitSet omitted = new BitSet();
    if (node.operator().edges().isEmpty()) {
      omitted.set(0, FilterProject.types(input).size());
    } else {
      omitted.or(current(node.operator(), side).omitted());
    }
    omitted.andNot(needed(side));
    placedBy.forEach(omitted::clear);
    return new Way(
        side,
        isByKey,
        omitted,
        isByKey ? preaggregation(side, omitted, lifetimes, horizons) : Preaggregation.NONE,
        isByKey || side == manySide()
            ? new Section.ByKey(ExchangeInput.JoinSide.placesOf(placedBy, omitted))
            : new Section.EveryShard());
  }

  /** A side's rows as they travel through an exchange input. */
  static List<FilterProject> filterProjects(Step.Join step, ExchangeInput.JoinSide exchangeInput) {
    List<FilterProject> input = step.inputs().get(exchangeInput.side());
    return FilterProject.project(
        input,
        exchangeInput.carried(
            exchangeInput.preaggregation().round(Ops.identity(FilterProject.types(input)))));
  }

  /** The columns of a side that decide what matches, and those among some of the join's result. */
  static BitSet columnsOf(Step.Join step, int side, BitSet ofResult) {
    int leftWidth = FilterProject.types(step.left()).size();
    BitSet read = step.condition().inputs();
    read.or(ofResult);
    BitSet own =
        side == 0
            ? read.get(0, leftWidth)
            : read.get(leftWidth, Math.max(leftWidth, read.length()));
    step.key(side).forEach(own::set);
    return own;
  }

  /**
   * The least detail in which a side that is placed by the join's key can carry its columns. Detail
   * that it has stays, so that its rows never go to and fro.
   */
  private Preaggregation preaggregation(
      int side, BitSet omitted, RowLifetimes lifetimes, Map<RelationId, TableHorizon> horizons) {
    Operator join = node.operator();
    List<FilterProject> input = step.inputs().get(side);
    List<Integer> carried =
        ExchangeInput.JoinSide.without(
            omitted, Lineage.places(0, FilterProject.types(input).size()));
    // Rows that keep a key of their own never fold. A scan by other columns than the join's key
    // would part a group's stand-ins.

    if (join.planVersion() < PREAGGREGATION_FROM
        || step.storage() != Step.Join.Storage.READ_COLUMNS
        || join.lineage().amplified()
        || side != manySide()
        || !canCopy()
        || !join.lineage().arcsByKey(step)
        || Lineage.hasKeyIn(input, sources, carried)) {
      return Preaggregation.NONE;
    }
    ExchangeInput.JoinSide current = join.edges().isEmpty() ? null : current(join, side);
    Map<Integer, ColumnDetail> needed = ColumnDetail.neededBy(node.allFeeds());
    lifetimes
        .timeToKeepExact(node, nodes)
        .ifPresent(time -> needed.put(time, new ColumnDetail.Exact()));
    BitSet matched = columnsOf(step, side, new BitSet());
    Map<Integer, ColumnDetail> details = new HashMap<>();
    for (int column : carried) {
      ColumnDetail wanted =
          matched.get(column)
              ? new ColumnDetail.Exact()
              : needed.get(firstColumn(step, side) + column);
      if (current != null && !current.omitted().get(column)) {
        details.put(column, current.preaggregation().detailOf(column));
      }
      if (wanted != null) {
        details.merge(column, wanted, ColumnDetail::and);
      }
    }
    Map<Integer, Long> cutoffs =
        new HashMap<>(current == null ? Map.of() : current.preaggregation().cutoffs());
    lifetimes
        .cutoffToReach(node, nodes, horizons)
        .filter(cutoff -> sideOf(step, cutoff.column()) == side)
        .ifPresent(cutoff -> cutoffs.put(inSide(step, cutoff.column()), cutoff.time()));
    return Preaggregation.of(details).withCutoffs(cutoffs);
  }

  /** Where a side's columns begin in the join's result. */
  private static int firstColumn(Step.Join step, int side) {
    return side == 0 ? 0 : FilterProject.types(step.left()).size();
  }

  private BitSet needed(int side) {
    BitSet own = columnsOf(step, side, node.columnsRead());
    if (step.isOfFirstPlanVersion()) {
      own.set(0, FilterProject.types(step.inputs().get(side)).size());
    } else if (node.operator().lineage().multiplies()
        && (side == 0 || step.types().size() > FilterProject.types(step.left()).size())) {
      // Rows that folded into one would have their weights multiplied, which could overflow.
      Lineage.rowKey(step.inputs().get(side), sources).forEach(own::set);
    }
    return own;
  }
}
