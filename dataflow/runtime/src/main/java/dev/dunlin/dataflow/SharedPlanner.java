package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Normaliser;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the shared plan: each view is a stateless tail on a graph of shared operators. */
public final class SharedPlanner implements Planner {
  private static final int KEYED_GROUPS_SINCE_PLAN_VERSION = 7;

  private final Graph graph = new Graph();
  private final Set<RelationId> filteringLate = new HashSet<>();
  private final Map<RelationId, List<RelationId>> inputs = new HashMap<>();
  private @Nullable Plan plan;

  /** One that gives the same plans, from the same calls, as the one that was written. */
  public static SharedPlanner read(WireReader in) {
    SharedPlanner planner = new SharedPlanner();
    planner.graph.read(in);
    planner.filteringLate.addAll(in.readList(RelationId::read));
    planner.inputs.putAll(in.readMap(RelationId::read, from -> from.readList(RelationId::read)));
    return planner;
  }

  /** See {@link Plan#newTrialPlanner}. */
  static SharedPlanner forTrialsOn(SharedPlan live) {
    SharedPlanner planner = new SharedPlanner();
    planner.graph.readTablesAs(live);
    return planner;
  }

  @Override
  public void write(WireWriter out) {
    graph.write(out);
    out.writeList(new TreeSet<>(filteringLate), RelationId::write)
        .writeMap(
            new TreeMap<>(inputs),
            RelationId::write,
            (read, to) -> to.writeList(read, RelationId::write));
  }

  @Override
  public void addTable(RelationId table, List<Integer> primaryKey) {
    graph.setPrimaryKey(table, primaryKey);
  }

  @Override
  public void markLarge(RelationId table) {
    graph.cursors().markLarge(table);
    plan = null;
  }

  @Override
  public void setRetentions(
      List<Relation.Table> tables,
      Set<RelationId> restarted,
      Supplier<List<Relation.View>> views,
      Suspension suspension) {
    Map<RelationId, RowLifetimes.Retained> retained = RetentionChange.describe(tables);
    if (retained.equals(graph.lifetimes().tables()) && restarted.isEmpty()) {
      return;
    }
    RetentionChange change =
        new RetentionChange(graph.lifetimes(), graph.lifetimes().under(retained), restarted);
    List<Integer> outdated = new ArrayList<>(change.lackingWindows(graph.nodes()));
    views.get().stream()
        .filter(view -> has(view.id()) && suspension(view.id()).isEmpty())
        .filter(view ->
            change.beginsFor(graph.tablesOf(view.id())) && Normaliser.joinsWindows(view.query()))
        .forEach(view -> outdated.add(tailOf(view.id())));
    graph.setLifetimes(change.after());
    suspendDownstream(outdated, suspension);
    plan = null;
  }

  @Override
  public void setHorizons(Map<RelationId, TableHorizon> horizons) {
    graph.setHorizons(horizons);
  }

  @Override
  public void markUncopyable(RelationId table) {
    graph.markUncopyable(table);
    plan = null;
  }

  @Override
  public void add(Relation.View view) {
    add(
        view,
        join -> {
          if (graph.lineage(join).multiplies()) {
            filteringLate.add(view.id());
          }
          return true;
        });
  }

  @Override
  public void addFilteringFirst(Relation.View view) {
    add(view, join -> !graph.lineage(join).multiplies());
  }

  @Override
  public void withoutExtending(Runnable adding) {
    graph.withoutExtending(adding);
  }

  @Override
  public void addInSlices(Relation.View view) {
    Rels.relations(view.query()).forEach(input -> graph.tablesOf(input).forEach(this::markLarge));
    graph.inSlices(() -> addFilteringFirst(view));
  }

  @Override
  public void addSuspended(Relation.View view, Suspension suspension) {
    inputs.put(view.id(), Rels.relations(view.query()));
    graph.usePlanVersion(view.planVersion());
    suspend(
        view.id(), noRows(view.query().types()), view.sortColumnCount(), suspension.withoutRows());
    plan = null;
  }

  @Override
  public boolean filtersLate(RelationId view) {
    return filteringLate.contains(view);
  }

  private void add(Relation.View view, Predicate<Step> mayFilterAfter) {
    if (needsTrial(view) && !canPlan(view)) {
      addSuspended(view, new Suspension(Suspension.UPGRADE, 0, 0, false));
    } else {
      addOperators(view, mayFilterAfter);
    }
  }

  /** A trial copies the whole plan. Only a join took its types from the operator that it reads. */
  boolean needsTrial(Relation.View view) {
    graph.usePlanVersion(view.planVersion());
    return graph.mayUseOldTypes(view.query()) && hasJoin(view.query());
  }

  private static boolean hasJoin(Rel query) {
    return query instanceof Rel.Join
        || query instanceof Rel.AsOf
        || Rels.inputs(query).stream().anyMatch(SharedPlanner::hasJoin);
  }

  /**
   * Format 7 logged views over widened columns that it then failed to plan, which stopped each
   * node. In a replay, such a view waits for the upgrade.
   */
  private boolean canPlan(Relation.View view) {
    WireWriter copy = new WireWriter();
    write(copy);
    SharedPlanner trial = read(new WireReader(copy.toBytes()));
    try {
      trial.addOperators(view, _ -> true);
      var _ = trial.plan();
      return true;
    } catch (RuntimeException _) {
      return false;
    }
  }

  private void addOperators(Relation.View view, Predicate<Step> mayFilterAfter) {
    inputs.put(view.id(), Rels.relations(view.query()));
    graph.usePlanVersion(view.planVersion());
    List<FilterProject> filterProjects =
        new Normaliser(graph, mayFilterAfter, view.planVersion()).filterProjects(view.query());
    FilterProject tail =
        isReadInPlace(view, filterProjects)
            ? filterProjects.getFirst()
            : keep(
                filterProjects,
                view.kind() == Relation.Kind.INDEX ? List.of(0) : view.key().orElse(List.of()));
    graph.addView(
        new ViewPlan(view.id(), filterProjects, tail, view.sortColumnCount(), Optional.empty()));
    plan = null;
  }

  /** Whether a view's last operator can serve its reads, and its lookups by key. */
  private boolean isReadInPlace(Relation.View view, List<FilterProject> rows) {
    Step step = graph.step(rows.getFirst().source());
    if (rows.size() > 1 || !step.canBeScanned() || view.kind() == Relation.Kind.INDEX) {
      return false;
    }
    // Groups are found by all that they are grouped by, though a part of that may be the view's
    // key.
    return view.planVersion() < KEYED_GROUPS_SINCE_PLAN_VERSION
        || !(step instanceof Step.Aggregate)
        || view.key()
            .filter(key -> !key.isEmpty() && key.size() < step.keyTypes().size())
            .isEmpty();
  }

  /** Stores a view's rows with its key in front, if it has one. */
  private FilterProject keep(List<FilterProject> filterProjects, List<Integer> key) {
    if (key.isEmpty()) {
      return graph.share(new Step.Materialize(filterProjects));
    }
    List<Expr> columns = Ops.identity(FilterProject.types(filterProjects));
    List<Expr> keyFirst =
        Stream.concat(key.stream().map(columns::get), columns.stream()).distinct().toList();
    return graph
        .share(new Step.Materialize(FilterProject.project(filterProjects, keyFirst), key.size()))
        .project(
            columns.stream()
                .<Expr>map(column -> new Expr.Input(keyFirst.indexOf(column), column.type()))
                .toList());
  }

  @Override
  public void remove(RelationId view) {
    graph.removeView(view);
    filteringLate.remove(view);
    inputs.remove(view);
    plan = null;
  }

  @Override
  public boolean sharesRows(RelationId view, List<RelationId> views) {
    if (suspension(view).isPresent()) {
      return false;
    }
    List<Integer> ownTails = views.stream().map(this::tailOf).toList();
    return Node.downstream(graph.nodes(), List.of(tailOf(view))).stream()
        .anyMatch(number ->
            graph.nodes().get(number).viewCount() > Collections.frequency(ownTails, number));
  }

  @Override
  public void copyRows(RelationId view) {
    RelationId copy = Plan.copyOf(view);
    if (has(copy)) {
      return;
    }
    ViewPlan original = graph.views().get(view.number());
    FilterProject rows = original.tail();
    List<Expr> columns = Ops.identity(Ops.types(original.shownColumns()));
    // With a column that no other view has, it shares its operator with none.
    List<Expr> mark = List.of(new Expr.Literal(Type.BIGINT, (long) copy.number()));
    Step.Materialize step = new Step.Materialize(List.of(rows.project(Step.concat(columns, mark))));
    inputs.put(copy, List.of(view));
    graph.usePlanVersion(graph.nodes().get(rows.source()).operator().planVersion());
    // Even a table of few rows may have too many bytes for one epoch.
    graph
        .cursors()
        .withTaps(() -> {
          FilterProject tail = graph.share(step).project(columns);
          graph.addView(new ViewPlan(copy, List.of(tail), tail, Optional.empty()));
        });
    graph.beginTrial(copy);
    plan = null;
  }

  @Override
  public void removeCopy(RelationId view) {
    if (has(Plan.copyOf(view))) {
      remove(Plan.copyOf(view));
    }
  }

  @Override
  public boolean has(RelationId view) {
    return graph.views().find(view.number()) != null;
  }

  @Override
  public void retire(List<RelationId> views, Set<RelationId> mayStay, long version) {
    List<RelationId> left = new ArrayList<>();
    for (RelationId id : views.reversed()) {
      RelationId copy = Plan.copyOf(id);
      if (has(copy) && suspension(copy).isEmpty() && suspension(id).isEmpty()) {
        left.add(copy);
        remove(id);
        continue;
      }
      removeCopy(id);
      if (mayStay.contains(id)
          && suspension(id).map(why -> why.isPassing() && why.keepsRows()).orElse(true)) {
        left.add(id);
      } else {
        remove(id);
      }
    }
    // Readers come first, so an operator has lost their feeds by its turn.
    left.sort(Comparator.comparingInt(this::tailOf).reversed());
    for (RelationId id : List.copyOf(left)) {
      int number = tailOf(id);
      Node node = graph.nodes().get(number);
      if (node.operator().isFrozen()) {
        keepLastRows(id, version);
      } else if (!node.hasFeeds()
          && node.viewCount() == left.stream().filter(other -> tailOf(other) == number).count()) {
        keepLastRows(id, version);
        graph.freeze(number);
      } else {
        left.remove(id);
        remove(id);
      }
    }
    plan = null;
  }

  private void keepLastRows(RelationId view, long version) {
    if (suspension(view).isEmpty()) {
      graph.endTrial(view);
      suspend(
          graph.views().get(view.number()),
          new Suspension(Suspension.REPLACED, version - 1, version, true));
    }
  }

  private int tailOf(RelationId view) {
    return graph.views().get(view.number()).tail().source();
  }

  @Override
  public void moveCursor(int operator, long to) {
    graph.moveCursor(operator, to);
    plan = null;
  }

  @Override
  public void moveFeeds(int operator, List<Integer> feeds, long to) {
    graph.moveFeeds(operator, feeds, to);
    plan = null;
  }

  @Override
  public void spread(int operator) {
    Spreading.of(operator, graph.nodes())
        .filter(Spreading::canSpread)
        .ifPresent(it -> move(it, true));
    RankSplit.of(operator, graph.nodes())
        .ifPresent(split -> {
          graph.aggregateMoves().move(split);
          plan = null;
        });
    ValueSplit.of(operator, graph.nodes())
        .ifPresent(split -> {
          if (graph.joins().readsStandIns(operator)) {
            graph.cursors().withTaps(() -> graph.aggregateMoves().move(split));
          } else {
            graph.aggregateMoves().move(split);
          }
          plan = null;
        });
  }

  @Override
  public void gather(int join) {
    Spreading.of(join, graph.nodes())
        .filter(it -> it.layout() != JoinLayout.BY_KEY)
        .ifPresent(it -> move(it, false));
  }

  private void move(Spreading join, boolean onwards) {
    graph.joinMoves().move(join, onwards);
    plan = null;
  }

  @Override
  public void moveThreshold(int operator, PrefilterOrder order) {
    PrefilterMove.of(operator, graph.nodes())
        .ifPresent(move -> graph.aggregateMoves().move(move, order));
    boolean goesIn = order == PrefilterOrder.IN || order == PrefilterOrder.IN_AT_ONCE;
    if (goesIn && graph.joins().readsStandIns(operator)) {
      graph
          .cursors()
          .withTaps(
              () -> graph.aggregateMoves().addThreshold(operator, PrefilterMove.Phase.ALL_ROWS));
    } else if (order == PrefilterOrder.IN) {
      graph.aggregateMoves().addThreshold(operator, PrefilterMove.Phase.ALL_ROWS);
    } else if (order == PrefilterOrder.IN_AT_ONCE) {
      graph
          .cursors()
          .withoutTaps(() ->
              graph.aggregateMoves().addThreshold(operator, PrefilterMove.Phase.BOUNDED_GROUPS));
    }
    plan = null;
  }

  @Override
  public void putOnTrial(RelationId view) {
    if (suspension(view).isEmpty() && graph.beginTrial(view)) {
      plan = null;
    }
  }

  @Override
  public void pass(RelationId view) {
    if (graph.endTrial(view)) {
      plan = null;
    }
  }

  @Override
  public void suspend(int operator, Suspension suspension) {
    Node node = graph.nodes().find(operator);
    if (node == null || node.operator().isFrozen()) {
      return;
    }
    if (suspension.reason().equals(Suspension.FLOOD)) {
      graph.markCoarseJoins(operator);
    }
    suspendDownstream(List.of(operator), suspension);
  }

  private void suspendDownstream(List<Integer> operators, Suspension suspension) {
    NavigableSet<Integer> reached = Node.downstream(graph.nodes(), operators);
    suspendAll(view -> reached.contains(view.tail().source()), suspension);
    // What is left of them is what the views keep. Readers go before their sources, and a threshold
    // or a helper goes with the last aggregate that it feeds.
    for (int number : reached.reversed()) {
      Node left = graph.nodes().find(number);
      if (left != null && left.viewCount() > 0) {
        graph.freeze(number);
      }
    }
    plan = null;
  }

  @Override
  public void addWithLastRows(Relation.View view, RelationId last) {
    ViewPlan frozen = graph.views().get(last.number());
    inputs.put(view.id(), Rels.relations(view.query()));
    // The rows of a view from before sort columns have none.
    List<Expr> kept = Ops.identity(Ops.types(frozen.tail().columns()));
    List<Expr> columns =
        Ops.identity(view.query().types()).stream()
            .map(column ->
                kept.contains(column) || ((Expr.Input) column).index() < view.fields().size()
                    ? kept.get(((Expr.Input) column).index())
                    : new Expr.Literal(column.type(), null))
            .toList();
    suspend(
        view.id(),
        frozen.tail().project(columns),
        view.sortColumnCount(),
        frozen.suspension().orElseThrow());
    plan = null;
  }

  @Override
  public void suspendView(RelationId id, Suspension suspension) {
    suspendAll(
        view -> view.id().equals(id) && view.suspension().isEmpty(), suspension.withoutRows());
    plan = null;
  }

  private void suspendAll(Predicate<ViewPlan> isMeant, Suspension suspension) {
    Set<RelationId> emptied = new HashSet<>();
    for (ViewPlan view : graph.views().values()) {
      // A view over a view reads what that one reads, so the operator's rows may not reach it. If
      // they were kept, it has halted too, and has an order of its own.
      boolean losesInput =
          !suspension.keepsRows()
              && view.suspension().isEmpty()
              && requireNonNull(inputs.get(view.id())).stream().anyMatch(emptied::contains);
      if (isMeant.test(view) || losesInput) {
        emptied.add(view.id());
        boolean neverLived = graph.endTrial(view.id());
        suspend(view, neverLived ? suspension.withoutRows() : suspension);
      }
    }
  }

  private void suspend(ViewPlan view, Suspension suspension) {
    FilterProject tail =
        suspension.keepsRows() ? view.tail() : noRows(FilterProject.types(view.filterProjects()));
    suspend(view.id(), tail, view.sortColumnCount(), suspension);
  }

  private void suspend(
      RelationId view, FilterProject tail, int sortColumnCount, Suspension suspension) {
    graph.addView(
        new ViewPlan(view, List.of(tail), tail, sortColumnCount, Optional.of(suspension)));
  }

  private FilterProject noRows(List<Type> types) {
    return graph.share(new Step.Constants(new Rel.Values(types, List.of())));
  }

  @Override
  public boolean hasIntactLastRows(RelationId view) {
    return suspension(view).filter(Suspension::keepsRows).isPresent()
        && graph.nodes().get(tailOf(view)).operator().planVersion()
            > Relation.View.FIRST_PLAN_VERSION;
  }

  @Override
  public Optional<Suspension> suspension(RelationId view) {
    return Optional.ofNullable(graph.views().find(view.number())).flatMap(ViewPlan::suspension);
  }

  @Override
  public Plan endEpoch() {
    Plan last = plan();
    graph.joins().endEpoch();
    return last;
  }

  @Override
  public Plan plan() {
    if (plan == null) {
      plan = graph.plan();
    }
    return plan;
  }
}
