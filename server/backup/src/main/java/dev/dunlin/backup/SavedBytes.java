package dev.dunlin.backup;

import dev.dunlin.segment.ByteSource;
import java.util.LinkedHashMap;

/**
 * Reads one shard's saved segments where they lie, so a restore needs no disk for them. Each run is
 * read from start to end, so it fetches ahead, and keeps the last stretches. One thread uses it.
 */
final class SavedBytes {
  /** A table has some dozens of runs, and each is read at two or three places at a time. */
  private static final int STRETCHES_MAX = 128;

  private static final int STRETCH_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16 / STRETCHES_MAX, 32 << 10, 256 << 10);

  private record Stretch(String file, long offset) {}

  private final BackupFiles files;
  private final LinkedHashMap<Stretch, byte[]> stretches = new LinkedHashMap<>();

  SavedBytes(BackupFiles files) {
    this.files = files;
  }

  ByteSource of(BackupManifest.SavedSegment segment) {
    return (offset, length) -> {
      byte[] out = new byte[length];
      long inFile = offset;
      int filled = 0;
      for (BackupManifest.Entry file : segment.files()) {
        while (inFile < file.bytes() && filled < length) {
          int skipped = (int) (inFile % STRETCH_BYTES);
          byte[] stretch = fetch(file, inFile - skipped);
          int count = Math.min(stretch.length - skipped, length - filled);
          System.arraycopy(stretch, skipped, out, filled, count);
          filled += count;
          inFile += count;
        }
        inFile -= file.bytes();
      }
      return out;
    };
  }

  private byte[] fetch(BackupManifest.Entry file, long offset) {
    Stretch stretch = new Stretch(file.name(), offset);
    byte[] bytes = stretches.get(stretch);
    if (bytes == null) {
      int length = (int) Math.min(STRETCH_BYTES, file.bytes() - offset);
      bytes =
          files
              .place
              .read(file.name(), offset, length)
              .orElseThrow(() -> files.missing(file.name()));
      if (bytes.length != length) {
        throw files.damaged(file.name(), "has been cut short");
      }
    }
    stretches.putLast(stretch, bytes);
    if (stretches.size() > STRETCHES_MAX) {
      stretches.pollFirstEntry();
    }
    return bytes;
  }
}
