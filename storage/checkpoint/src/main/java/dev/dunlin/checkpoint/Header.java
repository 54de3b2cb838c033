package dev.dunlin.checkpoint;

import dev.dunlin.core.ShardId;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * What a file says of each delta in it.
 *
 * @param settled in a pack, how many bytes had been synced when this was written. No crash can have
 *     torn those
 */
record Header(long cluster, ShardId shard, Label label, long settled) {
  static final int BYTES = 72;

  private static final int MAGIC = 0x44554E4B;
  private static final short FORMAT_4_VERSION = 1;
  private static final short VERSION = 2;
  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

  /** Empty if the bytes are torn or damaged. */
  static Optional<Header> decode(byte[] bytes, String file) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    if (in.getInt() != MAGIC
        || in.getInt(CHECKED_BYTES) != Label.checksumOf(bytes, 0, CHECKED_BYTES)) {
      return Optional.empty();
    }
    short version = in.getShort();
    if (version != VERSION && version != FORMAT_4_VERSION) {
      throw new IllegalStateException(
          "the checkpoint file %s has format version %d, and this release reads up to %d"
              .formatted(file, version, VERSION));
    }
    int historyAndMerged = Short.toUnsignedInt(in.getShort());
    long cluster = in.getLong();
    ShardId shard = new ShardId(in.getInt());
    ShardId maker = new ShardId(in.getInt());
    long after = in.getLong();
    long through = in.getLong();
    long length = in.getLong();
    int checksum = in.getInt();
    int indexLength = in.getInt();
    boolean isFormat4 = version == FORMAT_4_VERSION;
    int indexChecksum = isFormat4 ? in.getInt() : 0;
    long safeCut = isFormat4 ? through * (historyAndMerged & 1) : in.getLong();
    long settled = isFormat4 ? in.getLong() : in.getInt();
    Span span = new Span(after, through, safeCut, isFormat4);
    Label label =
        new Label(
            maker, historyAndMerged >>> 1, span, length, checksum, indexLength, indexChecksum);
    return Optional.of(new Header(cluster, shard, label, settled));
  }

  /** A copy of a delta of format 4 gets that format's header. */
  byte[] encode() {
    Span span = label.span();
    byte[] bytes = new byte[BYTES];
    ByteBuffer out = ByteBuffer.wrap(bytes);
    out.putInt(MAGIC).putShort(span.isFormat4() ? FORMAT_4_VERSION : VERSION);
    out.putShort((short) ((label.history() << 1) | (span.isMerged() ? 1 : 0)));
    out.putLong(cluster).putInt(shard.number()).putInt(label.maker().number());
    out.putLong(span.after()).putLong(span.through()).putLong(label.length());
    out.putInt(label.checksum()).putInt(label.indexLength());
    if (span.isFormat4()) {
      out.putInt(label.indexChecksum()).putLong(settled);
    } else {
      out.putLong(span.safeCut()).putInt(Math.toIntExact(settled));
    }
    out.putInt(Label.checksumOf(bytes, 0, CHECKED_BYTES));
    return bytes;
  }
}
