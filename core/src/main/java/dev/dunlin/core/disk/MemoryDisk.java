package dev.dunlin.core.disk;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import java.io.Reader;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory, for tests and the simulator. It knows which bytes are synced, and can lose,
 * tear and damage them as a real one does.
 */
public final class MemoryDisk implements Disk {
  private static final class File {
    byte[] bytes = new byte[256];
    int size;
    int syncedSize;
    int readableSize;

    /** The synced contents from before a truncation, until that is synced too. */
    byte @Nullable [] beforeCut;

    /** What a recycled file held. Later bytes lie over it. */
    byte[] stale = new byte[0];

    /** All that the next process would find. */
    byte[] contents(int length) {
      byte[] all = Arrays.copyOf(stale, Math.max(length, stale.length));
      System.arraycopy(bytes, 0, all, 0, length);
      return all;
    }

    byte[] read(long offset, int length) {
      check(
          offset + length <= readableSize,
          "read to %d, but only %d is synced",
          offset + length,
          readableSize);
      return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }

    void set(byte[] contents) {
      bytes = contents;
      size = contents.length;
      stale = new byte[0];
    }

    void settle(int settledSize) {
      syncedSize = settledSize;
      readableSize = Math.max(readableSize, settledSize);
      beforeCut = null;
    }
  }

  private final Executor syncs;
  private final Map<String, File> files = new TreeMap<>();

  /** A sync covers only the files that this process has changed. */
  private final Set<File> changed = new LinkedHashSet<>();

  private int process;

  /** A sync finishes when {@code syncs} runs its task. It must run them in order. */
  public MemoryDisk(Executor syncs) {
    this.syncs = syncs;
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public long size(String file) {
    return file(file).size;
  }

  /** With its stale bytes. */
  public long allocatedSize(String file) {
    return Math.max(size(file), file(file).stale.length);
  }

  /** How much of a file would survive a power cut for certain. */
  public long syncedSize(String file) {
    return file(file).syncedSize;
  }

  @Override
  public byte[] read(String file, long offset, int length) {
    return file(file).read(offset, length);
  }

  @Override
  public Reader open(String name) {
    File file = file(name);
    return new Reader() {
      private boolean isClosed;

      @Override
      public byte[] read(long offset, int length) {
        check(!isClosed, "a closed file was read");
        return file.read(offset, length);
      }

      @Override
      public void close() {
        isClosed = true;
      }
    };
  }

  @Override
  public void append(String name, byte[] bytes) {
    File file = files.computeIfAbsent(name, _ -> new File());
    int size = Math.addExact(file.size, bytes.length);
    if (size > file.bytes.length) {
      file.bytes = Arrays.copyOf(file.bytes, Math.max(size, file.bytes.length * 2));
    }
    System.arraycopy(bytes, 0, file.bytes, file.size, bytes.length);
    file.size = size;
    changed.add(file);
  }

  @Override
  public void truncate(String name, long size) {
    File file = file(name);
    if (size < Math.max(file.syncedSize, file.stale.length) && file.beforeCut == null) {
      file.beforeCut = file.contents(file.syncedSize);
    }
    file.stale = Arrays.copyOf(file.stale, (int) Math.min(file.stale.length, size));
    file.size = (int) Math.min(file.size, size);
    file.syncedSize = Math.min(file.syncedSize, file.size);
    file.readableSize = Math.min(file.readableSize, file.size);
    changed.add(file);
  }

  @Override
  public void delete(String file) {
    files.remove(file);
  }

  @Override
  public void recycle(String name, String newName) {
    File old = file(name);
    File file = new File();
    file.stale = old.contents(old.size);
    files.remove(name);
    files.put(newName, file);
  }

  @Override
  public void sync(Runnable done) {
    int asker = process;
    Map<File, Integer> sizes = new LinkedHashMap<>();
    changed.forEach(file -> sizes.put(file, file.size));
    changed.clear();
    syncs.execute(() -> {
      if (asker == process) {
        sizes.forEach((file, size) -> file.settle(Math.min(size, file.size)));
        done.run();
      }
    });
  }

  /** The process dies. What it wrote stays in the page cache, and its syncs never finish. */
  public void kill() {
    process++;
    changed.clear();
    for (File file : files.values()) {
      if (file.stale.length > file.size) {
        file.bytes = file.contents(file.size);
        file.size = file.bytes.length;
      }
      file.readableSize = file.size;
    }
  }

  /** The power fails. What was not synced is lost, kept, cut short, or left with a hole in it. */
  public void cutPower(RandomGenerator random) {
    for (String name : list()) {
      File file = file(name);
      if (file.beforeCut != null && random.nextBoolean()) {
        file.set(file.beforeCut);
      } else if (file.syncedSize == 0 && random.nextBoolean()) {
        files.remove(name);
      } else if (file.size > file.syncedSize) {
        tear(file, random);
      }
      file.set(file.contents(file.size));
      file.settle(file.size);
    }
    kill();
  }

  public void flipBit(String file, long offset, int bit) {
    byte[] bytes = file(file).bytes;
    bytes[(int) offset] = (byte) (bytes[(int) offset] ^ (1 << bit));
  }

  /** A backup of all files. */
  public Map<String, byte[]> backUp() {
    Map<String, byte[]> backup = new TreeMap<>();
    files.forEach((name, file) -> backup.put(name, file.contents(file.size)));
    return backup;
  }

  /** Ends the process, and puts a backup in place of all files. An empty one wipes the disk. */
  public void restore(Map<String, byte[]> backup) {
    files.clear();
    backup.forEach((name, bytes) -> {
      File file = new File();
      file.set(bytes.clone());
      file.settle(file.size);
      files.put(name, file);
    });
    kill();
  }

  private static void tear(File file, RandomGenerator random) {
    int somewhere = random.nextInt(file.syncedSize, file.size);
    switch (random.nextInt(4)) {
      case 0 -> file.size = file.syncedSize;
      case 1 -> file.size = somewhere;
      case 2 -> {
        int end = random.nextInt(somewhere, file.size) + 1;
        System.arraycopy(
            Arrays.copyOf(file.stale, end), somewhere, file.bytes, somewhere, end - somewhere);
      }
      default -> {}
    }
  }

  private File file(String name) {
    return requireNonNull(files.get(name), name);
  }
}
