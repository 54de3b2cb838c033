package dev.dunlin.operators;

import static dev.dunlin.core.Invariants.check;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.operators.aggregate.Floor;
import dev.dunlin.operators.aggregate.Groups;
import dev.dunlin.store.Tier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One shard's groups. A group's old results are computed when an epoch first touches it, and are
 * compared with the new ones when the epoch ends.
 */
public final class AggregateState {
  private static final int FLUSH_GROUPS_MAX = Batches.ROWS_MAX / 2;

  private final Groups groups;
  private final int keyCount;
  private final boolean showsWhenEmpty;

  /** Touched groups that were not in the result. */
  private final IntArrayList arrived = new IntArrayList(0);

  /** Touched groups that were, and their results then, end to end. */
  private final IntArrayList revised = new IntArrayList(0);

  private final List<Batch> oldResults = new ArrayList<>();

  /** The last key looked up. Parts that were not sent anywhere share their key columns. */
  private List<Column> lastKey = List.of();

  private int[] lastIds = {};

  private Floor[] floors = {};

  AggregateState(Groups groups, int keyCount, boolean showsWhenEmpty) {
    this.groups = groups;
    this.keyCount = keyCount;
    this.showsWhenEmpty = showsWhenEmpty;
    if (showsWhenEmpty) {
      int only = groups.findOrAdd(List.of(), 1)[0];
      groups.setTouched(only, true);
      arrived.add(only);
    }
  }

  /** Between epochs. From now on, changes and snapshots may lack the groups below these floors. */
  public void showOnly(Floors wanted) {
    floors = groups.floors(wanted.byCall());
  }

  /** Adds one {@link Aggregation.Part}, folded or not. */
  public void add(int partNumber, Batch rows) {
    List<Column> key = rows.columns().subList(0, keyCount);
    if (lastIds.length != rows.size() || !key.equals(lastKey)) {
      lastKey = key;
      lastIds = groups.findOrAdd(key, rows.size());
      touch(lastIds);
    }
    groups.add(partNumber, rows, lastIds);
  }

  /** Ends the epoch. Gives each changed group's old row (-1) and new row (+1), in one batch. */
  public void flush(Consumer<Batch> out) {
    if (arrived.isEmpty() && revised.isEmpty()) {
      return;
    }
    lastKey = List.of();
    lastIds = new int[0];
    if (!revised.isEmpty()) {
      Batch before = Batch.concat(oldResults);
      for (int from = 0; from < revised.size(); from += FLUSH_GROUPS_MAX) {
        int to = Math.min(revised.size(), from + FLUSH_GROUPS_MAX);
        int[] ids = Arrays.copyOfRange(revised.buffer, from, to);
        emitRevised(ids, before.slice(from, to).columns(), out);
        settle(ids);
      }
    }
    for (int from = 0; from < arrived.size(); from += FLUSH_GROUPS_MAX) {
      int to = Math.min(arrived.size(), from + FLUSH_GROUPS_MAX);
      int[] ids = Arrays.copyOfRange(arrived.buffer, from, to);
      emitShown(ids, out);
      settle(ids);
    }
    oldResults.clear();
    revised.release();
    arrived.release();
  }

  /**
   * Adds a part whose changes nobody wants, and computes no result. {@link #loaded} must follow.
   */
  public void load(int partNumber, Batch rows) {
    int[] ids = groups.findOrAdd(rows.columns().subList(0, keyCount), rows.size());
    groups.add(partNumber, rows, ids);
    // Only a group that has no rows, now or after a later part, can be empty in the end.
    for (int id : ids) {
      if (!groups.hasRows(id) && !groups.isTouched(id)) {
        groups.setTouched(id, true);
        arrived.add(id);
      }
    }
  }

  /** Ends a load, which leaves the state as if it had been flushed. */
  public void loaded() {
    settle(arrived.toArray());
    arrived.release();
  }

  /** Gives the groups whose keys hash onto an arc, as all flushes so far add up to. */
  public void snapshot(Arc arc, Consumer<Batch> out) {
    check(revised.isEmpty(), "a snapshot of an aggregate in the middle of an epoch");
    groups.scan(
        arc,
        ids -> emitShown(Arrays.stream(ids).filter(id -> !groups.isTouched(id)).toArray(), out));
    groups.scanCold(
        arc,
        cold -> {
          AggregateState some = new AggregateState(cold, keyCount, false);
          some.floors = floors;
          some.snapshot(Arc.WHOLE, out);
        });
  }

  public Tier tier() {
    return groups.tier();
  }

  /** About how much memory the state holds. */
  public long bytes() {
    return groups.bytes();
  }

  private void touch(int[] ids) {
    int firstRevised = revised.size();
    for (int id : ids) {
      if (!groups.isTouched(id)) {
        groups.setTouched(id, true);
        (isShown(id) ? revised : arrived).add(id);
      }
    }
    if (revised.size() > firstRevised) {
      int[] first = Arrays.copyOfRange(revised.buffer, firstRevised, revised.size());
      oldResults.add(Batch.inserts(groups.results(first), first.length));
    }
  }

  private boolean isShown(int id) {
    return (showsWhenEmpty || groups.hasRows(id)) && groups.mayReach(id, floors);
  }

  private void emitShown(int[] ids, Consumer<Batch> out) {
    int[] shown = new int[ids.length];
    int count = 0;
    for (int id : ids) {
      if (isShown(id)) {
        shown[count++] = id;
      }
    }
    if (count > 0) {
      shown = count == ids.length ? shown : Arrays.copyOf(shown, count);
      List<Column> columns = groups.keys(shown);
      columns.addAll(groups.results(shown));
      out.accept(Batch.inserts(columns, count));
    }
  }

  private void emitRevised(int[] ids, List<Column> before, Consumer<Batch> out) {
    List<Column> after = groups.results(ids);
    // Each output row's group, and its place in the old results followed by the new ones.
    int[] rows = new int[2 * ids.length];
    int[] places = new int[2 * ids.length];
    long[] weights = new long[2 * ids.length];
    int count = 0;
    for (int row = 0; row < ids.length; row++) {
      boolean stays = isShown(ids[row]);
      if (stays && isSame(before, after, row)) {
        continue;
      }
      for (int version = 0; version < (stays ? 2 : 1); version++) {
        rows[count] = row;
        places[count] = version * ids.length + row;
        weights[count++] = version == 0 ? -1 : 1;
      }
    }
    if (count == 0) {
      return;
    }
    List<Column> columns = new ArrayList<>(keyCount + after.size());
    for (Column key : groups.keys(ids)) {
      columns.add(key.gather(rows, 0, count));
    }
    for (int call = 0; call < after.size(); call++) {
      columns.add(
          Column.concat(List.of(before.get(call), after.get(call))).gather(places, 0, count));
    }
    out.accept(
        new Batch(columns, count == weights.length ? weights : Arrays.copyOf(weights, count)));
  }

  private static boolean isSame(List<Column> before, List<Column> after, int row) {
    for (int call = 0; call < after.size(); call++) {
      if (!before.get(call).sameCell(row, after.get(call), row)) {
        return false;
      }
    }
    return true;
  }

  private void settle(int[] ids) {
    for (int id : ids) {
      groups.setTouched(id, false);
      if (!showsWhenEmpty && !groups.hasRows(id)) {
        groups.removeIfEmpty(id);
      }
    }
  }
}
