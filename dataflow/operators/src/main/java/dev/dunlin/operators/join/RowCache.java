package dev.dunlin.operators.join;

import static dev.dunlin.store.RowStore.array;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import dev.dunlin.store.RowIndex;
import dev.dunlin.store.RowStore;
import java.util.List;
import java.util.function.Consumer;

/**
 * Distinct weighted rows in memory, chained by key. A key's first row, its head, is indexed by the
 * key, and each of the others by all its cells. So every row has one index entry, and is found
 * without walking its chain.
 */
final class RowCache implements Partners {
  private static final int WEIGHT = 0;
  private static final int NEXT = 1;
  private static final int PREVIOUS = 2;

  private final List<Integer> key;
  private final RowStore rows;
  private final RowIndex heads;
  private final RowIndex followers;

  RowCache(List<Type> types, List<Integer> key) {
    this.key = key;
    rows = new RowStore(types, PREVIOUS + 1);
    heads = new RowIndex(rows, key);
    followers = new RowIndex(rows, types.size());
  }

  void add(Batch changes) {
    long[] keyHashes = Hashing.hash(changes.columns(key), changes.size());

    Column[] keys = array(changes.columns(key));
    Column[] columns = array(changes.columns());
    // Many sides have one row for nearly every key.
    long[] rowHashes = null;
    for (int row = 0; row < changes.size(); row++) {
      heads.warmAhead(keyHashes, row);
      if (rowHashes != null) {
        followers.warmAhead(rowHashes, row);
      }
      int head = heads.find(keys, row, keyHashes[row]);
      int id = head;
      if (head == NONE) {
        id = rows.add(columns, row);
        heads.add(keyHashes[row], id);
      } else if (!rows.sameRow(head, columns, row)) {
        rowHashes = rowHashes == null ? Hashing.hash(changes.columns(), changes.size()) : rowHashes;
        id = followers.find(columns, row, rowHashes[row]);
        if (id == NONE) {
          id = rows.add(columns, row);
          followers.add(rowHashes[row], id);
          link(id, next(head));
          link(head, id);
        }
      }
      if (rows.addNumber(id, WEIGHT, changes.weights()[row]) == 0) {
        remove(id, keyHashes[row]);
      }
    }
  }

  int size() {
    return rows.size();
  }

  /** Gives the ids of all rows, a few thousand at a time. */
  void scan(Consumer<int[]> ids) {
    rows.scan(ids);
  }

  long bytes() {
    return rows.bytes() + heads.bytes() + followers.bytes();
  }

  @Override
  public int[] heads(List<Column> keys, int size) {
    return heads.find(keys, size);
  }

  @Override
  public int next(int id) {
    return rows.link(id, NEXT);
  }

  @Override
  public long weight(int id) {
    return rows.number(id, WEIGHT);
  }

  @Override
  public Column column(int[] ids, int cell) {
    return rows.column(ids, cell);
  }

  @Override
  public Batch read(int[] ids) {
    return new Batch(rows.columns(ids), rows.numbers(ids, WEIGHT));
  }

  private void link(int first, int second) {
    rows.setLink(first, NEXT, second);
    if (second != NONE) {
      rows.setLink(second, PREVIOUS, first);
    }
  }

  private void remove(int id, long keyHash) {
    int previous = rows.link(id, PREVIOUS);
    int next = next(id);
    if (previous != NONE) {
      followers.remove(followers.hash(id), id);
      link(previous, next);
    } else if (next == NONE) {
      heads.remove(keyHash, id);
    } else {
      followers.remove(followers.hash(next), next);
      heads.replace(keyHash, id, next);
      rows.setLink(next, PREVIOUS, NONE);
    }
    rows.remove(id);
  }
}
