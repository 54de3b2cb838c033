package dev.dunlin.checkpoint;

import dev.dunlin.core.disk.Disk;

/** A delta whose contents are synced in a file, from {@code offset} on. */
record Delta(Label label, String file, long offset) {
  /** Some of a delta's bytes are not what was written. */
  static final class DamagedException extends Exception {
    private static final long serialVersionUID = 1L;

    final transient Delta delta;

    DamagedException(Delta delta) {
      super(delta.file());
      this.delta = delta;
    }
  }

  long after() {
    return label.after();
  }

  long through() {
    return label.through();
  }

  byte[] read(Disk disk, long from, int length) {
    return disk.read(file, offset + from, length);
  }
}
