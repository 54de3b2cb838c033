package dev.dunlin.operators;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.operators.state.Ids;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.operators.state.KeyCache;
import dev.dunlin.operators.state.KeyTable;
import dev.dunlin.operators.state.OperatorState;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.operators.state.Stores;
import dev.dunlin.operators.state.Warmable;
import dev.dunlin.plan.Rel;
import dev.dunlin.store.RowStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's partitions of a rank or of window functions. Their input rows are stored, and those
 * of the partitions in use are also sorted in memory. A top-N has a {@link RankCut}, and then part
 * 0 holds only the first rows of each partition.
 */
public final class CachedPartitions implements OperatorState, Warmable {
  /** Taking out more rows than this would be a long pause, so then the cache starts afresh. */
  private static final int EVICTED_ROWS_MAX = 16_384;

  private final Rel.Partitioned step;

  private final KeyTable keys;
  private final KeyCache cache;
  private final boolean isCut;

  /** Null while the cache is empty, so an operator that nobody reads holds next to nothing. */
  private @Nullable PartitionedState sorted;

  /** The step's partition is its input's first columns. */
  public CachedPartitions(Rel.Partitioned step, int timeColumn, boolean mayCut) {
    isCut = !needsWholePartitions(step, mayCut);
    this.step = step;
    keys =
        new KeyTable(
            step.input().types().subList(0, step.partition().size()), RankCut.NUMBER_COUNT, 0);
    cache = new KeyCache(keys, timeColumn);
  }

  @Override
  public void apply(List<InputPart> input, Stores stores, @Nullable Consumer<Batch> changes) {
    if (input.isEmpty()) {
      return;
    }
    Batch given = input.getFirst().rows();
    if (changes == null && !isCut) {
      clear();
      stores.add(0, given);
      return;
    }
    // A row that came and went costs a sorted set far more than finding that out.
    Batch rows = Batches.net(List.of(given));
    PartitionedState partitions = sorted == null ? PartitionedState.of(step) : sorted;
    sorted = partitions;
    cache.begin(stores);
    int[] ids = keys.findOrAdd(rows);
    int[] misses = cache.misses();
    cache.forMisses(stores).get(0, keys.keys(misses), misses.length, partitions::load);
    int[] touched = Ids.where(ids, cache::use);
    if (partitions instanceof RankState rank && isCut) {
      RankCut cut = new RankCut(rank, keys, stores);
      cut.open(misses);
      cut.apply(rows, ids, touched, changes);
    } else {
      stores.add(0, rows);
      partitions.add(rows);
      partitions.reportExcessTo(bytes -> Meter.current().checkPartitionGrowth(bytes));
      partitions.flush(requireNonNull(changes));
    }
    if (cache.isOverfull()) {
      clear();
    }
  }

  /** A top-N only moves rows between its two parts, so their sum is its input. */
  @Override
  public void warm(List<InputPart> stored, Stores stores) {
    Batch input = Batches.net(stored.stream().map(InputPart::rows).toList());
    apply(List.of(new InputPart(0, input)), stores, _ -> {});
  }

  @Override
  public void snapshot(Stores stores, Arc arc, Consumer<Batch> rows) {
    snapshotInSteps(stores, arc).finish(rows);
  }

  public Steps snapshotInSteps(Stores stores, Arc arc) {
    return new PartitionScan(step, stores.saved(0).cursor(arc));
  }

  /** The results that these stored rows would have, if their partitions had no others. */
  public void resultsOf(Batch stored, Consumer<Batch> rows) {
    PartitionedState partitions = PartitionedState.of(step);
    partitions.load(stored);
    partitions.snapshot().finish(rows);
  }

  /** Whether a read or a change of such a step needs all rows of its partition. */
  public static boolean needsWholePartitions(Rel.Partitioned step, boolean mayCut) {
    return !(mayCut && RankCut.suits(step));
  }

  @Override
  public void age() {
    if (sorted != null) {
      evict(cache.age());
    }
  }

  @Override
  public void expire(long time) {
    evict(id -> cache.hasExpired(id, time));
  }

  private void evict(IntPredicate leaves) {
    PartitionedState partitions = sorted;
    if (partitions == null) {
      return;
    }
    int[] leaving = Ids.where(Ids.range(0, keys.size()), leaves);
    IntArrayList evicted = new IntArrayList();
    for (int owner : partitions.partitions().find(keys.keys(leaving), leaving.length)) {
      if (owner != RowStore.NONE) {
        partitions.sorted().list(owner, EVICTED_ROWS_MAX - (long) evicted.size(), evicted);
      }
    }
    if (leaving.length == keys.size() || evicted.size() == EVICTED_ROWS_MAX) {
      clear();
    } else if (leaving.length > 0) {
      partitions.load(
          partitions.sorted().read(evicted.toArray(), step.input().types().size()).negate());
      cache.evict(leaves);
    }
  }

  @Override
  public void shrink() {
    if (cache.isWorthEmptying()) {
      clear();
    }
  }

  @Override
  public void evictPast() {
    cache.olderPast().ifPresent(this::evict);
  }

  @Override
  public void regrow() {
    cache.regrow();
  }

  @Override
  public long bytes() {
    return keys.bytes() + (sorted == null ? 0 : sorted.bytes());
  }

  private void clear() {
    cache.clear();
    sorted = null;
  }
}
