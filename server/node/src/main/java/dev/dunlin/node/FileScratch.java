package dev.dunlin.node;

import dev.dunlin.core.disk.Scratch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Scratch files in a folder, which is emptied at the start. */
final class FileScratch implements Scratch, Closeable {
  /** The JDK copies through a buffer outside the heap, and keeps the largest that it has needed. */
  private static final int CALL_BYTES_MAX = 1 << 20;

  private final class OpenFile implements File {
    final Path path;
    final FileChannel channel;
    long size;

    OpenFile(Path path) throws IOException {
      this.path = path;
      channel =
          FileChannel.open(
              path,
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
    }

    @Override
    public boolean write(long offset, byte[] bytes, int from, int length) {
      if (offset + length > size && isFull.getAsBoolean()) {
        return false;
      }
      try {
        for (int done = 0; done < length; ) {
          done += channel.write(part(bytes, from + done, length - done), offset + done);
        }
      } catch (IOException e) {
        throw new ScratchFileError("cannot write %s (%s)".formatted(path, e));
      }
      size = Math.max(size, offset + length);
      return true;
    }

    @Override
    public void read(long offset, byte[] into, int from, int length) {
      try {
        for (int done = 0; done < length; ) {
          int count = channel.read(part(into, from + done, length - done), offset + done);
          if (count < 0) {
            throw new ScratchFileError(path + " has been cut short");
          }
          done += count;
        }
      } catch (IOException e) {
        throw new ScratchFileError("cannot read %s (%s)".formatted(path, e));
      }
    }

    @Override
    public void delete() {
      open.remove(this);
      try {
        channel.close();
        Files.deleteIfExists(path);
      } catch (IOException e) {
        throw new ScratchFileError("cannot delete %s (%s)".formatted(path, e));
      }
    }
  }

  private final Path folder;
  private final BooleanSupplier isFull;
  private final AtomicLong fileCount = new AtomicLong();
  private final Set<OpenFile> open = ConcurrentHashMap.newKeySet();

  /** While {@code isFull}, no file grows. */
  FileScratch(Path folder, BooleanSupplier isFull) throws IOException {
    this.folder = folder;
    this.isFull = isFull;
    try (Stream<Path> left = Files.list(folder)) {
      for (Path file : left.toList()) {
        Files.delete(file);
      }
    }
  }

  @Override
  public File create() {
    Path path = folder.resolve("%08d".formatted(fileCount.incrementAndGet()));
    try {
      OpenFile file = new OpenFile(path);
      open.add(file);
      return file;
    } catch (IOException e) {
      throw new ScratchFileError("cannot create %s (%s)".formatted(path, e));
    }
  }

  @Override
  public void close() {

    open.forEach(OpenFile::delete);
  }

  private static ByteBuffer part(byte[] bytes, int from, int length) {
    return ByteBuffer.wrap(bytes, from, Math.min(length, CALL_BYTES_MAX));
  }
}
