package dev.dunlin.connect.kafka;

import org.jspecify.annotations.Nullable;

/** All of a partition before {@code offset} is taken. */
record Position(long offset, @Nullable LastRecord last, Compaction.Exposure exposure) {
  /** A sink's is a version. */
  static Position of(long version) {
    return new Position(version, null, Compaction.Exposure.NONE);
  }
}
