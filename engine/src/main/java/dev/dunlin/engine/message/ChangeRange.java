package dev.dunlin.engine.message;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/** A watched relation's versions after one, up to another. */
public record ChangeRange(RelationId relation, long after, long through) {
  public static final int IN_A_QUESTION_MAX = 1 << 10;

  /** Stands for the version in a tag, if the shard no longer has all of the range. */
  public static final long NOT_KEPT = 0;

  /** An answer's tag, from the range's place in its question. */
  public static long tag(int place, long version) {
    return version * IN_A_QUESTION_MAX + place;
  }

  public static int placeIn(long tag) {
    return (int) (tag % IN_A_QUESTION_MAX);
  }

  public static long versionIn(long tag) {
    return tag / IN_A_QUESTION_MAX;
  }

  void write(WireWriter out) {
    out.writeInt(relation.number()).writeLong(after).writeLong(through);
  }

  static ChangeRange read(WireReader in) {
    return new ChangeRange(new RelationId(in.readInt()), in.readLong(), in.readLong());
  }
}
