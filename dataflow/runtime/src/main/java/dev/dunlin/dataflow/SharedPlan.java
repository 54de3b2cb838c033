package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.IntTrie;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.segment.Layout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** One version of the plan. It shares all that did not change with the version before. */
record SharedPlan(
    IntTrie<Node> nodes,
    IntTrie<ViewPlan> views,
    IntTrie<ViewPlan> suspended,
    IntTrie<ExchangeInput> exchangeInputsByLane,
    List<Stage> stages,
    int nextOperator,
    Fills fills,
    SortedSet<Integer> multiplying,
    Set<RelationId> uncopyable,
    Set<RelationId> coarse,
    Prefilters prefilters,
    RowLifetimes lifetimes)
    implements Plan {
  @Override
  public int stageOf(RelationId view) {
    return nodes.get(tailOf(view)).operator().stage();
  }

  @Override
  public boolean isBuilt(RelationId view) {
    return !fills.filling().contains(tailOf(view)) && !fills.onTrial().contains(view);
  }

  @Override
  public double progress(RelationId view) {
    // Feeds that wait until their source is full make a second half.
    Map<Boolean, Long> leastDone = new HashMap<>(Map.of(false, Arc.TURN));
    NavigableSet<Integer> unvisited = new TreeSet<>(List.of(tailOf(view)));
    while (!unvisited.isEmpty()) {
      Operator target = nodes.get(unvisited.removeLast()).operator();
      for (Edge edge : target.edges()) {
        Node source = nodes.get(edge.source());
        Tap tap = source.taps().find(edge.number());
        leastDone.merge(
            Cursors.revisesMuch(source.operator().step(), target.step()),
            tap == null
                ? Arc.TURN
                : Math.max(0, tap.cursorAt(fills.cursorOf(edge.source())) - tap.start()),
            Math::min);
        unvisited.add(edge.source());
      }
    }
    return leastDone.values().stream().mapToLong(Long::longValue).average().orElseThrow()
        / Arc.TURN;
  }

  @Override
  public boolean has(RelationId view) {
    return views.find(view.number()) != null;
  }

  @Override
  public Optional<Suspension> suspension(RelationId view) {
    return Optional.ofNullable(views.find(view.number())).flatMap(ViewPlan::suspension);
  }

  @Override
  public List<RelationId> suspendedViews() {
    return suspended.values().stream().map(ViewPlan::id).toList();
  }

  @Override
  public List<RelationId> viewsWithLastRows() {
    return suspended.values().stream()
        .filter(view -> view.suspension().filter(Suspension::keepsRows).isPresent())
        .map(ViewPlan::id)
        .toList();
  }

  @Override
  public boolean isLarge(RelationId table) {
    return fills.largeTables().contains(table);
  }

  @Override
  public boolean isUncopyable(RelationId table) {
    return uncopyable.contains(table);
  }

  @Override
  public boolean readsCoarseJoin(int operator) {
    Node node = nodes.find(operator);
    return node != null
        && node.operator().edges().stream()
            .map(edge -> nodes.get(edge.source()).operator())
            .anyMatch(source ->
                source.step() instanceof Step.Join
                    && coarse.containsAll(source.lineage().tables()));
  }

  @Override
  public boolean readsLargeTable(RelationId view) {
    return nodes.get(tailOf(view)).operator().lineage().tables().stream().anyMatch(this::isLarge);
  }

  @Override
  public Set<RelationId> tablesOf(int operator) {
    Node node = nodes.find(operator);
    return node == null ? Set.of() : node.operator().lineage().tables();
  }

  @Override
  public List<Scan> scans() {
    return fills.cursors().keySet().stream()
        .filter(number -> !fills.unready().contains(number))
        .map(nodes::get)
        .filter(source -> !JoinInputs.holdsBackScan(source))
        .flatMap(source -> Scan.of(source, this).stream())
        .toList();
  }

  @Override
  public boolean haveOnlyCheapReadersJoined(int operator, long end) {
    Node source = nodes.find(operator);
    List<Edge> joined =
        source == null
            ? List.of()
            : source.taps().values().stream()
                .filter(tap -> tap.end() > end)
                .map(Tap::edge)
                .toList();
    return !joined.isEmpty()
        && joined.stream().allMatch(Edge::isCheap)
        && downstream(joined.stream().map(Edge::target).toList()).stream()
            .map(nodes::get)
            .allMatch(node ->
                !Blame.isOpenEnded(node.operator().step())
                    && node.edges().values().stream().allMatch(Edge::isCheap));
  }

  @Override
  public boolean hasAmplified() {
    return !multiplying.isEmpty();
  }

  @Override
  public Set<Integer> downstream(Collection<Integer> operators) {
    return Node.downstream(
        nodes, operators.stream().filter(number -> nodes.find(number) != null).toList());
  }

  @Override
  public List<Integer> operatorsOf(RelationId view) {
    List<Integer> found = new ArrayList<>(List.of(tailOf(view)));
    for (int place = 0; place < found.size(); place++) {
      for (Edge edge : nodes.get(found.get(place)).operator().edges()) {
        if (!found.contains(edge.source())) {
          found.add(edge.source());
        }
      }
    }
    return found;
  }

  @Override
  public List<String> explain(RelationId view, Function<RelationId, String> tableName) {
    return suspension(view)
        .map(suspension -> List.of("Suspended: " + suspension.reason()))
        .orElseGet(() -> new Explanation(nodes, views.get(view.number()), tableName).lines());
  }

  @Override
  public boolean isDropped(long store) {
    int operator = StoreNumbers.operatorOf(store);
    return operator < nextOperator && nodes.find(operator) == null;
  }

  @Override
  public LongPredicate awaitedStores(Set<RelationId> watched) {
    Watchers watchers = new Watchers(this, watched);
    return store -> {
      int operator = StoreNumbers.operatorOf(store);
      Node node = nodes.find(operator);
      return node == null || node.hasFeeds() || watchers.watches(operator);
    };
  }

  @Override
  public boolean isOnEveryShard(long store) {
    return StoreNumbers.isHalt(store)
        || exchangeInputOf(store).target() instanceof Section.EveryShard;
  }

  private ExchangeInput exchangeInputOf(long store) {
    List<ExchangeInput> exchangeInputs =
        nodes.get(StoreNumbers.operatorOf(store)).operator().exchangeInputs();
    return exchangeInputs.stream()
        .filter(exchangeInput ->
            !(exchangeInput instanceof ExchangeInput.JoinSide side)
                || side.part() == StoreNumbers.partOf(store))
        .findFirst()
        .orElseThrow();
  }

  @Override
  public boolean isLoaded(long store) {
    return StoreNumbers.isHalt(store);
  }

  @Override
  public Layout layoutOf(long store) {
    if (StoreNumbers.isHalt(store)) {
      return Halts.LAYOUT;
    }
    return exchangeInputOf(store) instanceof ExchangeInput.JoinSide side
        ? JoinStores.layoutOf((Step.Join) nodes.get(side.join()).operator().step(), side)
        : StatefulInstance.layoutOf(
            nodes.get(StoreNumbers.operatorOf(store)).operator(), StoreNumbers.partOf(store));
  }

  @Override
  public ShardFlow newFlow(ShardFlow.Shard shard) {
    return new Flow(shard);
  }

  @Override
  public Optional<ViewIndex> indexOf(RelationId view) {
    return Optional.ofNullable(views.find(view.number()))
        .flatMap(found -> ViewIndex.of(found, nodes));
  }

  @Override
  public Optional<KeySamples.Shown> show(KeySamples.Sample sample) {
    if (Shuffle.hasLane(sample.lane())) {
      return sample.showShuffled(nodes);
    }
    return Optional.ofNullable(exchangeInputsByLane.find(sample.lane()))
        .flatMap(exchangeInput -> sample.show(exchangeInput, nodes));
  }

  /** The operator that a view is read from. */
  int tailOf(RelationId view) {
    return views.get(view.number()).tail().source();
  }

  @Override
  public Planner newTrialPlanner() {
    return SharedPlanner.forTrialsOn(this);
  }

  boolean takesInput(int operator) {
    Node node = nodes.find(operator);
    return node != null && !node.operator().isFrozen();
  }

  /** Whether the two differ only in how far their builds have got. */
  @SuppressWarnings("ReferenceEquality") // What has not changed is the very same object.
  boolean hasOperatorsOf(SharedPlan other) {
    return nodes == other.nodes && views == other.views && hasRetentionsOf(other);
  }

  boolean hasRetentionsOf(SharedPlan other) {
    return lifetimes.equals(other.lifetimes);
  }

  /** One more than the highest stage number. */
  int stageLimit() {
    return stages.getLast().number() + 1;
  }
}
