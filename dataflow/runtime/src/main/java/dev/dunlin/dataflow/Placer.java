package dev.dunlin.dataflow;

import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.match.Term;
import dev.dunlin.dataflow.match.Terms;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Gives operators their stages, inlets and feeds, and takes those back. */
final class Placer {
  private final Stages stages = new Stages();
  private final Inlets inlets = new Inlets();
  private final Terms terms = new Terms();
  private int nextFeed;

  List<Stage> stages() {
    return stages.list();
  }

  IntTrie<Inlet> inletsByLane() {
    return inlets.byLane();
  }

  /** Writes a plan's nodes, and the places that they have taken. */
  void write(IntTrie<Node> nodes, WireWriter out) {
    NodeCodec.write(nodes, out);
    inlets.write(out);
    stages.write(out.writeInt(nextFeed));
  }

  IntTrie<Node> read(WireReader in) {
    IntTrie<Node> nodes = new NodeCodec(terms).read(in);
    inlets.read(
        in,
        nodes.values().stream()
            .map(Node::operator)
            .filter(operator -> !operator.isFrozen())
            .flatMap(operator -> operator.inlets().stream())
            .toList());
    nextFeed = in.readInt();
    stages.read(in);
    return nodes;
  }

  void release(Operator operator, Set<Integer> upstream) {
    operator.inlets().forEach(inlets::release);
    if (operator.stage() != Stage.TABLES) {
      stages.release(operator.stage(), upstream);
    }
  }

  void release(Feed feed) {
    terms.release(feed.conditions());
    terms.release(feed.columns());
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
            Family.ofRows(stage, Arm.types(rows.input()), rows.rel().partition().size());
        yield member(number, step, lineage, family, rows.input());
      }
      case Step.Threshold _ ->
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
      case Step.Keep keep -> {
        int stage = stages.acquire(upstream, Stages.NO_JOIN);
        // With no operator's number in the hash, a row that has its table's key stays on that
        // shard.
        Family family =
            Family.ofRows(stage, step.types(), keep.keyCount())
                .placedBy(
                    planVersion < GroupPlacement.SINCE_PLAN_VERSION
                        ? GroupPlacement.SCATTERED
                        : Lineage.places(0, keep.keyCount()));
        yield member(number, step, lineage, family, keep.input());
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
      int stage, int number, Step.Threshold step, Lineage lineage, Set<Integer> upstream) {
    Family family =
        Family.ofRows(stages.join(stage, upstream), Arm.types(step.input()), step.keyCount())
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

  private Operator aggregate(
      int number, Step.Aggregate step, Lineage lineage, int stage, List<Integer> placedBy) {
    Family family = inlets.familyFor(stage, step, placedBy);
    return member(number, step, lineage, family, family.input(step));
  }

  /** An operator with one more inlet, which comes last. */
  Operator addInlet(Operator operator, Family family) {
    return operator.withInlets(Step.concat(operator.inlets(), List.of(inlets.acquire(family))));
  }

  /** A feed that has no conditions, through another inlet. */
  Feed reroute(Feed feed, Inlet inlet) {
    List<Expr> columns = feed.columns().stream().map(Term::expression).toList();
    return feeds(List.of(Arm.of(feed.source(), columns)), feed.target(), inlet).getFirst();
  }

  /** A join's inlet for a way in, which it has had before or else is new. */
  Inlet.JoinSide inletFor(Operator join, JoinInputs.Way way) {
    List<Inlet.JoinSide> alike =
        join.inlets().stream()
            .map(Inlet.JoinSide.class::cast)
            .filter(inlet -> inlet.side() == way.side() && inlet.isByKey() == way.isByKey())
            .toList();
    int part = Inlet.JoinSide.part(way.side(), way.isByKey(), alike.size());
    return alike.stream()
        .filter(inlet -> inlet.omitted().equals(way.omitted()))
        .findFirst()
        .orElseGet(() -> inlets.acquireJoinSide(join, part, way));
  }

  private Operator member(int number, Step step, Lineage lineage, Family family, List<Arm> input) {
    Inlet inlet = inlets.acquire(family);
    return new Operator(
        number, step, lineage, family.stage(), List.of(inlet), taggedFeeds(input, number, inlet));
  }

  /** Rows that travel with those of a family start with their operator's number. */
  List<Feed> taggedFeeds(List<Arm> input, int number, Inlet inlet) {
    List<Expr> tag = List.of(new Expr.Literal(Type.BIGINT, (long) number));
    List<Arm> tagged = Arm.project(input, Step.concat(tag, Ops.identity(Arm.types(input))));
    return feeds(tagged, number, inlet);
  }

  List<Feed> feeds(List<Arm> arms, int target, Inlet inlet) {
    List<Feed> feeds = new ArrayList<>();
    for (Arm arm : arms) {
      feeds.add(
          new Feed(
              nextFeed++,
              arm.source(),
              target,
              inlet,
              terms.acquire(arm.conditions()),
              terms.acquire(arm.columns())));
    }
    return feeds;
  }
}
