package dev.dunlin.dataflow;

import dev.dunlin.core.IntTrie;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.legacy.Format4Stages;
import dev.dunlin.dataflow.match.CompiledExpression;
import dev.dunlin.dataflow.match.CompiledExpressions;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Gives operators their stages, exchange inputs and feeds, and takes those back. */
final class Placer {
  private final Stages stages = new Stages();
  private final ExchangeInputs exchangeInputs = new ExchangeInputs();
  private final CompiledExpressions compiledExpressions = new CompiledExpressions();
  private int nextFeed;

  List<Stage> stages() {
    return stages.list();
  }

  IntTrie<ExchangeInput> exchangeInputsByLane() {
    return exchangeInputs.byLane();
  }

  /** Writes a plan's nodes, and the places that they have taken. */
  void write(IntTrie<Node> nodes, WireWriter out) {
    NodeCodec.write(nodes, out);
    exchangeInputs.write(out);
    stages.write(out.writeInt(nextFeed));
  }

  IntTrie<Node> read(WireReader in) {
    IntTrie<Node> nodes = new NodeCodec(compiledExpressions).read(in);
    exchangeInputs.read(
        in,
        nodes.values().stream()
            .map(Node::operator)
            .filter(operator -> !operator.isFrozen())
            .flatMap(operator -> operator.exchangeInputs().stream())
            .toList());
    nextFeed = in.readInt();
    stages.read(in);
    return nodes;
  }

  void release(Operator operator, Set<Integer> upstream) {
    operator.exchangeInputs().forEach(exchangeInputs::release);
    if (operator.stage() != Stage.TABLES) {
      stages.release(operator.stage(), upstream);
    }
  }

  void release(ExchangeInput unused) {
    exchangeInputs.release(unused);
  }

  void release(Edge edge) {
    compiledExpressions.release(edge.conditions());
    compiledExpressions.release(edge.columns());
  }

  /** {@code upstream} are the stages of its sources. */
  Operator place(int number, Step step, Lineage lineage, Set<Integer> upstream, int planVersion) {
    boolean mayBeApart = !Format4Stages.areKeptFor(planVersion);
    return switch (step) {
      case Step.Table _ ->
          new Operator(
              number,
              step,
              lineage,
              mayBeApart ? stages.acquireForTable(number) : Stage.TABLES,
              List.of(),
              List.of());
      case Step.Constants _ ->
          new Operator(number, step, lineage, Stage.TABLES, List.of(), List.of());
      case Step.Join _ ->
          throw new IllegalArgumentException("a join gets its inlets one at a time");
      case Step.Aggregate aggregate ->
          aggregate(
              number,
              aggregate,
              lineage,
              stages.acquire(upstream, Stages.NO_JOIN),
              planVersion < GroupPlacement.SINCE_PLAN_VERSION
                  ? GroupPlacement.SCATTERED
                  : GroupPlacement.choose(aggregate, lineage));
      case Step.Partitioned rows -> {
        // One new row may make these revise a whole partition.
        boolean isApart =
            rows.rel() instanceof Rel.Window
                || (rows.rel() instanceof Rel.Rank rank && rank.placeMax() == Long.MAX_VALUE);
        int stage = stages.acquire(upstream, isApart && mayBeApart ? number : Stages.NO_JOIN);
        Family family =
            Family.ofRows(stage, FilterProject.types(rows.input()), rows.rel().partition().size());
        yield member(number, step, lineage, family, rows.input());
      }
      case Step.HavingPrefilter _ ->
          throw new IllegalArgumentException("a threshold has the stage of its members");
      case Step.TimeIndex index ->
          member(
              number,
              step,
              lineage,
              byTime(stages.acquire(upstream, Stages.NO_JOIN), step),
              index.input());
      case Step.TimeTest _ ->
          throw new IllegalArgumentException("a test has the stage of its index");
      case Step.Materialize materialize -> {
        int stage = stages.acquire(upstream, Stages.NO_JOIN);
        // With no operator's number in the hash, a row that has its table's key stays on that
        // shard.
        Family family =
            Family.ofRows(stage, step.types(), materialize.keyCount())
                .placedBy(
                    planVersion < GroupPlacement.SINCE_PLAN_VERSION
                        ? GroupPlacement.SCATTERED
                        : Lineage.places(0, materialize.keyCount()));
        yield member(number, step, lineage, family, materialize.input());
      }
    };
  }

  /** As {@link Stages#acquire}. */
  int acquireStage(Set<Integer> upstream, int join) {
    return stages.acquire(upstream, join);
  }

  /** As {@link Stages#join}. */
  int joinStage(int stage, Set<Integer> upstream) {
    return stages.join(stage, upstream);
  }

  /** Places a threshold in the stage of its members, by the key that places them. */
  Operator placeThreshold(
      int stage, int number, Step.HavingPrefilter step, Lineage lineage, Set<Integer> upstream) {
    Family family =
        Family.ofRows(
                stages.join(stage, upstream), FilterProject.types(step.input()), step.keyCount())
            .placedBy(Lineage.places(0, step.keyCount() - 1));
    return member(number, step, lineage, family, step.input());
  }

  /** Places a test in the stage of its index. Its feed only says that it reads that index. */
  Operator placeTimeTest(int stage, int number, Step.TimeTest step, Lineage lineage) {
    return member(
        number, step, lineage, byTime(stages.join(stage, Set.of()), step), List.of(step.index()));
  }

  private static Family byTime(int stage, Step step) {
    List<Type> types = step.keyTypes();
    return Family.ofRows(stage, types, types.size()).placedBy(Lineage.places(0, types.size()));
  }

  /** Places a helper of an aggregate in a stage. */
  Operator placeBefore(
      int stage, int number, Step.Aggregate step, Lineage lineage, Set<Integer> upstream) {
    return aggregate(
        number, step, lineage, stages.acquireBefore(stage, upstream), GroupPlacement.SCATTERED);
  }

  /** The same for the helper of a top-N. */
  Operator placeBefore(
      int stage, int number, Step.Partitioned step, Lineage lineage, Set<Integer> upstream) {
    Family family =
        Family.ofRows(
            stages.acquireBefore(stage, upstream),
            FilterProject.types(step.input()),
            step.rel().partition().size());
    return member(number, step, lineage, family, step.input());
  }

  private Operator aggregate(
      int number, Step.Aggregate step, Lineage lineage, int stage, List<Integer> placedBy) {
    Family family = exchangeInputs.familyFor(stage, step, placedBy);
    return member(number, step, lineage, family, family.input(step));
  }

  /** An operator with one more exchange input, which comes last. */
  Operator addExchangeInput(Operator operator, Family family) {
    return operator.withExchangeInputs(
        Step.concat(operator.exchangeInputs(), List.of(exchangeInputs.acquire(family))));
  }

  /** A feed that has no conditions, through another exchange input. */
  Edge reroute(Edge edge, ExchangeInput exchangeInput) {
    List<Expr> columns = edge.columns().stream().map(CompiledExpression::expression).toList();
    return edges(List.of(FilterProject.of(edge.source(), columns)), edge.target(), exchangeInput)
        .getFirst();
  }

  /** A join's exchange input for a way in, which it has had before or else is new. */
  ExchangeInput.JoinSide exchangeInputFor(Operator join, JoinInputs.Way way) {
    List<ExchangeInput.JoinSide> alike =
        join.exchangeInputs().stream()
            .map(ExchangeInput.JoinSide.class::cast)
            .filter(exchangeInput ->
                exchangeInput.side() == way.side() && exchangeInput.isByKey() == way.isByKey())
            .toList();
    int part = ExchangeInput.JoinSide.part(way.side(), way.isByKey(), alike.size());
    return alike.stream()
        .filter(exchangeInput ->
            exchangeInput.omitted().equals(way.omitted())
                && exchangeInput.preaggregation().equals(way.preaggregation()))
        .findFirst()
        .orElseGet(() -> exchangeInputs.acquireJoinSide(join, part, way));
  }

  private Operator member(
      int number, Step step, Lineage lineage, Family family, List<FilterProject> input) {
    ExchangeInput exchangeInput = exchangeInputs.acquire(family);
    return new Operator(
        number,
        step,
        lineage,
        family.stage(),
        List.of(exchangeInput),
        taggedFeeds(input, number, exchangeInput));
  }

  /** Rows that travel with those of a family start with their operator's number. */
  List<Edge> taggedFeeds(List<FilterProject> input, int number, ExchangeInput exchangeInput) {
    List<Expr> tag = List.of(new Expr.Literal(Type.BIGINT, (long) number));
    List<FilterProject> tagged =
        FilterProject.project(input, Step.concat(tag, Ops.identity(FilterProject.types(input))));
    return edges(tagged, number, exchangeInput);
  }

  List<Edge> edges(List<FilterProject> filterProjects, int target, ExchangeInput exchangeInput) {
    List<Edge> edges = new ArrayList<>();
    for (FilterProject filterProject : filterProjects) {
      edges.add(
          new Edge(
              nextFeed++,
              filterProject.source(),
              target,
              exchangeInput,
              compiledExpressions.acquire(filterProject.conditions()),
              compiledExpressions.acquire(filterProject.columns())));
    }
    return edges;
  }
}
