package dev.dunlin.store;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import java.util.Arrays;

/** A set of weighted rows for each row of another store, its <em>owner</em>. */
public interface OwnedRows {
  /** Adds each change to its owner's set. Returns +1 if its row came, -1 if it went, or else 0. */
  long[] add(int[] ownerIds, Batch changes);

  /** Appends the ids of one set's rows, or of the first so many. */
  void list(int owner, long countMax, IntArrayList ids);

  /** The first cells of these rows, with their weights. */
  Batch read(int[] ids, int cellCount);

  long size();

  long bytes();

  /** Leaves out the owners whose sets are too large to go to disk. */
  default int[] smallOnes(int[] ownerIds, Tier tier) {
    long rowsMax = tier.keyRowsMax(size(), bytes());
    IntArrayList ids = new IntArrayList();
    return Arrays.stream(ownerIds)
        .filter(owner -> {
          ids.elementsCount = 0;
          list(owner, rowsMax + 1, ids);
          return ids.size() <= rowsMax;
        })
        .toArray();
  }
}
