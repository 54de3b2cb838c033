package dev.dunlin.node;

import dev.dunlin.core.disk.Disk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one folder. One thread makes all changes, in order, and answers all the requests for
 * a sync that gathered meanwhile with one fdatasync of each changed file.
 *
 * <p>A failed write or sync stops the node. It cannot be tried again: the system may have dropped
 * the dirty pages, and would then report success.
 */
final class FileDisk implements Disk, AutoCloseable {
  /** Writes pass through a buffer that stays in the processor's cache. */
  private static final int WRITE_BUFFER_BYTES = 256 << 10;

  /**
   * The nanoseconds in the time of change of a file whose bytes have all been synced. Any later
   * write ends the mark, since the system then sets the time anew. A lost mark costs only reads.
   */
  private static final int SYNCED_NANOS = 314_159_265;

  private sealed interface Change {}

  private record Append(String file, long offset, List<byte[]> parts) implements Change {}

  private record Truncate(String file, long size) implements Change {}

  private record Delete(String file) implements Change {}

  private record Rename(String file, String newFile) implements Change {}

  private record Sync(Runnable done) implements Change {}

  private record Stop() implements Change {}

  private final Path folder;
  private final Executor caller;
  private final BatchQueue<Change> changes = new BatchQueue<>();
  private final Guard guard;
  private final Thread writer;
  private final ExecutorService closer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("disk-closer").factory());

  private final OpenFile.Coldness coldness = new OpenFile.Coldness();

  // The caller's. Sizes count the changes that are still queued.
  private final NavigableMap<String, Long> sizes = new TreeMap<>();
  private final Set<FileChannel> readers = new HashSet<>();
  private @Nullable String readFile;
  private @Nullable FileChannel readChannel;

  // The writer's.
  private final Map<String, FileChannel> open = new HashMap<>();
  private final Set<String> unsynced = new HashSet<>();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES);
  private boolean namesChanged;

  /** Callbacks run on {@code caller}. */
  FileDisk(Path folder, Executor caller, Guard guard) throws IOException {
    this.folder = folder;
    this.caller = caller;
    this.guard = guard;
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        sizes.put(file.getFileName().toString(), Files.size(file));
        // A killed process may have left bytes in the page cache alone, and they will be read.
        DurableFiles.sync(file);
        // After a failed sync, Linux keeps pages that the disk lacks, and counts them as clean.
        if (!isMarkedSynced(file)) {
          Linux.evict(file);
        }
      }
    }
    DurableFiles.sync(folder);
    writer =
        Thread.ofPlatform()
            .daemon()
            .name("disk-" + folder.getFileName())
            .start(() -> guard.run(this::write));
  }

  @Override
  public List<String> list() {
    return List.copyOf(sizes.keySet());
  }

  @Override
  public long size(String file) {
    return sizes.getOrDefault(file, 0L);
  }

  @Override
  public byte[] read(String file, long offset, int length) {
    try {
      FileChannel channel = readChannel;
      if (channel == null || !file.equals(readFile)) {
        closeReader();
        channel = FileChannel.open(folder.resolve(file), StandardOpenOption.READ);
        readChannel = channel;
        readFile = file;
      }
      return OpenFile.read(channel, file, offset, length);
    } catch (IOException e) {
      throw failure("read", e);
    }
  }

  @Override
  public Reader open(String file) {
    try {
      OpenFile reader =
          new OpenFile(
              folder.resolve(file),
              coldness,
              channel -> {
                readers.remove(channel);
                closer.execute(() -> guard.run(() -> closeDeleted(channel)));
              });
      readers.add(reader.channel());
      return reader;
    } catch (IOException e) {
      throw failure("read", e);
    }
  }

  @Override
  public void append(String file, byte[] bytes) {
    appendAll(file, List.of(bytes));
  }

  @Override
  public void appendAll(String file, List<byte[]> parts) {
    long offset = size(file);
    long end = offset;
    for (byte[] part : parts) {
      end += part.length;
    }
    sizes.put(file, end);
    Append append = new Append(file, offset, List.copyOf(parts));
    // A sync usually follows at once. Only a large write is worth starting before that.
    if (end - offset < WRITE_BUFFER_BYTES) {
      changes.addLazily(append);
    } else {
      changes.add(append);
    }
  }

  @Override
  public void truncate(String file, long size) {
    sizes.put(file, Math.min(size, size(file)));
    changes.add(new Truncate(file, size));
  }

  @Override
  public void delete(String file) {
    sizes.remove(file);
    closeReader();
    changes.add(new Delete(file));
  }

  @Override
  public void recycle(String file, String newFile) {
    sizes.remove(file);
    sizes.put(newFile, 0L);
    closeReader();
    changes.add(new Rename(file, newFile));
  }

  @Override
  public void sync(Runnable done) {
    changes.add(new Sync(done));
  }

  /** Call once the caller's thread has ended. No file changes after this returns. */
  @Override
  public void close() throws IOException {
    changes.add(new Stop());
    try {
      writer.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while closing " + folder);
    }
    closer.close();
    closeReader();
    readers.addAll(open.values());
    for (FileChannel channel : readers) {
      channel.close();
    }
  }

  private void closeReader() {
    try {
      if (readChannel != null) {
        readChannel.close();
        readChannel = null;
      }
    } catch (IOException e) {
      throw failure("read", e);
    }
  }

  private void write() {
    List<Change> batch = new ArrayList<>();
    List<Runnable> waiting = new ArrayList<>();
    try {
      while (true) {
        changes.takeAll(batch);
        for (Change change : batch) {
          switch (change) {
            case Append append -> write(append);
            case Truncate truncate -> changing(truncate.file()).truncate(truncate.size());
            case Delete delete -> remove(delete.file());
            case Rename rename -> rename(rename.file(), rename.newFile());
            case Sync sync -> waiting.add(sync.done());
            case Stop _ -> {
              return;
            }
          }
        }
        batch.clear();
        if (!waiting.isEmpty()) {
          syncChanged();
          SyncDelay.await();
          waiting.forEach(caller::execute);
          waiting.clear();
        }
      }
    } catch (IOException | InterruptedException e) {
      throw failure("write to", e);
    }
  }

  private void write(Append append) throws IOException {
    FileChannel channel = changing(append.file());
    long offset = append.offset();
    for (byte[] part : append.parts()) {
      for (int at = 0; at < part.length; ) {
        int count = Math.min(buffer.remaining(), part.length - at);
        buffer.put(part, at, count);
        at += count;
        if (!buffer.hasRemaining()) {
          offset = drainBuffer(channel, offset);
        }
      }
    }
    var _ = drainBuffer(channel, offset);
  }

  /** Returns the offset after its bytes. */
  private long drainBuffer(FileChannel channel, long offset) throws IOException {
    long end = offset;
    buffer.flip();
    while (buffer.hasRemaining()) {
      end += channel.write(buffer, end);
    }
    buffer.clear();
    return end;
  }

  private FileChannel changing(String file) throws IOException {
    FileChannel channel = open.get(file);
    if (channel == null) {
      Path path = folder.resolve(file);
      namesChanged |= !Files.exists(path);
      channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      open.put(file, channel);
    }
    unsynced.add(file);
    return channel;
  }

  private void remove(String file) throws IOException {
    Path path = folder.resolve(file);
    unsynced.remove(file);
    if (!Files.exists(path)) {
      return;
    }
    // The last close frees a file's pages and blocks, which no sync should have to wait for.
    FileChannel channel = open.containsKey(file) ? open.remove(file) : FileChannel.open(path);
    Files.delete(path);
    namesChanged = true;
    closer.execute(() -> guard.run(() -> closeDeleted(channel)));
  }

  private void rename(String file, String newFile) throws IOException {
    unsynced.remove(file);
    if (open.containsKey(file)) {
      open.remove(file).close();
    }
    Files.move(folder.resolve(file), folder.resolve(newFile), StandardCopyOption.ATOMIC_MOVE);
    namesChanged = true;
  }

  private void closeDeleted(FileChannel channel) {
    try {
      channel.close();
    } catch (IOException e) {
      throw failure("delete from", e);
    }
  }

  /** Also closes the files that have not changed since the last sync. */
  private void syncChanged() throws IOException {
    Iterator<Map.Entry<String, FileChannel>> files = open.entrySet().iterator();
    while (files.hasNext()) {
      Map.Entry<String, FileChannel> file = files.next();
      if (unsynced.remove(file.getKey())) {
        file.getValue().force(false);
      } else {
        file.getValue().close();
        markSynced(folder.resolve(file.getKey()));
        files.remove();
      }
    }
    if (namesChanged) {
      DurableFiles.sync(folder);
      namesChanged = false;
    }
  }

  private static void markSynced(Path file) {
    try {
      Instant changed = Files.getLastModifiedTime(file).toInstant();
      Files.setLastModifiedTime(
          file, FileTime.from(changed.with(ChronoField.NANO_OF_SECOND, SYNCED_NANOS)));
    } catch (IOException _) {
      // Only a file's owner may set its time. Without the mark, a start reads it from the disk.
    }
  }

  private static boolean isMarkedSynced(Path file) throws IOException {
    return Files.getLastModifiedTime(file).toInstant().get(ChronoField.NANO_OF_SECOND)
        == SYNCED_NANOS;
  }

  private NodeException failure(String verb, Exception cause) {
    return new NodeException(
        "cannot %s %s (%s): free or repair the disk, and start the node again"
            .formatted(verb, folder, cause),
        cause);
  }
}
