package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.operators.OneOff;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs views on a fake cluster. Whenever a stage finishes an epoch, it compares the watched changes
 * of the stage's views, and scans of that version and older ones, with a recomputation.
 */
final class CheckedRun implements FakeCluster.Observer {
  private static final int VERSIONS_KEPT = 3;

  /** The shards go on under a planner that was read back, as after a failed definition. */
  private static final int REPLACED_PLANNER_EPOCH = 25;

  private final String label;
  private final Random random;
  private final FakeCluster cluster;
  private SharedPlanner planner = new SharedPlanner();

  /** Gets the same calls, and is now and then made anew from its saved form. */
  private SharedPlanner reread = new SharedPlanner();

  private final Map<RelationId, Relation.View> views = new TreeMap<>();
  private final Map<RelationId, List<Batch>> contents = new HashMap<>();
  private final Map<RelationId, Batch> changes = new HashMap<>();
  private final List<Version> versions = new ArrayList<>();
  private final Set<Check> unchecked = new HashSet<>();
  private final Map<Check, List<Batch>> seen = new HashMap<>();
  private final Set<RelationId> built = new HashSet<>();

  /** The last version of each view that has been retired. */
  private final Map<RelationId, Long> retired = new TreeMap<>();

  private final Set<RelationId> retiring = new TreeSet<>();

  /** By view, the column and the length of the windows that it groups by. */
  private final Map<RelationId, Window> windows = new HashMap<>();

  private final Map<RelationId, Integer> sortColumnCounts = new HashMap<>();

  private long retentionMicros;
  private TableHorizon horizon =
      new TableHorizon(Long.MIN_VALUE, Long.MIN_VALUE, 0, Long.MIN_VALUE, Long.MIN_VALUE);
  private Map<RelationId, TableHorizon> horizons = Map.of();
  private boolean lagsByWindows;
  private boolean slow;
  private boolean splitsScans = true;
  private boolean followsAll;
  private boolean finishing;
  private long oldest;
  private long rowsCompared;

  private record Version(Plan plan, Set<RelationId> watched, Map<RelationId, List<Batch>> views) {}

  private record Window(int column, long micros) {}

  private record Check(RelationId view, long epoch) {}

  CheckedRun(long seed, int shardCount) {
    label = "seed " + seed;
    random = new Random(seed);
    cluster = new FakeCluster(shardCount, random, this);
    RandomPlans.TABLES.forEach(table -> tell(each -> each.addTable(table, List.of(0))));
    versions.add(new Version(plan(), Set.of(), Map.of()));
  }

  FakeCluster cluster() {
    return cluster;
  }

  SharedPlan plan() {
    var _ = reread.plan();
    return (SharedPlan) planner.plan();
  }

  List<Relation.View> views() {
    return List.copyOf(views.values());
  }

  /** From now on a view takes many epochs to build, and is compared once it has. */
  void buildSlowly(RelationId table) {
    slow = true;
    tell(each -> each.markLarge(table));
  }

  /** From now on every view is watched in every epoch, and seldom scanned. */
  void followAll() {
    followsAll = true;
  }

  void markUncopyable(RelationId table) {
    tell(each -> each.markUncopyable(table));
  }

  boolean isBuilt(RelationId view) {
    return built.contains(view);
  }

  void add(Relation.View view) {
    views.put(view.id(), view);
    tell(each -> each.add(view));
  }

  void remove(RelationId view) {
    views.remove(view);
    retiring.remove(view);
    tell(each -> each.removeCopy(view));
    tell(each -> each.remove(view));
  }

  /** Ends a built view as a replace does, as soon as its last rows can be kept. */
  void retire(RelationId view) {
    retiring.add(view);
  }

  /** Compares the last rows of the retired views, frees them, and says how many there were. */
  long compareLastRows() {
    long before = finish();
    retired.forEach((view, version) -> {
      RelationId checkpointThread = planner.has(view) ? view : Plan.copyOf(view);
      compare("last rows", view, version, cluster.lastRows(checkpointThread, version));
      tell(each -> each.remove(checkpointThread));
    });
    retired.clear();
    return rowsCompared - before;
  }

  private void retireIfReady(RelationId view) {
    if (planner.has(Plan.copyOf(view))) {
      if (plan().fills().filling().contains(plan().tailOf(Plan.copyOf(view)))) {
        return;
      }
    } else if (planner.sharesRows(view, List.of(view))) {
      tell(each -> each.copyRows(view));
      return;
    }
    views.remove(view);
    retiring.remove(view);
    retired.put(view, versions.size() - 1L);
    tell(each -> each.retire(List.of(view), Set.of(view), versions.size()));
  }

  /** The numbers of the plan's operators of one kind. */
  List<Integer> operators(Class<? extends Step> kind) {
    return plan().nodes().values().stream()
        .map(Node::operator)
        .filter(operator -> kind.isInstance(operator.step()))
        .map(Operator::number)
        .toList();
  }

  void spread(int operator) {
    tell(each -> each.spread(operator));
  }

  void moveThreshold(int operator, PrefilterOrder order) {
    tell(each -> each.moveThreshold(operator, order));
  }

  void gather(int join) {
    tell(each -> each.gather(join));
  }

  /** Gives the next epoch weighted rows of a table whose first column places them. */
  void change(RelationId table, Batch rows) {
    changes.merge(table, rows, (first, second) -> Batch.concat(List.of(first, second)));
    contents.merge(
        table,
        List.of(rows),
        (old, _) -> List.of(Folding.consolidate(Batch.concat(List.of(old.getFirst(), rows)))));
  }

  /** Adds a view whose groups leave whole if their windows are short enough for the retention. */
  void addWindowed(Relation.View view, int column, long micros) {
    windows.put(view.id(), new Window(column, micros));
    add(view);
  }

  /** Sets a table's retention. Removes and gives the views that have to be built again. */
  List<Relation.View> retain(Relation.Table table) {
    retentionMicros = table.options().retention().orElseThrow().micros();
    Suspension why =
        new Suspension(Suspension.RETENTION, versions.size() - 1L, versions.size(), false);
    tell(each -> each.setRetentions(List.of(table), Set.of(), this::views, why));
    List<Relation.View> lost =
        views().stream().filter(view -> planner.suspension(view.id()).isPresent()).toList();
    lost.forEach(view -> remove(view.id()));
    return lost;
  }

  /** From now on the horizon lags only by the longest short window that a view has at its step. */
  void lagByWindows() {
    lagsByWindows = true;
  }

  private long lagMicros() {
    return lagsByWindows
        ? views.keySet().stream()
            .flatMap(view -> Stream.ofNullable(windows.get(view)))
            .mapToLong(Window::micros)
            .filter(micros -> 4 * micros <= retentionMicros)
            .max()
            .orElse(0)
        : retentionMicros / 4;
  }

  /** Moves a table's horizon in the next epoch, past these rows. */
  void expire(RelationId table, long to, Batch rows) {
    long start = Math.max(horizon.startMicros(), to + lagMicros());
    horizon = new TableHorizon(to, to, retentionMicros, start, Long.MIN_VALUE);
    horizons = Map.of(table, horizon);
    cluster.expire(table, horizon, rows);
    contents.computeIfPresent(
        table,
        (_, old) ->
            List.of(Folding.consolidate(Batch.concat(List.of(old.getFirst(), rows.negate())))));
  }

  /** Opens an epoch, and lets the cluster get some way with the open ones. */
  void epoch() {
    moveScans();
    open();
  }

  /** The same, with an order to move an operator's scan that was given under an earlier plan. */
  void epochWithLateSteps(int operator) {
    long to = plan().fills().cursorOf(operator) + random.nextLong(Scan.TURN / 4);
    moveScans();
    tell(each -> each.moveCursor(operator, to));
    open();
  }

  private void moveScans() {
    List.copyOf(retiring).forEach(this::retireIfReady);
    for (Scan scan : plan().scans()) {
      if (!slow || finishing) {
        move(scan, scan.ownFeeds(), scan.end());
      } else if (random.nextBoolean()) {
        long to = scan.cursor() + random.nextLong(Scan.TURN / 2);
        move(scan, scan.ownFeeds(), to);
        // Some feeds go ahead. It draws nothing, so that the seeds keep their histories.
        List<Integer> leaving =
            scan.feeds().stream()
                .filter(Scan.Feed::mayGoAhead)
                .map(Scan.Feed::number)
                .filter(feed -> (feed + to) % 3 == 0)
                .toList();
        if (splitsScans && !leaving.isEmpty()) {
          move(scan, leaving, to + to % (Scan.TURN / 2));
        }
      }
    }
  }

  /** No feed will be told to go ahead. */
  void keepScansWhole() {
    splitsScans = false;
  }

  private void move(Scan scan, List<Integer> feeds, long to) {
    if (feeds.isEmpty()) {
      tell(each -> each.moveCursor(scan.operator(), to));
    } else {
      tell(each -> each.moveFeeds(scan.operator(), feeds, to));
    }
  }

  /** Runs to the end of an epoch in which no scan moves. */
  void epochWithNoStep() {
    open();
    cluster.settle();
  }

  private void open() {
    Set<RelationId> watched = new HashSet<>();
    Map<RelationId, List<Batch>> expected = new TreeMap<>();
    for (Relation.View view : views.values()) {
      expected.put(view.id(), recompute(view, expected));
      // A view's changes are all its rows only in the epoch in which the plan gains it.
      boolean canBeWatched =
          built.contains(view.id())
              || ((SharedPlan) versions.getLast().plan()).views().find(view.id().number()) == null;
      if (!plan().fills().filling().contains(plan().tailOf(view.id()))) {
        built.add(view.id());
      }
      if (built.contains(view.id())) {
        unchecked.add(new Check(view.id(), versions.size()));
        if (canBeWatched && (followsAll || random.nextInt(1 + attention(view.id())) < 1)) {
          watched.add(view.id());
        }
      }
    }
    expected.keySet().retainAll(built);
    versions.add(new Version(plan(), watched, expected));
    tell(Planner::endEpoch);
    if (versions.size() % 5 == 0) {
      compareWithReread();
    }
    cluster.open(planner.plan(), watched, changes);
    changes.clear();
    for (int steps = random.nextInt(120); steps > 0; steps--) {
      cluster.step();
    }
    oldest = Math.max(0, cluster.finishedEverywhere() - VERSIONS_KEPT);
    cluster.forgetBefore(oldest);
  }

  /**
   * Runs to the end of one more epoch, scans every view, and says how many rows have been compared.
   */
  long finish() {
    finishing = true;
    epoch();
    cluster.settle();
    finishing = false;
    assertThat(cluster.finishedEverywhere()).as(label).isEqualTo(versions.size() - 1);
    assertThat(unchecked).as(label).isEmpty();
    assertThat(seen).as(label + ": changes that nobody watched, or that came late").isEmpty();
    return rowsCompared;
  }

  /** Whether a view's latest version has been given and compared. */
  boolean isUpToDate(RelationId view) {
    return !unchecked.contains(new Check(view, versions.size() - 1));
  }

  @Override
  public void changed(RelationId view, long epoch, Batch rows) {
    seen.computeIfAbsent(new Check(view, epoch), _ -> new ArrayList<>()).add(rows);
  }

  @Override
  public void stageFinished(int stage, long epoch) {
    Version version = versions.get((int) epoch);
    for (RelationId view : version.views().keySet()) {
      if (version.plan().stageOf(view) == stage) {
        assertThat(unchecked.remove(new Check(view, epoch))).as(label).isTrue();
        if (version.watched().contains(view)) {
          compareChanges(view, epoch);
        }
        // A scan brings a state up to date, so some views must go a long time without one.
        if (finishing || random.nextInt(attention(view)) == 0) {
          compareScan(view, random.nextLong(oldest, epoch + 1));
          compareScan(view, epoch);
          compareScan(view, random.nextLong(oldest, epoch + 1));
        }
      }
    }
  }

  /** About how many epochs pass between looks at a view. */
  private int attention(RelationId view) {
    return followsAll || view.number() % 3 == 1 ? 12 : 1;
  }

  private void compareChanges(RelationId view, long epoch) {
    List<Batch> rows = new ArrayList<>(expected(view, epoch - 1));
    rows.addAll(Objects.requireNonNullElse(seen.remove(new Check(view, epoch)), List.of()));
    compare("changes", view, epoch, rows);
  }

  private void compareScan(RelationId view, long version) {
    if (!versions.get((int) version).views().containsKey(view)) {
      return;
    }
    Optional<List<List<Batch>>> parts = cluster.scan(view, version);
    if (parts.isEmpty()) {
      assertThat(views).as(label).doesNotContainKey(view);
      return;
    }
    for (List<Batch> part : parts.get()) {
      assertThat(total(part).values()).as(label).allMatch(weight -> weight > 0);
    }
    compare("scan", view, version, parts.get().stream().flatMap(List::stream).toList());
  }

  private void compare(String what, RelationId view, long version, List<Batch> rows) {
    Map<List<Object>, Long> expected = total(expected(view, version));
    rowsCompared += expected.size();
    Plan plan = versions.get((int) version).plan();
    assertThat(total(rows))
        .as(() ->
            "%s, %s at %d of%n%s"
                .formatted(
                    label,
                    what,
                    version,
                    String.join("\n", plan.explain(view, RelationId::toString))))
        .isEqualTo(expected);
  }

  /** Without the columns that are only sorted by, which scans and changes must not show. */
  private List<Batch> expected(RelationId view, long version) {
    return versions.get((int) version).views().getOrDefault(view, List.of()).stream()
        .map(rows ->
            rows.withColumns(
                rows.columns()
                    .subList(0, rows.columns().size() - sortColumnCounts.getOrDefault(view, 0))))
        .toList();
  }

  private List<Batch> recompute(Relation.View view, Map<RelationId, List<Batch>> earlierViews) {
    sortColumnCounts.put(view.id(), view.sortColumnCount());
    List<Batch> result =
        OneOff.run(
            view.query(),
            (scan, rows) ->
                earlierViews
                    .getOrDefault(
                        scan.relation(), contents.getOrDefault(scan.relation(), List.of()))
                    .forEach(rows));
    Window window = windows.get(view.id());
    return window == null
            || 4 * window.micros() > Math.min(retentionMicros, horizon.retentionMicros())
        ? result
        : result.stream()
            .map(rows ->
                rows.where(row ->
                    !(rows.column(window.column()).cell(row) instanceof Long start
                        && start < horizon.micros()
                        && start + window.micros() <= horizon.startMicros())))
            .toList();
  }

  private static Map<List<Object>, Long> total(List<Batch> batches) {
    Map<List<Object>, Long> weights = new HashMap<>();
    for (Batch batch : batches) {
      for (int row = 0; row < batch.size(); row++) {
        List<Object> cells = new ArrayList<>();
        for (Column column : batch.columns()) {
          cells.add(
              Marks.isError(column.mark(row))
                  ? Marks.exception(column.mark(row)).getMessage()
                  : column.cell(row));
        }
        weights.merge(cells, batch.weights()[row], Long::sum);
      }
    }
    weights.values().removeIf(weight -> weight == 0);
    return weights;
  }

  private void tell(Consumer<Planner> call) {
    planner.setHorizons(horizons);
    reread.setHorizons(horizons);
    call.accept(planner);
    call.accept(reread);
  }

  private void compareWithReread() {
    assertThat(saved(reread)).as(label).isEqualTo(saved(planner));

    reread = SharedPlanner.read(new WireReader(saved(reread).array()));
    if (versions.size() == REPLACED_PLANNER_EPOCH) {
      planner = SharedPlanner.read(new WireReader(saved(planner).array()));
    }
  }

  private static Bytes saved(Planner some) {
    WireWriter out = new WireWriter();
    some.write(out);
    return new Bytes(out.toBytes());
  }
}
