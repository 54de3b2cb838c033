package dev.dunlin.connect.subscription;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlException;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The last change of each key of one table, among those that wait in memory for a commit. */
final class TableChanges {
  /** In a row that is put, a large value that PostgreSQL left out because it did not change. */
  static final Object UNCHANGED = new Object();

  /** {@code storedKey} names the stored row that has the values which are still unchanged. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and filled in place.
  private record Change(
      @Nullable Object[] row, long weight, @Nullable Object @Nullable [] storedKey) {}

  final Relation.Table table;
  private final @Nullable Object[] fills;
  private Map<Object, Change> changes = new HashMap<>();
  private boolean needsStoredRows;

  TableChanges(Relation.Table table) {
    this.table = table;
    fills = new Object[table.fields().size()];
    List<Expr.Literal> added = table.options().fills();
    for (int c = 0; c < added.size(); c++) {
      fills[fills.length - added.size() + c] = added.get(c).cell();
    }
  }

  /** A column that the database does not have yet holds what the older rows here got. */
  @Nullable Object[] newRow() {
    return fills.clone();
  }

  boolean isEmpty() {
    return changes.isEmpty();
  }

  boolean needsStoredRows() {
    return needsStoredRows;
  }

  void put(@Nullable Object[] row) {
    changes.put(keyOf(row), new Change(row, 1, null));
  }

  void delete(@Nullable Object[] key) {
    changes.put(keyOf(key), new Change(key, -1, null));
  }

  /** PostgreSQL leaves out a large value of a key too, if it did not change. */
  void completeKey(@Nullable Object[] oldKey, @Nullable Object[] row) {
    for (int c : table.primaryKey()) {
      row[c] = row[c] == UNCHANGED ? oldKey[c] : row[c];
    }
  }

  /**
   * The row's key is complete. {@code oldKey} is the row itself unless PostgreSQL has sent another.
   */
  void update(@Nullable Object[] oldKey, @Nullable Object[] row) {
    Object key = keyOf(row);
    @Nullable Object[] storedKey = null;
    if (Arrays.asList(row).contains(UNCHANGED)) {
      Change earlier = changes.get(keyOf(oldKey));
      if (earlier == null) {
        storedKey = oldKey;
        needsStoredRows = true;
      } else if (earlier.weight() < 0) {
        throw noRow();
      } else {
        fill(row, Arrays.asList(earlier.row()));
        storedKey = earlier.storedKey();
      }
    }
    if (!keyOf(oldKey).equals(key)) {
      delete(oldKey);
    }
    changes.put(key, new Change(row, 1, storedKey));
  }

  /**
   * Gives {@code out} the rows that lacked large values, in steps, and forgets them. {@code
   * storedRows} hands over the rows of some keys as they were before. Each of those keys has a
   * change.
   */
  void takeCompleted(BiConsumer<Batch, Consumer<Batch>> storedRows, Consumer<Batch> out) {
    Map<Object, Change> byStoredKey = new HashMap<>();
    BatchBuilder keys = new BatchBuilder(table.types(), changes.size());
    for (Change change : changes.values()) {
      if (change.storedKey() != null) {
        byStoredKey.put(keyOf(change.storedKey()), change);
        keys.add(1, keyOnly(change.storedKey()));
      }
    }
    changes.values().removeIf(change -> change.storedKey() != null);
    storedRows.accept(
        keys.build(),
        found -> {
          BatchBuilder rows = new BatchBuilder(table.types(), found.size());
          for (int at = 0; at < found.size(); at++) {
            List<@Nullable Object> old = found.row(at);
            Change change = byStoredKey.remove(keyOf(old.toArray()));
            if (change == null) {
              throw noRow();
            }
            fill(change.row(), old);
            rows.add(1, change.row());
          }
          out.accept(rows.build());
        });
    if (!byStoredKey.isEmpty()) {
      throw noRow();
    }
    needsStoredRows = false;
  }

  /**
   * Gives the changes as a {@link Mutation.Put} has them, and forgets them. None may need a stored
   * row.
   */
  Batch take() {
    BatchBuilder rows = new BatchBuilder(table.types(), changes.size());
    for (Change change : changes.values()) {
      rows.add(change.weight(), change.weight() < 0 ? keyOnly(change.row()) : change.row());
    }
    clear();
    return rows.build();
  }

  void clear() {
    changes = new HashMap<>();
    needsStoredRows = false;
  }

  private static void fill(@Nullable Object[] row, List<@Nullable Object> old) {
    for (int c = 0; c < row.length; c++) {
      row[c] = row[c] == UNCHANGED ? old.get(c) : row[c];
    }
  }

  @Nullable Object[] keyOnly(@Nullable Object[] row) {
    @Nullable Object[] key = new Object[row.length];
    table.primaryKey().forEach(c -> key[c] = row[c]);
    return key;
  }

  Object keyOf(@Nullable Object[] row) {
    List<Integer> columns = table.primaryKey();
    Object[] key = new Object[columns.size()];
    for (int k = 0; k < key.length; k++) {
      Object cell = row[columns.get(k)];
      if (cell == null || cell == UNCHANGED) {
        throw Stalls.of(
            "the database has sent a change of \"%s\" with no key".formatted(table.name()),
            "Give the table the default replica identity there, and refresh the subscription.");
      }
      key[k] = cell;
    }
    return key.length == 1 ? key[0] : Arrays.asList(key);
  }

  private SqlException noRow() {
    return Stalls.of(
        "an update of \"%s\" leaves out a large value, and its row is not here"
            .formatted(table.name()),
        "Refresh the subscription.");
  }
}
