package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import java.util.List;

/**
 * Boyer and Moore's vote, over the keys of the rows that come. The lead keeps growing only while
 * one key gains more rows than all the others bring together. It knows no time, so a key that
 * drifts there is found like one that jumps.
 */
final class Majority {
  /** A key that has cooled soon makes way for the next. */
  private static final long LEAD_MAX = 65_536;

  private long candidate;
  private long lead;

  void add(Batch rows, List<Integer> key) {
    long[] hashes = Hashing.hash(rows.columns(key), rows.size());
    long[] weights = rows.weights();

    for (int row = 0; row < hashes.length; row++) {
      if (hashes[row] == candidate) {
        lead += Long.signum(weights[row]);
      } else if (weights[row] > 0 && --lead < 0) {
        candidate = hashes[row];
        lead = 1;
      }
    }
    lead = Math.clamp(lead, 0, LEAD_MAX);
  }

  boolean isLeading(Batch rows, List<Integer> key, int row) {
    return Hashing.hash(rows.slice(row, row + 1).columns(key), 1)[0] == candidate;
  }

  /** Counts rows against whichever key leads. */
  void oppose(long rowCount) {
    lead = Math.max(0, lead - rowCount);
  }

  long lead() {
    return lead;
  }
}
