package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import java.util.List;

/**
 * Boyer and Moore's vote, over the keys of the rows that come. The lead keeps growing only while
 * one key gains more rows than all the others bring together.
 */
final class Majority {
  private final List<Integer> key;
  private long candidate;
  private long lead;

  Majority(List<Integer> key) {
    this.key = key;
  }

  void add(Batch rows) {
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
  }

  long lead() {
    return lead;
  }
}
