package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.cursors.ObjectCursor;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.dataflow.prefilter.PrefilterState;
import dev.dunlin.operators.Aggregation;
import dev.dunlin.operators.CachedPartitions;
import dev.dunlin.operators.RepeatState;
import dev.dunlin.operators.state.Floors;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.operators.state.KeptRows;
import dev.dunlin.operators.state.OperatorState;
import dev.dunlin.operators.state.SlicedInput;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.operators.state.Stores;
import dev.dunlin.operators.state.Warmable;
import dev.dunlin.plan.Rel;
import dev.dunlin.segment.Cutoff;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.PinnedRows;
import dev.dunlin.segment.Placement;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.StoreHorizon;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An operator whose state is in the shard's LSM tree: any but a table, constants or a join. */
class StatefulInstance implements OperatorInstance {
  /** Larger input is applied in slices, so that other work gets its turns. */
  static final int SLICE_ROWS = 4_096;

  OperatorState state;

  private final Operator operator;
  private final ShardFlow.Shard shard;
  private final int keyCount;
  private final IntObjectHashMap<RowSet> stores = new IntObjectHashMap<>(2);
  private final IntFunction<RowSet> parts = this::store;
  private @Nullable SlicedInput slices;
  private List<InputPart> input = new ArrayList<>(0);
  private @Nullable Floors wanted;
  private int timeColumn;
  private long earliestUnstored = Long.MAX_VALUE;
  private @Nullable StoreHorizon horizon;

  /** The last that its state has been told. */
  private Cutoff cutoffOfState = Cutoff.NONE;

  StatefulInstance(Operator operator, ShardFlow.Shard shard) {
    this.operator = operator;
    this.shard = shard;
    keyCount = operator.step().keyTypes().size();
    timeColumn = timeColumn(operator);
    state = newState();
  }

  /** How a part of such an operator is stored. */
  static Layout layoutOf(Operator operator, int part) {
    List<Integer> key = Lineage.places(0, operator.step().keyTypes().size());
    Layout byKey =
        Layout.keyed(key).withPlacement(placementOf(operator)).withTime(timeColumn(operator));
    return switch (operator.step()) {
      case Step.Aggregate _ -> aggregation(operator).layout(part, byKey);
      case Step.Partitioned step when step.rel() instanceof Rel.Repeat ->
          byKey.withLookups(Layout.Lookups.NONE);
      case Step.TimeIndex index -> TimeBuckets.layout(index.types().size());
      default -> byKey;
    };
  }

  static Aggregation aggregation(Operator aggregate) {
    return ((ExchangeInput.Partials) aggregate.exchangeInputs().getFirst()).atRoot();
  }

  @Override
  public void add(int part, Batch rows) {
    input.add(new InputPart(part, rows));
  }

  @Override
  public boolean advance(long epoch, Consumer<Batch> changes) {
    return applySlice(epoch, changes);
  }

  /** Whether an operator stores nothing but its input, which only adds up. */
  static boolean mayWriteBehind(Operator operator) {
    return operator.step() instanceof Step.Aggregate
        && aggregation(operator).storeCount() == aggregation(operator).partCount();
  }

  /** Whether it has input that it has not begun to apply. */
  boolean hasInput() {
    return !input.isEmpty();
  }

  /** As {@link OperatorState#canWriteBehind}, for that input. */
  boolean canWriteBehind() {
    return InputPart.rowCount(input) <= SLICE_ROWS && state.canWriteBehind(input);
  }

  /** Gives all changes of that input, and leaves it to the caller to {@link #store} it. */
  void advanceWritingBehind(long epoch, Consumer<Batch> changes) {
    List<InputPart> taken = takeInput(epoch);
    for (int at = 0; at < taken.size() && timeColumn != Layout.NO_TIME; at++) {
      for (long time : ((LongColumn) taken.get(at).rows().column(timeColumn)).values()) {
        earliestUnstored = Math.min(earliestUnstored, time);
      }
    }
    state.apply(taken, new Stores.WriteBehind(live(epoch)), changes);
  }

  /** Whether its stores may lack rows from before a time that it has applied. */
  boolean mayHaveUnstoredBefore(long time) {
    return earliestUnstored < time;
  }

  void noteAllStored() {
    earliestUnstored = Long.MAX_VALUE;
  }

  /** Stores input that its cache already has. */
  void store(long epoch, List<InputPart> applied) {
    unexpired(applied, epoch).forEach(part -> store(part.number()).add(epoch, part.rows()));
  }

  /** As {@link #advance}, if nobody wants the changes. The input may be that of several epochs. */
  boolean absorb(long epoch) {
    if (input.size() > 1
        && slices == null
        && mayWriteBehind(operator)
        && input.stream().allMatch(part -> part.rows().size() <= 4 * SLICE_ROWS)) {
      // Sums are only appended, so they need not be joined, nor sliced by key.
      expireCache(epoch);
      unexpired(input, epoch).forEach(part -> state.apply(List.of(part), live(epoch), null));
      input = new ArrayList<>(0);
      return false;
    }
    return applySlice(epoch, null);
  }

  @Override
  public long prefetch() {
    return input.size() + state.prefetch();
  }

  @Override
  public void want(Floors floors) {
    wanted = wanted == null ? floors : wanted.or(floors);
    state.showOnly(wanted);
  }

  @Override
  public boolean expireIn(long epoch, Cutoff cutoff, StoreHorizon ofStores) {
    Cutoff last = ofStores.latest();
    ofStores.moveTo(epoch, cutoff);
    if (!cutoff.isNone() && (horizon == null || timeColumn != cutoff.column())) {
      horizon = ofStores;
      if (timeColumn != cutoff.column()) {
        timeColumn = cutoff.column();
        earliestUnstored = Long.MIN_VALUE;
        dropCaches();
      }
      stores.clear();
      IntStream.range(0, storeCount()).forEach(this::store);
    }
    if (!cutoff.covers(last)) {
      // The cache may still have expired keys, which can now come again.
      dropCaches();
    }
    return !last.covers(cutoff);
  }

  @Override
  public Steps expired(long epoch) {
    Stores expiring = new Stores.Expiring(parts, epoch);
    if (state instanceof CachedPartitions partitions) {
      return partitions.snapshotInSteps(expiring, Arc.WHOLE);
    }
    long length = Math.ceilDiv(Arc.TURN, 1 + expiring.saved(0).scanCostRows() / SLICE_ROWS);
    long[] cursor = {0};
    return out -> {
      Arc arc = new Arc(cursor[0], Math.min(Arc.TURN, cursor[0] + length));
      state.snapshot(expiring, arc, out);
      cursor[0] = arc.to();
      return arc.to() < Arc.TURN;
    };
  }

  @Override
  public void forEachExpiring(int column, ObjIntConsumer<RowSet> out) {
    out.accept(store(0), column);
  }

  @Override
  public void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
    List<Integer> columns = operator.lineage().arcColumns();
    Stores before = live(epoch);
    if (columns.size() == keyCount) {
      state.snapshot(before, arc, rows);
    } else {
      // Only a keyed view of format 4 is stored in another order than its readers ask for.
      state.snapshot(before, Arc.WHOLE, some -> rows.accept(arc.select(some, columns)));
    }
  }

  /** Its stores at a version that the shard still has. */
  Stores storesAt(long version) {
    return new Stores.Draft(parts, version);
  }

  /** The same for as long as they are wanted, by part. To be closed. */
  List<PinnedRows> pin(long version) {
    return IntStream.range(0, storeCount())
        .mapToObj(part -> store(part).at(version).pin())
        .toList();
  }

  /** Gives the rows of the keys on an arc, from the input that some of those stores have. */
  void read(Stores stored, Arc arc, Consumer<Batch> rows) {
    state.snapshot(stored, arc, rows);
  }

  /** Whether one key may take many steps to read. Such an operator's input never waits. */
  static boolean readsWholePartitions(Operator operator) {
    return operator.step() instanceof Step.Partitioned step
        && CachedPartitions.needsWholePartitions(step.rel(), operator.storesDerivedRows());
  }

  boolean readsWholePartitions() {
    return readsWholePartitions(operator);
  }

  /** As {@link #read}, for such an operator. */
  Steps readPartitions(Stores stored, Arc arc) {
    return ((CachedPartitions) state).snapshotInSteps(stored, arc);
  }

  long scanCostRows(Stores stored) {
    return state.snapshotRowCount(stored);
  }

  /**
   * Each part's rows of some times, or all if it is stored by another time. Part 0 has the keys.
   */
  List<Snapshot> partsWithin(long version, int column, TimeRange times) {
    return IntStream.range(0, storeCount())
        .mapToObj(this::store)
        .map(part ->
            part.layout().timeColumn() == column
                ? part.at(version).within(times)
                : part.at(version))
        .toList();
  }

  /** The changes that more input would make to what {@link #read} gives. Nothing is stored. */
  List<Batch> changesOf(List<InputPart> more, long version) {
    List<Batch> changes = new ArrayList<>();
    if (!more.isEmpty()) {
      OperatorState trial = newState();
      trial.showOnly(Objects.requireNonNullElse(wanted, Floors.NONE));
      trial.apply(
          unexpired(InputPart.merge(more), version),
          new Stores.Draft(parts, version),
          changes::add);
    }
    return changes;
  }

  /** All parts are stored by the same key, so an arc has the whole input of its keys. */
  @Override
  public BooleanSupplier warm(Warming.Added added) {
    if (!(state instanceof Warmable warmable)
        || readsWholePartitions()
        || Blame.isOpenEnded(operator.step())) {
      return () -> false;
    }
    long rowCount = added.parts().values().stream().mapToLong(Snapshot::rowCount).sum();
    long arcLength = Math.ceilDiv(Arc.TURN, 1 + rowCount / SLICE_ROWS);
    expireCache(added.through());
    long[] from = {0};
    return () -> {
      Arc arc = new Arc(from[0], Math.min(Arc.TURN, from[0] + arcLength));
      from[0] = arc.to();
      List<InputPart> stored = new ArrayList<>();
      added
          .parts()
          .forEach((part, rows) -> rows.scan(arc, some -> stored.add(new InputPart(part, some))));
      List<InputPart> kept = unexpired(InputPart.merge(stored), added.through());
      if (!kept.isEmpty()) {
        warmable.warm(kept, live(added.through()));
      }
      return arc.to() < Arc.TURN;
    };
  }

  @Override
  public void dropCaches() {
    state = newState();
    state.showOnly(Objects.requireNonNullElse(wanted, Floors.NONE));
  }

  @Override
  public long bytes() {
    return state.bytes();
  }

  @Override
  public void shrink() {
    state.shrink();
  }

  @Override
  public void evictPast() {
    state.evictPast();
  }

  @Override
  public void regrow() {
    state.regrow();
  }

  @Override
  public long storedBytes() {
    long rowCount = 0;
    for (ObjectCursor<RowSet> part : stores.values()) {
      rowCount += part.value.latest().rowCount();
    }
    return rowCount * Long.BYTES * (1 + operator.step().types().size());
  }

  final Stores live(long epoch) {
    return new Stores.Live(parts, epoch);
  }

  private boolean applySlice(long epoch, @Nullable Consumer<Batch> changes) {
    if (slices == null) {
      int count = (int) Math.ceilDiv(InputPart.rowCount(input), SLICE_ROWS);
      if (count <= 1) {
        state.apply(takeInput(epoch), live(epoch), changes);
        return false;
      }
      expireCache(epoch);
      slices = new SlicedInput(input, keyCount, count);
      input = new ArrayList<>(0);
    }
    List<InputPart> slice = unexpired(slices.next(), epoch);
    slices = slices.isEmpty() ? null : slices;
    if (!slice.isEmpty() || slices == null) {
      state.apply(slice, live(epoch), changes);
    }
    return slices != null;
  }

  private List<InputPart> takeInput(long epoch) {
    expireCache(epoch);
    List<InputPart> taken = unexpired(InputPart.merge(input), epoch);
    input = new ArrayList<>(0);
    return taken;
  }

  private Cutoff cutoffAt(long version) {
    return horizon == null ? Cutoff.NONE : horizon.at(version);
  }

  private List<InputPart> unexpired(List<InputPart> given, long epoch) {
    Cutoff cutoff = cutoffAt(epoch);
    if (cutoff.isNone()) {
      return given;
    }
    List<InputPart> kept = new ArrayList<>(given.size());
    for (InputPart part : given) {
      Batch rows = cutoff.kept(part.rows());
      if (!rows.isEmpty()) {
        kept.add(new InputPart(part.number(), rows));
      }
    }
    return kept;
  }

  private void expireCache(long epoch) {
    Cutoff cutoff = cutoffAt(epoch);
    if (!cutoffOfState.covers(cutoff)) {
      state.expire(cutoff.time());
    }
    cutoffOfState = cutoff;
  }

  /** An aggregate's summaries follow its partials, and a top-N has two parts. */
  private int storeCount() {
    return switch (operator.step()) {
      case Step.Aggregate _ -> aggregation(operator).storeCount();
      case Step.Partitioned _ -> 2;
      default -> 1;
    };
  }

  final RowSet store(int part) {
    RowSet rows = stores.get(part);
    if (rows == null) {
      long store = StoreNumbers.inTree(operator.number(), part);
      Layout layout = layoutOf(operator, part);
      rows =
          horizon == null
              ? shard.state().open(store, layout)
              : horizon.open(store, layout.withTime(timeColumn));
      stores.put(part, rows);
    }
    return rows;
  }

  private OperatorState newState() {
    return switch (operator.step()) {
      case Step.Aggregate _ ->
          aggregation(operator)
              .newState(
                  timeColumn,
                  shard.holds(Hashing.combine(0, operator.number())),
                  operator.storesDerivedRows());
      case Step.Partitioned step ->
          step.rel() instanceof Rel.Repeat repeat
              ? new RepeatState(repeat.count())
              : new CachedPartitions(step.rel(), timeColumn, operator.storesDerivedRows());
      case Step.HavingPrefilter havingPrefilter -> new PrefilterState(havingPrefilter);
      default -> new KeptRows();
    };
  }

  /** A family's rows travel after their operator's number, and are stored without it. */
  private static Placement placementOf(Operator operator) {
    List<Integer> key = ((Section.ByKey) operator.exchangeInputs().getFirst().target()).columns();
    List<Integer> stored =
        key.stream().filter(column -> column > 0).map(column -> column - 1).toList();
    return key.contains(0) ? Placement.by(operator.number(), stored) : Placement.by(stored);
  }

  /** The key's column that most likely is a window of time. A wrong guess only costs reads. */
  private static int timeColumn(Operator operator) {
    List<Type> types = operator.step().keyTypes();
    for (int column = types.size() - 1; column >= 0; column--) {
      Type.Kind kind = types.get(column).kind();
      if (kind == Type.Kind.TIMESTAMP || kind == Type.Kind.TIMESTAMPTZ || kind == Type.Kind.DATE) {
        return column;
      }
    }
    return Layout.NO_TIME;
  }
}
