package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Grouping;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * What a table holds for the keys of one mutation. It is read once, and every rule that judges the
 * mutation then looks here.
 */
public final class KnownRows {
  private static final int NONE = -1;

  /** The rows of a batch whose key is stored, ascending, and what is stored for each. */
  @SuppressWarnings("ArrayRecordComponent") // A result to read once, never compared.
  public record Found(int[] places, Batch stored) {
    /** Those of the rows that were looked up which were not found. */
    public Batch missingOf(Batch rows) {
      BitSet isFound = new BitSet();
      Arrays.stream(places).forEach(isFound::set);
      return rows.where(row -> !isFound.get(row));
    }
  }

  private final List<Integer> key;
  private final Batch stored;

  /** {@code stored} has each key at most once, with weight +1. */
  public KnownRows(List<Integer> key, Batch stored) {
    this.key = key;
    this.stored = stored;
  }

  /** Each key that some rows have, once, with only the key's columns. */
  public static Batch distinctKeys(Batch rows, List<Integer> key) {
    Batch keys = rows.withColumns(rows.columns(key));
    int[] first = Grouping.firstRows(keys.columns(), keys.size());
    return keys.where(row -> first[row] == row);
  }

  /** Looks up the key of each row. The rows have their key where the stored ones do. */
  public Found lookup(Batch rows) {
    if (stored.isEmpty()) {
      return new Found(new int[0], stored);
    }
    int[] first = firstRows(rows);
    int[] places = new int[rows.size()];
    int count = 0;
    for (int row = 0; row < places.length; row++) {
      if (first[stored.size() + row] < stored.size()) {
        places[count] = row;
        first[count++] = first[stored.size() + row];
      }
    }
    return new Found(Arrays.copyOf(places, count), stored.gather(first, 0, count));
  }

  /**
   * In order: a row of weight +1 is inserted or replaces its key's row, and -1 deletes its key.
   * Returns the changes in the same order: -1 for each old row and +1 for each new one.
   */
  public Batch changesOf(Batch puts) {
    int[] first = firstRows(puts);
    if (areAllNew(puts, first)) {
      return puts;
    }
    Batch all = Batch.concat(List.of(stored, puts));

    // By each key's first row: the row that the key has so far.
    int[] current = new int[all.size()];
    Arrays.setAll(current, row -> row < stored.size() ? row : NONE);
    int[] changed = new int[2 * puts.size()];
    long[] weights = new long[changed.length];
    int count = 0;
    for (int row = stored.size(); row < all.size(); row++) {
      int old = current[first[row]];
      boolean deletes = all.weights()[row] < 0;
      if (old != NONE) {
        if (!deletes && all.sameRow(old, all, row)) {
          continue;
        }
        changed[count] = old;
        weights[count++] = -1;
      }
      if (!deletes) {
        changed[count] = row;
        weights[count++] = 1;
      }
      current[first[row]] = deletes ? NONE : row;
    }
    return new Batch(all.gather(changed, 0, count).columns(), Arrays.copyOf(weights, count));
  }

  /** What the keys hold after some puts. */
  public KnownRows after(Batch puts) {
    return new KnownRows(key, Folding.consolidate(Batch.concat(List.of(stored, changesOf(puts)))));
  }

  private boolean areAllNew(Batch puts, int[] first) {
    for (int row = stored.size(); row < first.length; row++) {
      if (first[row] != row || puts.weights()[row - stored.size()] != 1) {
        return false;
      }
    }
    return true;
  }

  /** Over the stored rows, and then the others. */
  private int[] firstRows(Batch others) {
    List<Column> keys = new ArrayList<>(key.size());
    for (int c : key) {
      keys.add(
          stored.isEmpty()
              ? others.column(c)
              : Column.concat(List.of(stored.column(c), others.column(c))));
    }
    return Grouping.firstRows(keys, stored.size() + others.size());
  }
}
