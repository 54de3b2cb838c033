package dev.dunlin.operators.join;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * One side of a join as it is stored on a shard. Reads give a few thousand rows at a time, each
 * with a weight above zero, and stay valid while later epochs are added.
 */
public interface StoredRows {
  /** The rows of some keys, which are distinct. */
  Iterator<Batch> get(List<Column> keys, int size, long version);

  /** The rows whose keys hash onto an arc. */
  Iterator<Batch> scan(Arc arc, long version);

  /** The rows that leave in an epoch with no retraction, as the version before has them. */
  default Iterator<Batch> expiringIn(long epoch) {
    return Collections.emptyIterator();
  }

  /** About as many rows as there are, and not fewer. */
  long rowCount();
}
