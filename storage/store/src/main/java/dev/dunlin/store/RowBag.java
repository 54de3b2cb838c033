package dev.dunlin.store;

import static dev.dunlin.store.RowStore.NONE;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Distinct rows, each with the sum of its weights. A row goes when that sum is zero. Changes never
 * read the rows on disk, so a row may be in both places, and its weights add up.
 */
public final class RowBag {
  private static final int WEIGHT = 0;

  private final RowStore rows;
  private final RowIndex index;
  private final Tier tier;

  public RowBag(List<Type> types) {
    rows = new RowStore(types, 1);
    index = new RowIndex(rows, types.size());
    tier = new Tier(new Form(Form.firstColumns(types.size()), Form.Keys.SCANNED), new InMemory());
  }

  public Tier tier() {
    return tier;
  }

  /** What a change of weight does to the number of distinct rows: +1, -1 or 0. */
  static long presenceChange(long weightAfter, long change) {
    return (weightAfter != 0 ? 1L : 0L) - (weightAfter != change ? 1L : 0L);
  }

  public void add(Batch changes) {
    long[] hashes = Hashing.hash(changes.columns(), changes.size());
    Column[] columns = RowStore.array(changes.columns());
    long[] weights = changes.weights();
    for (int row = 0; row < weights.length; row++) {
      index.warmAhead(hashes, row);
      int id = index.find(columns, row, hashes[row]);
      if (id == NONE) {
        id = rows.add(columns, row);
        index.add(hashes[row], id);
      }
      long weight = rows.addNumber(id, WEIGHT, weights[row]);
      if (weight == 0) {
        index.remove(hashes[row], id);
        rows.remove(id);
      }
    }
  }

  /** Gives the rows that hash onto an arc. */
  public void scan(Arc arc, Consumer<Batch> out) {
    tier.scan(arc, out);
    index.scan(arc, ids -> out.accept(read(ids)));
  }

  /** The number of distinct rows in memory. */
  public long size() {
    return rows.size();
  }

  /** About how much memory the rows hold. */
  public long bytes() {
    return rows.bytes() + index.bytes() + tier.bytes();
  }

  private Batch read(int[] ids) {
    return new Batch(rows.columns(ids), rows.numbers(ids, WEIGHT));
  }

  private final class InMemory implements Tier.Hot {
    @Override
    public long keyCount() {
      return rows.size();
    }

    @Override
    public long bytes() {
      return rows.bytes() + index.bytes();
    }

    @Override
    public Batch evict(Arc arc) {
      int[] ids = index.idsOn(arc);
      Batch evicted = read(ids);
      Arrays.stream(ids).forEach(index::delete);
      return evicted;
    }
  }
}
