package dev.dunlin.store;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.segment.Positions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;

/**
 * Some thousand rows on disk, in the order of their {@link Positions positions}, as blocks of
 * packed columns. The bytes never change: a row that is taken out gets a mark in memory. The
 * checksums stay in memory too, so a write that was lost or misplaced fails them.
 */
final class Segment {
  final long last;

  private final Form form;
  private final Shelf.Extent extent;
  private final long[] firsts;
  private final int[] firstRows;
  private final int[] offsets;
  private final int[] checksums;
  private final BitSet gone = new BitSet(0);

  /** For each block, a time that none of its rows is before, in {@link #ageColumn}. */
  private long[] earliest = {};

  private int ageColumn = Form.NO_COLUMN;

  /** Writes the rows at {@code order[from]} up to {@code order[to - 1]}. */
  Segment(Shelf shelf, Form form, Batch rows, long[] positions, int[] order, int from, int to) {
    this.form = form;
    last = positions[order[to - 1]];
    int blockRows = blockRows(shelf.grain, rows);
    int count = Math.ceilDiv(to - from, blockRows);
    firsts = new long[count];
    firstRows = new int[count + 1];
    offsets = new int[count + 1];
    checksums = new int[count];
    WireWriter out = new WireWriter(count * shelf.grain.blockBytes() / 3);
    for (int block = 0; block < count; block++) {
      int start = from + block * blockRows;
      Batch some = rows.gather(order, start, Math.min(to, start + blockRows));
      BatchCodec.write(some, out);
      firsts[block] = positions[order[start]];
      firstRows[block + 1] = firstRows[block] + some.size();
      offsets[block + 1] = out.size();
      noteEarliest(block, some);
    }
    byte[] bytes = out.toBytes();
    Arrays.setAll(checksums, block -> checksum(bytes, offsets[block], block));
    extent = shelf.put(bytes);
  }

  /** How many rows like these make a block. Texts count half, since most of them repeat. */
  static int blockRows(Grain grain, Batch rows) {
    long bytes = (3 * rows.estimatedBytes() + RowBytes.onHeap(rows)) / 4;
    return Math.clamp((long) grain.blockBytes() * rows.size() / bytes, 1, 1024);
  }

  int blockCount() {
    return firsts.length;
  }

  long first(int block) {
    return firsts[block];
  }

  /** How many blocks start before a position. */
  int blocksBefore(long position) {
    int low = 0;
    int high = firsts.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (firsts[middle] < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean isGone(int block) {
    return gone.nextClearBit(firstRows[block]) >= firstRows[block + 1];
  }

  boolean mayHaveTimesThrough(int block, long time) {
    return ageColumn != form.ageColumn || earliest[block] <= time;
  }

  /** The bytes of some neighbouring blocks. Any thread may call. */
  byte[] read(int from, int to) {
    return extent.read(offsets[from], offsets[to] - offsets[from]);
  }

  /** All rows that a block was written with, from what a read that began at {@code from} gave. */
  Batch decode(byte[] bytes, int from, int block) {
    int at = offsets[block] - offsets[from];
    if (checksum(bytes, at, block) != checksums[block]) {
      throw new DamagedStateError("a block of cold state fails its checksum");
    }
    return form.widen(
        BatchCodec.read(new WireReader(bytes, at, offsets[block + 1] - offsets[block])));
  }

  /** Those of a block's rows that are wanted and not gone. With {@code takes}, they then are. */
  Batch pick(int block, Batch rows, IntPredicate wanted, boolean takes) {
    IntArrayList picked = new IntArrayList(takes ? 4 : rows.size());
    for (int row = 0; row < rows.size(); row++) {
      if (wanted.test(row) && !gone.get(firstRows[block] + row)) {
        picked.add(row);
        if (takes) {
          gone.set(firstRows[block] + row);
        }
      }
    }
    return picked.size() == rows.size() ? rows : rows.gather(picked.buffer, 0, picked.size());
  }

  /** Learns from a block's rows which times are left in it. */
  void noteEarliest(int block, Batch rows) {
    if (form.ageColumn == Form.NO_COLUMN) {
      return;
    }
    if (ageColumn != form.ageColumn) {
      ageColumn = form.ageColumn;
      earliest = new long[firsts.length];
      Arrays.fill(earliest, Long.MIN_VALUE);
    }
    earliest[block] = Long.MAX_VALUE;
    for (int row = 0; row < rows.size(); row++) {
      if (!gone.get(firstRows[block] + row)) {
        earliest[block] = Math.min(earliest[block], form.time(rows, row));
      }
    }
  }

  /** The memory that it holds, once its rows have marks. */
  long bytes() {
    return 256L + 20L * firsts.length + firstRows[firsts.length] / Byte.SIZE;
  }

  void free() {
    extent.free();
  }

  private int checksum(byte[] bytes, int at, int block) {
    CRC32C sum = new CRC32C();
    sum.update(bytes, at, offsets[block + 1] - offsets[block]);
    return (int) sum.getValue();
  }
}
