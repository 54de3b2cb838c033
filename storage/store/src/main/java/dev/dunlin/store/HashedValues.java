package dev.dunlin.store;

import static dev.dunlin.store.RowStore.NONE;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import java.util.Arrays;
import java.util.List;

/**
 * A set of weighted values for each row of another store, its <em>owner</em>. Only spilling has to
 * list a set, so the links for that cost nothing until {@link #link} makes them.
 */
public final class HashedValues implements OwnedRows {
  private static final int WEIGHT = 0;
  private static final int NEXT = 1;
  private static final int PREVIOUS = 2;
  private static final int OWNER_CELL = 0;
  private static final int VALUE_CELL = 1;

  private final RowStore rows;
  private final RowIndex index;
  private final RowStore owners;
  private final int firstNumber;

  /** The values on this many pages are in their owners' lists. */
  private int pagesLinked;

  /** {@code firstNumber} is where an owner keeps its list. It is zero for an empty set. */
  public HashedValues(Type type, RowStore owners, int firstNumber) {
    rows = new RowStore(List.of(Type.INTEGER, type), PREVIOUS + 1);
    index = new RowIndex(rows, 2);
    this.owners = owners;
    this.firstNumber = firstNumber;
  }

  @Override
  public long[] add(int[] ownerIds, Batch changes) {
    long[] ownerCells = new long[ownerIds.length];
    for (int row = 0; row < ownerIds.length; row++) {
      ownerCells[row] = ownerIds[row];
    }
    Column[] columns = {new LongColumn(ownerCells), changes.column(0)};
    long[] hashes = Hashing.hash(List.of(columns), ownerIds.length);
    long[] weights = changes.weights();
    long[] presence = new long[weights.length];
    for (int row = 0; row < weights.length; row++) {
      index.warmAhead(hashes, row);
      int id = index.find(columns, row, hashes[row]);
      if (id == NONE) {
        id = rows.add(columns, row);
        index.add(hashes[row], id);
        enter(id);
      }
      long weight = rows.addNumber(id, WEIGHT, weights[row]);
      presence[row] = RowBag.presenceChange(weight, weights[row]);
      if (weight == 0) {
        leave(id);
        index.remove(hashes[row], id);
        rows.remove(id);
      }
    }
    return presence;
  }

  /** Does a step of what {@link #list} needs, and says if more is left. */
  public boolean link() {
    boolean more =
        pagesLinked < Integer.MAX_VALUE
            && rows.scanPage(pagesLinked++, ids -> Arrays.stream(ids).forEach(this::enter));
    pagesLinked = more ? pagesLinked : Integer.MAX_VALUE;
    return more;
  }

  @Override
  public void list(int owner, long countMax, IntArrayList ids) {
    long end = ids.size() + countMax;
    for (int id = owners.link(owner, firstNumber);
        id != NONE && ids.size() < end;
        id = rows.link(id, NEXT)) {
      ids.add(id);
    }
  }

  @Override
  public Batch read(int[] ids, int cellCount) {
    return new Batch(List.of(rows.column(ids, VALUE_CELL)), rows.numbers(ids, WEIGHT));
  }

  @Override
  public long size() {
    return rows.size();
  }

  @Override
  public long bytes() {
    return rows.bytes() + index.bytes();
  }

  private void enter(int id) {
    if (id >>> Page.SLOT_BITS < pagesLinked) {
      int owner = (int) rows.longCell(id, OWNER_CELL);
      join(owner, id, owners.link(owner, firstNumber));
      join(owner, NONE, id);
    }
  }

  private void leave(int id) {
    if (id >>> Page.SLOT_BITS < pagesLinked) {
      join((int) rows.longCell(id, OWNER_CELL), rows.link(id, PREVIOUS), rows.link(id, NEXT));
    }
  }

  private void join(int owner, int first, int second) {
    if (first == NONE) {
      owners.setLink(owner, firstNumber, second);
    } else {
      rows.setLink(first, NEXT, second);
    }
    if (second != NONE) {
      rows.setLink(second, PREVIOUS, first);
    }
  }
}
