package dev.dunlin.serve.transaction;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Mutation.CompareAndSet;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.store.KeyedRows;
import dev.dunlin.store.Tier;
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
  /** A scan gives about this much at a time. */
  private static final long STEP_BYTES = 2 << 20;

  private final KeyedRows entries;
  private Relation.Table table;
  private long writtenBytes;
  private boolean onlyInserts = true;
  private boolean isDiscarded;

  Draft(Relation.Table table) {
    this.table = table;
    entries = Entries.newStore(RowIds.stored(table));
  }

  synchronized Relation.Table table() {
    return table;
  }

  Relation.Table stored() {
    return RowIds.stored(table());
  }

  /** Follows ALTER TABLE. A statement that was bound before it may bring the older definition. */
  synchronized void follow(Relation.Table other) {
    List<Expr.Literal> fills = other.options().fills();
    int known = table.options().fills().size();
    if (fills.size() >= known) {
      for (Expr.Literal fill : fills.subList(known, fills.size())) {
        entries.addColumn(fill.type(), fill.cell());
        entries.addColumn(fill.type(), fill.cell());
      }
      table = other;
    }
  }

  void note(Mutation statement) {
    onlyInserts &= statement instanceof Mutation.Insert;
  }

  /** This goes by the statements and not by the rows, so that it is the same for a repeat. */
  boolean onlyInserts() {
    return onlyInserts;
  }

  /** Looks up the keys of some rows. What it finds are {@link Entries}. */
  synchronized KeyedRows.Found lookup(Batch rows) {
    return entries.lookup(Entries.ofNew(AddedColumns.fit(rows, stored())));
  }

  /** Returns the entries that went, with weight -1, and those that came. */
  synchronized Batch put(Batch newEntries) {
    writtenBytes += RowBytes.of(newEntries);
    return entries.apply(newEntries);
  }

  /** Takes back the last {@link #put} that still stands, given what it returned. */
  synchronized void undo(Batch changes) {
    Batch widened =
        Entries.of((CompareAndSet) AddedColumns.fit(Entries.toChange(changes), stored()));
    entries.apply(widened.where(row -> changes.weights()[row] > 0).negate());
    entries.apply(widened.where(row -> changes.weights()[row] < 0));
  }

  /** Gives every change once, a bounded part at a time. */
  synchronized void scan(Consumer<CompareAndSet> out) {
    long step = Math.ceilDiv(Arc.TURN, 1 + writtenBytes / STEP_BYTES);
    for (long from = 0; from < Arc.TURN && !isDiscarded; from += step) {
      entries.scan(
          new Arc(from, Math.min(Arc.TURN, from + step)),
          rows -> out.accept(Entries.toChange(rows)));
    }
  }

  synchronized boolean isEmpty() {
    return isDiscarded || entries.size() == 0;
  }

  synchronized long bytes() {
    return entries.bytes();
  }

  Tier tier() {
    return entries.tier();
  }

  /** From now on it counts as empty, and no scan reads its files. */
  synchronized void discard() {
    isDiscarded = true;
  }

  synchronized boolean isDiscarded() {
    return isDiscarded;
  }
}
