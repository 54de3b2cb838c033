package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.plan.Rel;
import dev.dunlin.segment.RowCursor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes a rank or window functions from a scan of their stored input. It sorts a few partitions
 * at a time, gives their results, and lets go of them. One large partition takes many steps.
 */
final class PartitionScan implements Steps {
  private final Rel.Partitioned step;
  private final RowCursor stored;
  private PartitionedState sorted;
  private boolean hasMoreStored = true;
  private long chargedBytes;

  /** The results of what is sorted, once those partitions are whole. */
  private @Nullable Steps results;

  /** The first rows of the next partition. */
  private @Nullable Batch heldBack;

  /** The step's partition is its input's first columns. */
  PartitionScan(Rel.Partitioned step, RowCursor stored) {
    this.step = step;
    this.stored = stored;
    sorted = PartitionedState.of(step);
  }

  @Override
  public boolean advance(Consumer<Batch> rows) {
    if (results == null) {
      hasMoreStored = hasMoreStored && stored.advance(this::take);
      charge(sorted.bytes());
      if (results == null && !hasMoreStored) {
        results = meteredResults();
      }
    }
    if (results == null || results.advance(rows)) {
      return true;
    }
    results = null;
    charge(0);
    if (heldBack == null) {
      return false;
    }
    sorted = PartitionedState.of(step);
    sorted.load(heldBack);
    heldBack = null;
    return true;
  }

  /** A batch's last partition may go on in the next one. */
  private void take(Batch rows) {
    long[] hashes = Hashing.hash(rows.columns().subList(0, step.partition().size()), rows.size());
    int last = hashes.length - 1;
    // Partitions whose keys have the same point on the circle may come mixed.
    while (last > 0 && (int) hashes[last - 1] == (int) hashes[last]) {
      last--;
    }
    if (last == 0) {
      sorted.load(rows);
    } else {
      sorted.load(rows.slice(0, last));
      heldBack = rows.slice(last, rows.size());
      results = meteredResults();
    }
  }

  /** A window makes its tallies as it gives results, and may need them all for the first. */
  private Steps meteredResults() {
    long rowBytes = sorted.bytes();
    sorted.reportExcessTo(bytes -> {
      Meter.current().checkPartitionGrowth(bytes);
      charge(rowBytes + bytes);
    });
    return sorted.snapshot();
  }

  private void charge(long bytes) {
    Meter.current().charge(bytes - chargedBytes);
    chargedBytes = bytes;
  }
}
