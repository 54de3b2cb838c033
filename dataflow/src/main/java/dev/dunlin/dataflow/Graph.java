package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.match.Terms;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.dataflow.normal.Normaliser;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The operators of the plan under construction. Equal steps get one operator, which lives for as
 * long as a view or another operator reads it.
 */
final class Graph implements Normaliser.Operators {
  private final Map<Step, Integer> numbers = new HashMap<>();
  private final Map<List<Arm>, List<Integer>> aggregatesByInput = new HashMap<>();
  private final Map<RelationId, Step.Table> tables = new HashMap<>();
  private final Stages stages = new Stages();
  private final Inlets inlets = new Inlets();
  private final Terms terms = new Terms();
  private IntTrie<Node> nodes = new IntTrie<>();
  private IntTrie<ViewPlan> views = new IntTrie<>();
  private int nextOperator;
  private int nextFeed;

  SharedPlan plan() {
    return new SharedPlan(nodes, views, inlets.byLane(), stages.list(), nextOperator);
  }

  @Override
  public Arm share(Step step) {
    if (step instanceof Step.Aggregate aggregate) {
      Operator operator = shareAggregate(aggregate);
      Step.Aggregate held = (Step.Aggregate) operator.step();
      return Arm.of(operator.number(), family(operator).output(held, aggregate.measures()));
    }
    return Arm.of(
        numbers.computeIfAbsent(step, _ -> create(step).number()), Ops.identity(step.types()));
  }

  @Override
  public List<Arm> read(Rel.Scan scan) {
    ViewPlan view = views.find(scan.relation().number());
    if (view != null) {
      return view.arms();
    }
    // A table may have gained columns. Its one operator gives all that it has by then.
    Step.Table first = tables.computeIfAbsent(scan.relation(), _ -> new Step.Table(scan));
    return List.of(Arm.of(share(first).source(), Ops.identity(scan.types())));
  }

  @Override
  public Step step(int operator) {
    return nodes.get(operator).operator().step();
  }

  void addView(ViewPlan view) {
    views = views.with(view.id().number(), view);
    update(nodes.get(view.tail().source()).withMoreViews(1));
  }

  void removeView(RelationId id) {
    ViewPlan view = views.get(id.number());
    views = views.without(id.number());
    update(nodes.get(view.tail().source()).withMoreViews(-1));
  }

  /**
   * An aggregate over the same groups that has all these measures, or room for the missing ones.
   */
  private Operator shareAggregate(Step.Aggregate wanted) {
    List<Integer> candidates =
        aggregatesByInput.computeIfAbsent(wanted.input(), _ -> new ArrayList<>());
    for (int number : candidates) {
      if (((Step.Aggregate) step(number)).measures().containsAll(wanted.measures())) {
        return nodes.get(number).operator();
      }
    }
    for (int number : candidates) {
      Operator operator = nodes.get(number).operator();
      Step.Aggregate merged = ((Step.Aggregate) operator.step()).merge(wanted);
      if (family(operator).hasRoomFor(merged.calls())) {
        return extend(operator, merged);
      }
    }
    Operator operator = create(wanted);
    candidates.add(operator.number());
    return operator;
  }

  /**
   * Gives an aggregate's idle calls some work, by replacing its feeds. A shard sends what the
   * sources hold through the new feeds and takes it back through the old ones, which leaves exactly
   * the new measures.
   */
  private Operator extend(Operator old, Step.Aggregate step) {
    List<Feed> feeds = taggedFeeds(family(old).input(step), old.number(), old.inlets().getFirst());
    Operator operator = new Operator(old.number(), step, old.stage(), old.inlets(), feeds);
    nodes = nodes.with(old.number(), nodes.get(old.number()).withOperator(operator));
    connect(feeds);
    disconnect(old.feeds());
    return operator;
  }

  private static Family family(Operator aggregate) {
    return ((Inlet.Partials) aggregate.inlets().getFirst()).family();
  }

  private Operator create(Step step) {
    Operator operator = place(nextOperator++, step);
    nodes = nodes.with(operator.number(), new Node(operator, new IntTrie<>(), 0));
    connect(operator.feeds());
    return operator;
  }

  private Operator place(int number, Step step) {
    Set<Integer> upstream = upstream(step);

    return switch (step) {
      case Step.Table _, Step.Constants _ ->
          new Operator(number, step, Stage.TABLES, List.of(), List.of());
      case Step.Join join -> {
        int stage = stages.acquire(upstream, number);
        Inlet left = inlets.acquireJoinSide(stage, number, 0, join.leftKey());
        Inlet right = inlets.acquireJoinSide(stage, number, 1, join.rightKey());
        List<Feed> feeds =
            Step.concat(feeds(join.left(), number, left), feeds(join.right(), number, right));
        yield new Operator(number, step, stage, List.of(left, right), feeds);
      }
      case Step.Aggregate aggregate -> {
        Family family = inlets.familyFor(stages.acquire(upstream, Stages.NO_JOIN), aggregate);
        yield member(number, step, family, family.input(aggregate));
      }
      case Step.Partitioned rows -> {
        int stage = stages.acquire(upstream, Stages.NO_JOIN);
        Family family =
            Family.ofRows(stage, Arm.types(rows.input()), rows.rel().partition().size());
        yield member(number, step, family, rows.input());
      }
      case Step.Keep keep -> {
        int stage = stages.acquire(upstream, Stages.NO_JOIN);
        Family family = Family.ofRows(stage, step.types(), step.types().size());
        yield member(number, step, family, keep.input());
      }
    };
  }

  private Operator member(int number, Step step, Family family, List<Arm> input) {
    Inlet inlet = inlets.acquire(family);
    return new Operator(
        number, step, family.stage(), List.of(inlet), taggedFeeds(input, number, inlet));
  }

  /** Rows that travel with those of a family start with their operator's number. */
  private List<Feed> taggedFeeds(List<Arm> input, int number, Inlet inlet) {
    List<Expr> tag = List.of(new Expr.Literal(Type.BIGINT, (long) number));
    List<Arm> tagged = Arm.project(input, Step.concat(tag, Ops.identity(Arm.types(input))));
    return feeds(tagged, number, inlet);
  }

  private List<Feed> feeds(List<Arm> arms, int target, Inlet inlet) {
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

  /** Stores a node whose readers have changed, or frees it if it has none. */
  private void update(Node node) {
    Operator operator = node.operator();
    if (node.viewCount() > 0 || !node.feeds().isEmpty()) {
      nodes = nodes.with(operator.number(), node);
      return;
    }
    nodes = nodes.without(operator.number());
    if (operator.step() instanceof Step.Aggregate aggregate) {
      aggregatesByInput.computeIfPresent(
          aggregate.input(),
          (_, others) -> {
            others.removeIf(number -> number == operator.number());
            return others.isEmpty() ? null : others;
          });
    } else {
      numbers.remove(operator.step());
    }
    if (operator.step() instanceof Step.Table table) {
      tables.remove(table.scan().relation());
    }
    operator.inlets().forEach(inlets::release);
    Set<Integer> upstream = upstream(operator.step());
    if (!upstream.isEmpty()) {
      stages.release(operator.stage(), upstream);
    }
    disconnect(operator.feeds());
  }

  private void connect(List<Feed> feeds) {
    for (Feed feed : feeds) {
      Node source = nodes.get(feed.source());
      update(source.withFeeds(source.feeds().with(feed.number(), feed)));
    }
  }

  private void disconnect(List<Feed> feeds) {
    for (Feed feed : feeds) {
      terms.release(feed.conditions());
      terms.release(feed.columns());
      Node source = nodes.get(feed.source());
      update(source.withFeeds(source.feeds().without(feed.number())));
    }
  }

  private Set<Integer> upstream(Step step) {
    return step.inputs().stream()
        .flatMap(List::stream)
        .map(arm -> nodes.get(arm.source()).operator().stage())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
