package dev.dunlin.operators;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import java.util.List;
import java.util.function.Consumer;

/**
 * All the input that one operator has had on one shard, by part. An operator's state is a function
 * of this, so whatever it keeps in memory is a cache.
 *
 * <p>Rows start with the operator's key. Reads are folded: they give a row once, and not at all if
 * it has cancelled out. A key's rows come in one batch, unless the part may have many for a key. A
 * version may be an epoch that the operator is still working on, and then has all of its input.
 */
public interface StoredInput {
  /** Gives the rows of some keys, which are distinct. */
  void get(int part, List<Column> keys, int size, long version, Consumer<Batch> out);

  /** Gives the rows whose keys hash onto an arc, a few thousand at a time. */
  void scan(int part, Arc arc, long version, Consumer<Batch> out);

  /** The stored weight of each of these rows, which are distinct. Their own weights are ignored. */
  long[] weights(int part, Batch rows, long version);

  /** At least as many rows as a scan of any version would give. */
  long rowCount(int part);

  /** No stored row has a later time in its key. {@link Long#MAX_VALUE} if that is not known. */
  long latestTime();
}
