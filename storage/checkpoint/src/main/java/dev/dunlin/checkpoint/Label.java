package dev.dunlin.checkpoint;

import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.zip.CRC32C;

/**
 * Names the bytes of one delta: a segment's runs, and then its directory. A copy has the same
 * label, but a delta that another owner made for the same span may not.
 *
 * @param maker the shard whose rows it has. After a split that is more than its holder needs
 * @param history the one in which it was made: see {@link dev.dunlin.overlay.Histories}
 * @param checksum of all the contents
 * @param indexLength that of the directory, or of the index in {@link Format4}
 * @param indexChecksum 0, except in {@link Format4}. A directory carries its own
 */
record Label(
    ShardId maker,
    int history,
    Span span,
    long length,
    int checksum,
    int indexLength,
    int indexChecksum) {
  static int checksumOf(byte[] bytes, int from, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, from, length);
    return (int) checksum.getValue();
  }

  static int checksumOf(byte[] bytes) {
    return checksumOf(bytes, 0, bytes.length);
  }

  static Label read(WireReader in) {
    return new Label(
        new ShardId(in.readInt()),
        in.readInt(),
        Span.read(in),
        in.readLong(),
        in.readInt(),
        in.readInt(),
        in.readInt());
  }

  void write(WireWriter out) {
    span.write(out.writeInt(maker.number()).writeInt(history));
    out.writeLong(length);
    out.writeInt(checksum).writeInt(indexLength).writeInt(indexChecksum);
  }
}
