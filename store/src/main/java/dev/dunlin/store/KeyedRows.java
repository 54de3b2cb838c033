package dev.dunlin.store;

import static dev.dunlin.store.RowStore.NONE;
import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A table's rows on one shard. It turns writes by key into weighted changes. */
public final class KeyedRows {
  private final List<Integer> key;
  private final RowStore rows;
  private final RowIndex index;
  private @Nullable AgeIndex ages;

  /** The rows of a batch whose key is stored, ascending, and what is stored for each. */
  @SuppressWarnings("ArrayRecordComponent") // A result to read once, never compared.
  public record Found(int[] places, Batch stored) {}

  public KeyedRows(List<Type> types, List<Integer> key) {
    this.key = key;
    rows = new RowStore(types, 0);
    index = new RowIndex(rows, key);
  }

  /**
   * In order: a row of weight +1 is inserted or replaces its key's row, and -1 deletes its key.
   * Returns the changes in the same order: -1 for each old row and +1 for each new one.
   */
  public Batch apply(Batch puts) {
    List<Column> keyColumns = puts.columns(key);
    long[] hashes = Hashing.hash(keyColumns, puts.size());
    Column[] keys = RowStore.array(keyColumns);
    Column[] columns = RowStore.array(puts.columns());
    long[] putWeights = puts.weights();
    IntArrayList changed = new IntArrayList(puts.size());
    LongArrayList weights = new LongArrayList(puts.size());
    int insertCount = 0;
    for (int row = 0; row < hashes.length; row++) {
      index.warmAhead(hashes, row);
      int old = index.find(keys, row, hashes[row]);
      boolean deletes = putWeights[row] < 0;
      if (old != NONE) {
        if (!deletes && rows.sameRow(old, columns, row)) {
          continue;
        }
        index.remove(hashes[row], old);
        changed.add(old);
        weights.add(-1);
      }
      if (!deletes) {
        changed.add(add(columns, row, hashes[row]));
        weights.add(1);
        insertCount += old == NONE && putWeights[row] == 1 ? 1 : 0;
      }
    }
    return insertCount == puts.size() ? puts : settle(changed.toArray(), weights.toArray());
  }

  /**
   * Takes changes that {@link #apply} gave, in any order. It adds each new row whose key is free,
   * removes each old row that is stored, and returns the changes that did not fit.
   */
  public Batch addWhatFits(Batch changes) {
    List<Column> keyColumns = changes.columns(key);
    long[] hashes = Hashing.hash(keyColumns, changes.size());
    Column[] keys = RowStore.array(keyColumns);
    Column[] columns = RowStore.array(changes.columns());
    long[] weights = changes.weights();
    IntArrayList left = new IntArrayList();
    for (int row = 0; row < hashes.length; row++) {
      index.warmAhead(hashes, row);
      int old = index.find(keys, row, hashes[row]);
      if (old == NONE && weights[row] == 1) {
        add(columns, row, hashes[row]);
      } else if (old != NONE && weights[row] == -1 && rows.sameRow(old, columns, row)) {
        index.remove(hashes[row], old);
        free(old);
      } else {
        left.add(row);
      }
    }
    return changes.gather(left.buffer, 0, left.size());
  }

  /** Looks up the key of each row. The rows have all the table's columns. */
  public Found lookup(Batch keys) {
    int[] ids = index.find(keys.columns(key), keys.size());
    int[] places = new int[ids.length];
    int count = 0;
    for (int row = 0; row < ids.length; row++) {
      if (ids[row] != NONE) {
        places[count] = row;
        ids[count++] = ids[row];
      }
    }
    return new Found(Arrays.copyOf(places, count), read(Arrays.copyOf(ids, count)));
  }

  /** Gives every row one more column, with this boxed cell in it. */
  public void addColumn(Type type, @Nullable Object cell) {
    rows.addCell(type, cell);
  }

  /** From now on a row's age is in this column, which is held as a long, or in none. */
  public void ageBy(OptionalInt column) {
    ages = null;
    if (column.isPresent()) {
      AgeIndex made = new AgeIndex(rows, index, column.getAsInt());
      rows.scan(ids -> Arrays.stream(ids).forEach(made::add));
      ages = made;
    }
  }

  /** A point before which there are about this many rows. It depends on how they were stored. */
  public Age ageAfter(long rowCount) {
    return requireNonNull(ages).after(rowCount);
  }

  /** The earliest time of any row, or the largest long. */
  public long earliest() {
    return requireNonNull(ages).earliest();
  }

  /** Removes the rows that come before a point, and returns them with weight -1. */
  public Batch removeBefore(Age end) {
    int[] ids = requireNonNull(ages).takeBefore(end);
    Batch removed = read(ids).negate();
    for (int id : ids) {
      index.delete(id);
    }
    return removed;
  }

  /** Gives the rows whose keys hash onto an arc. */
  public void scan(Arc arc, Consumer<Batch> out) {
    index.scan(arc, ids -> out.accept(read(ids)));
  }

  public long size() {
    return rows.size();
  }

  /** About how much memory the rows hold. */
  public long bytes() {
    return rows.bytes() + index.bytes() + (ages == null ? 0 : ages.bytes());
  }

  /** Old rows are freed only now, so that all the changes can be read by column. */
  private Batch settle(int[] changed, long[] weights) {
    Batch changes = new Batch(rows.columns(changed), weights);
    for (int i = 0; i < changed.length; i++) {
      if (weights[i] < 0) {
        free(changed[i]);
      }
    }
    return changes;
  }

  private int add(Column[] columns, int row, long hash) {
    int id = rows.add(columns, row);
    index.add(hash, id);
    if (ages != null) {
      ages.add(id);
    }
    return id;
  }

  private void free(int id) {
    if (ages != null) {
      ages.remove(id);
    }
    rows.remove(id);
  }

  private Batch read(int[] ids) {
    return Batch.inserts(rows.columns(ids), ids.length);
  }
}
