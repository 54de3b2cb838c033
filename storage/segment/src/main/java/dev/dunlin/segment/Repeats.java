package dev.dunlin.segment;

import dev.dunlin.core.PackedLongs;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * Run-length encoded numbers: one bit for each row, which is set if it differs from the row before,
 * and then the numbers of those rows. A key's rows are neighbours, so this suits keys and whatever
 * follows from them.
 */
final class Repeats {
  private final long[] changes;
  private final PackedLongs values;

  Repeats(WireReader in, int rowCount) {
    changes = in.readPacked(Math.ceilDiv(rowCount, Long.SIZE));
    values = in.viewPacked(placeOf(rowCount - 1) + 1);
  }

  /** How many of some numbers would be written. */
  static int valueCount(long[] cells, int at, int count) {
    long valueCount = 1;
    for (int row = at + 1; row < at + count; row++) {
      valueCount += differs(cells[row], cells[row - 1]);
    }
    return (int) valueCount;
  }

  /** {@code spare} has room for all the numbers. */
  static void write(long[] cells, int at, int count, long[] spare, WireWriter out) {
    long[] changes = new long[Math.ceilDiv(count, Long.SIZE)];
    changes[0] = 1;
    spare[0] = cells[at];
    int valueCount = 1;
    for (int row = 1; row < count; row++) {
      long bit = differs(cells[at + row], cells[at + row - 1]);
      changes[row / Long.SIZE] |= bit << row;
      spare[valueCount] = cells[at + row];
      valueCount += (int) bit;
    }
    out.writePacked(changes).writePacked(spare, 0, valueCount);
  }

  long get(int row) {
    return values.get(placeOf(row));
  }

  void copyTo(int from, int to, long[] into, int at) {
    if (from == to) {
      return;
    }
    int first = placeOf(from);
    int last = placeOf(to - 1);
    values.copyTo(first, last + 1, into, at);

    // From the end, so that no value is written over before its last use.
    for (int row = to - 1, place = at + last - first; row >= from; row--) {
      into[at + row - from] = into[place];
      place -= (int) (changes[row / Long.SIZE] >>> row) & 1;
    }
  }

  private int placeOf(int row) {
    int count = Long.bitCount(changes[row / Long.SIZE] << (Long.SIZE - 1 - row % Long.SIZE));
    for (int word = 0; word < row / Long.SIZE; word++) {
      count += Long.bitCount(changes[word]);
    }
    return count - 1;
  }

  /** 1 or 0, with no branch. */
  private static long differs(long one, long other) {
    long difference = one ^ other;
    return (difference | -difference) >>> (Long.SIZE - 1);
  }
}
