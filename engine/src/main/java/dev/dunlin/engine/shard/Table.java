package dev.dunlin.engine.shard;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.store.KeyedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One table's rows on one shard, with enough recent changes to show earlier versions. */
final class Table {
  private record Change(long epoch, Batch rows) {}

  private final Relation.Table definition;
  private final KeyedRows rows;
  private final List<Batch> openChanges = new ArrayList<>();
  private final List<Batch> misfits = new ArrayList<>();
  private final Deque<Change> closedChanges = new ArrayDeque<>();

  Table(Relation.Table definition) {
    this.definition = definition;
    rows = new KeyedRows(definition.types(), definition.primaryKey());
  }

  /** What a mutation would do to the rows as they are now. Throws if it must be rejected. */
  Effects effectsOf(Mutation mutation) {
    return Effects.of(mutation, definition, rows);
  }

  void apply(Effects effects) {
    Batch changes = rows.apply(effects.puts());
    if (!changes.isEmpty()) {
      openChanges.add(changes);
    }
  }

  /** Ends the open epoch, and gives its changes if it had any. */
  @Nullable Batch close(long epoch) {
    if (openChanges.isEmpty()) {
      return null;
    }
    Batch changes = Batch.concat(openChanges);
    openChanges.clear();
    closedChanges.add(new Change(epoch, changes));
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

  /** Weighted rows that add up to the table at a closed version. No sum on the way is negative. */
  void scan(long version, Consumer<Batch> out) {
    rows.scan(out);
    List<Batch> later = new ArrayList<>(openChanges);
    for (Change change : closedChanges) {
      if (change.epoch() > version) {
        later.add(change.rows());
      }
    }
    if (!later.isEmpty()) {
      out.accept(Folding.consolidate(Batch.concat(later)).negate());
    }
  }

  long bytes() {
    return rows.bytes();
  }

  void forgetBefore(long version) {
    while (!closedChanges.isEmpty() && closedChanges.getFirst().epoch() <= version) {
      closedChanges.removeFirst();
    }
  }
}
