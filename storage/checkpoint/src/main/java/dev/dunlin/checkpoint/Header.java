package dev.dunlin.checkpoint;

import dev.dunlin.core.ShardId;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * What a file says of each delta in it.
 *
 * @param settled how many bytes of the file had been synced when this was written. No crash can
 *     have torn those
 */
record Header(long cluster, ShardId shard, Label label, long settled) {
  static final int BYTES = 72;

  private static final int MAGIC = 0x44554E4B;
  private static final short VERSION = 1;
  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

  /** Empty if the bytes are torn or damaged. */
  static Optional<Header> decode(byte[] bytes, String file) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    if (in.getInt() != MAGIC
        || in.getInt(CHECKED_BYTES) != Label.checksumOf(bytes, 0, CHECKED_BYTES)) {
      return Optional.empty();
    }
    short version = in.getShort();
    if (version != VERSION) {
      throw new IllegalStateException(
          "the checkpoint file %s has format version %d, and this release reads only %d"
              .formatted(file, version, VERSION));
    }
    int historyAndBase = Short.toUnsignedInt(in.getShort());
    long cluster = in.getLong();
    ShardId shard = new ShardId(in.getInt());
    Label label =
        new Label(
            new ShardId(in.getInt()),
            historyAndBase >>> 1,
            in.getLong(),
            in.getLong(),
            (historyAndBase & 1) != 0,
            in.getLong(),
            in.getInt(),
            in.getInt(),
            in.getInt());
    return Optional.of(new Header(cluster, shard, label, in.getLong()));
  }

  byte[] encode() {
    byte[] bytes = new byte[BYTES];
    ByteBuffer out = ByteBuffer.wrap(bytes);
    out.putInt(MAGIC)
        .putShort(VERSION)
        .putShort((short) ((label.history() << 1) | (label.isBase() ? 1 : 0)));
    out.putLong(cluster).putInt(shard.number()).putInt(label.maker().number());
    out.putLong(label.after()).putLong(label.through()).putLong(label.length());
    out.putInt(label.checksum()).putInt(label.indexLength()).putInt(label.indexChecksum());
    out.putLong(settled).putInt(Label.checksumOf(bytes, 0, CHECKED_BYTES));
    return bytes;
  }
}
