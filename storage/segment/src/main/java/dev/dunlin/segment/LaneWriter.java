package dev.dunlin.segment;

import dev.dunlin.core.WireWriter;

/** Chooses the form of each {@link Lane} of a block, and writes it. */
final class LaneWriter {
  /** So many numbers are looked at to choose a form. */
  private static final int SAMPLE = 16;

  /** In a shorter lane, patches would save less than their own headers. */
  private static final int PATCHED_ROWS_MIN = 3 * SAMPLE;

  /** How many of the sample may be left out at either end. */
  private static final int[] TRIMS = {0, 1, 3};

  private static final int PATCHES_HEADER_BITS = 80;
  private static final int ROW_BITS = 8;

  /** {@link Repeats} take a bit for each row, and must save as much again for their time. */
  private static final int REPEAT_COST_BITS = 2;

  /** A narrower column is not worth comparing with others. */
  private static final long COPIED_VALUE_MIN = 256;

  /** One row in this many may differ from the original. */
  private static final int COPY_ROWS_FOR_EACH_PATCH = 4;

  private final long[] sample = new long[SAMPLE];
  private final long[] inliers;
  private final long[] patchRows;
  private final long[] patchValues;

  LaneWriter(int rowsMax) {
    inliers = new long[rowsMax];
    patchRows = new long[rowsMax + 1];
    patchValues = new long[rowsMax + 1];
  }

  /**
   * Writes the {@code count} numbers from {@code at} on.
   *
   * @param plainBits the width at which the lane's block before had no outliers worth a patch, or 0
   * @return the same for the next block
   */
  int write(long[] cells, int at, int count, int flags, int plainBits, WireWriter out) {
    if (count < PATCHED_ROWS_MIN) {
      out.writeByte(flags).writePacked(cells, at, count);
      return 0;
    }
    long least = cells[at];
    long most = least;
    for (int row = at; row < at + count; row++) {
      least = Math.min(least, cells[row]);
      most = Math.max(most, cells[row]);
    }
    int bits = bitsOf(most - least);
    if (bits == 0) {
      // Equal numbers take no bits, so one is written like any count of them.
      out.writeByte(flags).writePacked(cells, at, 1);
      return 0;
    }

    int patchCount = bits == plainBits ? 0 : findOutliers(cells, at, count, least, most);
    if (patchCount > 0) {
      out.writeByte(flags | Lane.PATCHED).writePacked(inliers, 0, count);
      writePatches(patchCount, out);
      return 0;
    }
    if (paysToSkipRepeats(cells, at, count, most - least)) {
      Repeats.write(cells, at, count, inliers, out.writeByte(flags | Lane.REPEATED));
    } else {
      out.writeByte(flags).writePacked(cells, at, count, least, most);
    }
    return bits;
  }

  private static boolean paysToSkipRepeats(long[] cells, int at, int count, long range) {
    if (bitsOf(range) <= REPEAT_COST_BITS) {
      return false;
    }
    int repeatCount = count - Repeats.valueCount(cells, at, count);
    if (repeatCount * bitsOf(range) <= REPEAT_COST_BITS * count) {
      return false;
    }
    // Numbers with a common step, such as the starts of windows, are packed in fewer bits.
    long gap = Long.MAX_VALUE;
    for (int row = at + 1; row < at + count; row++) {
      gap = Math.min(gap, (Math.abs(cells[row] - cells[row - 1]) - 1) & Long.MAX_VALUE);
    }
    return repeatCount * bitsOf(Long.divideUnsigned(range, gap + 1)) > REPEAT_COST_BITS * count;
  }

  /**
   * Writes a column as a copy of another, if it is nearly that, and says whether it has.
   *
   * @param marksAt where its marks are among the cells, or -1 if it has none
   */
  boolean writeAsCopy(
      long[] cells, int at, int marksAt, int count, int original, int originalAt, WireWriter out) {
    int patchCount = 0;
    boolean isWide = false;
    for (int row = 0; row < count; row++) {
      long value = cells[at + row];
      boolean isMarked = marksAt >= 0 && cells[marksAt + row] != 0;
      isWide |= Math.abs(value) >= COPIED_VALUE_MIN;
      if (!isMarked && value != cells[originalAt + row]) {
        patchRows[patchCount] = row;
        patchValues[patchCount++] = value;
        if (patchCount > 1 + row / COPY_ROWS_FOR_EACH_PATCH) {
          return false;
        }
      } else if (row == SAMPLE && !isWide) {
        return false;
      }
    }
    if (!isWide || patchCount > count / COPY_ROWS_FOR_EACH_PATCH) {
      return false;
    }
    out.writeByte(
            Lane.COPIED | (marksAt < 0 ? 0 : Lane.MARKED) | (patchCount == 0 ? 0 : Lane.PATCHED))
        .writeInt(original);
    if (patchCount > 0) {
      writePatches(patchCount, out);
    }
    return true;
  }

  private void writePatches(int count, WireWriter out) {
    out.writeInt(count).writePacked(patchRows, 0, count).writePacked(patchValues, 0, count);
  }

  /** Parts the numbers into inliers and patches, and counts the patches. 0 if that does not pay. */
  private int findOutliers(long[] cells, int at, int count, long least, long most) {
    int fullBits = bitsOf(most - least);
    if (fullBits >= Long.SIZE - 1) {
      return 0;
    }
    takeSample(cells, at, count);
    int bestCost = 2 * SAMPLE * fullBits;
    int bits = fullBits;
    long low = least;
    for (int below : TRIMS) {
      for (int above : TRIMS) {
        long from = sample[below];
        long range = sample[SAMPLE - 1 - above] - from;
        int narrowBits = bitsOf(range + range / 4);
        int cost = 2 * SAMPLE * narrowBits + (2 * (below + above) + 1) * (ROW_BITS + fullBits);
        if (cost < bestCost) {
          bestCost = cost;
          bits = narrowBits;
          long slack = (1L << bits) - 1 - range;
          low = from - Math.min(from - least, Math.max(slack / 2, slack - (most - from - range)));
        }
      }
    }
    if (bits == fullBits) {
      return 0;
    }
    int patchCount = 0;
    for (int row = 0; row < count; row++) {
      long excess = (cells[at + row] - low) >>> bits;
      patchRows[patchCount] = row;
      patchCount += (int) ((excess | -excess) >>> (Long.SIZE - 1));
    }
    if (patchCount * (ROW_BITS + fullBits) + PATCHES_HEADER_BITS >= count * (fullBits - bits)) {
      return 0;
    }
    System.arraycopy(cells, at, inliers, 0, count);
    for (int patch = 0; patch < patchCount; patch++) {
      patchValues[patch] = inliers[(int) patchRows[patch]];
      inliers[(int) patchRows[patch]] = sample[SAMPLE / 2];
    }
    return patchCount;
  }

  /** Sorts evenly spaced numbers, with no branch that depends on them. */
  private void takeSample(long[] cells, int at, int count) {
    int stride = count / SAMPLE;
    for (int taken = 0; taken < SAMPLE; taken++) {
      long value = cells[at + taken * stride];
      for (int place = 0; place < taken; place++) {
        long other = sample[place];
        sample[place] = Math.min(other, value);
        value = Math.max(other, value);
      }
      sample[taken] = value;
    }
  }

  private static int bitsOf(long range) {
    return Long.SIZE - Long.numberOfLeadingZeros(range);
  }
}
