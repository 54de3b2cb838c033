package dev.dunlin.store;

/** Remembers, by a bit for each hash, which keys were used in this period or in the last. */
final class Recency {
  private static final int BITS_PER_KEY = 4;

  private long[] present = new long[1];
  private long[] last = new long[1];

  /** Says how many of the keys were used in the last period, and not yet in this one. */
  int mark(long[] hashes) {
    int newCount = 0;
    for (long hash : hashes) {
      int word = wordOf(hash, present);
      newCount += (int) ((~present[word] & last[wordOf(hash, last)]) >>> hash) & 1;
      present[word] |= 1L << hash;
    }
    return newCount;
  }

  boolean has(long hash) {
    return ((present[wordOf(hash, present)] | last[wordOf(hash, last)]) >>> hash & 1) != 0;
  }

  void startPeriod(long keyCount) {
    last = present;
    present = new long[Integer.highestOneBit((int) (keyCount * BITS_PER_KEY / Long.SIZE) + 1) * 2];
  }

  long bytes() {
    return (long) Long.BYTES * (present.length + last.length);
  }

  private static int wordOf(long hash, long[] words) {
    return (int) (hash >>> 6) & (words.length - 1);
  }
}
