package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.Suspension;
import java.util.List;

/**
 * A watched relation's versions after one, up to another.
 *
 * @param arc only the changes whose cells in {@code columns} hash onto it are meant
 */
public record ChangeRange(
    RelationId relation, long after, long through, Arc arc, List<Integer> columns) {
  public static final int IN_A_QUESTION_MAX = 1 << 10;

  /** Stands for the version in a tag, if the shard no longer has all of the range. */
  public static final long NOT_KEPT = 0;

  public ChangeRange(RelationId relation, long after, long through) {
    this(relation, after, through, Arc.WHOLE, List.of());
  }

  /**
   * Those of some changes that are meant. Older rows of a table may lack some of the columns. The
   * sign of a gap is on every arc, so that no slice of that version is taken for changes.
   */
  public Tagged select(Tagged changes) {
    if (arc.isWhole()) {
      return changes;
    }
    Batch rows = changes.rows();
    if (Suspension.isSignIn(rows)) {
      return changes;
    }
    List<Integer> present = columns.stream().filter(column -> column < rows.width()).toList();
    return new Tagged(changes.tag(), BatchCodec.encode(arc.select(rows, present)), changes.maker());
  }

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
    out.writeInt(relation.number())
        .writeLong(after)
        .writeLong(through)
        .writeLong(arc.from())
        .writeLong(arc.to())
        .writeInts(columns);
  }

  static ChangeRange read(WireReader in) {
    return new ChangeRange(
        new RelationId(in.readInt()),
        in.readLong(),
        in.readLong(),
        new Arc(in.readLong(), in.readLong()),
        in.readInts());
  }
}
