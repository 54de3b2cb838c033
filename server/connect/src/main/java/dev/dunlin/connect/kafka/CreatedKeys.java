package dev.dunlin.connect.kafka;

import dev.dunlin.core.Bytes;
import java.util.HashSet;
import java.util.Set;

/**
 * The keys that the current transaction has created in one partition, for a source that cannot ask
 * whether the database's key is deferrable. Under such a key, {@code SET id = id + 1} creates the
 * new row 2 before it deletes the old one, and that delete would take the new row.
 */
final class CreatedKeys {
  private final long bytesMax;
  private final Set<Bytes> created = new HashSet<>();
  private String transaction = "";
  private long bytes;

  /** The transaction may have created keys that are not listed. */
  private boolean isIncomplete;

  /** The next event's transaction may have begun before reading did. */
  private boolean mayBeInTransaction;

  CreatedKeys(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** The next event is of this transaction, or of none that is known if the id is empty. */
  void enter(String id, boolean isFirst) {
    if (id.isEmpty() || !id.equals(transaction)) {
      transaction = id;
      created.clear();
      bytes = 0;
      isIncomplete = mayBeInTransaction && !id.isEmpty() && !isFirst;
      mayBeInTransaction = false;
    }
  }

  /** Reading goes on in the middle of this transaction. */
  void resume(String id) {
    enter(id, false);
    isIncomplete = !id.isEmpty();
  }

  /** Reading goes on after a tombstone, which does not name its transaction. */
  void resumeInAnyTransaction() {
    enter("", false);
    mayBeInTransaction = true;
  }

  void add(byte[] key) {
    if (!transaction.isEmpty() && bytes <= bytesMax && created.add(new Bytes(key))) {
      bytes += KeySet.KEY_OVERHEAD_BYTES + key.length;
      isIncomplete |= bytes > bytesMax;
    }
  }

  boolean has(byte[] key) {
    return created.contains(new Bytes(key));
  }

  boolean isIncomplete() {
    return isIncomplete;
  }
}
