package dev.dunlin.store;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import dev.dunlin.core.Batch;
import dev.dunlin.segment.Positions;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The cold rows of keys that have too many to bring back into memory. They are read a part at a
 * time, and stay on disk. The tier must take no rows until the last part has been read.
 */
public final class Crowds {
  private final Tier tier;
  private final Function<Batch, RowMultimap> indexer;
  private final LongHashSet known = new LongHashSet();

  /** Where the rows of each key that is still to be read begin. */
  private final LongArrayList starts = new LongArrayList();

  private long cursor;
  private long end;

  Crowds(Tier tier, Function<Batch, RowMultimap> indexer) {
    this.tier = tier;
    this.indexer = indexer;
  }

  /** The next part, or null after the last. */
  public @Nullable RowMultimap next() {
    while (cursor < end || !starts.isEmpty()) {
      if (cursor == end) {
        cursor = starts.removeLast();
        end = cursor + Positions.KEY_SPAN;
      }
      long from = cursor;
      cursor = Math.min(end, tier.store().reach(from));
      Batch rows = tier.store().read(from, cursor);
      if (rows != null) {
        return indexer.apply(rows);
      }
    }
    return null;
  }

  /** Takes a key on, if its rows are more than one step would read. */
  boolean admits(long hash) {
    long start = Positions.first(hash);
    boolean isCrowded = tier.store().reach(start) < start + Positions.KEY_SPAN;
    if (isCrowded && known.add(start)) {
      starts.add(start);
    }
    return isCrowded;
  }
}
