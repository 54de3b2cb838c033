package dev.dunlin.operators;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.store.SortedRows;
import dev.dunlin.store.Tier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sorted partitions, each of which is either in memory or on disk. A state is the sum of its input,
 * so a cold partition is just its input rows, and loading them brings it back.
 */
final class TieredPartitions implements PartitionedState {
  private final Supplier<Sorted> empty;
  private final Sorted hot;
  private final List<Integer> partition;
  private final int width;
  private final Tier tier;
  private final List<Batch> added = new ArrayList<>(0);

  TieredPartitions(Supplier<Sorted> empty, List<Integer> partition, int width) {
    this.empty = empty;
    this.partition = partition;
    this.width = width;
    hot = empty.get();
    tier = new Tier(partition, new InMemory());
  }

  @Override
  public void add(Batch changes) {
    added.add(changes);
  }

  @Override
  public void flush(Consumer<Batch> out) {
    // A load ends the epoch, so all partitions must be back before the first change.
    added.forEach(this::thaw);
    added.forEach(hot::add);
    added.clear();
    hot.flush(out);
  }

  @Override
  public void load(Batch changes) {
    thaw(changes);
    hot.load(changes);
  }

  @Override
  public void snapshot(Arc arc, Consumer<Batch> out) {
    hot.snapshot(arc, out);
    tier.scan(
        arc,
        cold -> {
          Sorted some = empty.get();
          some.load(cold);
          some.snapshot(Arc.WHOLE, out);
        });
  }

  @Override
  public long bytes() {
    return hot.bytes() + tier.bytes();
  }

  @Override
  public void tiers(Consumer<Tier> out) {
    out.accept(tier);
  }

  private void thaw(Batch changes) {
    if (tier.isActive()) {
      Batch cold = tier.takeMissing(hot.partitions(), changes.columns(partition), changes.size());
      if (cold != null) {
        hot.load(cold);
      }
    }
  }

  private final class InMemory implements Tier.Hot {
    @Override
    public long keyCount() {
      return hot.partitions().size();
    }

    @Override
    public long bytes() {
      return hot.bytes();
    }

    @Override
    public Batch evict(Arc arc) {
      SortedRows sorted = hot.sorted();
      IntArrayList ids = new IntArrayList();
      for (int owner : sorted.smallOnes(tier.unused(hot.partitions(), arc), tier)) {
        sorted.list(owner, Integer.MAX_VALUE, ids);
      }
      Batch evicted = sorted.read(ids.toArray(), width);
      hot.load(evicted.negate());
      return evicted;
    }
  }
}
