package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Offload;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.store.Probe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/** Shards joined by an exchange that folds, orders and delays at random. */
final class FakeCluster {
  static final int CUT_EPOCHS = 32;

  /** Sees what the shards give. */
  interface Observer {
    void changed(RelationId view, long epoch, Batch changes);

    /** Every shard has finished a stage's epoch. */
    void stageFinished(int stage, long epoch);
  }

  private record Slot(int number, long epoch) {}

  private final Random random;
  private final Observer observer;
  private final List<FakeShard> shards = new ArrayList<>();
  private final Map<Slot, List<List<Section>>> sent = new HashMap<>();
  private final Map<Slot, Integer> finishers = new HashMap<>();
  private final List<Runnable> inFlight = new ArrayList<>();
  private final Set<Integer> blockedRoutes = new HashSet<>();
  private boolean hasPauses = true;
  private int cutEpochs = CUT_EPOCHS;
  private long epoch;
  private Map<RelationId, TableHorizon> horizons = Map.of();
  private final Map<Slot, Batch> expiredByTable = new HashMap<>();
  private long sentRows;
  private long scannedRows;
  private long sentSections;

  FakeCluster(int shardCount, Random random, Observer observer) {
    this(shardCount, random, observer, SegmentSettings.TINY);
  }

  FakeCluster(int shardCount, Random random, Observer observer, SegmentSettings settings) {
    this.random = random;
    this.observer = observer;
    for (int index = 0; index < shardCount; index++) {
      shards.add(new FakeShard(index, settings));
    }
  }

  /** Opens the next epoch. Each shard will get to it in its own time. */
  long open(Plan plan, Set<RelationId> watched, Map<RelationId, Batch> changes) {
    long number = ++epoch;
    Map<RelationId, TableHorizon> ownHorizons = horizons;
    boolean isCut = number % cutEpochs == 0;
    for (FakeShard shard : shards) {
      Map<RelationId, Batch> own = new HashMap<>();
      changes.forEach(
          (table, rows) -> own.put(table, split(rows, List.of(0)).take(rows, shard.index)));
      shard.history.add(own);
      shard.unopened.add(() -> {
        shard.flow.setHorizons(ownHorizons);
        shard.flow.open(number, plan, watched, own);
        if (isCut) {
          shard.cutAt(number);
        }
      });
    }
    return number;
  }

  /** Moves a table's horizon in the next epoch, past these rows. */
  void expire(RelationId table, TableHorizon horizon, Batch rows) {
    horizons = Map.of(table, horizon);
    expiredByTable.put(new Slot(table.number(), epoch + 1), rows);
  }

  /** Does one thing at random, and says whether there was anything to do. */
  boolean step() {
    List<Runnable> choices = new ArrayList<>();
    for (FakeShard shard : shards) {
      if (shard.busy) {
        choices.add(shard::advance);
      }
      if (hasPauses && shard.flow.needsSweeping()) {
        choices.add(shard.flow::sweep);
      }
      if (!shard.unopened.isEmpty()) {
        choices.add(() -> {
          shard.unopened.removeFirst().run();
          shard.busy = true;
        });
      }
    }
    if (!inFlight.isEmpty()) {
      choices.add(() -> inFlight.remove(random.nextInt(inFlight.size())).run());
    }
    if (!choices.isEmpty()) {
      choices.get(random.nextInt(choices.size())).run();
    }
    return !choices.isEmpty();
  }

  void settle() {
    boolean busy = true;
    while (busy) {
      busy = step();
    }
  }

  /** From now on the shards often evict their caches. */
  void evictOften() {
    cutEpochs = 5;
    shards.forEach(shard -> shard.evicts = true);
  }

  /** One shard evicts some of its caches, wherever it is in its work. */
  void evictOnce() {
    ShardFlow flow = shards.get(random.nextInt(shards.size())).flow;
    var _ = flow.shrink(flow.bytes() / 2, flow.bytes() / 2);
  }

  void cutEvery(int epochs) {
    cutEpochs = epochs;
  }

  /** The rows in the first store of an operator, on all shards, before any have been merged. */
  long storedRows(Plan plan, int operator) {
    long store = StoreNumbers.inTree(operator, 0);
    return shards.stream()
        .mapToLong(shard -> shard.state.open(store, plan.layoutOf(store)).latest().rowCount())
        .sum();
  }

  /** Loses all that is sent into a stage from now on. */
  void block(int stage) {
    blockedRoutes.add(Stage.routeInto(stage));
  }

  /** Each shard's part of a view, or nothing if the view has gone from any. */
  Optional<List<List<Batch>>> scan(RelationId view, long version) {
    List<List<Batch>> parts = new ArrayList<>();
    for (FakeShard shard : shards) {
      parts.add(new ArrayList<>());
      if (!shard.flow.scan(view, version, parts.getLast()::add)) {
        return Optional.empty();
      }
    }
    return Optional.of(parts);
  }

  /** All shards' rows of a view that has been replaced, and has kept them. */
  List<Batch> lastRows(RelationId view, long version) {
    List<Batch> rows = new ArrayList<>();
    for (FakeShard shard : shards) {
      SlicedScan scan = shard.flow.scanInSlices(view, version);
      while (!scan.isDone()) {
        scan.advance(rows::add);
      }
    }
    return rows;
  }

  /** Begins a read of the first shard's part of a view, as if that were an index. */
  SlicedScan lookUp(RelationId view, int width, long version, Probe keys) {
    return shards.getFirst().flow.lookUpInSlices(view, width, version, keys, true).orElseThrow();
  }

  List<Overrun> overruns() {
    return shards.stream().flatMap(shard -> shard.flow.overruns().stream()).toList();
  }

  List<Survey> surveys() {
    return shards.stream().map(shard -> shard.flow.survey(true)).toList();
  }

  void forgetBefore(long version) {
    for (FakeShard shard : shards) {
      shard.flow.forgetBefore(version);
      shard.state().forgetBefore(Math.min(version, shard.finished));
    }
  }

  long finishedEverywhere() {
    return shards.stream().mapToLong(shard -> shard.finished).min().orElseThrow();
  }

  /** From now on, shards sweep only what they find overdue. */
  void endPauses() {
    hasPauses = false;
  }

  long cacheBytes() {
    return shards.stream().mapToLong(shard -> shard.flow.bytes()).sum();
  }

  long recentBytes() {
    return shards.stream().mapToLong(shard -> shard.flow.recentBytes()).sum();
  }

  /** The rows that an operator has taken and given, on all shards. */
  long rowsOf(int operator) {
    return shards.stream()
        .flatMap(shard -> shard.flow.uses().stream())
        .filter(use -> use.operator() == operator)
        .mapToLong(OperatorUse::rowCount)
        .sum();
  }

  long sentRows() {
    return sentRows;
  }

  /** The rows that each shard has been sent. */
  long[] rowsTaken() {
    return shards.stream().mapToLong(shard -> shard.rowsTaken).toArray();
  }

  long pairsTried() {
    return shards.stream().mapToLong(shard -> ((Flow) shard.flow).pairsTried()).sum();
  }

  long scannedRows() {
    return scannedRows;
  }

  long sentSections() {
    return sentSections;
  }

  private int ownerOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, shards.size());
  }

  private Buckets split(Batch rows, List<Integer> key) {
    long[] hashes = Hashing.hash(rows.columns(key), rows.size());
    int[] owners = new int[hashes.length];
    Arrays.setAll(owners, row -> ownerOf(hashes[row]));
    return new Buckets(owners, shards.size());
  }

  private void exchange(Slot slot, List<List<Section>> bySender) {
    Collections.shuffle(bySender, random);
    Map<List<Object>, List<Section>> byLane = new LinkedHashMap<>();
    bySender.stream()
        .flatMap(List::stream)
        .forEach(section ->
            byLane
                .computeIfAbsent(List.of(section.lane(), section.target()), _ -> new ArrayList<>())
                .add(section));
    List<List<Section>> byShard =
        shards.stream().<List<Section>>map(_ -> new ArrayList<>()).toList();
    for (List<Section> lane : byLane.values()) {
      Section first = lane.getFirst();
      Batch rows = Batch.concat(lane.stream().map(Section::rows).toList());
      sentSections += lane.size();
      sentRows += rows.size();
      if (first.sumCount() != Section.NO_FOLD && random.nextBoolean()) {
        rows = Folding.fold(rows, first.sumCount());
      }
      Buckets buckets =
          first.target() instanceof Section.ByKey(List<Integer> key) ? split(rows, key) : null;
      for (int index = 0; index < shards.size(); index++) {
        if (buckets == null) {
          byShard.get(index).add(first.withRows(rows));
        } else if (buckets.size(index) > 0) {
          byShard.get(index).add(first.withRows(buckets.take(rows, index)));
        }
      }
    }
    for (FakeShard shard : shards) {
      inFlight.add(() -> {
        byShard.get(shard.index).forEach(section -> shard.rowsTaken += section.rows().size());
        shard.flow.deliver(slot.number(), slot.epoch(), byShard.get(shard.index));
        shard.busy = true;
      });
    }
  }

  private final class FakeShard implements ShardFlow.Shard {
    private final int index;
    private final LsmTree state;
    private final ShardFlow flow = new SharedPlanner().plan().newFlow(this);
    private final List<Map<RelationId, Batch>> history = new ArrayList<>();
    private final Deque<Runnable> unopened = new ArrayDeque<>();
    private final Deque<Long> unsealed = new ArrayDeque<>();
    private boolean busy;
    private long finished;
    private long rowsTaken;

    private boolean evicts;

    FakeShard(int index, SegmentSettings settings) {
      state = new LsmTree(this::holds, settings);
      this.index = index;
    }

    void cutAt(long cut) {

      state().cutAt(cut);
      unsealed.add(cut);
    }

    void advance() {
      busy = flow.advance();
      while (!unsealed.isEmpty() && unsealed.getFirst() <= finished) {
        state().seal(unsealed.removeFirst());
      }
      while (state().hasWork()) {
        state().advance(offload());
      }
      var _ = state().takeCheckpoints();
      if (evicts) {
        long bytes = random.nextLong(1 + 2 * flow.bytes());
        var _ = flow.shrink(bytes % 3 == 0 ? 0 : bytes, bytes);
        flow.regrow(bytes % 2 * bytes);
      }
    }

    /** The work is done at once, and its result is taken at some later step. */
    @Override
    public Offload offload() {
      return (_, work) -> {
        Runnable done = work.get();
        inFlight.add(() -> {
          done.run();
          busy = true;
        });
      };
    }

    @Override
    public double ringShare() {
      return 1.0 / shards.size();
    }

    @Override
    public LsmTree state() {
      return state;
    }

    @Override
    public boolean holds(long hash) {
      return ownerOf(hash) == index;
    }

    @Override
    public void scanTable(
        RelationId table, long at, Arc arc, ScanDemand demand, Consumer<Batch> out) {
      // It gives no more than it must.
      Consumer<Batch> rows =
          all -> {
            List<Column> columns = new ArrayList<>();
            for (int place = 0; place < all.width(); place++) {
              Type type = all.column(place) instanceof LongColumn ? Type.BIGINT : Type.TEXT;
              columns.add(
                  demand.columns().get(place)
                      ? all.column(place)
                      : Batch.nulls(List.of(type), all.size()).getFirst());
            }
            out.accept(Evaluator.compile(demand.fixedCondition()).filter(all.withColumns(columns)));
          };
      assertThat(at).isGreaterThan(finished);
      List<Batch> changes =
          new ArrayList<>(
              history.stream()
                  .limit(at - 1)
                  .map(all -> all.get(table))
                  .filter(Objects::nonNull)
                  .toList());
      for (long past = 1; past < at; past++) {
        expiredRows(table, past).finish(old -> changes.add(old.negate()));
      }
      if (!changes.isEmpty()) {
        Batch slice = arc.select(Folding.consolidate(Batch.concat(changes)), List.of(0));
        scannedRows += slice.size();
        rows.accept(slice);
      }
    }

    @Override
    public Steps expiredRows(RelationId table, long at) {
      Batch rows = expiredByTable.get(new Slot(table.number(), at));
      return out -> {
        if (rows != null) {
          out.accept(split(rows, List.of(0)).take(rows, index));
        }
        return false;
      };
    }

    @Override
    public void send(int route, long at, List<Section> sections) {
      Slot slot = new Slot(route, at);
      List<List<Section>> bySender = sent.computeIfAbsent(slot, _ -> new ArrayList<>());
      bySender.add(sections);
      if (bySender.size() == shards.size() && !blockedRoutes.contains(route)) {
        exchange(slot, sent.remove(slot));
      }
    }

    @Override
    public void changed(RelationId view, long at, Batch changes) {
      observer.changed(view, at, changes);
    }

    @Override
    public void stageFinished(int stage, long at) {
      if (finishers.merge(new Slot(stage, at), 1, Integer::sum) == shards.size()) {
        observer.stageFinished(stage, at);
      }
    }

    @Override
    public void epochFinished(long at) {
      assertThat(at).isEqualTo(++finished);
    }
  }
}
