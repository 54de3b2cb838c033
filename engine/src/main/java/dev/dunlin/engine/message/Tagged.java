package dev.dunlin.engine.message;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/** Rows of an answer. They stay encoded, so that the hub passes them on without touching a row. */
public record Tagged(long tag, Bytes encodedRows) {
  public static Tagged of(long tag, Batch rows) {
    WireWriter out = new WireWriter();
    BatchCodec.write(rows, out);
    return new Tagged(tag, new Bytes(out.toBytes()));
  }

  public Batch rows() {
    return BatchCodec.read(new WireReader(encodedRows.array()));
  }

  public int sizeBytes() {
    return encodedRows.array().length;
  }

  /** About how much memory it takes together with its decoded rows. */
  public long heapBytes() {
    return BatchCodec.cellCount(new WireReader(encodedRows.array())) * Long.BYTES
        + 2L * sizeBytes();
  }

  void write(WireWriter out) {
    out.writeLong(tag).writeBytes(encodedRows.array());
  }

  static Tagged read(WireReader in) {
    return new Tagged(in.readLong(), new Bytes(in.readBytes()));
  }
}
