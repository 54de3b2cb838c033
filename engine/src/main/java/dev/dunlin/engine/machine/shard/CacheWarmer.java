package dev.dunlin.engine.machine.shard;

import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.Increment;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a shard that does not run yet from one safe cut to the next, on its worker. Between two
 * cuts the operators' caches are either brought up to date from the checkpoint, or dropped. So at
 * each cut they agree with the tree, and the shard can be opened there.
 */
final class CacheWarmer {
  /** The rows of a checkpoint are all in memory at once, so it may be this many memtables long. */
  private static final int INCREMENT_MEMTABLES_MAX = 4;

  /** Caches that did not fit are left empty for this many cuts, and twice as many each time. */
  private static final int REST_CUTS_MIN = 8;

  private static final int REST_CUTS_MAX = 512;

  private record Goal(
      SegmentManifest manifest, EpochCatalog epochCatalog, boolean isLast, Runnable done) {}

  /** The first increment, and what gives it to the operators. */
  private record UnderWay(Increment.Reader rows, BooleanSupplier steps) {}

  private final Shard shard;
  private final LsmTree state;
  private final ShardFlow flow;
  private final CacheBudget.Account caches;
  private final SegmentSettings settings;
  private final Turns turns;
  private final Deque<Goal> goals = new ArrayDeque<>();

  /** Those that lead to the first goal. */
  private final Deque<Increment> increments = new ArrayDeque<>();

  private @Nullable UnderWay underWay;

  /** The stores of the tables that those increments wrote to. Every write asks their filters. */
  private final SequencedMap<Long, Layout> writtenTables = new LinkedHashMap<>();

  /** That of the last goal. It is released here, since the tree extends it by each increment. */
  private SegmentManifest base = SegmentManifest.EMPTY;

  private int restCuts = REST_CUTS_MIN;
  private int restingCuts;

  CacheWarmer(
      Shard shard,
      LsmTree state,
      ShardFlow flow,
      CacheBudget.Account caches,
      SegmentSettings settings,
      Turns turns) {
    this.shard = shard;
    this.state = state;
    this.flow = flow;
    this.caches = caches;
    this.settings = settings;
    this.turns = turns;
  }

  /** Goes on to a cut that these rules govern, while the worker has nothing else to do. */
  void warmTo(SegmentManifest manifest, EpochCatalog epochCatalog, Runnable done) {
    add(new Goal(manifest, epochCatalog, false, done));
  }

  /** Goes on to the cut at which the shard is to run, and leaves that manifest to the tree. */
  void finishAt(SegmentManifest manifest, EpochCatalog epochCatalog, Runnable done) {
    add(new Goal(manifest, epochCatalog, true, done));
  }

  void close() {
    base.release().run();
    goals.forEach(goal -> goal.manifest().release().run());
  }

  private void add(Goal goal) {
    goals.add(goal);
    if (goals.size() == 1) {
      begin(goal);
    }
  }

  private void begin(Goal goal) {
    List<Increment> way = goal.manifest().since(base.cut()).orElse(null);
    long bytesMax = INCREMENT_MEMTABLES_MAX * settings.memtableBytes();
    if (way == null
        || !goal.epochCatalog().catalog().level().trustsViews()
        || base.equals(SegmentManifest.EMPTY)
        || way.stream().anyMatch(increment -> increment.segment().length() > bytesMax)) {
      flow.dropCaches();
    } else {
      increments.addAll(way);
    }
    queueStep();
  }

  private void queueStep() {
    if (goals.getLast().isLast()) {
      turns.addSlice(this::step);
    } else {
      turns.addChore(this::step);
    }
  }

  private void step() {
    boolean isAwaited = goals.getLast().isLast();
    if (!increments.isEmpty()) {
      takeIncrement(goals.getFirst().epochCatalog());
    } else if (isAwaited || writtenTables.isEmpty()) {
      reach(goals.getFirst());
      return;
    } else {
      Map.Entry<Long, Layout> table = writtenTables.firstEntry();
      if (!state.prepareLookups(table.getKey(), table.getValue())) {
        writtenTables.pollFirstEntry();
      }
    }
    if (!isAwaited && !caches.settleStandby()) {
      rest();
    }
    queueStep();
  }

  private void takeIncrement(EpochCatalog epochCatalog) {
    if (underWay == null) {
      Increment.Reader rows = new Increment.Reader(increments.getFirst(), shard::holds, settings);
      flow.setHorizons(epochCatalog.horizons().forViews());
      underWay =
          new UnderWay(rows, flow.warm(epochCatalog.plan(), epochCatalog.watches().views(), rows));
      Arrays.stream(rows.stores())
          .filter(Store.TABLE::has)
          .forEach(store -> noteWrites(store, rows));
    }
    if (!underWay.steps().getAsBoolean()) {
      state.extend(underWay.rows());
      increments.removeFirst();
      underWay = null;
    }
  }

  private void noteWrites(long store, Increment.Reader rows) {
    Layout layout = rows.layoutOf(store).orElseThrow();
    long newRows = rows.rowsOf(store).orElseThrow().estimatedWeight();
    state.noteNewKeys(store, layout, Math.clamp(newRows, 0, Integer.MAX_VALUE));
    writtenTables.put(store, layout);
  }

  private void rest() {
    underWay = null;
    increments.clear();
    writtenTables.clear();
    flow.dropCaches();
    restingCuts = restCuts;
    restCuts = Math.min(REST_CUTS_MAX, 2 * restCuts);
  }

  private void reach(Goal goal) {
    goals.removeFirst();
    SegmentManifest old = base;
    if (goal.isLast()) {
      base = SegmentManifest.EMPTY;
      state.startFrom(goal.manifest());
    } else if (restingCuts > 0) {
      restingCuts--;
      readFrom(SegmentManifest.EMPTY);
      goal.manifest().release().run();
      var _ = caches.settleStandby();
    } else {
      readFrom(goal.manifest());
    }
    old.release().run();
    goal.done().run();
    if (!goals.isEmpty()) {
      begin(goals.getFirst());
    }
  }

  /** This also throws away what the operators have stored, since the manifest has it. */
  private void readFrom(SegmentManifest manifest) {
    base = manifest;
    state.startFrom(new SegmentManifest(manifest.cut(), manifest.segments(), () -> {}));
  }
}
