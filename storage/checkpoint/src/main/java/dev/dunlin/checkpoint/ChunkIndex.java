package dev.dunlin.checkpoint;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Disk;
import java.util.ArrayList;
import java.util.List;

/** The list of a delta's chunks, which lets a read skip the stores that it has no use for. */
final class ChunkIndex {
  /** One chunk. {@code offset} is its place in the delta's contents. */
  record Entry(long store, int sumCount, long offset, int length, int checksum) {}

  private ChunkIndex() {}

  static void append(Chunk chunk, WireWriter index) {
    byte[] rows = chunk.encodedRows().array();
    index.writeLong(chunk.store()).writeInt(chunk.sumCount());
    index.writeInt(rows.length).writeInt(Label.checksumOf(rows));
  }

  static List<Entry> read(Disk disk, Delta delta) throws Delta.DamagedException {
    Label label = delta.label();
    byte[] bytes = delta.read(disk, label.length() - label.indexLength(), label.indexLength());
    if (Label.checksumOf(bytes) != label.indexChecksum()) {
      throw new Delta.DamagedException(delta);
    }
    List<Entry> entries = new ArrayList<>();
    WireReader in = new WireReader(bytes);
    for (long offset = 0; in.remaining() > 0; offset += entries.getLast().length()) {
      entries.add(new Entry(in.readLong(), in.readInt(), offset, in.readInt(), in.readInt()));
    }
    return entries;
  }
}
