package dev.dunlin.log;

import dev.dunlin.core.MalformedException;
import java.util.List;

/** The kinds of record. Their codes are on disk, so none may change. */
enum Kind {
  /** A payload. */
  INPUT(1),
  /** The end of one of a shard's epochs. */
  CLOSE(2),
  /** A shard's first record with a new stamp. */
  OPEN(3),
  /** What the node has of every shard: a {@link LogManifest}. */
  MANIFEST(4),
  /** Every byte before this record was synced before this record was written. */
  SEAL(5),
  /** This node took the record before this one as a keeper, in the term that made it. */
  JOIN(6);

  private static final List<Kind> ALL = List.of(values());

  final byte code;

  Kind(int code) {
    this.code = (byte) code;
  }

  static Kind of(int code) {
    for (Kind kind : ALL) {
      if (kind.code == code) {
        return kind;
      }
    }
    throw new MalformedException("unknown kind of log record " + code);
  }

  boolean belongsToShard() {
    return this != MANIFEST && this != SEAL;
  }
}
