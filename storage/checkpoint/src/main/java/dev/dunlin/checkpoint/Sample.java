package dev.dunlin.checkpoint;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Estimates how long a compaction's outcome would be, by folding a small share of the rows. They
 * are picked by hash, so rows that would fold together are picked together.
 */
final class Sample {
  private static final int FOLD_ROWS_MIN = 256;

  private final Sieve sieve;
  private final long oneIn;
  private final Map<Long, Picked> stores = new TreeMap<>();
  private long unfoldableBytes;

  Sample(Sieve sieve, long oneIn) {
    this.sieve = sieve;
    this.oneIn = oneIn;
  }

  /** Takes a chunk of a live store. */
  void add(Chunk chunk) {
    if (chunk.sumCount() == Section.NO_FOLD) {
      unfoldableBytes += chunk.encodedRows().array().length;
    } else {
      stores.computeIfAbsent(chunk.store(), _ -> new Picked(chunk.sumCount())).add(chunk);
    }
  }

  long keptBytes() {
    return unfoldableBytes + stores.values().stream().mapToLong(Picked::keptBytes).sum();
  }

  /** The rows picked from one store, and how much they were picked from. */
  private final class Picked {
    private final int sumCount;
    private final List<Batch> batches = new ArrayList<>();
    private long foldedRows;
    private long newRows;
    private long seenRows;
    private long seenBytes;

    Picked(int sumCount) {
      this.sumCount = sumCount;
    }

    void add(Chunk chunk) {
      Batch all = chunk.rows();
      seenRows += all.size();
      seenBytes += chunk.encodedRows().array().length;
      // Mixed again, since a shard's keys all hash to one range.
      Batch rows =
          Hashing.within(
              all,
              all.columns().subList(0, all.width() - sumCount),
              hash -> ((Hashing.combine(hash, 1) >>> 32) * oneIn) >>> 32 == 0);
      if (!rows.isEmpty()) {
        batches.add(sieve.keep(chunk.store(), rows));
        newRows += rows.size();
      }
      if (newRows > Math.max(FOLD_ROWS_MIN, foldedRows)) {
        fold();
      }
    }

    long keptBytes() {
      if (batches.isEmpty()) {
        return 0;
      }
      fold();
      return (long) ((double) seenBytes / (double) seenRows * (double) (foldedRows * oneIn));
    }

    private void fold() {
      Batch folded = Folding.fold(Batch.concat(batches), sumCount);
      batches.clear();
      batches.add(folded);
      foldedRows = folded.size();
      newRows = 0;
    }
  }
}
