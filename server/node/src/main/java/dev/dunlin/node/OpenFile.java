package dev.dunlin.node;

import dev.dunlin.core.disk.Disk;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A file that any thread reads in parts. The system is told to read nothing ahead by itself. It
 * takes any read beside cached pages for a stream, and may then read megabytes for one block of a
 * lookup, which push out the blocks that the next lookups need. Readers say what they will want.
 */
final class OpenFile implements Disk.Reader {
  /** The JDK copies each call through a native buffer of its size, which it then keeps. */
  private static final int CALL_BYTES_MAX = 1 << 20;

  /** Whether the reads of one disk have lately waited for its device. Any thread may use it. */
  static final class Coldness {
    /** A read from the cache takes a few microseconds, and under a nanosecond for each byte. */
    private static final long SLOW_NANOS = 60_000;

    /** One wait for the device takes about as long as so many hints for cached bytes. */
    private static final int COLD_READS = 256;

    /** Only a hint, so threads may lose each other's changes. */
    private int readsLeft;

    private void noteRead(long nanos, int length) {
      if (nanos > SLOW_NANOS + length) {
        readsLeft = COLD_READS;
      } else if (readsLeft > 0) {
        readsLeft--;
      }
    }
  }

  private final Path path;
  private final FileChannel channel;
  private final Linux.Hints hints;
  private final Coldness coldness;
  private final Consumer<FileChannel> closer;

  OpenFile(Path path, Coldness coldness, Consumer<FileChannel> closer) throws IOException {
    this.path = path;
    this.coldness = coldness;
    this.closer = closer;
    FileInputStream file = new FileInputStream(path.toFile());
    channel = file.getChannel();
    hints = Linux.Hints.of(file.getFD());
    hints.readNothingAhead();
  }

  static byte[] read(FileChannel channel, Object name, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    int at = 0;
    while (at < length) {
      ByteBuffer part = ByteBuffer.wrap(bytes, at, Math.min(CALL_BYTES_MAX, length - at));
      int count = channel.read(part, offset + at);
      if (count < 0) {
        throw new IOException(name + " ends at " + (offset + at) + ", before its known size");
      }
      at += count;
    }
    return bytes;
  }

  FileChannel channel() {
    return channel;
  }

  @Override
  public byte[] read(long offset, int length) {
    try {
      long startNanos = System.nanoTime();
      byte[] bytes = read(channel, path, offset, length);
      coldness.noteRead(System.nanoTime() - startNanos, length);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean isCold() {
    return coldness.readsLeft > 0;
  }

  @Override
  public void prefetch(long offset, int length) {
    hints.willRead(offset, length);
  }

  @Override
  public void close() {
    closer.accept(channel);
  }
}
