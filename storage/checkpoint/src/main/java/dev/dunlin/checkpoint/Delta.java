package dev.dunlin.checkpoint;

import java.util.Optional;

/** A delta whose contents are synced in a file, from {@code offset} on. */
record Delta(Label label, String file, long offset) {
  Span span() {
    return label.span();
  }

  /** Empty if the disk cannot read it. It then counts as damaged. */
  Optional<byte[]> read(Host host, long from, int length) {
    Optional<byte[]> bytes = host.read(file, offset + from, length);
    if (bytes.isEmpty()) {
      host.damaged.accept(this);
    }
    return bytes;
  }
}
