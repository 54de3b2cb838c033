package dev.dunlin.segment;

import java.util.Arrays;

/**
 * A buffer for merges. Thousands of short runs lie end to end, and each would cost a call to the
 * system.
 */
final class ReadAhead implements ByteSource {
  static final int RUN_BYTES_MAX = 8 << 10;
  private static final int BYTES = 4 * RUN_BYTES_MAX;

  private final Segment segment;
  private byte[] bytes = {};
  private long start;

  ReadAhead(Segment segment) {
    this.segment = segment;
  }

  @Override
  public byte[] read(long offset, int length) {
    if (offset < start || offset + length > start + bytes.length) {
      start = Math.max(0, offset + length - RUN_BYTES_MAX);
      bytes = segment.bytes().read(start, (int) Math.min(BYTES, segment.length() - start));
    }
    int from = (int) (offset - start);
    return Arrays.copyOfRange(bytes, from, from + length);
  }

  @Override
  public void reportDamage() {
    segment.bytes().reportDamage();
  }

  @Override
  public String toString() {
    return segment.bytes().toString();
  }
}
