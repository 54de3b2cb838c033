package dev.dunlin.operators.join;

import com.carrotsearch.hppc.IntLongHashMap;
import dev.dunlin.core.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** A join that runs once. It holds the right side, and the left rows stream past it. */
public final class OneOffJoin {
  private final JoinSpec spec;
  private final RowCache right;
  private final IntConsumer onPairs;

  /** The weight that each right row has matched, if it can show on its own. */
  private final IntLongHashMap matchesById = new IntLongHashMap();

  /** {@code onPairs} is told how many pairs have been tried, a few thousand at a time. */
  public OneOffJoin(JoinSpec spec, IntConsumer onPairs) {
    this.spec = spec;
    this.onPairs = onPairs;
    right = new RowCache(spec.right.types(), spec.right.key());
  }

  /** About how much memory the right rows hold. */
  public long bytes() {
    return right.bytes();
  }

  /** All right rows come before any left one. */
  public void addRight(Batch rows) {
    Batch kept = spec.right.standsAlone() ? rows : spec.right.matchable(rows);
    right.add(spec.givesPairs() ? kept : spec.right.deciding(kept));
  }

  public void addLeft(Batch rows, Consumer<Batch> out) {
    Probe probe = new Probe(spec, spec.left, rows, List.<Partners>of(right).iterator());
    if (!spec.givesPairs()) {
      probe.stoppingAt(Batch.inserts(List.of(), rows.size()).weights());
    }
    while (probe.hasMore()) {
      onPairs.accept(probe.nextSlice());
      if (spec.givesPairs()) {
        probe.emitPairs(out);
      }
      if (spec.right.standsAlone()) {
        probe.countPartners(matchesById);
      }
    }
    spec.emitShown(spec.left, rows, probe.matches, out);
  }

  /** Gives the right rows that show on their own, once all left rows have come. */
  public void finish(Consumer<Batch> out) {
    if (spec.right.standsAlone()) {
      right.scan(ids ->
          spec.emitShown(
              spec.right,
              right.read(ids),
              Arrays.stream(ids).mapToLong(matchesById::get).toArray(),
              out));
    }
  }
}
