package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.operators.state.Stores;
import dev.dunlin.segment.KeyCursor;
import dev.dunlin.segment.PinnedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** A shard's part of a view at one version: what its operator has stored, and what still waits. */
final class ViewRead {
  private static final long STEP_ROWS = 8_192;
  private static final int STEP_ARCS = 16;

  private final ViewPlan view;
  private final StatefulInstance holder;
  private final long version;
  private Stores stores;
  private final List<Integer> key;

  /** What the waiting input changes. */
  private final List<Batch> changes;

  /** {@code select} keeps the rows of the keys that will be read, given the key's columns. */
  ViewRead(
      ViewPlan view,
      Running operator,
      long version,
      List<InputPart> unstored,
      BiFunction<Batch, List<Integer>, Batch> select) {
    this.view = view;
    this.version = version;
    holder = (StatefulInstance) operator.operatorInstance;
    stores = holder.storesAt(version);
    key = Lineage.places(0, operator.node.operator().step().keyTypes().size());
    changes =
        holder.changesOf(
            unstored.stream()
                .map(part -> new InputPart(part.number(), select.apply(part.rows(), key)))
                .filter(part -> !part.rows().isEmpty())
                .toList(),
            version);
  }

  /** Pins its stores, and reads those in steps from now on. */
  SlicedScan pinned(Function<ViewRead, Steps> steps) {
    List<PinnedRows> pins = holder.pin(version);
    stores = new Stores.Draft(part -> pins.get(part).rows(), version);
    return new SlicedScan(steps.apply(this), pins);
  }

  /** Gives rows whose weights add up to those of the keys on an arc. */
  void scan(Arc arc, Consumer<Batch> out) {
    holder.read(stores, arc, rows -> view.derive(rows, out));
    changes.forEach(rows -> view.derive(arc.select(rows, key), out));
  }

  /** Gives what scans of some arcs would, if the operator reads whole partitions. */
  Steps partitionsInSteps(List<Arc> arcs) {
    Deque<Arc> left = new ArrayDeque<>(arcs);
    Deque<Steps> begun = new ArrayDeque<>(1);
    return out -> {
      for (int count = 0; count < STEP_ARCS && !left.isEmpty(); count++) {
        if (begun.isEmpty()) {
          begun.add(holder.readPartitions(stores, left.getFirst()));
        }
        if (begun.getFirst().advance(rows -> view.derive(rows, out))) {
          return true;
        }
        begun.clear();
        left.removeFirst();
      }
      return !left.isEmpty();
    };
  }

  /** The same for an operator that only keeps rows. No step takes back a row of an earlier one. */
  Steps keptRowsInSteps(long[] keyHashes) {
    KeyCursor stored = stores.saved(0).cursorByHash(keyHashes);
    List<Batch> unsettled = new ArrayList<>(changes);
    return out -> {
      boolean hasMore = stored.advance(unsettled::add);
      if (!unsettled.isEmpty()) {
        Batch rows = Folding.consolidate(Batch.concat(unsettled));
        unsettled.clear();
        unsettled.add(rows.where(row -> rows.weights()[row] < 0));
        view.derive(rows.where(row -> rows.weights()[row] > 0), out);
      }
      return hasMore;
    };
  }

  /** Gives what a scan of all keys would. All changes of a row come in one step. */
  Steps inSteps() {
    if (holder.readsWholePartitions()) {
      return partitionsInSteps(List.of(Arc.WHOLE));
    }
    long length = Math.ceilDiv(Arc.TURN, 1 + holder.scanCostRows(stores) / STEP_ROWS);
    long[] cursor = {0};
    return out -> {
      Arc arc = new Arc(cursor[0], Math.min(Arc.TURN, cursor[0] + length));
      scan(arc, out);
      cursor[0] = arc.to();
      return arc.to() < Arc.TURN;
    };
  }
}
