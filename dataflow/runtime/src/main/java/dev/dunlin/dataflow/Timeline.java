package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.store.Probe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The epochs on both sides of a state that views are read from: the changes that it has made, to
 * take it back to a version, and the input that it has not taken yet, to bring it forward.
 *
 * <p>An epoch brings most operators only a few rows, and reaching their state costs more than those
 * rows do. So while nobody takes an operator's changes its input waits here, and the epochs that no
 * scan can ask for any more are applied as one.
 */
final class Timeline {
  private static final int SLICE_ROWS = 1024;

  private final Holder holder;
  private final Deque<Change> changes = new ArrayDeque<>(1);
  private final Deque<Input> waiting = new ArrayDeque<>(1);
  private long changeBytes;

  @SuppressWarnings("ArrayRecordComponent") // Changes are never compared.
  private record Change(long epoch, byte[] rows) {}

  /** A slice may be applied with no regard to the rest of its epoch. */
  private record Input(long epoch, int part, Batch rows, boolean isSlice) {}

  /** All the rows that were ever postponed. */
  long postponedRowCount;

  Timeline(Holder holder) {
    this.holder = holder;
  }

  boolean isEmpty() {
    return changes.isEmpty() && waiting.isEmpty();
  }

  long bytes() {
    return changeBytes + waiting.stream().mapToLong(input -> RowBytes.onHeap(input.rows())).sum();
  }

  void addChange(long epoch, Batch rows) {
    changes.addLast(new Change(epoch, Packed.pack(rows)));
    changeBytes += Packed.bytes(changes.getLast().rows());
  }

  void postpone(long epoch, int part, Batch rows) {
    postponedRowCount += rows.size();
    waiting.addLast(new Input(epoch, part, rows, false));
  }

  /** For a state with one part, and an epoch below which no version will be read. */
  void postponeInSlices(long epoch, Batch rows) {
    postponedRowCount += rows.size();
    for (int from = 0; from < rows.size(); from += SLICE_ROWS) {
      Batch slice = rows.slice(from, Math.min(rows.size(), from + SLICE_ROWS));
      waiting.addLast(new Input(epoch, 0, slice, true));
    }
  }

  /** Applies some of the input up to a forgotten version, and says how many rows that was. */
  long applySome(long version) {
    Input first = waiting.peekFirst();
    if (first == null || !first.isSlice()) {
      return absorb(version);
    }
    holder.add(first.part(), waiting.removeFirst().rows());
    holder.absorb();
    return first.rows().size();
  }

  /** Applies the waiting input up to an epoch, and keeps what each epoch changed. */
  void catchUp(long through) {
    while (!waiting.isEmpty() && waiting.getFirst().epoch() <= through) {
      long epoch = waiting.getFirst().epoch();
      give(epoch);
      holder.advance(epoch, rows -> addChange(epoch, rows));
    }
  }

  /** Gives up all versions below this one. */
  void forgetBefore(long version) {
    while (!changes.isEmpty() && changes.getFirst().epoch() <= version) {
      changeBytes -= Packed.bytes(changes.removeFirst().rows());
    }
    absorb(version);
  }

  private long absorb(long version) {
    long rowCount = give(version);
    if (rowCount > 0) {
      holder.absorb();
    }
    return rowCount;
  }

  /** Rows whose weights add up to the state at a version, up to which it has caught up. */
  void scan(long version, Consumer<Batch> rows) {
    holder.snapshot(version, Arc.WHOLE, rows);
    undoAfter(version, rows);
  }

  /** The same for some keys, which are in these columns. */
  void lookUp(long version, Probe probe, List<Integer> key, Consumer<Batch> rows) {
    probe.forEachArc(arc -> holder.lookUp(version, arc, rows));
    undoAfter(version, changed -> rows.accept(probe.select(changed, key)));
  }

  /** The same for the keys that hash onto an arc. */
  void scanKeys(long version, Arc arc, List<Integer> key, Consumer<Batch> rows) {
    holder.lookUp(version, arc, rows);
    undoAfter(version, changed -> rows.accept(arc.select(changed, key)));
  }

  private void undoAfter(long version, Consumer<Batch> rows) {
    for (Change change : changes.reversed()) {
      if (change.epoch() <= version) {
        return;
      }
      rows.accept(Packed.unpack(change.rows()).negate());
    }
  }

  /** Adds the waiting input up to an epoch to the state, and says how many rows that is. */
  private long give(long through) {
    if (waiting.isEmpty() || waiting.getFirst().epoch() > through) {
      return 0;
    }
    Map<Integer, List<Batch>> byPart = new TreeMap<>();
    long rowCount = 0;
    while (!waiting.isEmpty() && waiting.getFirst().epoch() <= through) {
      Input input = waiting.removeFirst();
      byPart.computeIfAbsent(input.part(), _ -> new ArrayList<>()).add(input.rows());
      rowCount += input.rows().size();
    }
    byPart.forEach((part, batches) -> holder.add(part, Batch.concat(batches)));
    return rowCount;
  }
}
