package dev.dunlin.store;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of keys' hashes, at two bytes a key, that is wrong about once in a thousand. A key
 * has its bits in one cache line. The lines are in the order of the keys' points, so a filter takes
 * memory only as a run is written, and gives it back as the run is merged away.
 */
final class KeyFilter {
  private static final int LINE_WORDS = 8;
  private static final int LINE_KEYS = 32;
  private static final int CHUNK_LINES = 512;

  /** Whether it has one byte a key, and is wrong once in thirty. */
  final boolean isHalved;

  private final long keyCount;
  private final long lineCount;
  private final long[] @Nullable [] chunks;
  private int droppedChunks;
  private long bytes;

  KeyFilter(long keyCount, boolean isHalved) {
    this.isHalved = isHalved;
    this.keyCount = keyCount;
    lineCount = (keyCount / LINE_KEYS / 2 + 1) * (isHalved ? 1 : 2);
    chunks = new long[Math.toIntExact(Math.ceilDiv(lineCount, CHUNK_LINES))][];
  }

  void add(long hash) {
    int line = lineOf(hash);
    long[] chunk = chunkOf(line);
    long bits = bitsOf(hash);
    for (int word = 0; word < LINE_WORDS; word++) {
      chunk[line % CHUNK_LINES * LINE_WORDS + word] |= 1L << (bits >>> (6 * word));
    }
  }

  /** Has no branch that depends on memory, so the cache misses of many calls overlap. */
  int mayHave(long hash) {
    int line = lineOf(hash);
    long[] chunk = chunks[line / CHUNK_LINES];
    if (chunk == null) {
      return 0;
    }
    long bits = bitsOf(hash);
    long all = 1;
    for (int word = 0; word < LINE_WORDS; word++) {
      all &= chunk[line % CHUNK_LINES * LINE_WORDS + word] >>> (bits >>> (6 * word));
    }
    return (int) all;
  }

  /** The same keys in half of the memory. Each two neighbouring lines become one. */
  KeyFilter halved() {
    KeyFilter half = new KeyFilter(keyCount, true);
    for (int line = 0; line < lineCount; line++) {
      long[] from = chunks[line / CHUNK_LINES];
      for (int word = 0; from != null && word < LINE_WORDS; word++) {
        half.chunkOf(line / 2)[line / 2 % CHUNK_LINES * LINE_WORDS + word] |=
            from[line % CHUNK_LINES * LINE_WORDS + word];
      }
    }
    return half;
  }

  /** May forget the keys before a point. */
  void dropBefore(long point) {
    for (; droppedChunks < ((point * lineCount) >>> Integer.SIZE) / CHUNK_LINES; droppedChunks++) {
      long[] chunk = chunks[droppedChunks];
      bytes -= chunk == null ? 0 : (long) Long.BYTES * chunk.length;
      chunks[droppedChunks] = null;
    }
  }

  long bytes() {
    return bytes;
  }

  private long[] chunkOf(int line) {
    long[] chunk = chunks[line / CHUNK_LINES];
    if (chunk == null) {
      long linesLeft = lineCount - line / CHUNK_LINES * (long) CHUNK_LINES;
      chunk = new long[(int) Math.min(CHUNK_LINES, linesLeft) * LINE_WORDS];
      chunks[line / CHUNK_LINES] = chunk;
      bytes += (long) Long.BYTES * chunk.length;
    }
    return chunk;
  }

  private int lineOf(long hash) {
    return (int) (((hash & (Arc.TURN - 1)) * lineCount) >>> Integer.SIZE);
  }

  /** The keys of a line share their hashes' top bits, and much of their points. */
  private static long bitsOf(long hash) {
    return Hashing.combine(hash, 0);
  }
}
