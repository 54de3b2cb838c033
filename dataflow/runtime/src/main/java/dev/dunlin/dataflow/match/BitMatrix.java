package dev.dunlin.dataflow.match;

import java.util.Arrays;

/**
 * Turns a word of 64 bits for each row into a list of rows for each bit. Transposing squares of 64
 * rows takes a few steps for a row, however many bits it has, and has no branch to mispredict.
 */
final class BitMatrix {
  private BitMatrix() {}

  static long[] withRoomFor(int rowCount) {
    return new long[roundedUp(rowCount)];
  }

  /** Transposes each square of the first so many words, and says where the last one ends. */
  static int transpose(long[] words, int count) {
    int end = roundedUp(count);
    Arrays.fill(words, count, end, 0);
    long mask = 0xFFFF_FFFFL;
    for (int half = Long.SIZE / 2; half > 0; half /= 2, mask ^= mask << half) {
      for (int pair = 0; pair < end / 2; pair++) {
        int low = pair + (pair & -half);
        long swapped = ((words[low] >>> half) ^ words[low + half]) & mask;
        words[low] ^= swapped << half;
        words[low + half] ^= swapped;
      }
    }
    return end;
  }

  /** The items whose words had a bit before they were transposed. */
  static int[] select(long[] transposed, int end, int bit, int[] items) {
    int count = 0;
    for (int square = 0; square < end; square += Long.SIZE) {
      count += Long.bitCount(transposed[square + bit]);
    }
    int[] selected = new int[count];
    for (int square = 0, at = 0; at < count; square += Long.SIZE) {
      for (long bits = transposed[square + bit]; bits != 0; bits &= bits - 1) {
        selected[at++] = items[square + Long.numberOfTrailingZeros(bits)];
      }
    }
    return selected;
  }

  private static int roundedUp(int count) {
    return Math.ceilDiv(count, Long.SIZE) * Long.SIZE;
  }
}
