package dev.dunlin.log;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * All of a record but its payload. docs/internals/formats.md has the layout.
 *
 * @param stamp that of the {@link Ballot} in which it was made
 * @param previousStamp the stamp of the record that it follows
 * @param index the record's place in its shard's log, from 1
 * @param committed the index that was committed when the owner made this record, or 0 in an opening
 *     record
 * @param length of the payload
 * @param checksum of the payload. The owner computes it once, and every copy keeps it
 */
record Header(
    Kind kind,
    int shard,
    long stamp,
    long previousStamp,
    long index,
    long epoch,
    long committed,
    int length,
    int checksum) {
  static final int BYTES = 64;
  static final int FORMAT_VERSION = 1;

  private static final int MAGIC = 0x44554E4C; // "DUNL"
  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

  long term() {
    return Ballot.ofStamp(stamp).term();
  }

  /** The header as it is stored at {@code place}. */
  byte[] encode(Place place) {
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    out.putInt(magicAt(place)).putShort((short) FORMAT_VERSION).putShort(kind.code);
    out.putInt(shard).putInt(length).putLong(stamp).putLong(previousStamp);
    out.putLong(index).putLong(epoch).putLong(committed).putInt(checksum);
    return out.putInt(checksumAt(place, out.array(), 0)).array();
  }

  /** The header in {@code bytes} at {@code from}, or null if none was written for that place. */
  static @Nullable Header decode(byte[] bytes, int from, Place place) {
    ByteBuffer in = ByteBuffer.wrap(bytes, from, BYTES);
    if (in.getInt() != magicAt(place)
        || in.getInt(from + CHECKED_BYTES) != checksumAt(place, bytes, from)) {
      return null;
    }
    int version = in.getShort();
    if (version != FORMAT_VERSION) {
      throw new UnusableLogException(
          "the record in %s has format version %s, and this Dunlin reads only version %s"
              .formatted(place, version, FORMAT_VERSION));
    }
    Kind kind = Kind.of(in.getShort());
    int shard = in.getInt();
    int length = in.getInt();
    long stamp = in.getLong();
    long previousStamp = in.getLong();
    return new Header(
        kind,
        shard,
        stamp,
        previousStamp,
        in.getLong(),
        in.getLong(),
        in.getLong(),
        length,
        in.getInt());
  }

  /** Covers the place too, so that a header inside a payload, or in a moved block, fails. */
  static int checksumAt(Place place, byte[] bytes, int from) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(place.packed()).array());
    checksum.update(bytes, from, CHECKED_BYTES);
    return (int) checksum.getValue() ^ (int) place.salt();
  }

  /** The first four bytes of every header in a place's segment. */
  static int magicAt(Place place) {
    return MAGIC ^ (int) (place.salt() >>> Integer.SIZE);
  }

  static int checksumOf(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }

  static Header read(WireReader in) {
    return new Header(
        Kind.of(in.readByte()),
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readInt(),
        in.readInt());
  }

  WireWriter write(WireWriter out) {
    out.writeByte(kind.code).writeInt(shard).writeLong(stamp).writeLong(previousStamp);
    return out.writeLong(index)
        .writeLong(epoch)
        .writeLong(committed)
        .writeInt(length)
        .writeInt(checksum);
  }
}
