package dev.dunlin.segment;

import dev.dunlin.core.Hashing;

/**
 * A blocked Bloom filter at 16 bits an entry, which is wrong about once in 700. An entry, or
 * <em>probe</em>, is a well-mixed hash, and has two bits in each of four neighbouring words.
 */
final class BloomFilter {
  private static final int LINE_WORDS = 4;
  private static final int LINE_ENTRIES = 16;
  private static final int BIT_CHOICE_BITS = 6;
  private static final int LINE_CHOICE_BITS = Long.SIZE - 2 * LINE_WORDS * BIT_CHOICE_BITS;

  /** A filter that rules nothing out. */
  static final long[] FULL = {-1, -1, -1, -1};

  private BloomFilter() {}

  /** A shard's keys share the top bits of their hashes, and a page's much of the low half. */
  static long probeOfKey(long keyHash) {
    return Hashing.combine(keyHash, 0);
  }

  static long probeOfRow(long keyHash, long position) {
    return Hashing.combine(keyHash, position + 1);
  }

  static long[] of(long[] probes, int count) {
    long[] words = empty(count);
    for (int i = 0; i < count; i++) {
      int line = lineOf(probes[i], words.length);
      for (int word = 0; word < LINE_WORDS; word++) {
        words[line + word] |= bitsOf(probes[i], word);
      }
    }
    return words;
  }

  static long[] empty(long entryCount) {
    return new long[Math.toIntExact(bytesFor(entryCount) / Long.BYTES)];
  }

  static long bytesFor(long entryCount) {
    return Math.ceilDiv(entryCount, LINE_ENTRIES) * LINE_WORDS * Long.BYTES;
  }

  /** Says whether the probe was surely new. It writes nothing otherwise. */
  static boolean add(long[] words, long probe) {
    if (mayHave(words, probe) == 1) {
      return false;
    }
    int line = lineOf(probe, words.length);
    for (int word = 0; word < LINE_WORDS; word++) {
      words[line + word] |= bitsOf(probe, word);
    }
    return true;
  }

  /** 1 or 0. No branch depends on the filter's bits, so the cache misses of many calls overlap. */
  static int mayHave(long[] words, long probe) {
    int line = lineOf(probe, words.length);
    long missing = 0;
    for (int word = 0; word < LINE_WORDS; word++) {
      missing |= bitsOf(probe, word) & ~words[line + word];
    }
    return (int) (~(missing | -missing) >>> (Long.SIZE - 1));
  }

  /** Where a probe's words start in a filter of this length. */
  private static int lineOf(long probe, int wordCount) {
    long choice = probe >>> (Long.SIZE - LINE_CHOICE_BITS);
    return (int) ((choice * (wordCount / LINE_WORDS)) >>> LINE_CHOICE_BITS) * LINE_WORDS;
  }

  private static long bitsOf(long probe, int word) {
    long choices = probe >>> (2 * BIT_CHOICE_BITS * word);
    return 1L << choices | 1L << (choices >>> BIT_CHOICE_BITS);
  }
}
