package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * The form of rows that are kept for some seconds. The collector copies what lives that long
 * several times, and one small array costs it far less than two objects for each column.
 */
final class Packed {
  /** The array's header, and the record that holds it. */
  private static final int OVERHEAD_BYTES = 64;

  private Packed() {}

  static long bytes(byte[] rows) {
    return OVERHEAD_BYTES + (long) rows.length;
  }

  static byte[] pack(Batch rows) {
    WireWriter out = new WireWriter((rows.width() + 1) * (16 + 3 * rows.size()));
    BatchCodec.write(rows, out);
    return out.toBytes();
  }

  static Batch unpack(byte[] rows) {
    return BatchCodec.read(new WireReader(rows));
  }
}
