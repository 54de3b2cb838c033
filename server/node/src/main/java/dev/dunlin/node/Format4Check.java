package dev.dunlin.node;

import dev.dunlin.overlay.Founding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Refuses a folder of format 4 that has no room to be converted. Half way through, neither release
 * could start on it, so this runs before anything in the folder has changed.
 */
final class Format4Check {
  private Format4Check() {}

  static void run(Path folder, Path checkpoints, long freeBytes) throws IOException {
    long keptBytes;
    try (Stream<Path> files = Files.list(checkpoints)) {
      keptBytes = files.mapToLong(file -> file.toFile().length()).sum();
    }
    // A node writes the shards that it owns once more, and lays its ballast.
    long neededBytes = keptBytes / Founding.GROUP_SIZE + Ballast.BYTES;
    if (freeBytes < neededBytes) {
      throw new NodeException(
          "converting %s from format 4 takes %d MB of disk, and %d MB are free. The folder is unchanged: make room, or move it to a larger disk"
              .formatted(folder, Math.ceilDiv(neededBytes, 1 << 20), freeBytes >> 20));
    }
  }
}
