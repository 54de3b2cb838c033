package dev.dunlin.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/**
 * A file that only takes room. If another program fills the disk, the next start deletes it, and
 * can then store its roster, take a DROP and merge the table's files away.
 */
final class Ballast {
  static final int BYTES = 8 << 20;
  private static final String NAME = "ballast";

  private final Path file;
  private boolean isLaid;

  Ballast(Path folder) {
    file = folder.resolve(NAME);
    isLaid = file.toFile().length() == BYTES;
  }

  /** To be called at a start, before anything is written. */
  static void dropIfFull(Path folder, long freeBytes) throws IOException {
    if (freeBytes < BYTES) {
      Files.deleteIfExists(folder.resolve(NAME));
    }
  }

  void layIfRoom(long spareBytes) throws IOException {
    if (!isLaid && spareBytes > 2L * BYTES) {
      // Zeros would take no room on a file system that compresses.
      byte[] bytes = new byte[BYTES];
      new SplittableRandom(0).nextBytes(bytes);
      Files.write(file, bytes);
      isLaid = true;
    }
  }
}
