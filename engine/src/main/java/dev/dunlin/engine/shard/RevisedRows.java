package dev.dunlin.engine.shard;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Type;
import dev.dunlin.engine.rules.TableDates;
import dev.dunlin.store.Age;
import dev.dunlin.store.KeyedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows by key, which note their changes for a checkpoint, and load from such changes. */
final class RevisedRows {
  private static final long SLICE_ROWS_MIN = 1024;

  /** To read. A change made here would be missing from the checkpoints. */
  final KeyedRows rows;

  private final List<Batch> openChanges = new ArrayList<>();
  private final List<Batch> misfits = new ArrayList<>();

  /** In the open epoch, and in the last few before it. */
  private final long[] recentPuts = new long[TableDates.EXPIRY_PERIOD_EPOCHS + 1];

  RevisedRows(List<Type> types, List<Integer> key) {
    rows = new KeyedRows(types, key);
  }

  /** Stores rows and deletes keys, as {@link KeyedRows#apply} does. */
  void apply(Batch puts) {
    recentPuts[0] += puts.size();
    note(rows.apply(puts));
  }

  Batch removeBefore(Age end) {

    Batch removed = rows.removeBefore(end);
    note(removed);
    return removed;
  }

  /** Where the next expiry should stop: it takes a little more than has come, so it catches up. */
  Age endOfSlice() {
    return rows.ageAfter(SLICE_ROWS_MIN + Arrays.stream(recentPuts).sum() * 5 / 4);
  }

  List<Batch> openChanges() {
    return openChanges;
  }

  /** Gives the changes since the last call, if there were any. */
  @Nullable Batch close() {
    Batch changes = openChanges.isEmpty() ? null : Batch.concat(List.copyOf(openChanges));
    openChanges.clear();
    System.arraycopy(recentPuts, 0, recentPuts, 1, recentPuts.length - 1);
    recentPuts[0] = 0;
    return changes;
  }

  /**
   * Takes changes from a checkpoint. Compaction may have put a key's new row before its old one.
   */
  void load(Batch changes) {
    Batch left = rows.addWhatFits(changes);
    if (!left.isEmpty()) {
      misfits.add(left);
    }
  }

  /**
   * Ends a load. What did not fit adds up to stored rows to remove, and the rows to replace them.
   */
  void loaded() {
    if (!misfits.isEmpty()) {
      Batch left = rows.addWhatFits(rows.addWhatFits(Folding.consolidate(Batch.concat(misfits))));
      check(left.isEmpty(), "a checkpoint does not add up to a table");
      misfits.clear();
    }
  }

  private void note(Batch changes) {
    if (!changes.isEmpty()) {
      openChanges.add(changes);
    }
  }
}
