package dev.dunlin.segment;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The unit of all reads of a segment: some bytes, and then their CRC-32C. */
final class Checksummed {
  private static final byte[] NO_CHECKSUM = new byte[Integer.BYTES];

  private Checksummed() {}

  static byte[] encode(Consumer<WireWriter> body) {
    byte[] bytes =
        WireWriter.encode(out -> {
          body.accept(out);
          out.writeRaw(NO_CHECKSUM, 0, Integer.BYTES);
        });
    int length = bytes.length - Integer.BYTES;
    ByteBuffer.wrap(bytes).putInt(length, checksum(bytes, 0, length));
    return bytes;
  }

  static WireReader read(ByteSource source, long offset, int length) {
    return verify(source, fetch(source, offset, length), 0, length);
  }

  static byte[] fetch(ByteSource source, long offset, int length) {
    try {
      return source.read(offset, length);
    } catch (UncheckedIOException e) {
      throw damaged(source, String.valueOf(e.getMessage()));
    }
  }

  /** Opens one unit among some fetched bytes. */
  static WireReader verify(ByteSource source, byte[] bytes, int from, int length) {
    int bodyLength = length - Integer.BYTES;
    if (ByteBuffer.wrap(bytes).getInt(from + bodyLength) != checksum(bytes, from, bodyLength)) {
      throw damaged(source, "a checksum is wrong");
    }
    return new WireReader(bytes, from, bodyLength);
  }

  private static DamagedSegmentError damaged(ByteSource source, String why) {
    source.reportDamage();
    return new DamagedSegmentError(source + " is damaged: " + why);
  }

  private static int checksum(byte[] bytes, int from, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, from, length);
    return (int) checksum.getValue();
  }
}
