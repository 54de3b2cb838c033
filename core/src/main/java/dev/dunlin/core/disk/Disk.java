package dev.dunlin.core.disk;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A node's files. The log never waits for a write: it asks for a sync, and hears when that is done.
 * One thread makes all calls, and callbacks run on it.
 */
public interface Disk {
  /** An open file, which any thread may read, also after the file has been deleted. */
  interface Reader {
    /** Reads synced bytes. Throws {@link java.io.UncheckedIOException} if the disk cannot. */
    byte[] read(long offset, int length);

    /** Whether reads have lately waited for the device, so that a {@link #prefetch} would pay. */
    default boolean isCold() {
      return false;
    }

    /** Says that these bytes will soon be read, so that several reads can wait side by side. */
    default void prefetch(long offset, int length) {}

    /** To be called on the disk's thread, after the last read. */
    void close();
  }

  /** Opens a file that was there at start-up, or has been synced since. */
  Reader open(String file);

  /** The names of all files, sorted. */
  List<String> list();

  long size(String file);

  /** Reads bytes that were there at start-up, or have been synced since. For recovery. */
  byte[] read(String file, long offset, int length);

  /** Adds bytes to a file, creating it if need be. Nobody changes {@code bytes} afterwards. */
  void append(String file, byte[] bytes);

  /** The same for many arrays, end to end. A real disk need not join them on the heap. */
  default void appendAll(String file, List<byte[]> parts) {
    ByteBuffer joined =
        ByteBuffer.allocate(Math.toIntExact(parts.stream().mapToLong(part -> part.length).sum()));
    parts.forEach(joined::put);
    append(file, joined.array());
  }

  void truncate(String file, long size);

  void delete(String file);

  /**
   * Deletes a file, and makes a new, empty one over its blocks. Appends then overwrite those, so a
   * sync has no size and no allocation to record. The old bytes past the new ones stay until the
   * file is truncated, and the next process finds them as part of it.
   */
  void recycle(String file, String newFile);

  /** Runs {@code done} once every change asked for so far would survive a power cut. In order. */
  void sync(Runnable done);
}
