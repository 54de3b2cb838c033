package dev.dunlin.sim.world;

import dev.dunlin.core.disk.ForwardingDisk;
import dev.dunlin.core.disk.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One of a machine's folders. It warns a watcher before a file's synced bytes change. */
public final class Drive extends ForwardingDisk {
  /** Hands syncs to whichever process uses the drive now. */
  private static final class Mount implements Executor {
    Executor syncs = _ -> {};

    @Override
    public void execute(Runnable done) {
      syncs.execute(done);
    }
  }

  private final Mount mount;
  private final MemoryDisk disk;
  private final Gate gate = new Gate();

  /** Of each file that has been opened. Its readers keep theirs after it is deleted. */
  private final Map<String, NavigableSet<Long>> badOffsets = new HashMap<>();

  private final List<String> openFiles = new ArrayList<>();
  private long syncCount;
  private long readBytes;
  private long lagMicros;
  private long microsPerByte;
  private long unsyncedBytes;
  private boolean hadFlip;
  private int failedReads;
  private Runnable grown = () -> {};

  private Consumer<String> watcher = _ -> {};

  Drive() {
    Mount fresh = new Mount();
    MemoryDisk memory = new MemoryDisk(fresh);
    super(memory);
    mount = fresh;
    disk = memory;
  }

  public void beforeLoss(Consumer<String> ofFile) {
    watcher = ofFile;
  }

  /** While this is shut, no sync finishes. */
  public Gate gate() {
    return gate;
  }

  public void addLag(long micros) {
    lagMicros += micros;
  }

  /** Each sync takes this much longer for each byte that it covers. */
  public void setMicrosPerByte(long micros) {
    microsPerByte = micros;
  }

  @Override
  public void append(String file, byte[] bytes) {
    unsyncedBytes += bytes.length;
    disk.append(file, bytes);
    grown.run();
  }

  void afterGrowth(Runnable watcher) {
    grown = watcher;
  }

  @Override
  public void sync(Runnable done) {
    syncCount++;
    disk.sync(done);
  }

  public long syncCount() {
    return syncCount;
  }

  /** What its {@link Reader}s have given. */
  long readBytes() {
    return readBytes;
  }

  /** Those that are deleted, and would still take room on a real disk. */
  public List<String> deletedOpenFiles() {
    return openFiles.stream().filter(file -> !list().contains(file)).toList();
  }

  public long syncedSize(String file) {
    return disk.syncedSize(file);
  }

  public long totalBytes() {
    return list().stream().mapToLong(disk::allocatedSize).sum();
  }

  @Override
  public void truncate(String file, long size) {
    watcher.accept(file);
    disk.truncate(file, size);
  }

  @Override
  public void delete(String file) {
    if (list().contains(file)) {
      watcher.accept(file);
    }
    disk.delete(file);
    badOffsets.remove(file);
  }

  @Override
  public void recycle(String file, String newFile) {
    watcher.accept(file);
    disk.recycle(file, newFile);
    badOffsets.remove(file);
  }

  /** From now on, every {@link Reader} fails at this byte. */
  public void spoil(String file, long offset) {
    badOffsetsOf(file).add(offset);
  }

  @Override
  public Reader open(String file) {
    Reader reader = disk.open(file);
    openFiles.add(file);
    NavigableSet<Long> bad = badOffsetsOf(file);
    return new Reader() {
      @Override
      public byte[] read(long offset, int length) {
        if (!bad.isEmpty() && !bad.subSet(offset, offset + length).isEmpty()) {
          failedReads++;
          throw new UncheckedIOException(new IOException("Input/output error"));
        }
        readBytes += length;
        return reader.read(offset, length);
      }

      // Half of the files are, so that runs have reads both with and without a prefetch.
      @Override
      public boolean isCold() {
        return file.hashCode() % 2 == 0;
      }

      @Override
      public void prefetch(long offset, int length) {
        // It fails for bytes that the file does not have.
        var _ = reader.read(offset, length);
      }

      @Override
      public void close() {
        openFiles.remove(file);
        reader.close();
      }
    };
  }

  private NavigableSet<Long> badOffsetsOf(String file) {
    return badOffsets.computeIfAbsent(file, _ -> new TreeSet<>());
  }

  public void flipBit(String file, long offset, int bit) {
    watcher.accept(file);
    disk.flipBit(file, offset, bit);
    hadFlip = true;
  }

  /** How much longer than usual the sync takes that begins now. */
  long takeLagMicros() {
    long micros = lagMicros + microsPerByte * unsyncedBytes;
    unsyncedBytes = 0;
    return micros;
  }

  boolean hadFlip() {
    return hadFlip;
  }

  /** Says yes once for each read that has met a bad sector. */
  boolean takeFailedRead() {
    boolean hasOne = failedReads > 0;
    failedReads -= hasOne ? 1 : 0;
    return hasOne;
  }

  Map<String, byte[]> backUp() {
    return disk.backUp();
  }

  void restore(Map<String, byte[]> backup) {
    list().forEach(watcher);
    disk.restore(backup);
    badOffsets.clear();
  }

  void mount(Executor processSyncs) {
    mount.syncs = processSyncs;
    openFiles.clear();
  }

  void kill() {
    disk.kill();
  }

  void cutPower(RandomGenerator random) {
    list().forEach(watcher);
    disk.cutPower(random);
  }
}
