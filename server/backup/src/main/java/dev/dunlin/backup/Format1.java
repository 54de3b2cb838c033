package dev.dunlin.backup;

import dev.dunlin.engine.machine.protocol.BackupBlock;
import java.util.List;
import java.util.Optional;

/** A backup of an earlier release: alone in its place, and with its rows in files of blocks. */
final class Format1 {
  private static final String MANIFEST = "manifest";

  private Format1() {}

  static Optional<BackupManifest> manifestIn(BackupFiles files) {
    return files.place.read(MANIFEST).map(bytes -> files.decodeManifest(MANIFEST, bytes));
  }

  static List<BackupBlock> blocksOf(BackupManifest.Entry file, BackupFiles files) {
    return files.read(file, in -> in.readList(BackupBlock::read));
  }
}
