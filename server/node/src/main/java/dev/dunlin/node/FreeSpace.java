package dev.dunlin.node;

import dev.dunlin.checkpoint.Room;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** Watches the free bytes of a folder's file system, which {@link Room} shares out. */
final class FreeSpace implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(FreeSpace.class.getName());
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** Near the end, where a few merges could write all that is left during a longer pause. */
  private static final Duration SHORT_PAUSE = Duration.ofMillis(5);

  private static final long NEAR_BYTES = 512L << 20;
  private static final long RESERVE_BYTES_MIN = 32L << 20;
  private static final long RESERVE_BYTES_MAX = 1L << 30;

  private final Path folder;
  private final FileStore store;
  private final Room room;
  private final Ballast ballast;
  private final Watcher watcher;
  private volatile long freeBytes;
  private boolean wasShort;

  FreeSpace(Path folder, Optional<Long> reserveBytes, Guard guard) throws IOException {
    this.folder = folder;
    store = Files.getFileStore(folder);
    room =
        new Room(
            () -> freeBytes,
            reserveBytes.orElse(
                Math.clamp(store.getTotalSpace() / 10, RESERVE_BYTES_MIN, RESERVE_BYTES_MAX)));
    ballast = new Ballast(folder);
    look();
    watcher = new Watcher("free-space", guard, this::lookAgain);
  }

  Room room() {
    return room;
  }

  /** Whether half of the reserve is gone. The rest is for the log and the checkpoints alone. */
  boolean isFull() {
    return freeBytes < room.reserveBytes() / 2;
  }

  @Override
  public void close() {
    watcher.close();
  }

  private Duration lookAgain() {
    try {
      look();
      return freeBytes < NEAR_BYTES ? SHORT_PAUSE : PAUSE;
    } catch (IOException e) {
      throw new NodeException("cannot reach the disk of %s (%s)".formatted(folder, e), e);
    }
  }

  private void look() throws IOException {
    freeBytes = store.getUsableSpace();
    ballast.layIfRoom(freeBytes - room.reserveBytes());
    boolean isShort = room.isShort();
    if (isShort != wasShort) {
      wasShort = isShort;
      LOG.log(
          isShort ? Level.WARNING : Level.INFO,
          "the disk of %s has %d MB free, and the reserve is %d MB: %s"
              .formatted(
                  folder,
                  freeBytes >> 20,
                  room.reserveBytes() >> 20,
                  isShort
                      ? "the cluster refuses builds, and all writes but deletes. Drop tables or views, delete rows, free some room outside that folder, or add nodes"
                      : "writes are taken again"));
    }
  }
}
