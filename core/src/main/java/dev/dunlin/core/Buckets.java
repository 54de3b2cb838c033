package dev.dunlin.core;

import java.util.Arrays;

/** Row numbers sorted into buckets, in their first order within each. */
public final class Buckets {
  private final int[] rows;
  private final int[] starts;

  /** Row {@code r} goes to bucket {@code bucketOfRow[r]}, which is below {@code count}. */
  public Buckets(int[] bucketOfRow, int count) {
    this(bucketOfRow, bucketOfRow.length, count);
  }

  /** The same for only the first so many rows. */
  Buckets(int[] bucketOfRow, int rowCount, int count) {
    starts = new int[count + 1];
    for (int row = 0; row < rowCount; row++) {
      starts[bucketOfRow[row] + 1]++;
    }
    for (int bucket = 0; bucket < count; bucket++) {
      starts[bucket + 1] += starts[bucket];
    }
    rows = new int[rowCount];
    int[] next = Arrays.copyOf(starts, count);
    for (int row = 0; row < rows.length; row++) {
      rows[next[bucketOfRow[row]]++] = row;
    }
  }

  int count() {
    return starts.length - 1;
  }

  /** All rows, bucket by bucket. */
  int[] order() {
    return rows;
  }

  /** How many rows are in the buckets before one. */
  public int start(int bucket) {
    return starts[bucket];
  }

  /** The rows of a batch that are in the buckets from one up to another. */
  public Batch take(Batch batch, int fromBucket, int toBucket) {
    return batch.gather(rows, starts[fromBucket], starts[toBucket]);
  }

  public int size(int bucket) {
    return starts[bucket + 1] - starts[bucket];
  }

  public int[] rows(int bucket) {
    return Arrays.copyOfRange(rows, starts[bucket], starts[bucket + 1]);
  }

  /** The rows of a batch that are in one bucket. */
  public Batch take(Batch batch, int bucket) {
    return size(bucket) == rows.length
        ? batch
        : batch.gather(rows, starts[bucket], starts[bucket + 1]);
  }
}
