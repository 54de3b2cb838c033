package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FileDiskTest {
  @TempDir Path folder;
  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  /** Only root can give a file away, so here its time cannot be set since its name is gone. */
  @Test
  void aFileThatCannotBeMarkedAsSyncedStopsNothing() throws Exception {
    var _ = failure.thenRun(() -> callbacks.add(() -> {}));
    try (FileDisk disk = open()) {
      disk.append("log", new byte[] {1});
      disk.sync(() -> {});
      callbacks.take().run();
      Files.move(folder.resolve("log"), folder.resolve("aside"));
      disk.append("other", new byte[] {2});
      disk.sync(() -> {});
      callbacks.take().run();
    }
    assertThat(failure).isNotDone();
  }

  /** Without the number, lookups on a cold disk would wait for one block after another. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void hintsReachTheFileThatIsOpen() throws Exception {
    Path path = Files.write(folder.resolve("segment"), new byte[1]);
    try (FileInputStream file = new FileInputStream(path.toFile())) {
      int number = Linux.Hints.of(file.getFD()).descriptor();
      assertThat(Path.of("/proc/self/fd/" + number).toRealPath()).isEqualTo(path.toRealPath());
    }
  }

  @Test
  void filesMatchAModelAfterEachSyncAndAfterReopening() throws Exception {
    long seed = 7;
    Random random = new Random(seed);
    Map<String, byte[]> model = new TreeMap<>();
    for (int opening = 0; opening < 4; opening++) {
      try (FileDisk disk = open()) {
        assertSame(disk, model, seed);
        for (int step = 1; step <= 60; step++) {
          change(disk, model, random);
          if (step % 10 == 0) {
            disk.sync(() -> assertSame(disk, model, seed));
            callbacks.take().run();
          }
        }
      }
    }
    assertThat(failure).isNotDone();
  }

  @Test
  void aRecycledFileIsWrittenFromItsStartAndKeepsItsStaleBytes() throws Exception {
    try (FileDisk disk = open()) {
      disk.append("old", new byte[] {1, 2, 3});
      disk.recycle("old", "new");
      disk.append("new", new byte[] {9});
      disk.sync(() -> {});
      callbacks.take().run();
      assertThat(disk.size("new")).isEqualTo(1);
    }
    try (FileDisk disk = open()) {
      assertSame(disk, Map.of("new", new byte[] {9, 2, 3}), 0);
    }
  }

  @Test
  void syncsAreAnsweredInOrder() throws Exception {
    List<Integer> answered = new ArrayList<>();
    try (FileDisk disk = open()) {
      for (int i = 0; i < 50; i++) {
        int number = i;
        disk.append("a", new byte[] {1});
        disk.sync(() -> answered.add(number));
      }
      while (answered.size() < 50) {
        callbacks.take().run();
      }
    }
    assertThat(answered).isSorted();
  }

  @Test
  void aFailedWriteStopsTheNodeAndIsNeverReportedAsSynced() throws Exception {
    try (FileDisk disk = open()) {
      Files.createDirectory(folder.resolve("a"));
      disk.append("a", new byte[] {1});
      disk.sync(() -> {});
      assertThat(failure.get()).hasMessageContaining("cannot write to " + folder);
    }
    assertThat(callbacks).isEmpty();
  }

  /** After a failed sync, the page cache has bytes that the disk lacks. */
  @Test
  void aStartReadsNoUnsyncedFileFromThePageCache() throws Exception {
    assumeTrue(Linux.IS_KNOWN && !Files.getFileStore(folder).type().equals("tmpfs"));
    Path file = Files.write(folder.resolve("a"), new byte[100]);
    assertThat(isCached(file)).isTrue();
    try (FileDisk _ = open()) {
      assertThat(isCached(file)).isFalse();
    }
  }

  @Test
  void aStartKeepsASyncedFileCachedUnlessItWasWrittenAgain() throws Exception {
    assumeTrue(Linux.IS_KNOWN && !Files.getFileStore(folder).type().equals("tmpfs"));
    try (FileDisk disk = open()) {
      disk.append("kept", new byte[100]);
      disk.append("written", new byte[100]);
      // The second sync closes them.
      for (int sync = 0; sync < 2; sync++) {
        disk.sync(() -> {});
        callbacks.take().run();
      }
      disk.append("written", new byte[100]);
    }
    try (FileDisk _ = open()) {
      assertThat(isCached(folder.resolve("kept"))).isTrue();
      assertThat(isCached(folder.resolve("written"))).isFalse();
    }
  }

  private static boolean isCached(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).isLoaded();
    }
  }

  private FileDisk open() throws IOException {
    return new FileDisk(folder, callbacks::add, new Guard(failure::complete));
  }

  private static void change(FileDisk disk, Map<String, byte[]> model, Random random) {
    String file = "f" + random.nextInt(3);
    byte[] old = model.getOrDefault(file, new byte[0]);
    int choice = random.nextInt(8);
    if (choice == 0) {
      disk.delete(file);
      model.remove(file);
    } else if (choice == 1 && old.length > 0) {
      int size = random.nextInt(old.length);
      disk.truncate(file, size);
      model.put(file, Arrays.copyOf(old, size));
    } else {
      byte[] more = new byte[random.nextInt(random.nextInt(10) == 0 ? 3 << 20 : 100)];
      random.nextBytes(more);
      disk.append(file, more);
      model.put(file, ByteBuffer.allocate(old.length + more.length).put(old).put(more).array());
    }
  }

  private static void assertSame(FileDisk disk, Map<String, byte[]> model, long seed) {
    assertThat(disk.list()).as("seed " + seed).containsExactlyElementsOf(model.keySet());
    model.forEach((file, bytes) -> {
      byte[] read = disk.read(file, 0, (int) disk.size(file));
      assertThat(Arrays.mismatch(read, bytes)).as("seed " + seed).isEqualTo(-1);
    });
  }
}
