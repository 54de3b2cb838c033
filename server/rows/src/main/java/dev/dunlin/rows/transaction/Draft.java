package dev.dunlin.rows.transaction;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.engine.machine.shard.KnownRows;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Mutation.CompareAndSet;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.StaleWrites;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.ScratchRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * A transaction's changes to one table: for each key, what it is to hold and what it held when it
 * was first changed. Rows are in the table's stored form.
 *
 * <p>A query scans it on another thread, which may go on after its statement was canceled. Hence
 * the lock.
 */
final class Draft {
  /**
   * What its writes need of the saved table.
   *
   * @param columns those that were given values. It is never changed
   * @param width the fewest columns that the table had at a write
   */
  record Given(BitSet columns, int width) {}

  private final ClientMemory memory;
  private Given given = new Given(new BitSet(), Integer.MAX_VALUE);
  private ScratchRows entries;
  private Relation.Table table;

  private boolean isDiscarded;

  Draft(Relation.Table table, ClientMemory memory) {
    this.table = table;
    this.memory = memory;
    entries = newStore();
  }

  synchronized Relation.Table table() {
    return table;
  }

  Relation.Table stored() {
    return RowIds.stored(table());
  }

  /** Follows ALTER TABLE. A statement that was bound before it may bring the older definition. */
  synchronized void follow(Relation.Table other) {
    if (other.fields().size() >= table.fields().size()) {
      fitTo(other);
    }
  }

  synchronized Given given() {
    return given;
  }

  /** Call after the write's last {@link #put}, so that to undo those takes this back too. */
  synchronized void noteColumnsOf(Mutation mutation, Relation.Table bound) {
    if (mutation.rows().isEmpty()) {
      return;
    }
    BitSet columns = StaleWrites.columnsGivenBy(mutation, bound);
    columns.or(given.columns());
    given = new Given(columns, Math.min(given.width(), bound.fields().size()));
  }

  /** Follows the saved table. Throws if that has lost a column to which values were written. */
  synchronized void commitTo(Relation.Table saved) {
    StaleWrites.checkNoneIsDropped(given.columns(), saved);
    // The copy that has taken the place of the table or a column has not seen these writes.
    if (StaleWrites.isFencedOff(given.width(), saved)) {
      throw StaleWrites.conflict(saved);
    }
    follow(saved);
  }

  synchronized void fitTo(Relation.Table other) {
    boolean isSameWidth = other.fields().size() == table.fields().size();
    table = other;
    if (!isSameWidth && !isDiscarded) {
      try (ScratchRows old = entries) {
        entries = newStore();
        old.latest()
            .scan(
                Arc.WHOLE,
                rows -> {
                  entries.add(fitted(rows));
                  if (entries.unsavedBytes() > memory.transactionBytesMax()) {
                    entries.spill();
                  }
                });
      }
    }
  }

  /** Looks up the keys of some rows. What it finds are {@link Entries}. */
  synchronized KnownRows.Found lookup(Batch rows) {
    Batch wanted = Entries.ofNew(AddedColumns.fit(rows, stored()));
    return known(wanted).lookup(wanted);
  }

  /** Returns the entries that went, with weight -1, and those that came. */
  synchronized Batch put(Batch newEntries) {
    Batch changes = known(newEntries).changesOf(newEntries);
    entries.add(changes);
    return changes;
  }

  /** Takes back the last {@link #put} that still stands, given what it returned. */
  synchronized void undo(Batch changes, Given before) {
    given = before;
    if (!isDiscarded) {
      entries.add(new Batch(fitted(changes).columns(), changes.weights()).negate());
    }
  }

  /** Gives every change once, a bounded part at a time. */
  synchronized void scan(Consumer<CompareAndSet> out) {
    if (!isDiscarded) {
      entries.latest().scan(Arc.WHOLE, rows -> out.accept(Entries.toChange(rows)));
    }
  }

  synchronized boolean isEmpty() {
    return isDiscarded || entries.latest().estimatedWeight() == 0;
  }

  synchronized long bytes() {
    return isDiscarded ? 0 : entries.heapBytes();
  }

  /** The memory that {@link #spill} could free. */
  synchronized long unsavedBytes() {
    return isDiscarded ? 0 : entries.unsavedBytes();
  }

  synchronized void spill() {
    entries.spill();
  }

  /** From now on it counts as empty, and has no files. */
  synchronized void discard() {
    isDiscarded = true;
    entries.close();
  }

  synchronized boolean isDiscarded() {
    return isDiscarded;
  }

  private ScratchRows newStore() {
    return new ScratchRows(
        Layout.keyed(Entries.key(stored())), memory.disk(), memory.transactionBytesMax() / 2);
  }

  /** What it holds for the keys of some entries. */
  private KnownRows known(Batch wanted) {
    List<Integer> key = Entries.key(stored());
    List<Batch> found = new ArrayList<>(List.of(wanted.slice(0, 0)));
    if (!isDiscarded) {
      Batch keys = KnownRows.distinctKeys(wanted, key);
      entries.latest().get(keys.columns(), keys.size(), found::add);
    }
    return new KnownRows(key, Batch.concat(found));
  }

  private Batch fitted(Batch some) {
    CompareAndSet change = Entries.toChange(some);
    return Entries.of(
        CompareAndSet.of(
            AddedColumns.fit(change.puts(), stored()),
            change.expectations(),
            AddedColumns.fit(change.read(), stored())));
  }
}
