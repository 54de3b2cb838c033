package dev.dunlin.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.serve.json.JsonRow;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Under a deferrable key, a transaction may have two rows with one key for a while. {@code SET id =
 * id + 1} creates the new row 2 before it deletes the old one, so that delete must not take the
 * stored row. This says which of one partition's deletes are of such a twin. It compares events
 * with events, since a stored row may differ from the database's for other reasons.
 */
final class DeferredKeys {
  private static final long UNKNOWN = -1;
  private static final long NULL = -2;

  private final long bytesMax;
  private final int width;

  /** For each key that the transaction has created, a checksum of each of its row's cells. */
  private final Map<Bytes, long[]> created = new HashMap<>();

  private String transaction = "";
  private long bytes;

  /** The transaction may have created keys that are not listed. */
  private boolean isIncomplete;

  /** The transaction's deletes are known to have every column of the old row. */
  private boolean hasWholeRows;

  DeferredKeys(long bytesMax, int width) {
    this.bytesMax = bytesMax;
    this.width = width;
  }

  static SqlException twinStays() {
    return new SqlException(
            SqlState.UNIQUE_VIOLATION, "the deleted row is not the one that has its key now")
        .withDetail(
            "That one stays, which is right if the database's key is deferrable. Delete it only if the database no longer has it.");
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

  void create(byte[] key, JsonRow row) {
    if (transaction.isEmpty() || bytes > bytesMax) {
      update(key, row);
    } else if (created.put(new Bytes(key), checksums(row)) == null) {
      bytes += TopicKeys.KEY_OVERHEAD_BYTES + key.length + (long) Long.BYTES * width;
      isIncomplete |= bytes > bytesMax;
    }
  }

  void update(byte[] key, JsonRow row) {
    created.computeIfPresent(new Bytes(key), (_, _) -> checksums(row));
  }

  void noteWholeRow() {
    hasWholeRows = true;
  }

  boolean hasWholeRows() {
    return hasWholeRows;
  }

  boolean hasCreated(byte[] key) {
    return created.containsKey(new Bytes(key));
  }

  /** Whether an old row differs from the one that was created, in a column that was sent. */
  boolean isTwin(byte[] key, JsonRow old, IntPredicate isSent) {
    long[] newer = created.get(new Bytes(key));
    long[] older = checksums(old);
    return newer != null
        && IntStream.range(0, width)
            .filter(isSent)
            .anyMatch(c -> newer[c] != older[c] && newer[c] != UNKNOWN && older[c] != UNKNOWN);
  }

  boolean isIncomplete() {
    return isIncomplete;
  }

  private long[] checksums(JsonRow row) {
    return IntStream.range(0, width).mapToLong(c -> checksum(row, c)).toArray();
  }

  private static long checksum(JsonRow row, int column) {
    if (!row.has(column) || Placeholder.is(row.given(column))) {
      return UNKNOWN;
    }
    String text = row.text(column, JsonRow.Spelling.PLAIN);
    if (text == null) {
      return NULL;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(UTF_8));
    return checksum.getValue();
  }
}
