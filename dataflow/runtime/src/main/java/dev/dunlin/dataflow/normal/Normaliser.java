package dev.dunlin.dataflow.normal;

import dev.dunlin.core.RelationId;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.operators.rewrite.AsOfBuckets;
import dev.dunlin.plan.GroupWindow;
import dev.dunlin.plan.JoinConditions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Brings a plan to arms over shared operators, composing all filters and projections between. */
public final class Normaliser {
  // Composing copies expressions and arms, which views over views could double at each level.
  private static final int COLUMN_NODES_MAX = 200;
  private static final int ARMS_MAX = 64;

  private static final int DEMAND_SINCE_PLAN_VERSION = 7;

  /** The operators and views that exist. */
  public interface Operators {
    /** All the rows of a step's operator, which is made if it is new. */
    FilterProject share(Step step);

    /**
     * The rows of an aggregate that a reader makes of all its groups. It may lack the groups that
     * the reader drops.
     */
    FilterProject share(Step.Aggregate step, UnaryOperator<FilterProject> reader);

    /** All the rows of a table or view. */
    List<FilterProject> read(Rel.Scan scan);

    Step step(int operator);

    /** All columns of an arm's source, in {@linkplain FilterProject#sourceTypes today's types}. */
    List<Expr> sourceColumns(FilterProject arm);

    /** Whether rows of a table, or of those that a view reads, expire. */
    boolean expires(RelationId relation);

    /** Whether one key of a join could have many rows on both sides. */
    boolean multiplies(Step.Join join);

    Stream<Step.Join> multiplyingJoins();

    /** Whether some columns tell an input's rows apart. */
    boolean hasKeyIn(List<FilterProject> input, List<Integer> columns);

    /** Columns that tell an input's rows apart, or else all its columns. */
    List<Integer> rowKey(List<FilterProject> input);
  }

  private final Operators operators;
  private final Predicate<Step> mayFilterAfter;
  private final int planVersion;

  /** The rows that some empty steps stand in for. */
  private final IdentityHashMap<Rel, List<FilterProject>> standIns = new IdentityHashMap<>();

  /**
   * {@code mayFilterAfter} is asked of each join that would be shared by leaving filters till
   * later.
   */
  public Normaliser(Operators operators, Predicate<Step> mayFilterAfter, int planVersion) {
    this.planVersion = planVersion;
    this.mayFilterAfter = mayFilterAfter;
    this.operators = operators;
  }

  public List<FilterProject> filterProjects(Rel rel) {
    return filterProjects(rel, List.of());
  }

  /** Whether a plan would have other operators if its tables had a retention. */
  public static boolean joinsWindows(Rel rel) {
    return (rel instanceof Rel.Join join && hasTimeKey(join) && GroupJoin.of(join).isPresent())
        || Rels.inputs(rel).stream().anyMatch(Normaliser::joinsWindows);
  }

  private static boolean hasTimeKey(Rel.Join join) {
    return join.keys().stream().anyMatch(key -> TimeBounds.isTime(key.left().type()));
  }

  private List<FilterProject> filterProjects(Rel rel, List<Expr> conditions) {
    return filterProjects(rel, conditions, Demand.all(rel.types().size()));
  }

  /**
   * The rows of a plan that meet some conditions, which go down as far as the joins. The {@code
   * demand} has every column that they read.
   */
  private List<FilterProject> filterProjects(Rel rel, List<Expr> conditions, Demand demand) {
    return switch (rel) {
      case Rel.Filter filter ->
          filterProjects(
              filter.input(),
              Step.concat(Ops.conjuncts(filter.condition()), conditions),
              demand.belowFilter(Ops.conjuncts(filter.condition())));
      case Rel.Join join ->
          GroupJoin.of(join)
              .filter(_ -> planVersion > Relation.View.FIRST_PLAN_VERSION)
              // Each side's windows leave by a horizon of their own, so they stay apart.
              .filter(_ ->
                  !hasTimeKey(join) || Rels.relations(join).stream().noneMatch(operators::expires))
              .map(groups -> filterProjects(groups, conditions))
              .orElseGet(() -> List.of(join(join, conditions)));
      case Rel.Scan scan -> FilterProject.filter(bounded(operators.read(scan)), conditions);
      case Rel.AsOf join -> FilterProject.filter(asOf(join, demand), conditions);
      case Rel.Values standIn when standIns.containsKey(standIn) ->
          FilterProject.filter(standIns.get(standIn), conditions);
      case Rel.Values values ->
          List.of(operators.share(new Step.Constants(values)).filter(conditions));
      case Rel.Project project -> FilterProject.filter(project(project, demand), conditions);
      case Rel.Aggregate aggregate -> List.of(aggregate(aggregate, conditions));
      case Rel.Timed timed ->
          List.of(timed(timed, Step.concat(conditions, demand.conditions())).filter(conditions));
      case Rel.Partitioned step -> List.of(partitioned(step).filter(conditions));
      case Rel.Union union ->
          FilterProject.filter(
              bounded(
                  union.inputs().stream()
                      .flatMap(input -> filterProjects(input).stream())
                      .toList()),
              conditions);
    };
  }

  private List<FilterProject> project(Rel.Project project, Demand demand) {
    List<FilterProject> rows =
        FilterProject.project(
            filterProjects(project.input(), List.of(), demand.belowProjection(project.columns())),
            project.columns());
    if (isSmall(rows) || planVersion < DEMAND_SINCE_PLAN_VERSION) {
      return bounded(rows);
    }
    return bounded(
        rows.stream()
            .map(each -> demand.blankUnread(each.filter(demand.smallConditions(each.columns()))))
            .toList());
  }

  private List<FilterProject> bounded(List<FilterProject> rows) {
    return isSmall(rows) ? rows : List.of(operators.share(new Step.Materialize(rows)));
  }

  private static boolean isSmall(List<FilterProject> filterProjects) {
    return filterProjects.size() <= ARMS_MAX
        && filterProjects.stream()
            .flatMap(filterProject -> filterProject.columns().stream())
            .allMatch(Normaliser::isSmall);
  }

  static boolean isSmall(Expr expression) {
    return hasAtMost(COLUMN_NODES_MAX, expression);
  }

  /** It counts no further than that, since a huge expression is asked about many times. */
  static boolean hasAtMost(int nodeCount, Expr expression) {
    return nodesLeft(nodeCount, expression) >= 0;
  }

  private static int nodesLeft(int nodeCount, Expr expression) {
    int left = nodeCount - 1;
    if (expression instanceof Expr.Call call) {
      for (int at = 0; at < call.arguments().size() && left >= 0; at++) {
        left = nodesLeft(left, call.arguments().get(at));
      }
    }
    return left;
  }

  private FilterProject join(Rel.Join join, List<Expr> above) {
    JoinConditions conditions = JoinConditions.of(join, above);
    List<FilterProject> left = filterProjects(join.left(), conditions.left());
    List<FilterProject> right = filterProjects(join.right(), conditions.right());
    return new JoinSharing(operators, mayFilterAfter, join.kind(), conditions, planVersion)
        .join(left, right)
        .filter(conditions.after());
  }

  /**
   * Conditions stay above it, so all views that read the same right columns share its operators.
   */
  private List<FilterProject> asOf(Rel.AsOf join, Demand demand) {
    Rel.AsOf overStandIns = (Rel.AsOf) Rels.map(join, this::standInFor, term -> term);
    return filterProjects(AsOfBuckets.plan(overStandIns, demand.columns()));
  }

  /** A step that costs nothing to plan again, for an input that is used several times. */
  private Rel standInFor(Rel input) {
    Rel standIn = new Rel.Values(input.types(), List.of());
    standIns.put(standIn, filterProjects(input));
    return standIn;
  }

  /** Keys are sorted by how they are held, so that more aggregates look alike on the wire. */
  private FilterProject aggregate(Rel.Aggregate aggregate, List<Expr> having) {
    List<Expr> keys =
        aggregate.keys().stream()
            .distinct()
            .sorted(Comparator.comparing(key -> Step.heldAs(key.type()).kind()))
            .toList();
    List<Expr> read = new ArrayList<>(keys);
    aggregate.calls().forEach(call -> read.addAll(List.of(call.argument(), call.filter())));
    List<FilterProject> input = filterProjects(aggregate.input(), List.of(), Demand.of(read));
    List<Measure> written =
        aggregate.calls().stream().map(call -> Measure.of(call, input)).toList();
    List<Measure> measures = written.stream().distinct().toList();

    List<Expr> asWritten = new ArrayList<>();
    aggregate.keys().forEach(key -> asWritten.add(new Expr.Input(keys.indexOf(key), key.type())));
    for (Measure measure : written) {
      asWritten.add(
          new Expr.Input(keys.size() + measures.indexOf(measure), measure.shape().type()));
    }
    List<GroupWindow> windows =
        aggregate.windows().stream()
            .map(window -> window.at(keys.indexOf(aggregate.keys().get(window.key()))))
            .distinct()
            .toList();
    return operators.share(
        new Step.Aggregate(FilterProject.project(input, keys), measures, windows),
        groups -> groups.project(asWritten).filter(having));
  }

  /** The index depends on the bounds only by its span, so views of similar intervals share it. */
  private FilterProject timed(Rel.Timed timed, List<Expr> conditions) {
    List<Expr> own = timed.partition();
    List<Expr> lead = List.of(TimeBounds.bucket(timed.value(), timed.bucketWidth()), timed.value());
    List<Expr> stored = Step.concat(lead, own).stream().distinct().toList();
    OptionalInt gate =
        planVersion < TimeGates.SINCE_PLAN_VERSION
            ? OptionalInt.empty()
            : TimeGates.of(timed, conditions);
    List<FilterProject> input = FilterProject.project(filterProjects(timed.input()), stored);
    FilterProject index =
        operators.share(new Step.TimeIndex(input, TimeGates.spanFor(timed, gate)));
    List<Expr> tests = new ArrayList<>();
    for (Expr test : timed.tests()) {
      List<Expr> sides = List.of(index.columns().get(1), Rel.Timed.boundOf(test));
      tests.add(new Expr.Call(((Expr.Call) test).function(), sides, test.type()));
    }
    FilterProject rows =
        operators.share(new Step.TimeTest(index, tests, timed.bucketWidth(), gate));
    return FilterProject.of(
        rows.source(),
        Step.concat(
            own.stream().map(column -> rows.columns().get(stored.indexOf(column))).toList(),
            rows.columns().subList(stored.size(), rows.columns().size())));
  }

  private FilterProject partitioned(Rel.Partitioned step) {
    List<Expr> own = Ops.identity(step.input().types());
    List<Expr> columns = step.partition().equals(own) ? own : Step.concat(step.partition(), own);
    int offset = columns.size() - own.size();
    Rel.Partitioned keyed =
        Rels.over(
            step,
            new Rel.Values(Ops.types(columns), List.of()),
            offset,
            IntStream.range(0, step.partition().size()).boxed().toList());
    FilterProject rows =
        operators.share(
            new Step.Partitioned(
                FilterProject.project(filterProjects(step.input()), columns), keyed));
    return FilterProject.of(rows.source(), rows.columns().subList(offset, rows.columns().size()));
  }
}
