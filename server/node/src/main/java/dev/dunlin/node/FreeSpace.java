package dev.dunlin.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * Watches the room on a folder's file system. The reserve is for the inputs already taken, and for
 * checkpoints, which grow before they shrink.
 */
final class FreeSpace implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(FreeSpace.class.getName());
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final long RESERVE_BYTES_MIN = 32L << 20;
  private static final long RESERVE_BYTES_MAX = 1L << 30;

  private final Path folder;
  private final FileStore store;
  private final long reserveBytes;
  private final Watcher watcher;
  private volatile boolean isNearlyFull;
  private volatile boolean isFull;

  FreeSpace(Path folder, Optional<Long> reserveBytes, Guard guard) throws IOException {
    this.folder = folder;
    store = Files.getFileStore(folder);
    this.reserveBytes =
        reserveBytes.orElse(
            Math.clamp(store.getTotalSpace() / 10, RESERVE_BYTES_MIN, RESERVE_BYTES_MAX));
    look();
    watcher = new Watcher("free-space", guard, this::lookAgain);
  }

  boolean isNearlyFull() {
    return isNearlyFull;
  }

  /** Whether half of the reserve is gone. The rest is for the log and the checkpoints alone. */
  boolean isFull() {
    return isFull;
  }

  @Override
  public void close() {
    watcher.close();
  }

  private Duration lookAgain() {
    try {
      look();
      return PAUSE;
    } catch (IOException e) {
      throw new NodeException("cannot reach the disk of %s (%s)".formatted(folder, e), e);
    }
  }

  private void look() throws IOException {
    long freeBytes = store.getUsableSpace();
    isFull = freeBytes < reserveBytes / 2;
    // It takes a little more to start again than to stop, so that it does not flap.
    boolean isLow = freeBytes < reserveBytes + (isNearlyFull ? reserveBytes / 8 : 0);
    if (isLow != isNearlyFull) {
      isNearlyFull = isLow;
      LOG.log(
          isLow ? Level.WARNING : Level.INFO,
          "the disk of %s has %d MB free, and the reserve is %d MB: %s"
              .formatted(
                  folder,
                  freeBytes >> 20,
                  reserveBytes >> 20,
                  isLow
                      ? "the cluster refuses builds, and all writes but deletes. Delete rows, drop tables or views, free some room outside that folder, or drain this node"
                      : "writes are taken again"));
    }
  }
}
