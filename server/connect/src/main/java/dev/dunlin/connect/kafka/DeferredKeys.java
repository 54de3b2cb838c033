package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.json.JsonRow;
import java.math.BigDecimal;
import java.util.BitSet;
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
  private static final String TWIN_STAYS = "the deleted row is not the one that has its key now";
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

  /** The next event's transaction may have begun before reading did. */
  private boolean mayBeInTransaction;

  /** The transaction's deletes are known to have every column of the old row. */
  private boolean hasWholeRows;

  private long[] lastOld = {};

  /** The columns in which the transaction's old rows differ. A filler is the same in all. */
  private final BitSet varying = new BitSet();

  DeferredKeys(long bytesMax, int width) {
    this.bytesMax = bytesMax;
    this.width = width;
  }

  static SqlException twinStays() {
    return new SqlException(SqlState.UNIQUE_VIOLATION, TWIN_STAYS)
        .withDetail(
            "That one stays, which is right if the database's key is deferrable. Delete it only if the database no longer has it.");
  }

  static boolean isTwinStays(SqlException error) {
    return TWIN_STAYS.equals(error.getMessage());
  }

  /** The next event is of this transaction, or of none that is known if the id is empty. */
  void enter(String id) {
    if (id.isEmpty() || !id.equals(transaction)) {
      transaction = id;
      created.clear();
      bytes = 0;
      isIncomplete = mayBeInTransaction && !id.isEmpty();
      mayBeInTransaction = false;
      hasWholeRows = false;
      lastOld = new long[0];
      varying.clear();
    }
  }

  /** Reading goes on in the middle of this transaction. */
  void resume(String id) {
    enter(id);
    isIncomplete = !id.isEmpty();
  }

  /** Reading goes on after a tombstone, which does not name its transaction. */
  void resumeInAnyTransaction() {
    enter("");
    mayBeInTransaction = true;
  }

  void create(byte[] key, JsonRow row, JsonRow.Spelling spelling) {
    if (transaction.isEmpty() || bytes > bytesMax) {
      update(key, row, spelling);
    } else if (created.put(new Bytes(key), checksums(row, spelling)) == null) {
      bytes += KeySet.KEY_OVERHEAD_BYTES + key.length + (long) Long.BYTES * width;
      isIncomplete |= bytes > bytesMax;
    }
  }

  void update(byte[] key, JsonRow row, JsonRow.Spelling spelling) {
    created.computeIfPresent(new Bytes(key), (_, _) -> checksums(row, spelling));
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

  /**
   * Takes a delete's old row. Says whether it differs from the one that was created under its key,
   * in a column that is known to be sent.
   */
  boolean isTwin(byte[] key, JsonRow old, JsonRow.Spelling spelling, IntPredicate isSent) {
    long[] older = checksums(old, spelling);
    differences(lastOld, older).forEach(varying::set);
    lastOld = older;
    long[] newer = created.get(new Bytes(key));
    return newer != null && differences(newer, older).anyMatch(isSent.or(varying::get));
  }

  boolean isIncomplete() {
    return isIncomplete;
  }

  private static IntStream differences(long[] some, long[] others) {
    return IntStream.range(0, some.length)
        .filter(c -> some[c] != others[c] && some[c] != UNKNOWN && others[c] != UNKNOWN);
  }

  private long[] checksums(JsonRow row, JsonRow.Spelling spelling) {
    return IntStream.range(0, width).mapToLong(c -> checksum(row, c, spelling)).toArray();
  }

  /** Of the value and not of its text, which changes with the type of the database's column. */
  private static long checksum(JsonRow row, int column, JsonRow.Spelling spelling) {
    if (!row.has(column) || Placeholder.is(row.given(column))) {
      return UNKNOWN;
    }
    Object cell;
    try {
      cell = row.cell(column, spelling);
    } catch (SqlException _) {
      return UNKNOWN;
    }
    if (cell == null) {
      return NULL;
    }
    Object value = cell instanceof BigDecimal number ? number.stripTrailingZeros() : cell;
    CRC32C checksum = new CRC32C();
    checksum.update(value.toString().getBytes(UTF_8));
    return checksum.getValue();
  }
}
