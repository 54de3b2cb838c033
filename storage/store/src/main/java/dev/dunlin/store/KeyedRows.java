package dev.dunlin.store;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.store.RowStore.NONE;
import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A table's rows on one shard. It turns writes by key into weighted changes. If a key has a row in
 * memory, its cold rows add up to nothing.
 */
public final class KeyedRows {
  private final List<Integer> key;
  private final RowStore rows;
  private final RowIndex index;
  private final Tier tier;
  private int width;
  private @Nullable AgeIndex ages;
  private @Nullable Frontier frontier;

  /** The rows of a batch whose key is stored, ascending, and what is stored for each. */
  @SuppressWarnings("ArrayRecordComponent") // A result to read once, never compared.
  public record Found(int[] places, Batch stored) {}

  public KeyedRows(List<Type> types, List<Integer> key) {
    this.key = key;
    rows = new RowStore(types, 0);
    index = new RowIndex(rows, key);
    width = types.size();
    tier = new Tier(new Form(key, Form.Keys.ASKED_FIRST), new InMemory());
  }

  public Tier tier() {
    return tier;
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
    thaw(keys, hashes);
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
    tier.noteUses(puts.size() - insertCount);
    return insertCount == puts.size() ? puts : settle(changed.toArray(), weights.toArray());
  }

  /**
   * Takes changes that {@link #apply} gave, in any order. It adds each new row whose key is free,
   * removes each old row that is stored, and returns the changes that did not fit. Once rows are on
   * disk, the changes are added to those unread, and cancel there.
   */
  public Batch addWhatFits(Batch changes) {
    List<Column> keyColumns = changes.columns(key);
    long[] hashes = Hashing.hash(keyColumns, changes.size());
    Column[] keys = RowStore.array(keyColumns);
    Column[] columns = RowStore.array(changes.columns());
    long[] weights = changes.weights();
    IntArrayList left = new IntArrayList();
    boolean spills = tier.hasRows();
    for (int row = 0; row < hashes.length; row++) {
      index.warmAhead(hashes, row);
      int old = index.find(keys, row, hashes[row]);
      if (old == NONE && weights[row] == 1 && !spills) {
        add(columns, row, hashes[row]);
      } else if (old != NONE && weights[row] == -1 && rows.sameRow(old, columns, row)) {
        index.remove(hashes[row], old);
        free(old);
      } else {
        left.add(row);
      }
    }
    Batch misfits = changes.gather(left.buffer, 0, left.size());
    if (!spills) {
      return misfits;
    }
    tier.add(misfits);
    if (frontier != null) {
      frontier.reset();
    }
    return misfits.slice(0, 0);
  }

  /** Looks up the key of each row. The rows have all the table's columns. */
  public Found lookup(Batch keys) {
    if (tier.hasRows()) {
      thaw(RowStore.array(keys.columns(key)), Hashing.hash(keys.columns(key), keys.size()));
    }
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
    tier.form.addColumn(width++, type, cell);
  }

  /** From now on a row's age is in this column, which is held as a long, or in none. */
  public void ageBy(OptionalInt column) {
    ages = null;
    frontier = null;
    tier.form.ageColumn = column.orElse(Form.NO_COLUMN);
    if (column.isPresent()) {
      AgeIndex made = new AgeIndex(rows, index, column.getAsInt());
      rows.scan(ids -> Arrays.stream(ids).forEach(made::add));
      ages = made;
      frontier = new Frontier(tier, made, this::addAbsent);
    }
  }

  /** A point before which there are about this many rows. It depends on how they were stored. */
  public Age ageAfter(long rowCount) {
    return requireNonNull(ages).after(rowCount).orEarlier(requireNonNull(frontier).position());
  }

  /** A time that no row is before, or the largest long. With no rows on disk it is the earliest. */
  public long earliest() {
    return Math.min(requireNonNull(ages).earliest(), requireNonNull(frontier).position().time());
  }

  /** Removes the rows that come before a point, and returns them with weight -1. */
  public Batch removeBefore(Age end) {
    requireNonNull(frontier).reach(end);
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
    tier.scan(arc, out);
  }

  public long size() {
    return rows.size() + tier.weight();
  }

  /** About how much memory the rows hold. */
  public long bytes() {
    return hotBytes() + tier.bytes();
  }

  private long hotBytes() {
    return rows.bytes() + index.bytes() + (ages == null ? 0 : ages.bytes());
  }

  private void thaw(Column[] keys, long[] hashes) {
    Batch cold =
        tier.hasRows()
            ? tier.take(hashes, row -> index.find(keys, row, hashes[row]) == NONE)
            : null;
    if (cold != null) {
      addAbsent(cold);
    }
  }

  private void addAbsent(Batch cold) {
    long[] hashes = tier.form.hashes(cold);
    Column[] keys = RowStore.array(cold.columns(key));
    Column[] columns = RowStore.array(cold.columns());
    for (int row = 0; row < hashes.length; row++) {
      index.warmAhead(hashes, row);
      check(
          cold.weights()[row] == 1 && index.find(keys, row, hashes[row]) == NONE,
          "the rows on disk do not add up to a table");
      add(columns, row, hashes[row]);
    }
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

  private final class InMemory implements Tier.Hot {
    @Override
    public long keyCount() {
      return rows.size();
    }

    @Override
    public long bytes() {
      return hotBytes();
    }

    @Override
    public Batch evict(Arc arc) {
      int[] ids = index.idsOn(arc);
      AgeIndex byAge = ages;
      if (byAge != null) {
        Age kept = requireNonNull(frontier).retreat(rows.size());
        ids = Arrays.stream(ids).filter(id -> !byAge.hasBefore(id, kept)).toArray();
      }
      Batch evicted = read(ids);
      for (int id : ids) {
        index.remove(index.hash(id), id);
        free(id);
      }
      return evicted;
    }

    @Override
    public boolean prepare() {
      return frontier != null && frontier.prepare();
    }
  }
}
