package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/** Says which half keeps a stored row when its shard splits. */
public sealed interface Placement {
  /** Both halves keep every row. */
  record Everywhere() implements Placement {}

  /** The half that holds the hash of these columns, after the tag if there is one. */
  record ByHash(OptionalLong tag, List<Integer> columns) implements Placement {}

  static Placement everywhere() {
    return new Everywhere();
  }

  static Placement by(List<Integer> columns) {
    return new ByHash(OptionalLong.empty(), columns);
  }

  /** For rows that were routed with a constant in front, such as their operator's number. */
  static Placement by(long tag, List<Integer> columns) {
    return new ByHash(OptionalLong.of(tag), columns);
  }

  /** The rows that belong to a shard. */
  default Batch select(Batch rows, LongPredicate shardHolds) {
    if (!(this instanceof ByHash(OptionalLong tag, List<Integer> columns))) {
      return rows;
    }
    List<Column> hashed = new ArrayList<>(rows.columns(columns));
    if (tag.isPresent()) {
      long[] tags = new long[rows.size()];
      Arrays.fill(tags, tag.getAsLong());
      hashed.addFirst(new LongColumn(tags));
    }
    return Hashing.within(rows, hashed, shardHolds);
  }
}
