package dev.dunlin.checkpoint;

import dev.dunlin.core.disk.Disk;

/** A delta whose contents are synced in a file, from {@code offset} on. */
record Delta(Label label, String file, long offset) {
  Span span() {
    return label.span();
  }

  byte[] read(Disk disk, long from, int length) {
    return disk.read(file, offset + from, length);
  }
}
