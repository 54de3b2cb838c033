package dev.dunlin.checkpoint;

import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.zip.CRC32C;

/**
 * Names one version of the delta of the epochs {@code (after, through]}. Its contents are its
 * chunks and then their {@link ChunkIndex}. A copy has the same label, but a delta that another
 * owner made for the same epochs may not.
 *
 * @param maker the shard whose rows it has. After a split that is more than its holder needs
 * @param history the one in which it was made: see {@link dev.dunlin.overlay.Histories}
 * @param isBase whether it is a compaction. Those start at 0, and end at a cut that was safe
 * @param checksum of all the contents
 */
record Label(
    ShardId maker,
    int history,
    long after,
    long through,
    boolean isBase,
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
        in.readLong(),
        in.readLong(),
        in.readBoolean(),
        in.readLong(),
        in.readInt(),
        in.readInt(),
        in.readInt());
  }

  void write(WireWriter out) {
    out.writeInt(maker.number())
        .writeInt(history)
        .writeLong(after)
        .writeLong(through)
        .writeBoolean(isBase)
        .writeLong(length);
    out.writeInt(checksum).writeInt(indexLength).writeInt(indexChecksum);
  }
}
