package dev.dunlin.serve.kafka;

import dev.dunlin.core.Bytes;
import java.util.HashSet;
import java.util.Set;

/**
 * Under a deferrable key, a transaction may have two rows with one key for a while. {@code SET id =
 * id + 1} creates the new row 2 before it deletes the old one, so that delete must not take the
 * stored row. This says which of one partition's deletes may be of such a twin.
 */
final class DeferredKeys {
  private final long bytesMax;
  private final Set<Bytes> created = new HashSet<>();
  private String transaction = "";
  private long bytes;

  /** The transaction may have created keys that are not listed. */
  private boolean isIncomplete;

  /** The transaction's deletes are known to have every column of the old row. */
  private boolean hasWholeRows;

  DeferredKeys(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** The next event is of this transaction, or of none that is known if the id is empty. */
  void enter(String id) {
    if (id.isEmpty() || !id.equals(transaction)) {
      transaction = id;
      created.clear();
      bytes = 0;
      isIncomplete = false;
      hasWholeRows = false;
    }
  }

  /** Reading goes on in the middle of this transaction. */
  void resume(String id) {
    enter(id);
    isIncomplete = !id.isEmpty();
  }

  void create(byte[] key) {
    if (!transaction.isEmpty() && !isIncomplete && created.add(new Bytes(key))) {
      bytes += TopicKeys.KEY_OVERHEAD_BYTES + key.length;
      isIncomplete = bytes > bytesMax;
    }
  }

  void noteWholeRow() {
    hasWholeRows = true;
  }

  boolean hasWholeRows() {
    return hasWholeRows;
  }

  /**
   * Stored rows also differ from the database's for other reasons, such as a column that was added.
   * So a plain delete is doubted only if its key is known to be new.
   */
  boolean hasCreated(byte[] key) {
    return created.contains(new Bytes(key));
  }

  boolean isIncomplete() {
    return isIncomplete;
  }
}
