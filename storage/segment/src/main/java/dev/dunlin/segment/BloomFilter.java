package dev.dunlin.segment;

import dev.dunlin.core.Hashing;
import java.util.Arrays;

/**
 * A blocked Bloom filter at two bytes an entry, which is wrong about once in a thousand. An entry,
 * or <em>probe</em>, is a well-mixed hash, and has all its bits in one cache line.
 */
final class BloomFilter {
  private static final int LINE_WORDS = 8;
  private static final int LINE_ENTRIES = 32;
  private static final int BIT_CHOICE_BITS = 6;
  private static final int LINE_CHOICE_BITS = Long.SIZE - LINE_WORDS * BIT_CHOICE_BITS;

  private BloomFilter() {}

  /** A shard's keys share the top bits of their hashes, and a page's much of the low half. */
  static long probeOfKey(long keyHash) {
    return Hashing.combine(keyHash, 0);
  }

  static long probeOfRow(long keyHash, long position) {
    return Hashing.combine(keyHash, position + 1);
  }

  /** A filter that rules nothing out. */
  static long[] full() {
    long[] words = new long[LINE_WORDS];
    Arrays.fill(words, -1);
    return words;
  }

  static long[] of(long[] probes, int count) {
    long[] words = new long[Math.ceilDiv(count, LINE_ENTRIES) * LINE_WORDS];
    for (int i = 0; i < count; i++) {
      int line = lineOf(words, probes[i]);
      for (int word = 0; word < LINE_WORDS; word++) {
        words[line + word] |= 1L << (probes[i] >>> (BIT_CHOICE_BITS * word));
      }
    }
    return words;
  }

  /** 1 or 0. No branch depends on the filter's bits, so the cache misses of many calls overlap. */
  static int mayHave(long[] words, long probe) {
    int line = lineOf(words, probe);
    long all = 1;
    for (int word = 0; word < LINE_WORDS; word++) {
      all &= words[line + word] >>> (probe >>> (BIT_CHOICE_BITS * word));
    }
    return (int) all;
  }

  private static int lineOf(long[] words, long probe) {
    long choice = probe >>> (Long.SIZE - LINE_CHOICE_BITS);
    return (int) ((choice * (words.length / LINE_WORDS)) >>> LINE_CHOICE_BITS) * LINE_WORDS;
  }
}
