package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.IntTrie;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Normaliser;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.state.Floors;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowIds;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The operators of the plan under construction. Equal steps get one operator, which lives for as
 * long as a view or another operator reads it.
 */
final class Graph implements Normaliser.Operators {

  /** The first plan version in which two equal joins may both take readers. */
  private static final int TWIN_JOINS_FROM = 6;

  /** The first plan version whose joins take a widened column in its new type. */
  private static final int WIDENED_TYPES_FROM = 8;

  private final Map<Step, Integer> numbers = new HashMap<>();
  private final Map<RelationId, Step.Table> tables = new HashMap<>();
  private final Placer placer = new Placer();
  private final Map<RelationId, List<Integer>> primaryKeys = new HashMap<>();
  private final Cursors cursors = new Cursors();
  private final SortedSet<RelationId> onTrial = new TreeSet<>();
  private final SortedSet<Integer> multiplying = new TreeSet<>();
  private final SortedSet<RelationId> uncopyable = new TreeSet<>();

  private final SortedSet<RelationId> coarse = new TreeSet<>();

  private final JoinAnalysis joins = new JoinAnalysis(this, cursors);
  private final JoinMoves joinMoves = new JoinMoves(this, placer);
  private final SharedAggregates aggregates = new SharedAggregates(this, placer);
  private final AggregateMoves aggregateMoves = new AggregateMoves(this, placer);

  private IntTrie<Node> nodes = new IntTrie<>();
  private IntTrie<ViewPlan> views = new IntTrie<>();
  private IntTrie<ViewPlan> suspended = new IntTrie<>();
  private int nextOperator;
  private Prefilters prefilters = Prefilters.NONE;
  private RowLifetimes lifetimes = RowLifetimes.NONE;

  /** See {@link Planner#setHorizons}. They are not saved. */
  private Map<RelationId, TableHorizon> horizons = Map.of();

  /** That of the view which is being added. */
  private int planVersion;

  private boolean isInSlices;

  SharedPlan plan() {
    joinMoves.widen(_ -> true);

    return new SharedPlan(
        nodes,
        views,
        suspended,
        placer.exchangeInputsByLane(),
        placer.stages(),
        nextOperator,
        cursors.plan(nodes, nextOperator, onTrial),
        new TreeSet<>(multiplying),
        new TreeSet<>(uncopyable),
        new TreeSet<>(coarse),
        prefilters,
        lifetimes);
  }

  void write(WireWriter out) {
    placer.write(nodes, out);
    cursors.write(out);
    new StoredGraph(
            views.values(),
            primaryKeys,
            List.copyOf(onTrial),
            List.copyOf(multiplying),
            List.copyOf(uncopyable),
            List.copyOf(coarse),
            prefilters,
            lifetimes,
            nextOperator)
        .write(out);
  }

  /** Fills a graph that is new. */
  void read(WireReader in) {
    nodes = placer.read(in);
    cursors.read(in);
    StoredGraph stored = StoredGraph.read(in);
    stored.views().forEach(this::putView);
    primaryKeys.putAll(stored.primaryKeys());
    onTrial.addAll(stored.onTrial());
    multiplying.addAll(stored.multiplying());
    uncopyable.addAll(stored.uncopyable());
    coarse.addAll(stored.coarse());
    prefilters = stored.prefilters();
    lifetimes = stored.lifetimes();
    nextOperator = stored.nextOperator();
    nodes.values().stream()
        .filter(node -> !node.isHelper())
        .map(Node::operator)
        .filter(operator -> !operator.isFrozen())
        .forEach(this::offerForSharing);
  }

  /** Makes a graph that is new read tables as a plan does: with its operators and retentions. */
  void readTablesAs(SharedPlan plan) {
    lifetimes = plan.lifetimes().under(plan.lifetimes().tables());
    for (Node node : plan.nodes().values()) {
      if (node.operator().step() instanceof Step.Table table) {
        tables.put(table.scan().relation(), table);
      }
    }
  }

  private void offerForSharing(Operator operator) {
    if (operator.step() instanceof Step.Aggregate aggregate) {
      aggregates.offer(aggregate, operator.number());
    } else {
      numbers.put(operator.step(), operator.number());
    }
    if (operator.step() instanceof Step.Table table) {
      tables.put(table.scan().relation(), table);
    }
  }

  JoinAnalysis joins() {
    return joins;
  }

  JoinMoves joinMoves() {
    return joinMoves;
  }

  AggregateMoves aggregateMoves() {
    return aggregateMoves;
  }

  Prefilters prefilters() {
    return prefilters;
  }

  void setThresholds(Prefilters changed) {
    prefilters = changed;
  }

  RowLifetimes lifetimes() {
    return lifetimes;
  }

  void setLifetimes(RowLifetimes changed) {
    lifetimes = changed;
  }

  Map<RelationId, TableHorizon> horizons() {
    return horizons;
  }

  void setHorizons(Map<RelationId, TableHorizon> present) {
    horizons = present;
  }

  /** The number for a new operator. */
  int newNumber() {
    return nextOperator++;
  }

  /** Puts an operator in place of the one with its number, whose readers stay. */
  void put(Operator operator) {
    nodes = nodes.with(operator.number(), nodes.get(operator.number()).withOperator(operator));
  }

  Cursors cursors() {
    return cursors;
  }

  IntTrie<Node> nodes() {
    return nodes;
  }

  private void putView(ViewPlan view) {
    int number = view.id().number();
    views = views.with(number, view);
    suspended =
        view.suspension().isPresent() ? suspended.with(number, view) : suspended.without(number);
  }

  IntTrie<ViewPlan> views() {
    return views;
  }

  /** Makes the next operators by the rules of this {@link Relation.View#planVersion}. */
  void usePlanVersion(int version) {
    planVersion = version;
  }

  int planVersion() {
    return planVersion;
  }

  /**
   * Makes a change that shares no join or time index which has rows, and fills the sides of its own
   * in turn.
   */
  void inSlices(Runnable change) {
    isInSlices = true;
    change.run();
    isInSlices = false;
  }

  /** As {@link SharedAggregates#withoutExtending}. */
  void withoutExtending(Runnable change) {
    aggregates.withoutExtending(change);
  }

  boolean isCopyable(RelationId table) {
    return !uncopyable.contains(table);
  }

  void markUncopyable(RelationId table) {
    uncopyable.add(table);
  }

  /** An operator has been flooded. Notes the joins whose steps may have done that. */
  void markCoarseJoins(int flooded) {
    coarse.addAll(joins.tablesOfJoinsFilling(flooded));
  }

  void setPrimaryKey(RelationId table, List<Integer> key) {
    primaryKeys.put(table, key);
  }

  @Override
  public FilterProject share(Step step) {
    if (step instanceof Step.Aggregate aggregate) {
      return share(aggregate, UnaryOperator.identity());
    }
    Integer number = numbers.get(step);
    if (number == null || !takesNewReaders(number)) {
      number = create(step).number();
      numbers.put(step, number);
    }
    return FilterProject.of(number, Ops.identity(step.types()));
  }

  @Override
  public FilterProject share(Step.Aggregate step, UnaryOperator<FilterProject> reader) {
    Function<Operator, FilterProject> read =
        operator ->
            reader.apply(
                FilterProject.of(
                    operator.number(),
                    Family.of(operator).output((Step.Aggregate) operator.step(), step.measures())));
    return read.apply(
        aggregates.share(
            step,
            operator -> Floors.of(read.apply(operator).conditions(), step.keyTypes().size())));
  }

  /**
   * A new reader gets a join's rows a key at a time. One key of a join that multiplies, or that has
   * no key, may have too many, and a join of the first plan version cannot give its rows that way.
   * So may one bucket of a time index.
   */
  private boolean takesNewReaders(int number) {
    Operator operator = nodes.get(number).operator();
    if (isInSlices && givesWholeKeys(operator.step()) && !operator.isArrangement()) {
      return cursors.isUnplanned(number);
    }
    return planVersion == Relation.View.FIRST_PLAN_VERSION
        || !(operator.step() instanceof Step.Join join)
        || (!join.isOfFirstPlanVersion()
            && (cursors.isUnplanned(number)
                || (!operator.lineage().amplified() && !join.leftKey().isEmpty())));
  }

  /** A build that is to go in slices gets such an operator of its own, so two may be equal. */
  private static boolean givesWholeKeys(Step step) {
    return step instanceof Step.Join
        || step instanceof Step.TimeIndex
        || step instanceof Step.TimeTest;
  }

  @Override
  public List<FilterProject> read(Rel.Scan scan) {
    ViewPlan view = views.find(scan.relation().number());
    if (view != null) {
      List<FilterProject> filterProjects =
          view.filterProjects().stream()
                  .allMatch(filterProject -> takesNewReaders(filterProject.source()))
              ? view.filterProjects()
              : List.of(view.tail());
      return view.sortColumnCount() == 0
          ? filterProjects
          : FilterProject.project(filterProjects, Ops.identity(scan.types()));
    }
    // A table may have gained columns. Its one operator gives all that it has by then.
    Rel.Scan stored = stored(scan);
    Step.Table first = tables.computeIfAbsent(scan.relation(), _ -> new Step.Table(stored));
    List<Expr> columns = Ops.identity(stored.types());
    return List.of(
        FilterProject.of(
            share(first).source(),
            columns.subList(columns.size() - scan.types().size(), columns.size())));
  }

  @Override
  public Step step(int operator) {
    return nodes.get(operator).operator().step();
  }

  @Override
  public List<Expr> sourceColumns(FilterProject arm) {
    List<Type> madeWith = step(arm.source()).types();
    return Ops.identity(planVersion < WIDENED_TYPES_FROM ? madeWith : arm.sourceTypes(madeWith));
  }

  /** Whether the plan version in use may give a column of a query the type that it once had. */
  boolean mayUseOldTypes(Rel query) {
    if (planVersion >= WIDENED_TYPES_FROM) {
      return false;
    }
    if (!(query instanceof Rel.Scan scan)) {
      return Rels.inputs(query).stream().anyMatch(this::mayUseOldTypes);
    }
    ViewPlan view = views.find(scan.relation().number());
    if (view == null) {
      Step.Table first = tables.get(scan.relation());
      return first != null && differ(first.types(), stored(scan).types());
    }
    return view.filterProjects().stream()
        .anyMatch(arm -> {
          List<Type> madeWith = step(arm.source()).types();
          return differ(madeWith, arm.sourceTypes(madeWith))
              || differ(Ops.types(arm.columns()), scan.types());
        });
  }

  private static boolean differ(List<Type> some, List<Type> others) {
    int shared = Math.min(some.size(), others.size());
    return !some.subList(0, shared).equals(others.subList(0, shared));
  }

  private Rel.Scan stored(Rel.Scan table) {
    List<Type> ids =
        requireNonNull(primaryKeys.get(table.relation())).isEmpty() ? RowIds.TYPES : List.of();
    return new Rel.Scan(table.relation(), Step.concat(ids, table.types()));
  }

  @Override
  public boolean expires(RelationId relation) {
    return !Collections.disjoint(tablesOf(relation), lifetimes.tables().keySet());
  }

  Set<RelationId> tablesOf(RelationId relation) {
    ViewPlan view = views.find(relation.number());
    return view == null
        ? Set.of(relation)
        : nodes.get(view.tail().source()).operator().lineage().tables();
  }

  @Override
  public boolean multiplies(Step.Join join) {
    return lineage(join).multiplies();
  }

  @Override
  public Stream<Step.Join> multiplyingJoins() {
    return multiplying.stream()
        .map(this::step)
        .filter(Step.Join.class::isInstance)
        .map(Step.Join.class::cast);
  }

  @Override
  public boolean hasKeyIn(List<FilterProject> input, List<Integer> columns) {
    return Lineage.hasKeyIn(input, source -> nodes.get(source).operator().lineage(), columns);
  }

  @Override
  public List<Integer> rowKey(List<FilterProject> input) {
    return Lineage.rowKey(input, source -> nodes.get(source).operator().lineage());
  }

  /** Adds a view, or puts it in place of the one with its id. */
  void addView(ViewPlan view) {
    // Older joins wait for the plan, so that their rows move once for all views of an epoch.
    joinMoves.widen(cursors::isUnplanned);
    ViewPlan old = views.find(view.id().number());
    putView(view);
    update(nodes.get(view.tail().source()).withMoreViews(1));
    if (old != null) {
      update(nodes.get(old.tail().source()).withMoreViews(-1));
    }
    if (view.suspension().isEmpty()
        && nodes.get(view.tail().source()).operator().lineage().amplified()) {
      onTrial.add(view.id());
    }
  }

  void removeView(RelationId id) {
    ViewPlan view = views.get(id.number());
    views = views.without(id.number());
    suspended = suspended.without(id.number());
    update(nodes.get(view.tail().source()).withMoreViews(-1));
    endTrial(id);
  }

  /** Says whether that is news. */
  boolean beginTrial(RelationId view) {
    return onTrial.add(view);
  }

  /** Says whether the view was on trial. */
  boolean endTrial(RelationId view) {
    return onTrial.remove(view);
  }

  void moveCursor(int source, long to) {
    Node node = nodes.find(source);
    if (node == null || joins.holdsBackScan(node)) {
      return;
    }
    cursors.move(node, to).forEach(this::finish);
  }

  void moveFeeds(int source, List<Integer> feeds, long to) {
    for (int feed : feeds) {
      Node node = nodes.find(source);
      Tap tap = node == null ? null : node.taps().find(feed);
      if (node == null || tap == null || tap.retiring() || to <= tap.ownCursor()) {
        continue;
      }
      if (to >= tap.end()) {
        finish(tap);
      } else {
        update(node.with(new Tap(tap.edge(), tap.start(), false, to)));
      }
    }
  }

  private void finish(Tap tap) {
    joinMoves.mayWiden(tap.edge().target());
    if (tap.retiring()) {
      disconnect(List.of(tap.edge()));
      forget(tap.edge());
    } else {
      update(nodes.get(tap.edge().source()).with(tap.edge()));
    }
  }

  void forget(Edge retired) {
    Node target = nodes.get(retired.target());
    List<Edge> rest =
        target.operator().edges().stream()
            .filter(edge -> edge.number() != retired.number())
            .toList();
    update(target.withOperator(target.operator().withInput(target.operator().step(), rest)));
  }

  /** Cuts an operator off from its sources and from sharing. It feeds no other. */
  void freeze(int number) {
    Node node = nodes.get(number);
    update(node.withOperator(node.operator().frozen()));
    release(node.operator());
  }

  /** Puts new feeds in place of some of an operator's. */
  Operator replaceFeeds(Operator target, List<Edge> old, List<Edge> edges) {
    List<Edge> kept = target.edges().stream().filter(edge -> !old.contains(edge)).toList();
    Operator operator =
        target.withInput(target.step(), Step.concat(kept, Step.concat(edges, retire(old))));
    put(operator);
    connect(edges);
    disconnect(old.stream().filter(edge -> !isTap(edge)).toList());
    return operator;
  }

  /** Turns into taps, and gives, those of these feeds that cannot take their rows back at once. */
  private List<Edge> retire(List<Edge> edges) {
    List<Edge> slow = edges.stream().filter(this::needsTap).toList();
    slow.forEach(edge -> update(nodes.get(edge.source()).with(cursors.newTap(edge, true))));
    return slow;
  }

  boolean isTapped(Operator target) {
    return target.edges().stream().anyMatch(this::isTap);
  }

  private boolean isTap(Edge edge) {
    return nodes.get(edge.source()).taps().find(edge.number()) != null;
  }

  private boolean needsTap(Edge edge) {
    Operator source = nodes.get(edge.source()).operator();
    return cursors.needsTap(source, nodes.get(edge.target()).operator())
        || joins.meetsStandIns(edge);
  }

  Operator create(Step step) {
    Blame.checkOwnExpressionsCompile(step);
    Lineage lineage = lineage(step);
    if (step instanceof Step.Materialize materialize
        && planVersion > Relation.View.FIRST_PLAN_VERSION) {
      // Its rows are stored by their key, so a reader gets them in that order.
      lineage =
          new Lineage(
              lineage.tables(),
              lineage.keys(),
              Lineage.places(0, materialize.keyCount()),
              lineage.multiplies(),
              lineage.amplified());
    }
    int number = newNumber();
    Operator operator =
        switch (step) {
          case Step.Join join ->
              joinMoves.withInputs(
                  new Node(
                      new Operator(
                          number, step, lineage, stageFor(join, number), List.of(), List.of())));
          case Step.TimeTest test ->
              placer.placeTimeTest(
                  nodes.get(test.index().source()).operator().stage(), number, test, lineage);
          default -> placer.place(number, step, lineage, upstream(step), planVersion);
        };
    return add(operator.withPlanVersion(planVersion));
  }

  /** Only a join that has the rows of a table or of another join can have a storm to keep apart. */
  private int stageFor(Step.Join join, int number) {
    if (join.storage() == Step.Join.Storage.RIGHT_ARRANGED) {
      return placer.joinStage(
          nodes.get(join.right().getFirst().source()).operator().stage(), upstream(join));
    }
    boolean isApart =
        join.isOfFirstPlanVersion()
            || Step.concat(join.left(), join.right()).stream()
                .anyMatch(filterProject -> !step(filterProject.source()).canBeScanned());
    return placer.acquireStage(upstream(join), isApart ? number : Stages.NO_JOIN);
  }

  Operator add(Operator operator) {
    nodes = nodes.with(operator.number(), new Node(operator));
    connect(operator.edges());
    if (operator.lineage().multiplies()) {
      multiplying.add(operator.number());
    }
    return operator;
  }

  Lineage lineage(Step step) {
    return Lineage.of(
        step,
        source -> nodes.get(source).operator().lineage(),
        table -> requireNonNull(primaryKeys.get(table)));
  }

  /** Stores a node whose readers have changed, or frees it if it has none. */
  private void update(Node node) {
    Operator operator = node.operator();
    if (node.viewCount() > 0 || node.hasFeeds()) {
      nodes = nodes.with(operator.number(), node);
      cursors.changed(node);
      return;
    }
    nodes = nodes.without(operator.number());
    cursors.removed(operator.number());
    if (!operator.isFrozen()) {
      release(operator);
    }
  }

  private void release(Operator operator) {
    multiplying.remove(operator.number());
    prefilters = prefilters.without(operator.number());
    if (operator.step() instanceof Step.Aggregate aggregate) {
      aggregates.withdraw(aggregate, operator.number());
    } else if (numbers.remove(operator.step(), operator.number())
        && givesWholeKeys(operator.step())
        && operator.planVersion() >= TWIN_JOINS_FROM) {
      // A graph that is read from a catalog snapshot offers the newest of the equal joins, and so
      // must this.
      nodes.values().stream()
          .map(Node::operator)
          .filter(other -> !other.isFrozen() && other.step().equals(operator.step()))
          .forEach(this::offerForSharing);
    }
    if (operator.step() instanceof Step.Table table) {
      tables.remove(table.scan().relation());
    }
    placer.release(operator, upstream(operator.step()));
    disconnect(operator.edges());
  }

  void connect(List<Edge> edges) {
    for (Edge edge : edges) {
      joinMoves.mayWiden(edge.source());
      Node source = nodes.get(edge.source());
      if (!needsTap(edge)) {
        update(source.with(edge));
      } else if (isInSlices && joins.needsOtherSideFirst(edge)) {
        update(source.with(cursors.newTapAfterATurn(edge)));
      } else {
        update(source.with(cursors.newTap(edge, false)));
      }
    }
  }

  void disconnect(List<Edge> edges) {
    for (Edge edge : edges) {
      joins.noteDisconnected(edge);
      placer.release(edge);
      update(nodes.get(edge.source()).without(edge));
    }
  }

  Set<Integer> upstream(Step step) {
    return step.inputs().stream()
        .flatMap(List::stream)
        .map(filterProject -> nodes.get(filterProject.source()).operator())
        .filter(source -> !source.isReadInPlace())
        .map(Operator::stage)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
