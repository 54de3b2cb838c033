package dev.dunlin.operators;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.operators.join.Arrangement;
import dev.dunlin.operators.join.Iterators;
import dev.dunlin.operators.join.JoinSpec;
import dev.dunlin.operators.join.JoinState;
import dev.dunlin.operators.join.StoredRows;
import dev.dunlin.plan.Rel.JoinKind;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.SegmentSettings;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** A join whose sides are in an LSM tree of its own. */
final class StoredJoin {
  private final LsmTree tree = new LsmTree(_ -> true, SegmentSettings.DEFAULT);
  private final Side left;
  private final Side right;
  private final JoinState state;

  private long epoch;
  private long rowsRead;

  StoredJoin(
      JoinKind kind,
      List<Type> leftTypes,
      List<Type> rightTypes,
      List<Integer> leftKey,
      List<Integer> rightKey,
      List<Boolean> nullsMatch,
      Expr condition,
      boolean triesAllPairs,
      boolean caches) {
    left = new Side(0, leftTypes, leftKey, caches);
    right = new Side(1, rightTypes, rightKey, caches);
    state =
        new JoinState(
            new JoinSpec(kind, leftTypes, rightTypes, leftKey, rightKey, nullsMatch, condition),
            left.arrangement,
            right.arrangement,
            triesAllPairs);
  }

  void begin(List<Batch> leftChanges, List<Batch> rightChanges) {
    epoch++;
    state.begin(epoch, store(left, leftChanges), store(right, rightChanges));
  }

  boolean advance(Consumer<Batch> out) {
    return state.advance(out);
  }

  void snapshot(Consumer<Batch> out) {
    for (Arc arc : List.of(new Arc(0, Arc.TURN / 3), new Arc(Arc.TURN / 3, Arc.TURN))) {
      state.beginSnapshot(epoch, arc, true);
      for (boolean more = true; more; ) {
        more = state.advance(out);
      }
    }
  }

  Batch withLeftPartners(Batch rightChanges) {
    return state.withLeftPartners(rightChanges);
  }

  /** Makes runs of its recent rows. */
  void encode() {
    tree.cutAt(epoch);
    tree.seal(epoch);
    while (tree.hasWork()) {
      tree.advance();
    }
  }

  void shrinkCaches() {
    left.arrangement.shrink();
    right.arrangement.shrink();
  }

  long bytes() {
    return left.arrangement.bytes() + right.arrangement.bytes();
  }

  /** From the tree. */
  long rowsRead() {
    return rowsRead;
  }

  private Batch store(Side side, List<Batch> changes) {
    Batch rows =
        Folding.consolidate(Batch.concat(Lists.concat(List.of(Batch.empty(side.types)), changes)));
    side.rows.add(epoch, rows);
    state.stored(epoch, side.equals(left), rows);
    return rows;
  }

  private final class Side implements StoredRows {
    final List<Type> types;
    final RowSet rows;
    final Arrangement arrangement;

    Side(long store, List<Type> types, List<Integer> key, boolean caches) {
      this.types = types;
      rows = tree.open(store, Layout.keyed(key));
      arrangement = new Arrangement(types, key, this, caches);
    }

    @Override
    public Iterator<Batch> get(List<Column> keys, int size, long version) {
      return counted(
          Iterators.ofSteps(
              rows.at(version).cursor(keys, size)::advance, List.of(Batch.empty(types))));
    }

    @Override
    public Iterator<Batch> scan(Arc arc, long version) {
      return counted(Iterators.ofSteps(rows.at(version).cursor(arc)::advance));
    }

    @Override
    public long rowCount() {
      return rows.latest().rowCount();
    }

    private Iterator<Batch> counted(Iterator<Batch> read) {
      return Iterators.map(
          read,
          batch -> {
            rowsRead += batch.size();
            return batch;
          });
    }
  }
}
