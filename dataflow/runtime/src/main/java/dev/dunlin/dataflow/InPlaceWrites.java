package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.normal.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores the rows of a storm that are on their shard already. A parcel is held whole by its sender
 * and its receiver, so a correction of millions of rows would fill both heaps. A view's kept rows
 * only add up, so if nothing takes their changes, those that need not travel can go straight to the
 * state tree, a slice at a time.
 *
 * <p>No other shard can tell which way such a row went, so no answer rests on the choice. It does
 * not depend on the order of the rows, so a replay sends the same parcels.
 */
final class InPlaceWrites {
  /** An ordinary epoch's rows go by their route, which gathers them into fewer writes. */
  private static final long ROUTED_ROWS_MAX = 16_384;

  private final Epoch epoch;
  private final IntObjectHashMap<Running> operators;
  private final ShardFlow.Shard shard;
  private final List<Waiting> waiting = new ArrayList<>(0);
  private long rowCount;

  private record Waiting(Inlet.Rows inlet, Batch tagged) {}

  InPlaceWrites(Epoch epoch, IntObjectHashMap<Running> operators, ShardFlow.Shard shard) {
    this.epoch = epoch;
    this.operators = operators;
    this.shard = shard;
  }

  /** Takes some rows that the stage sends. They wait until it is clear whether this is a storm. */
  void add(Inlet.Rows inlet, Batch tagged) {
    waiting.add(new Waiting(inlet, tagged));
    rowCount += tagged.size();
    if (rowCount > ROUTED_ROWS_MAX) {
      flush();
    }
  }

  /** To be called before the stage's parcels leave. */
  void flush() {
    for (Waiting some : waiting) {
      Batch rows = rowCount > ROUTED_ROWS_MAX ? store(some.inlet(), some.tagged()) : some.tagged();
      epoch.outbox(some.inlet().stage()).add(some.inlet(), rows);
    }
    waiting.clear();
  }

  /** Stores what it can of some rows, and gives those that must travel. */
  private Batch store(Inlet.Rows inlet, Batch tagged) {
    long[] targets = ((LongColumn) tagged.column(0)).values();
    long[] hashes =
        Hashing.hash(tagged.columns(((Section.ByKey) inlet.target()).columns()), tagged.size());
    int[] stays = new int[tagged.size()];
    boolean isKept = false;
    for (int row = 0; row < stays.length; row++) {
      if (row == 0 || targets[row] != targets[row - 1]) {
        isKept = isOnlyKept(operators.get((int) targets[row]));
      }
      stays[row] = isKept && shard.holds(hashes[row]) ? 1 : 0;
    }
    Buckets byWay = new Buckets(stays, 2);
    if (byWay.size(1) > 0) {
      Family.forEachMember(
          byWay.take(tagged, 1),
          _ -> true,
          (number, rows) -> {
            Running target = operators.get(number);
            ((StateHolder) target.holder).live(epoch.number).add(0, rows);
            target.rowCount += rows.size();
          });
      // The tree encodes only while the shard is idle, which it will not be until the storm ends.
      shard.state().advanceAhead();
    }
    return byWay.take(tagged, 0);
  }

  /**
   * A view after a join that multiplies keeps its last version if it halts, so it needs whole
   * epochs.
   */
  private boolean isOnlyKept(Running target) {
    Operator operator = target.node.operator();
    return operator.step() instanceof Step.Keep
        && !operator.lineage().amplified()
        && !target.node.hasFeeds()
        && !epoch.watchers.watches(target.number);
  }
}
