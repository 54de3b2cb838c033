package dev.dunlin.segment;

import dev.dunlin.core.PackedLongs;
import dev.dunlin.core.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * One number for each row of a {@link Block}: the weights, a column's marks, or its values or
 * dictionary codes. They are packed, {@link Repeats run-length encoded}, or a copy of an earlier
 * column's. A few <em>patches</em> may then replace some, so that outliers do not widen all the
 * others.
 */
final class Lane {
  // The flags in a lane's first byte, which are part of the stored format.
  static final int OBJECTS = 1;
  static final int MARKED = 2;
  static final int PATCHED = 4;
  static final int COPIED = 8;
  static final int REPEATED = 16;

  final boolean hasCodes;

  /** Present if some cell is NULL or an error. Such a cell's number is 0. */
  final @Nullable Lane marks;

  private final @Nullable PackedLongs packed;
  private final @Nullable Repeats repeats;
  private final @Nullable Lane original;
  private final @Nullable Patches patches;

  private record Patches(int count, PackedLongs rows, PackedLongs values) {
    /** The place of the first one at or after a row. */
    int from(int row) {
      int low = 0;
      for (int high = count; low < high; ) {
        int middle = (low + high) >>> 1;
        if (rows.get(middle) < row) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }

  /** {@code earlier} are the lanes of the block's columns, of which those before it are there. */
  Lane(WireReader in, int rowCount, Lane[] earlier) {
    int flags = in.readByte();
    hasCodes = (flags & OBJECTS) != 0;
    original = (flags & COPIED) == 0 ? null : earlier[in.readInt()];
    repeats = (flags & REPEATED) == 0 ? null : new Repeats(in, rowCount);
    packed = original == null && repeats == null ? in.viewPacked(rowCount) : null;
    int patchCount = (flags & PATCHED) == 0 ? 0 : in.readInt();
    patches =
        patchCount == 0
            ? null
            : new Patches(patchCount, in.viewPacked(patchCount), in.viewPacked(patchCount));
    marks = (flags & MARKED) == 0 ? null : new Lane(in, rowCount, earlier);
  }

  long get(int row) {
    if (patches != null) {
      int place = patches.from(row);
      if (place < patches.count() && patches.rows().get(place) == row) {
        return patches.values().get(place);
      }
    }
    if (packed != null) {
      return packed.get(row);
    }
    if (repeats != null) {
      return repeats.get(row);
    }
    return original == null || mark(row) != 0 ? 0 : original.get(row);
  }

  byte mark(int row) {
    return marks == null ? 0 : (byte) marks.get(row);
  }

  /** Decodes the rows from one up to another. Marked cells of a copy are left for the caller. */
  void copyTo(int from, int to, long[] into, int at) {
    if (packed != null) {
      packed.copyTo(from, to, into, at);
    } else if (repeats != null) {
      repeats.copyTo(from, to, into, at);
    } else if (original != null) {
      original.copyTo(from, to, into, at);
    }
    for (int place = patches == null ? 0 : patches.from(from);
        patches != null && place < patches.count();
        place++) {
      int row = (int) patches.rows().get(place);
      if (row >= to) {
        break;
      }
      into[at + row - from] = patches.values().get(place);
    }
  }

  boolean isCopy() {
    return original != null;
  }
}
