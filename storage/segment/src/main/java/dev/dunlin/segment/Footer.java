package dev.dunlin.segment;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * The end of a run of several blocks, which says where its {@link Page pages} are.
 *
 * @param firsts each page's first position
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the arrays.
record Footer(int blockCount, long[] firsts, long[] offsets, long[] lengths) {
  static final Footer ONE_BLOCK = new Footer(1, new long[1], new long[1], new long[1]);

  static Footer read(WireReader in) {
    int blockCount = in.readInt();
    int pages = Math.ceilDiv(blockCount, Page.BLOCKS);
    return new Footer(blockCount, in.readPacked(pages), in.readPacked(pages), in.readPacked(pages));
  }

  void write(WireWriter out) {
    out.writeInt(blockCount).writePacked(firsts).writePacked(offsets).writePacked(lengths);
  }
}
