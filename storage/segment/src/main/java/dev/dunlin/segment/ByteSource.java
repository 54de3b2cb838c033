package dev.dunlin.segment;

import java.util.Arrays;

/** The bytes of a segment. Any thread may read them. */
public interface ByteSource {
  static ByteSource of(byte[] bytes) {
    return (offset, length) -> Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
  }

  /** Throws {@link java.io.UncheckedIOException} if the disk cannot give them. */
  byte[] read(long offset, int length);

  /** See {@link dev.dunlin.core.disk.Disk.Reader#isCold}. */
  default boolean isCold() {
    return false;
  }

  /** Says that these bytes will soon be read. */
  default void prefetch(long offset, int length) {}

  /** Some of the bytes are not what was written, so another copy is needed. */
  default void reportDamage() {}
}
