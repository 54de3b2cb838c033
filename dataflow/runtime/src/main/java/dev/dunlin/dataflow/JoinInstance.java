package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.operators.join.Arrangement;
import dev.dunlin.operators.join.Iterators;
import dev.dunlin.operators.join.JoinSpec;
import dev.dunlin.operators.join.JoinState;
import dev.dunlin.operators.rewrite.Renumbering;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.segment.Cutoff;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.StoreHorizon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A join on one shard. It writes its input to the LSM tree, and holds only caches. */
final class JoinInstance implements Multiplier {
  /** A row that takes several times this much counts as several. */
  private static final int ROW_BYTES = 1024;

  /** The sides' counts of changes are halved when they have this many between them. */
  private static final long CHANGES_MAX = 1 << 21;

  /** A many side's changes are worth consolidating if at least one in this many is a delete. */
  private static final int ROWS_PER_DELETE_MAX = 8;

  /** The one side is settled while it changes by less than one row in this many. */
  private static final int SETTLED_ROWS_PER_CHANGE = 64;

  private static final int HELD_ROWS_MAX = 1024;

  /** So few changes add next to nothing to the bounds of a {@link FanOutLimit}. */
  private static final int FEW_CHANGES = 256;

  private final Step.Join step;
  private final Lineage lineage;
  private final Running running;
  private final ShardFlow.Shard shard;
  private final int manySide;
  private final Majority manySideKeys = new Majority();
  private final long[] recentChanges = new long[JoinLayout.SIDES];
  private final List<Added> input = new ArrayList<>(0);

  /** By side, the input that has been stored, and is yet to be joined. */
  private final List<List<Batch>> stored = List.of(new ArrayList<>(0), new ArrayList<>(0));

  private final Deque<WantedRows> snapshots = new ArrayDeque<>(0);
  private final List<Batch> held = new ArrayList<>(0);
  private int heldRows;
  private @Nullable Sides sides;
  private @Nullable JoinInstance arrangement;
  private JoinStores.@Nullable Expiry expiry;
  private boolean begun;
  private long rowsWhenCounted;

  // What each side has taken since the one side was last found unsettled.
  private long settledManyChanges;
  private long settledOneChanges;

  private record Added(int part, Batch rows) {}

  private record WantedRows(long version, Arc arc, Consumer<Batch> out) {}

  /**
   * What follows from a join's exchange inputs.
   *
   * @param shown where each column that the state gives is in the join's result
   */
  private record Sides(
      int exchangeInputCount,
      List<JoinStores> stores,
      List<Arrangement> arrangements,
      JoinState state,
      List<Integer> shown,
      List<Type> resultTypes,
      Map<Integer, LatestTimes> latestTimes) {}

  JoinInstance(Running running, ShardFlow.Shard shard) {
    this.running = running;
    this.shard = shard;
    step = (Step.Join) running.node.operator().step();
    lineage = running.node.operator().lineage();
    manySide = lineage.arcsByLeft(step) ? 0 : 1;
  }

  /** Tells a join that is {@link Step.Join.Storage#RIGHT_ARRANGED} where its right rows are. */
  void readRightFrom(JoinInstance shared) {
    arrangement = shared;
  }

  /** Of an arrangement: the rows of some distinct keys, as it gives them to its readers. */
  Iterator<Batch> arranged(List<Column> keys, int size, long version) {
    Sides now = sides();
    return Iterators.map(
        now.stores().getFirst().get(keys, size, version), rows -> result(now, rows));
  }

  /**
   * Of an arrangement: the latest times in one of the columns that it gives, once it stores that.
   */
  @Nullable LatestTimes latestTimes(int column) {
    Sides now = sides();
    JoinStores stores = now.stores().getFirst();
    if (stores.omitted.get(column)) {
      return null;
    }
    return now.latestTimes()
        .computeIfAbsent(
            column,
            _ ->
                new LatestTimes(
                    stores,
                    stores.placesOf(step.leftKey()),
                    stores.placesOf(List.of(column)).getFirst()));
  }

  /** Of some changes of its arrangement, those that it must take. Most have no partner here. */
  Batch wantedOf(Batch arranged) {
    return input.isEmpty() && sides != null && !begun
        ? sides().state().withLeftPartners(arranged)
        : arranged;
  }

  @Override
  public void add(int part, Batch rows) {
    input.add(new Added(part, rows));
  }

  @Override
  public boolean advance(long epoch, Consumer<Batch> changes) {
    if (!snapshots.isEmpty()) {
      advanceSnapshot();
      return true;
    }
    Sides now = sides();
    if (!begun) {
      store(now, epoch);
      now.state().begin(epoch, net(now, 0, stored.getFirst()), net(now, 1, stored.getLast()));
      stored.forEach(List::clear);
    }
    begun = now.state().advance(rows -> give(now, rows, changes));
    if (!begun) {
      giveHeld(now, changes);
    }
    return begun;
  }

  /**
   * An epoch's pairs and unmatched rows come in several batches, and each batch costs every filter
   * that reads the join a call. So small ones go together.
   */
  private void give(Sides now, Batch joined, Consumer<Batch> changes) {
    if (joined.size() >= HELD_ROWS_MAX) {
      changes.accept(result(now, joined));
      return;
    }
    held.add(joined);
    heldRows += joined.size();
    if (heldRows >= HELD_ROWS_MAX) {
      giveHeld(now, changes);
    }
  }

  private void giveHeld(Sides now, Consumer<Batch> changes) {
    if (!held.isEmpty()) {
      Batch joined = Batch.concat(held);
      held.clear();
      heldRows = 0;
      changes.accept(result(now, joined));
    }
  }

  /** One key may have millions of rows, so they come in the first slices of {@link #advance}. */
  @Override
  public void snapshot(long epoch, Arc arc, Consumer<Batch> rows) {
    snapshots.add(new WantedRows(epoch - 1, arc, rows));
    // A fuse would take them for changes.
    while (lineage.multiplies() && !snapshots.isEmpty()) {
      advanceSnapshot();
    }
  }

  @Override
  public boolean expireIn(long epoch, Cutoff cutoff, StoreHorizon horizon) {
    if (cutoff.isNone()) {
      horizon.moveTo(epoch, cutoff);
      return false;
    }
    JoinStores.Expiry next = new JoinStores.Expiry(horizon, cutoff.column());
    if (!next.equals(expiry)) {
      expiry = next;
      sides = null;
    }
    boolean rises = !horizon.latest().covers(cutoff);
    horizon.moveTo(epoch, cutoff);
    if (rises) {
      Arrangement side = sides().arrangements().get(JoinInputs.sideOf(step, cutoff.column()));
      if (horizon.risesIn(epoch)) {
        side.expiresIn(epoch);
      } else {
        // It is warmed or loaded, so no version tells which rows have left.
        side.dropCache();
      }
    }
    return rises;
  }

  @Override
  public Steps expired(long epoch) {
    int side = JoinInputs.sideOf(step, requireNonNull(expiry).column());
    return out -> {
      if (!snapshots.isEmpty()) {
        advanceSnapshot();
        return true;
      }
      Sides now = sides();
      if (!begun) {
        store(now, epoch);
        now.state().beginExpiring(epoch, side == 0, now.stores().get(side).expiringIn(epoch));
      }
      begun = now.state().advance(joined -> out.accept(result(now, joined)));
      return begun;
    };
  }

  @Override
  public void forEachExpiring(int column, ObjIntConsumer<RowSet> out) {
    sides().stores().get(JoinInputs.sideOf(step, column)).forEachWith(step, column, out);
  }

  /** Whether it has cached any rows of the side that has a column of its result. */
  boolean cachesSideOf(int column) {
    return sides != null && sides.arrangements().get(JoinInputs.sideOf(step, column)).bytes() > 0;
  }

  /** No row is joined. Each side's changes only show how often the other side was read. */
  @Override
  public BooleanSupplier warm(Warming.Added added) {
    Sides now = sides();
    now.latestTimes().clear();
    List<BooleanSupplier> steps = new ArrayList<>();
    for (int side = 0; side < JoinLayout.SIDES; side++) {
      JoinStores stores = now.stores().get(side);
      steps.add(
          now.arrangements()
              .get(side)
              .warm(
                  added.after(),
                  added.through(),
                  now.stores().get(1 - side).rowCountIn(added),
                  stores.rowCountIn(added),
                  stores.rowsIn(added)));
    }
    return () -> steps.getFirst().getAsBoolean() || steps.getLast().getAsBoolean();
  }

  @Override
  public long prefetch() {
    return input.size()
        + snapshots.size()
        + held.size()
        + stored.getFirst().size()
        + stored.getLast().size()
        + bytes();
  }

  @Override
  public void dropCaches() {
    sides = null;
  }

  @Override
  public long bytes() {
    if (sides == null) {
      return 0;
    }
    long bytes = sides.arrangements().getFirst().bytes() + sides.arrangements().getLast().bytes();
    for (LatestTimes times : sides.latestTimes().values()) {
      bytes += times.bytes();
    }
    return bytes;
  }

  @Override
  public void shrink() {
    if (sides != null) {
      Collections.max(sides.arrangements(), Comparator.comparingLong(Arrangement::bytes)).shrink();
    }
  }

  @Override
  public void regrow() {
    if (sides != null) {
      sides.arrangements().forEach(Arrangement::regrow);
    }
  }

  @Override
  public long rowCount() {
    return 0;
  }

  @Override
  public long changeCount() {
    long count = 0;
    for (Added added : input) {
      count += added.rows().size();
    }
    return count;
  }

  /**
   * Its pairs grow with the square of an epoch's length only if both sides get far more rows than
   * it had. Each row that it had may be taken back and given again.
   */
  @Override
  public long streamedRowCount() {
    long[] changes = new long[JoinLayout.SIDES];
    input.forEach(added -> changes[added.part() % JoinLayout.SIDES] += added.rows().size());
    if (changes[0] + changes[1] <= FEW_CHANGES) {
      return changes[0] + changes[1];
    }
    // An arrangement has stored its changes already.
    long oldRows = storedRowCount() - (arrangement == null ? 0 : changes[1]);
    return Math.max(
        Math.abs(changes[0] - changes[1]), Math.min(changes[0] + changes[1], 2 * oldRows));
  }

  @Override
  public long rowsFound() {
    return sides().state().rowsInvolved();
  }

  /** To count them would cost a second read of the partners. */
  @Override
  public long pairsAhead() {
    return 0;
  }

  @Override
  public long pairsTried() {
    return sides == null ? 0 : sides.state().pairsTried();
  }

  /**
   * Whether it has gained, since this shard was opened, more pairs than some and so many for a row.
   */
  boolean hasGained(long pairs, int pairsPerRow) {
    long gained = sides == null ? 0 : sides.state().pairsGained();
    if (gained > pairs + pairsPerRow * rowsWhenCounted) {
      rowsWhenCounted = storedRowCount();
    }
    return gained > pairs + pairsPerRow * rowsWhenCounted;
  }

  @Override
  public long storedBytes() {
    return sides().stores().stream()
        .mapToLong(side -> side.rowCount() * Long.BYTES * (side.types.size() + 1))
        .sum();
  }

  /** About how many rows both sides have. */
  long storedRowCount() {
    return sides().arrangements().stream().mapToLong(Arrangement::rowCount).sum();
  }

  /** False if it would stay by its key whatever its sides' sizes. */
  boolean maySpread() {
    return manySideKeys.lead() > 1 || recentChanges[manySide] > recentChanges[1 - manySide];
  }

  Survey.Join survey(int operator, JoinLayout layout) {
    long oneSideRows =
        Math.max(
            sides().stores().get(1 - manySide).weight(),
            sides().arrangements().get(1 - manySide).bytes() / ROW_BYTES);
    return new Survey.Join(
        operator,
        layout,
        manySideKeys.lead(),
        oneSideRows,
        recentChanges[manySide],
        recentChanges[1 - manySide],
        settledManyChanges);
  }

  private void advanceSnapshot() {
    Sides now = sides();
    WantedRows wanted = snapshots.getFirst();
    // The stores are sorted by the join's key. An arc of other columns costs a scan of all rows.
    boolean isByKey = lineage.arcsByKey(step);
    if (!begun) {
      now.state()
          .beginSnapshot(wanted.version(), isByKey ? wanted.arc() : Arc.WHOLE, manySide == 0);
    }
    Arc rest = isByKey ? Arc.WHOLE : wanted.arc();
    begun =
        now.state()
            .advance(joined ->
                wanted.out().accept(rest.select(result(now, joined), lineage.arcColumns())));
    if (!begun) {
      snapshots.removeFirst();
    }
  }

  private void store(Sides now, long epoch) {
    for (Added added : input) {
      int side = added.part() % JoinLayout.SIDES;
      JoinStores stores = now.stores().get(side);
      Batch rows =
          side == 1 && arrangement != null
              ? added.rows()
              : stores.add(epoch, added.part(), added.rows());
      now.state().stored(epoch, side == 0, rows);
      now.latestTimes().values().forEach(times -> times.add(epoch, rows));
      stored.get(side).add(rows);
      if (stores.isPreaggregated(added.part())) {
        countFolded(added);
      } else {
        count(side, added.part(), rows, stores);
      }
    }
    input.clear();
  }

  /**
   * Rows that fold call for no copies of the other side. A key is hot only by those that do not.
   */
  private void countFolded(Added added) {
    Batch rows = added.rows();
    ExchangeInput.JoinSide current = JoinInputs.current(running.node.operator(), manySide);
    if (current.part() == added.part()) {
      List<Integer> key = ExchangeInput.JoinSide.placesOf(step.key(manySide), current.omitted());
      Batch single =
          rows.withColumns(rows.columns(key)).where(row -> Math.abs(rows.weights()[row]) == 1);
      manySideKeys.add(single, Lineage.places(0, key.size()));
    }
  }

  private void count(int side, int part, Batch rows, JoinStores stores) {
    if (lineage.amplified()) {
      return;
    }
    if (side == manySide && ExchangeInput.JoinSide.isByKey(part)) {
      manySideKeys.add(rows, stores.placesOf(step.key(side)));
    }
    // Spreading an old join that is not hot would move all its rows for little gain.
    recentChanges[side] += step.isOfFirstPlanVersion() ? 0 : rows.size();
    if (side == manySide) {
      settledManyChanges += rows.size();
    } else {
      settledOneChanges += rows.size();
      if (settledOneChanges * SETTLED_ROWS_PER_CHANGE > recentChanges[side]) {
        settledManyChanges = 0;
        settledOneChanges = 0;
      }
    }
    if (recentChanges[0] + recentChanges[1] > CHANGES_MAX) {
      Arrays.setAll(recentChanges, each -> recentChanges[each] / 2);
    }
  }

  /** A side's changes as one batch, without what cancels if that may save work. */
  private Batch net(Sides now, int side, List<Batch> changes) {
    JoinStores stores = now.stores().get(side);
    if (changes.isEmpty()) {
      return stores.noRows;
    }
    Batch rows = Batch.concat(changes);
    if (arrangement != null && (side == 1 || !rows.hasDeletes())) {
      // It has only tables' rows, which nothing folds, and few of the right ones have a partner.
      return rows;
    } else if (lineage.multiplies()) {
      // Its fuse must count the same pairs however the rows were folded on their way.
      return Folding.consolidate(rows);

    } else if (side != manySide) {
      return rows.hasDeletes() ? Folding.consolidate(withoutUnread(side, stores, rows)) : rows;
    }
    long deleteCount = Arrays.stream(rows.weights()).filter(weight -> weight < 0).count();
    return deleteCount * ROWS_PER_DELETE_MAX < rows.size() ? rows : Folding.consolidate(rows);
  }

  /**
   * Rows with NULL in the columns that nothing reads in this epoch, so that revisions of those
   * cancel. So does a side that is sent again with more columns, for a build that has yet to begin.
   */
  private Batch withoutUnread(int side, JoinStores stores, Batch rows) {
    BitSet read = JoinInputs.columnsOf(step, side, running.node.columnsReadAt(running.cursor));
    List<Integer> places =
        stores.placesOf(read.stream().filter(at -> !stores.omitted.get(at)).boxed().toList());
    return rows.withColumns(rows.columns(places)).padded(places, stores.types);
  }

  private static Batch result(Sides now, Batch joined) {
    return joined.padded(now.shown(), now.resultTypes());
  }

  /** A new exchange input comes only between epochs. It costs the caches, which fill again. */
  private Sides sides() {
    Operator join = running.node.operator();
    if (sides == null || sides.exchangeInputCount() != join.exchangeInputs().size()) {
      sides = open(join);
    }
    return sides;
  }

  private Sides open(Operator join) {
    JoinStores left = new JoinStores(join, 0, shard.state(), expiry);
    JoinStores right = new JoinStores(join, 1, shard.state(), expiry);
    int leftWidth = FilterProject.types(step.left()).size();
    BitSet present = new BitSet();
    present.set(0, leftWidth + FilterProject.types(step.right()).size());
    present.andNot(left.omitted);
    right.omitted.stream().forEach(column -> present.clear(leftWidth + column));
    List<Integer> leftKey = left.placesOf(step.leftKey());
    List<Integer> rightKey = right.placesOf(step.rightKey());
    Expr condition = Renumbering.onto(present, step.condition());
    JoinSpec spec =
        new JoinSpec(
            step.kind(), left.types, right.types, leftKey, rightKey, step.nullsMatch(), condition);
    ArrangedRows shared =
        arrangement == null
            ? null
            : new ArrangedRows(
                arrangement,
                JoinInputs.filterProjects(step, JoinInputs.current(join, 1)).getFirst());
    List<Arrangement> arrangements =
        List.of(
            new Arrangement(left.types, leftKey, left, !left.hasSums()),
            // A cache for each reader of an arrangement would undo the sharing.
            new Arrangement(
                right.types,
                rightKey,
                shared == null ? right : shared,
                shared == null && !right.hasSums()));
    JoinState state =
        new JoinState(spec, arrangements.getFirst(), arrangements.getLast(), lineage.multiplies());
    if (shared != null) {
      shared.reach(condition, left.types.size(), leftKey).ifPresent(state::limitTo);
    }
    return new Sides(
        join.exchangeInputs().size(),
        List.of(left, right),
        arrangements,
        state,
        present.get(0, step.types().size()).stream().boxed().toList(),
        step.types(),
        new TreeMap<>());
  }
}
