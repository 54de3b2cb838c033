package dev.dunlin.segment;

import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.WireWriter;

/** Writes some rows of a {@link RowBuffer} in the form that {@link Block} reads. */
final class BlockWriter {
  /** How far back it looks for a column of which another is a copy. */
  private static final int COPY_REACH = 8;

  private final LaneWriter lanes;
  private final long[] codes;
  private final long[] lengths;

  /** The buffer's codes that one column of the block has, in the order of the block's own. */
  private final int[] used;

  /** For each of the buffer's codes, one more than the block's own, or else 0. */
  private int[] ownCodes = {};

  private final int rowsMax;

  BlockWriter(int rowsMax) {
    this.rowsMax = rowsMax;
    lanes = new LaneWriter(rowsMax);
    codes = new long[rowsMax];
    lengths = new long[rowsMax];
    used = new int[rowsMax];
  }

  int rowsMax() {
    return rowsMax;
  }

  void write(RowBuffer rows, int from, int to, WireWriter out) {
    long[] cells = rows.cells();
    int count = to - from;
    out.writeInt(count).writeInt(rows.width());
    lanes.write(cells, rows.weightsAt() + from, count, 0, 0, out);
    int[] plainBits = rows.plainBits();
    // One bit for each earlier column that may be copied, the nearest lowest.
    int originals = 0;
    for (int column = 0; column < rows.width(); column++) {
      int at = rows.valuesAt(column) + from;
      int marksAt = rows.hasMarks(column, from, to) ? rows.marksAt(column) + from : -1;
      int flags = marksAt < 0 ? 0 : Lane.MARKED;
      int entryCount = 0;
      boolean isOriginal = false;
      if (rows.hasCodes(column)) {
        entryCount = recode(rows, at, count);
        plainBits[column] =
            lanes.write(codes, 0, count, flags | Lane.OBJECTS, plainBits[column], out);
      } else {
        isOriginal = true;
        for (int back = 1; back <= COPY_REACH && isOriginal; back++) {
          isOriginal =
              (originals >>> (back - 1) & 1) == 0
                  || !lanes.writeAsCopy(
                      cells,
                      at,
                      marksAt,
                      count,
                      column - back,
                      rows.valuesAt(column - back) + from,
                      out);
        }
        if (isOriginal) {
          plainBits[column] = lanes.write(cells, at, count, flags, plainBits[column], out);
        }
      }
      originals = originals << 1 | (isOriginal ? 1 : 0);
      if (marksAt >= 0) {
        lanes.write(cells, marksAt, count, 0, 0, out);
      }
      if (entryCount > 0) {
        writeEntries(rows.dictionary(), entryCount, out);
      }
    }
  }

  /** Numbers the distinct codes from 0, and counts them. */
  private int recode(RowBuffer rows, int at, int count) {
    if (ownCodes.length < rows.dictionary().size()) {
      ownCodes = new int[2 * rows.dictionary().size()];
    }
    long[] cells = rows.cells();
    int entryCount = 0;
    for (int row = 0; row < count; row++) {
      int code = (int) cells[at + row];
      if (ownCodes[code] == 0) {
        used[entryCount++] = code;
        ownCodes[code] = entryCount;
      }
      codes[row] = ownCodes[code] - 1L;
    }
    for (int entry = 0; entry < entryCount; entry++) {
      ownCodes[used[entry]] = 0;
    }
    return entryCount;
  }

  private void writeEntries(CellDictionary dictionary, int count, WireWriter out) {
    byte[] entries =
        WireWriter.encode(to -> {
          for (int entry = 0; entry < count; entry++) {
            int before = to.size();
            BatchCodec.writeCell(dictionary.cell(used[entry]), to);
            lengths[entry] = (long) to.size() - before;
          }
        });
    out.writeInt(count).writePacked(lengths, 0, count).writeBytes(entries);
  }
}
