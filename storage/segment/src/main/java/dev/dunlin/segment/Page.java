package dev.dunlin.segment;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * The index and the Bloom filter of some neighbouring blocks of a run. It is written after them.
 *
 * @param firsts each block's first position
 * @param offsets where each block starts in the run, and where the last ends
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the arrays.
record Page(long[] firsts, long[] offsets, long[] filter) {
  /** In every page but a run's last. It is part of the stored format. */
  static final int BLOCKS = 16;

  private static final int OVERHEAD_BYTES = 80;

  static Page read(WireReader in) {
    int count = in.readInt();
    long[] firsts = in.readPacked(count);
    long[] offsets = in.readPacked(count + 1);
    LongBuffer words = in.readBuffer().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    long[] filter = new long[words.remaining()];
    words.get(filter);
    return new Page(firsts, offsets, filter.length == 0 ? BloomFilter.FULL : filter);
  }

  void write(WireWriter out) {
    ByteBuffer words = ByteBuffer.allocate(filter.length * Long.BYTES);
    words.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(filter);
    out.writeInt(firsts.length).writePacked(firsts).writePacked(offsets).writeBytes(words.array());
  }

  long heapBytes() {
    return OVERHEAD_BYTES + (long) Long.BYTES * (firsts.length + offsets.length + filter.length);
  }
}
