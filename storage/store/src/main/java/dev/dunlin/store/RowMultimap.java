package dev.dunlin.store;

import static dev.dunlin.store.RowStore.NONE;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Distinct weighted rows, chained by key. A key's first row, its head, is indexed by the key, and
 * each of the others by all its cells. So every row has one index entry, and is found without
 * walking its chain. Each row has a <em>note</em>, a number for the owner to use.
 *
 * <p>Rows are added without reading those on disk, so a delete may wait in memory with a negative
 * weight. Asking for a key brings its cold rows back, and they add up.
 */
public final class RowMultimap {
  private static final int WEIGHT = 0;
  private static final int NEXT = 1;
  private static final int PREVIOUS = 2;
  private static final int NOTE = 3;

  /** Set in a head whose key is known to have no rows on disk. */
  private static final int WHOLE = 4;

  private static final int PASSES_PER_KEY = 8;

  /** Takes some rows, and their notes. */
  public interface Noted {
    void accept(Batch rows, long[] notes);
  }

  private final List<Type> types;
  private final List<Integer> key;
  private final RowStore rows;
  private final RowIndex heads;
  private final RowIndex followers;
  private final int width;
  private final Tier tier;
  private boolean isExact;
  private boolean hasWholeKeys;

  /**
   * While arcs are scanned, the heads on the first {@link #pagesIndexed} pages by all their cells.
   */
  private RowIndex headsByRow;

  private int pagesIndexed;

  public RowMultimap(List<Type> types, List<Integer> key) {
    this.types = types;
    this.key = key;
    rows = new RowStore(types, WHOLE + 1);
    heads = new RowIndex(rows, key);
    width = types.size();
    followers = new RowIndex(rows, width);
    headsByRow = new RowIndex(rows, width);
    tier = new Tier(new Form(key, Form.Keys.CROWDED), new InMemory());
  }

  public Tier tier() {
    return tier;
  }

  /**
   * Makes each change ask for its key first, so that {@link #size} and what {@link #add} returns do
   * not depend on which rows are on disk. To be called before any are.
   */
  public void countExactly() {
    isExact = true;
    keepKeysWhole();
  }

  /** Its owner needs all rows of a key in memory at once, so a key with very many stays there. */
  public void keepKeysWhole() {
    hasWholeKeys = true;
  }

  /** The head of each key, or {@link RowStore#NONE}. */
  public int[] heads(List<Column> keys, int size) {
    return heads(keys, size, null);
  }

  /** The same, but the cold rows of keys that have very many are left to {@code crowds}. */
  public int[] heads(List<Column> keys, int size, @Nullable Crowds crowds) {
    thaw(keys, size, crowds);
    tier.noteUses(size);
    return heads.find(keys, size);
  }

  /** For one call of {@link #heads}, or null if all rows of any key can be in memory. */
  public @Nullable Crowds newCrowds() {
    if (hasWholeKeys || !tier.hasRows()) {
      return null;
    }
    return new Crowds(
        tier,
        cold -> {
          RowMultimap part = new RowMultimap(types, key);
          part.add(cellsOf(cold), null);
          return part;
        });
  }

  /** The next row with the same key, or {@link RowStore#NONE}. */
  public int next(int id) {
    return rows.link(id, NEXT);
  }

  /** The id of each of these rows, or {@link RowStore#NONE}. */
  public int[] find(Batch sought) {
    int[] ids = heads(sought.columns(key), sought.size());
    int[] followerIds = followers.find(sought.columns(), sought.size());
    Column[] columns = RowStore.array(sought.columns());
    for (int row = 0; row < ids.length; row++) {
      if (ids[row] != NONE && !rows.sameRow(ids[row], columns, row)) {
        ids[row] = followerIds[row];
      }
    }
    return ids;
  }

  /**
   * Adds the changes, and sets their rows' notes if any are given. For each change, returns +1 if
   * its row came, -1 if it went, and otherwise 0.
   */
  public long[] add(Batch changes, long @Nullable [] notes) {
    if (isExact) {
      thaw(changes.columns(key), changes.size(), null);
      tier.noteUses(changes.size());
    }
    return addInMemory(changes, notes);
  }

  private long[] addInMemory(Batch changes, long @Nullable [] notes) {
    List<Column> keyColumns = changes.columns(key);
    long[] keyHashes = Hashing.hash(keyColumns, changes.size());
    long[] rowHashes = Hashing.hash(changes.columns(), changes.size());
    Column[] keys = RowStore.array(keyColumns);
    Column[] columns = RowStore.array(changes.columns());
    long[] weights = changes.weights();
    long[] presence = new long[weights.length];
    for (int row = 0; row < weights.length; row++) {
      heads.warmAhead(keyHashes, row);
      followers.warmAhead(rowHashes, row);
      int head = heads.find(keys, row, keyHashes[row]);
      int id = head;
      if (head == NONE) {
        id = rows.add(columns, row);
        heads.add(keyHashes[row], id);
        indexHead(rowHashes[row], id);
      } else if (!rows.sameRow(head, columns, row)) {
        id = followers.find(columns, row, rowHashes[row]);
        if (id == NONE) {
          id = rows.add(columns, row);
          followers.add(rowHashes[row], id);
          link(id, next(head));
          link(head, id);
        }
      }
      long weight = rows.addNumber(id, WEIGHT, weights[row]);
      presence[row] = RowBag.presenceChange(weight, weights[row]);
      if (weight == 0) {
        remove(id, keyHashes[row], rowHashes[row]);
      } else if (notes != null) {
        setNote(id, notes[row]);
      }
    }
    return presence;
  }

  public long weight(int id) {
    return rows.number(id, WEIGHT);
  }

  public long note(int id) {
    return rows.number(id, NOTE);
  }

  public void setNote(int id, long note) {
    rows.setNumber(id, NOTE, note);
  }

  /** One cell of each of these rows. */
  public Column column(int[] ids, int cell) {
    return rows.column(ids, cell);
  }

  /** All cells of these rows. */
  public List<Column> columns(int[] ids) {
    return rows.columns(ids);
  }

  /** These rows, with their weights. */
  public Batch read(int[] ids) {
    return new Batch(rows.columns(ids), rows.numbers(ids, WEIGHT));
  }

  /**
   * Gives the rows whose cells hash onto an arc. Going by the key's hash would put all of a hot key
   * on one point.
   */
  public void scan(Arc arc, Noted out) {
    Consumer<int[]> give = ids -> out.accept(read(ids), rows.numbers(ids, NOTE));
    Consumer<Batch> giveCold = cold -> out.accept(cellsOf(cold), notesOf(cold));
    if (arc.isWhole()) {
      tier.scan(arc, giveCold);
      rows.scan(give);
      return;
    }
    boolean more = true;
    while (more) {
      more = prepareArcs();
    }
    tier.scanByRow(arc, giveCold);
    headsByRow.scanIndexed(arc, give);
    followers.scanIndexed(arc, give);
  }

  /** Gives the rows whose keys hash onto an arc. */
  public void scanKeys(Arc arc, Consumer<Batch> out) {
    tier.scan(arc, cold -> out.accept(cellsOf(cold)));
    heads.scanIndexed(arc, headIds -> out.accept(read(chains(headIds))));
  }

  /** The ids of all rows with the keys of these heads, key by key. Some may be no row. */
  int[] chains(int[] headIds) {
    IntArrayList ids = new IntArrayList(headIds.length);
    for (int head : headIds) {
      for (int id = head; id != NONE; id = next(id)) {
        ids.add(id);
      }
    }
    return ids.toArray();
  }

  /** Whether the key of a head, or of none, has at most this many rows in memory. */
  private boolean hasAtMost(int head, long rowsMax) {
    long count = 0;
    for (int id = head; id != NONE && count <= rowsMax; id = next(id)) {
      count++;
    }
    return count <= rowsMax;
  }

  /** Does a step of what the first scan of an arc would have to do, and says if more is left. */
  public boolean prepareArcs() {
    if (pagesIndexed < Integer.MAX_VALUE && rows.scanPage(pagesIndexed++, this::indexHeads)) {
      return true;
    }
    pagesIndexed = Integer.MAX_VALUE;
    return tier.prepareByRow(width);
  }

  /** Frees what scanning arcs needs, which costs memory and time with each change. */
  public void endArcs() {
    tier.endByRow();
    if (pagesIndexed > 0) {
      headsByRow = new RowIndex(rows, width);
      pagesIndexed = 0;
    }
  }

  /** The number of distinct rows. Unless it counts exactly, one on disk may count several times. */
  public long size() {
    return rows.size() + tier.size();
  }

  /** About how much memory the rows hold. */
  public long bytes() {
    return hotBytes() + tier.bytes();
  }

  private long hotBytes() {
    return rows.bytes() + heads.bytes() + followers.bytes() + headsByRow.bytes();
  }

  private void thaw(List<Column> keyColumns, int size, @Nullable Crowds crowds) {
    if (!tier.hasRows()) {
      return;
    }
    long[] hashes = Hashing.hash(keyColumns, size);
    Column[] keys = RowStore.array(keyColumns);
    IntArrayList asked = new IntArrayList();
    Batch cold =
        tier.take(
            hashes,
            row -> {
              int head = heads.find(keys, row, hashes[row]);
              boolean isWanted =
                  (head == NONE || rows.number(head, WHOLE) == 0)
                      && (crowds == null || !crowds.admits(hashes[row]));
              if (isWanted) {
                asked.add(row);
              }
              return isWanted;
            });
    if (cold != null) {
      addInMemory(cellsOf(cold), notesOf(cold));
    }
    for (int row : asked.toArray()) {
      int head = heads.find(keys, row, hashes[row]);
      if (head != NONE) {
        rows.setNumber(head, WHOLE, 1);
      }
    }
  }

  private Batch cellsOf(Batch cold) {
    return cold.withColumns(cold.columns().subList(0, width));
  }

  private long[] notesOf(Batch cold) {
    return ((LongColumn) cold.column(width)).values();
  }

  private void indexHeads(int[] ids) {
    int[] headIds = Arrays.stream(ids).filter(id -> rows.link(id, PREVIOUS) == NONE).toArray();
    long[] hashes = Hashing.hash(rows.columns(headIds), headIds.length);
    for (int row = 0; row < hashes.length; row++) {
      headsByRow.add(hashes[row], headIds[row]);
    }
  }

  private void indexHead(long rowHash, int id) {
    if (isOnIndexedPage(id)) {
      headsByRow.add(rowHash, id);
    }
  }

  private boolean isOnIndexedPage(int id) {
    return id >>> Page.SLOT_BITS < pagesIndexed;
  }

  private void link(int first, int second) {
    rows.setLink(first, NEXT, second);
    if (second != NONE) {
      rows.setLink(second, PREVIOUS, first);
    }
  }

  private void remove(int id, long keyHash, long rowHash) {
    int previous = rows.link(id, PREVIOUS);
    int next = next(id);
    if (previous == NONE && isOnIndexedPage(id)) {
      headsByRow.remove(rowHash, id);
    }
    if (previous != NONE) {
      followers.remove(rowHash, id);
      link(previous, next);
    } else if (next == NONE) {
      heads.remove(keyHash, id);
    } else {
      long nextHash = followers.hash(next);
      followers.remove(nextHash, next);
      indexHead(nextHash, next);
      heads.replace(keyHash, id, next);
      rows.setLink(next, PREVIOUS, NONE);
    }
    rows.remove(id);
  }

  private final class InMemory implements Tier.Hot {
    @Override
    public long keyCount() {
      return heads.size();
    }

    @Override
    public long bytes() {
      return hotBytes();
    }

    @Override
    public Batch evict(Arc arc) {
      int[] ids = chains(hasWholeKeys ? smallOnes(heads.idsOn(arc)) : heads.idsOn(arc));
      List<Column> columns = rows.columns(ids);
      long[] rowHashes = Hashing.hash(columns, ids.length);
      columns.add(new LongColumn(rows.numbers(ids, NOTE)));
      Batch evicted = new Batch(columns, rows.numbers(ids, WEIGHT));
      long[] keyHashes = tier.form.hashes(evicted);
      // From the end of each chain, so that no follower has to become its head.
      for (int row = ids.length - 1; row >= 0; row--) {
        remove(ids[row], keyHashes[row], rowHashes[row]);
      }
      return evicted;
    }

    /** A key goes to disk in many passes, and comes back in one. */
    private int[] smallOnes(int[] headIds) {
      long rowsMax = tier.keyRowsMax(rows.size(), hotBytes()) / PASSES_PER_KEY;
      return Arrays.stream(headIds)
          .filter(head -> hasAtMost(head, Math.max(PASSES_PER_KEY, rowsMax)))
          .toArray();
    }
  }
}
