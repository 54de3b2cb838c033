package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntIntHashMap;
import dev.dunlin.core.IntTrie;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.match.CompiledExpression;
import dev.dunlin.dataflow.normal.CallShape;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.GroupBound;
import dev.dunlin.dataflow.normal.Measure;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.FixedWindow;
import dev.dunlin.expr.kernel.Windows;
import dev.dunlin.operators.state.Floors;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.GroupWindow;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Works out the {@link Step.HavingPrefilter} for a {@link Shuffle}'s aggregates. A member has a
 * window of a fixed length beside the shuffle's key, and all its readers have a lower bound on a
 * count or a sum.
 */
final class PrefilterDesign {
  /** Fewer would store less on their own than their shared rows take. */
  private static final int MEMBERS_MIN = 4;

  private static final int MEMBERS_MAX = 512;

  /** Up to this many filters are also tried before a row leaves its shard, one after another. */
  private static final int EARLY_FILTERS_MAX = 8;

  private static final List<Type.Kind> EXACT =
      List.of(Type.Kind.SMALLINT, Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.NUMERIC);

  /** The bound on one of an aggregate's calls. It has no value if it is on a count of rows. */
  record Limit(int call, Optional<Expr> value, boolean isDistinct, long least) {}

  private record Member(
      Operator aggregate,
      FilterProject input,
      Expr window,
      FixedWindow fixed,
      List<Limit> limits) {}

  private PrefilterDesign() {}

  /**
   * The prefilter for the shuffle that an aggregate is in, if most of that would be members. It
   * walks all views.
   */
  static Optional<Step.HavingPrefilter> around(
      int aggregate, IntTrie<Node> nodes, IntTrie<ViewPlan> views, Set<Integer> excluded) {
    List<Edge> edges = Shuffle.containing(aggregate, nodes).map(Shuffle::edges).orElse(List.of());
    int membersMin = Math.max(MEMBERS_MIN, edges.size() / 2);
    if (edges.size() < membersMin) {
      return Optional.empty();
    }
    SortedMap<Integer, Floors> bounded = floorsOf(edges, nodes, views);
    bounded.keySet().removeAll(excluded);
    if (bounded.size() < membersMin) {
      return Optional.empty();
    }
    List<Member> candidates = new ArrayList<>();
    bounded.forEach((number, floors) -> {
      Operator operator = nodes.get(number).operator();
      if (!operator.isSplit()
          && operator.canMove(nodes)
          && operator.step().inputs().getFirst().size() == 1) {
        member(operator, floors).ifPresent(candidates::add);
      }
    });
    // The shorter its windows, the fewer rows a cell has. So a few long ones may stay outside.
    return candidates.stream()
        .collect(
            Collectors.toMap(
                Member::fixed, member -> member, (first, _) -> first, LinkedHashMap::new))
        .values()
        .stream()
        .sorted(Comparator.comparingLong(member -> member.fixed().strideMicros()))
        .filter(outer -> 4 * within(outer, candidates).size() >= 3 * candidates.size())
        .findFirst()
        .filter(outer -> within(outer, candidates).size() >= membersMin)
        .map(
            outer -> design(outer, within(outer, candidates).stream().limit(MEMBERS_MAX).toList()));
  }

  /** An aggregate's floors as limits, or none if one of them is no use. */
  static List<Limit> limits(Operator aggregate, Floors floors) {
    Step.Aggregate step = (Step.Aggregate) aggregate.step();
    List<Limit> limits = new ArrayList<>();
    for (Measure measure : step.measures()) {
      int call = Family.of(aggregate).placeOf(step, measure);
      BigDecimal least = floors.byCall().get(call);
      if (least != null) {
        limit(call, measure, least).ifPresent(limits::add);
      }
    }
    return limits.size() == floors.byCall().size() ? limits : List.of();
  }

  /**
   * An expression over a prefilter's source, as one over its columns. Those that it lacks are
   * added.
   */
  static Expr over(Expr expression, List<Expr> columns) {
    FixedWindow window = FixedWindow.of(expression).orElse(null);
    if (window != null && !columns.contains(expression)) {
      for (Expr column : columns) {
        if (FixedWindow.of(column).filter(window::contains).isPresent()) {
          return new FixedWindow(over(column, columns), window.windows()).start();
        }
      }
    }
    if (!columns.contains(expression) && expression instanceof Expr.Call call) {
      return new Expr.Call(
          call.function(),
          call.arguments().stream().map(each -> over(each, columns)).toList(),
          call.type());
    }
    return expression instanceof Expr.Literal
        ? expression
        : new Expr.Input(placeOf(expression, columns), expression.type());
  }

  /**
   * For each of some edges' targets whose readers all have floors, what any of those readers wants.
   */
  private static SortedMap<Integer, Floors> floorsOf(
      List<Edge> edges, IntTrie<Node> nodes, IntTrie<ViewPlan> views) {
    SortedMap<Integer, Floors> floors = new TreeMap<>();
    IntIntHashMap keyCounts = new IntIntHashMap();
    for (Edge edge : edges) {
      Node node = nodes.get(edge.target());
      int keyCount = Family.of(node.operator()).keyTypes().size();
      keyCounts.put(edge.target(), keyCount);
      for (Edge reader : node.hasFeeds() ? node.allFeeds() : List.<Edge>of()) {
        floors.merge(
            edge.target(),
            Floors.of(
                reader.conditions().stream().map(CompiledExpression::expression).toList(),
                keyCount),
            Floors::or);
      }
    }
    for (ViewPlan view : views.values()) {
      FilterProject tail = view.tail();
      if (keyCounts.containsKey(tail.source())) {
        floors.merge(
            tail.source(), Floors.of(tail.conditions(), keyCounts.get(tail.source())), Floors::or);
      }
    }
    floors.values().removeIf(Floors.NONE::equals);
    return floors;
  }

  private static Optional<Limit> limit(int call, Measure measure, BigDecimal least) {
    CallShape shape = measure.shape();
    Type type = shape.argument();
    if (shape.kind() == AggregateCall.Kind.COUNT) {
      boolean isDistinct = shape.distinct() && type != null && type.heldAsLong();
      Optional<Expr> value =
          isDistinct ? Optional.of(measure.operands().getFirst().getFirst()) : Optional.empty();
      return Optional.of(new Limit(call, value, isDistinct, unscaled(least, 0)))
          .filter(limit -> limit.least() > 1);
    }
    if (shape.kind() != AggregateCall.Kind.SUM
        || type == null
        || !type.heldAsLong()
        || !EXACT.contains(type.kind())) {
      return Optional.empty();
    }
    long bound = unscaled(least, type.kind() == Type.Kind.NUMERIC ? type.scale() : 0);
    return Optional.of(
            new Limit(call, Optional.of(measure.operands().getFirst().getFirst()), false, bound))
        .filter(limit -> limit.least() > 0);
  }

  private static long unscaled(BigDecimal least, int scale) {
    return least
        .scaleByPowerOfTen(scale)
        .max(BigDecimal.ZERO)
        .min(BigDecimal.valueOf(GroupBound.Total.MAX))
        .setScale(0, RoundingMode.FLOOR)
        .longValueExact();
  }

  private static Optional<Member> member(Operator aggregate, Floors floors) {
    FilterProject input = aggregate.step().inputs().getFirst().getFirst();
    List<Expr> windows = new ArrayList<>(input.columns());
    windows.removeAll(placingKey(aggregate));
    List<Limit> limits = limits(aggregate, floors);
    // A prefilter drops its old windows, and tells no member.
    boolean needsRetractions =
        aggregate.planVersion() >= GroupWindow.SINCE_PLAN_VERSION
            && ((Step.Aggregate) aggregate.step()).windows().isEmpty();
    return windows.size() != 1 || limits.isEmpty() || needsRetractions
        ? Optional.empty()
        : FixedWindow.of(windows.getFirst())
            .map(fixed -> new Member(aggregate, input, windows.getFirst(), fixed, limits));
  }

  private static List<Expr> placingKey(Operator aggregate) {
    List<Expr> key = aggregate.step().inputs().getFirst().getFirst().columns();
    return Family.of(aggregate).placedBy().stream().map(key::get).toList();
  }

  private static List<Member> within(Member outer, List<Member> all) {
    return all.stream().filter(member -> outer.fixed().contains(member.fixed())).toList();
  }

  private static Step.HavingPrefilter design(Member outer, List<Member> members) {
    List<Expr> columns = new ArrayList<>(placingKey(outer.aggregate()));
    columns.add(outer.window());
    int keyCount = columns.size();
    // No member can tell finer times apart, and rounded ones take less room and let rows fold.
    columns.add(
        new FixedWindow(
                outer.fixed().time(),
                members.stream()
                    .map(member -> member.fixed().windows())
                    .reduce(outer.fixed().windows(), Windows::commonParts))
            .start());
    for (Member member : members) {
      for (Limit limit : member.limits()) {
        limit.value().ifPresent(value -> placeAfter(keyCount, value, columns));
      }
      Step.Aggregate step = (Step.Aggregate) member.aggregate().step();
      Family.of(member.aggregate())
          .input(step)
          .getFirst()
          .columns()
          .forEach(each -> over(each, columns));
    }
    int givenCount = columns.size();

    Set<Expr> common = new LinkedHashSet<>(outer.input().conditions());
    members.forEach(member -> common.retainAll(member.input().conditions()));
    Set<Expr> filters = new LinkedHashSet<>();
    List<GroupBound> bounds = new ArrayList<>();
    for (Member member : members) {
      List<Expr> own =
          member.input().conditions().stream().filter(each -> !common.contains(each)).toList();
      filters.add(Ops.and(own));
      List<GroupBound.Total> totals = new ArrayList<>();
      for (Limit limit : member.limits()) {
        int column =
            limit
                .value()
                .map(value -> placeAfter(keyCount, value, columns))
                .orElse(GroupBound.Total.ROWS);
        totals.add(new GroupBound.Total(limit.call(), column, limit.isDistinct(), limit.least()));
      }
      bounds.add(
          new GroupBound(
              member.aggregate().number(),
              own.stream().map(condition -> over(condition, columns)).toList(),
              member.fixed().strideMicros(),
              totals));
    }
    if (filters.size() > 1 && filters.size() <= EARLY_FILTERS_MAX && !filters.contains(Ops.TRUE)) {
      common.add(new Expr.Call(Ops.OR, List.copyOf(filters), Type.BOOLEAN));
    }
    return new Step.HavingPrefilter(
        List.of(new FilterProject(outer.input().source(), common, List.copyOf(columns))),
        keyCount,
        givenCount,
        bounds);
  }

  private static int placeOf(Expr value, List<Expr> columns) {
    return placeAfter(0, value, columns);
  }

  /** Where a value is among the columns from some place on. It is added if it is not there. */
  private static int placeAfter(int first, Expr value, List<Expr> columns) {
    if (!columns.subList(first, columns.size()).contains(value)) {
      columns.add(value);
    }
    return first + columns.subList(first, columns.size()).indexOf(value);
  }
}
