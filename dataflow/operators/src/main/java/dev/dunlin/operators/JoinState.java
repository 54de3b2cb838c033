package dev.dunlin.operators;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.store.RowStore.NONE;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.rewrite.Renumbering;
import dev.dunlin.plan.Rel.JoinKind;
import dev.dunlin.store.RowMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's state of a join. Changes are applied one side at a time, each against the other side
 * as it then is, so the outputs add up to the change in the join whatever their order.
 *
 * <p>A row that can show on its own (padded with NULLs, or in a semi or anti join) keeps the weight
 * of the rows that it matches, and shows or hides when that passes through zero.
 */
public final class JoinState {
  private static final int STEP_ROWS_MAX = 2048;

  private final JoinKind kind;
  private final JoinSide left;
  private final JoinSide right;
  private final @Nullable Evaluator condition;

  /**
   * A semi or anti join asks only whether a right row exists. So it keeps just these columns of the
   * right side, and counts each distinct row once. Null for the other kinds.
   */
  private final @Nullable List<Integer> existenceColumns;

  private final ArrayDeque<Change> waiting = new ArrayDeque<>(0);
  private @Nullable Step step;
  private boolean storesLeft = true;
  private long pairsTried;
  private long pairsGained;

  private record Change(JoinSide side, Batch rows) {}

  /** A change that is being paired, and the weight that each of its rows has matched so far. */
  private static final class Step {
    final JoinProbe probe;
    final long[] matches;

    Step(JoinProbe probe) {
      this.probe = probe;
      matches = new long[probe.own.standsAlone ? probe.rows.size() : 0];
    }
  }

  /** {@code condition} is over the left columns followed by the right ones. */
  public JoinState(
      List<Type> left,
      List<Type> right,
      JoinKind kind,
      List<Integer> leftKey,
      List<Integer> rightKey,
      List<Boolean> nullsMatch,
      Expr condition) {
    this.kind = kind;
    BitSet read = condition.inputs();
    int[] leftRead = read.get(0, left.size()).stream().toArray();
    int[] rightRead = read.get(left.size(), left.size() + right.size()).stream().toArray();
    this.condition =
        condition.equals(Ops.TRUE) ? null : Evaluator.compile(Renumbering.onto(read, condition));
    this.left = new JoinSide(left, leftKey, nullsMatch, leftRead, kind != JoinKind.INNER);
    if (kind == JoinKind.SEMI || kind == JoinKind.ANTI) {
      List<Integer> kept =
          Stream.concat(rightKey.stream(), Arrays.stream(rightRead).boxed()).distinct().toList();
      existenceColumns = kept;
      this.right =
          new JoinSide(
              kept.stream().map(right::get).toList(),
              rightKey.stream().map(kept::indexOf).toList(),
              nullsMatch,
              Arrays.stream(rightRead).map(kept::indexOf).toArray(),
              false);
      this.right.rows.countExactly();
    } else {
      existenceColumns = null;
      this.right = new JoinSide(right, rightKey, nullsMatch, rightRead, kind == JoinKind.FULL);
    }
  }

  /** Takes an epoch's changes. {@link #advance} does the work. */
  public void begin(List<Batch> leftChanges, List<Batch> rightChanges) {
    // In this order no pair is made and then retracted, and replacing a right row leaves its left
    // rows matched throughout.
    Batch leftNet = net(left, leftChanges);
    Batch rightNet = net(right, narrow(rightChanges));
    enqueue(left, leftNet, -1);
    enqueue(right, rightNet, 1);
    enqueue(right, rightNet, -1);
    enqueue(left, leftNet, 1);
  }

  /**
   * Stores at once those of a side's revisions that change no column which matters, and gives the
   * rest. Call it before {@link #begin}. The pairs that are left out would cancel in {@code read}:
   * the columns of the join's result that anything reads.
   */
  public List<Batch> withoutUnread(boolean isLeft, List<Batch> changes, BitSet read) {
    JoinSide side = isLeft ? left : right;
    if (side.standsAlone
        || existenceColumns != null
        || changes.stream().noneMatch(Batch::hasDeletes)) {
      return changes;
    }
    int first = isLeft ? 0 : left.types.size();
    Batch rows = side.relevant(Batches.net(changes));
    int[] alike =
        Grouping.firstRows(
            rows.columns(side.with(read.get(first, first + side.types.size()))), rows.size());
    long[] totals = new long[rows.size()];
    for (int row = 0; row < alike.length; row++) {
      totals[alike[row]] += rows.weights()[row];
    }
    Buckets byEffect =
        new Buckets(Arrays.stream(alike).map(row -> totals[row] == 0 ? 0 : 1).toArray(), 2);
    if (byEffect.size(0) > 0) {
      side.rows.add(byEffect.take(rows, 0), null);
    }
    return List.of(byEffect.take(rows, 1));
  }

  /**
   * At least as many pairs as the changes that {@link #begin} has just taken will try. It costs a
   * walk over each changed key's rows, however many pairs those make.
   */
  public long pairsAhead() {
    LongIntHashMap addedRight = new LongIntHashMap();
    List<Batch> added = new ArrayList<>();
    for (Change change : waiting) {
      if (change.side() == right && !change.rows().hasDeletes()) {
        added.add(change.rows());
      }
    }
    if (!added.isEmpty()) {
      right.forEachKey(
          left, Folding.consolidate(Batch.concat(added)), (key, _) -> addedRight.addTo(key, 1));
    }
    long[] pairs = {0};
    for (JoinSide side : List.of(left, right)) {
      JoinSide other = side == left ? right : left;
      IntIntHashMap lengths = new IntIntHashMap();
      for (Change change : waiting) {
        if (change.side() == side) {
          side.forEachKey(
              other,
              change.rows(),
              (key, head) ->
                  pairs[0] +=
                      other.countFrom(head, lengths) + (side == left ? addedRight.get(key) : 0));
        }
      }
    }
    return pairs[0];
  }

  /** Does a bounded slice of the work, and returns whether any is left. */
  public boolean advance(Consumer<Batch> out) {
    return advance(existenceColumns == null, out);
  }

  /** Adds changes whose output was given before, in any order. Weights may pass below zero. */
  public void load(boolean isLeft, Batch changes) {
    if (kind == JoinKind.INNER) {
      JoinSide side = isLeft ? left : right;
      side.rows.add(side.relevant(changes), null);
      return;
    }
    // Rows that can show on their own must count their matches again.
    begin(isLeft ? List.of(changes) : List.of(), isLeft ? List.of() : List.of(changes));
    boolean more = true;
    while (more) {
      more = advance(false, _ -> {});
    }
  }

  private boolean advance(boolean givesPairs, Consumer<Batch> out) {
    if (step == null) {
      Change change = waiting.poll();
      if (change == null) {
        return false;
      }
      step = start(change.side(), change.rows());
      setPinned(true);
    }
    Step current = step;
    JoinProbe probe = current.probe;
    if (probe.hasMore()) {
      int tried = probe.nextSlice();
      pairsTried += tried;
      pairsGained += probe.rows.hasDeletes() ? -tried : tried;
      if (givesPairs) {
        probe.emitPairs(out);
      }
      countOwnMatches(current);
      countOtherMatches(probe, out);
    }
    if (probe.hasMore()) {
      return true;
    }
    step = null;
    setPinned(false);
    finish(current, out);
    return !waiting.isEmpty();
  }

  /**
   * Gives, between epochs, the joined rows whose cells of one side hash onto an arc. Only an inner
   * join can go by its right side.
   */
  public void snapshot(Arc arc, boolean byLeft, Consumer<Batch> out) {
    check(step == null && waiting.isEmpty(), "a snapshot of a join in the middle of an epoch");
    JoinSide side = byLeft ? left : right;
    side.rows.scan(
        arc,
        (rows, matches) -> {
          if (existenceColumns == null) {
            JoinProbe probe = probe(side, rows);
            while (probe.hasMore()) {
              probe.nextSlice();
              probe.emitPairs(out);
            }
          }
          emitShown(side, rows, matches, out);
        });
    if (right.standsAlone) {
      List<Column> padding = new ArrayList<>();
      left.addNulls(1, padding);
      if (arc.holds(Hashing.hash(padding, 1)[0])) {
        right.rows.scan(Arc.WHOLE, (rows, matches) -> emitShown(right, rows, matches, out));
      }
    }
  }

  /** One side's stored rows. */
  public RowMultimap rows(boolean isLeft) {
    return isLeft ? left.rows : right.rows;
  }

  /** How many pairs of rows it has tried, apart from snapshots. */
  public long pairsTried() {
    return pairsTried;
  }

  /** The same, but each pair that a deleted row tried counts as minus one. */
  public long pairsGained() {
    return pairsGained;
  }

  /** About how much memory the state holds. */
  public long bytes() {
    return left.rows.bytes() + right.rows.bytes();
  }

  /** Promises that the right side will not change again, so left rows need not be stored. */
  void sealRight() {
    storesLeft = false;
  }

  private List<Batch> narrow(List<Batch> rightChanges) {
    if (existenceColumns == null) {
      return rightChanges;
    }
    List<Batch> narrowed = new ArrayList<>(rightChanges.size());
    for (Batch changes : rightChanges) {
      narrowed.add(changes.withColumns(changes.columns(existenceColumns)));
    }
    return narrowed;
  }

  private static @Nullable Batch net(JoinSide side, List<Batch> changes) {
    return changes.isEmpty() ? null : side.relevant(Batches.net(changes));
  }

  private void enqueue(JoinSide side, @Nullable Batch changes, int sign) {
    if (changes != null && (sign > 0 || changes.hasDeletes())) {
      Batches.slices(
          Batches.withSign(changes, sign),
          STEP_ROWS_MAX,
          rows -> waiting.add(new Change(side, rows)));
    }
  }

  private JoinProbe probe(JoinSide side, Batch rows) {
    return new JoinProbe(side, side == left ? right : left, side == left, rows, condition);
  }

  private Step start(JoinSide side, Batch rows) {
    if (existenceColumns == null) {
      return new Step(probe(side, rows));
    }
    if (side == right) {
      long[] presence = right.rows.add(rows, null);
      Step started = new Step(probe(right, new Batch(rows.columns(), presence)));
      for (int row = 0; row < presence.length; row++) {
        if (presence[row] == 0) {
          started.probe.skip(row);
        }
      }
      return started;
    }
    Step started = new Step(probe(left, rows));
    if (condition != null) {
      // With a condition a key may have many right rows. A stored left row has counted them.
      int[] ids = left.rows.find(rows);
      for (int row = 0; row < ids.length; row++) {
        if (ids[row] != NONE) {
          started.matches[row] = left.rows.note(ids[row]);
          started.probe.skip(row);
        }
      }
    }
    return started;
  }

  private void countOwnMatches(Step current) {
    JoinProbe probe = current.probe;
    if (probe.own.standsAlone) {
      int[] rows = probe.pairedRows();
      int[] ids = probe.pairedIds();
      for (int pair = 0; pair < rows.length; pair++) {
        current.matches[rows[pair]] +=
            existenceColumns == null ? probe.stored().weight(ids[pair]) : 1;
      }
    }
  }

  private void countOtherMatches(JoinProbe probe, Consumer<Batch> out) {
    if (!probe.other.standsAlone) {
      return;
    }
    RowMultimap stored = probe.other.rows;
    int[] rows = probe.pairedRows();
    int[] ids = probe.pairedIds();
    IntArrayList flipped = new IntArrayList();
    LongArrayList weights = new LongArrayList();
    for (int pair = 0; pair < rows.length; pair++) {
      int id = ids[pair];
      long before = stored.note(id);
      long after = before + probe.rows.weights()[rows[pair]];
      stored.setNote(id, after);
      if (showsAlone(before) != showsAlone(after)) {
        flipped.add(id);
        weights.add(showsAlone(after) ? stored.weight(id) : -stored.weight(id));
      }
    }
    if (!flipped.isEmpty()) {
      emitAlone(probe.other, new Batch(stored.columns(flipped.toArray()), weights.toArray()), out);
    }
  }

  private void finish(Step done, Consumer<Batch> out) {
    JoinSide side = done.probe.own;
    Batch rows = done.probe.rows;
    if (side == left ? storesLeft : existenceColumns == null) {
      side.rows.add(rows, side.standsAlone ? done.matches : null);
    }
    emitShown(side, rows, done.matches, out);
  }

  /** Gives those of the rows that show on their own. */
  private void emitShown(JoinSide side, Batch rows, long[] matches, Consumer<Batch> out) {
    int[] shown = new int[side.standsAlone ? matches.length : 0];
    int count = 0;
    for (int row = 0; row < shown.length; row++) {
      if (showsAlone(matches[row])) {
        shown[count++] = row;
      }
    }
    if (count > 0) {
      emitAlone(side, count == rows.size() ? rows : rows.gather(shown, 0, count), out);
    }
  }

  /** A probe holds the ids of stored rows. */
  private void setPinned(boolean pinned) {
    left.rows.tier().setPinned(pinned);
    right.rows.tier().setPinned(pinned);
  }

  private boolean showsAlone(long matches) {
    return (matches != 0) == (kind == JoinKind.SEMI);
  }

  private void emitAlone(JoinSide side, Batch rows, Consumer<Batch> out) {
    List<Column> columns = new ArrayList<>();
    if (side == right) {
      left.addNulls(rows.size(), columns);
    }
    columns.addAll(rows.columns());
    if (side == left && existenceColumns == null) {
      right.addNulls(rows.size(), columns);
    }
    out.accept(rows.withColumns(columns));
  }
}
