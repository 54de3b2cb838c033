package dev.dunlin.store;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.store.RowStore.NONE;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A sorted set of weighted rows for each row of another store, its <em>owner</em>. The sets are
 * treaps whose nodes share one store, so a set costs its owner one link, and each of its rows two.
 */
public final class SortedRows {
  /** The number that holds a row's weight. */
  public static final int WEIGHT = 3;

  /** How many numbers an owner gives its set: the root, and each end if it is remembered. */
  public static final int OWNER_NUMBERS = 3;

  /** The numbers that link a row to its two subtrees. */
  public static final int LOWER = 0;

  public static final int HIGHER = 1;
  private static final int PREFIX = 2;

  private static final int WARM_ROWS = 64;

  /** How many rows of each set are worth warming, on average. */
  private static final int WARM_SET_ROWS = 24;

  /** A shard has thousands of these, so even a small one is seldom in the processor's cache. */
  private static final int WARM_SIZE_MIN = 512;

  /** An end that is nearer the root than this is not worth the room to remember. */
  private static final int REMEMBERED_DEPTH_MIN = 6;

  /** A total order, in which only rows that are the same bit for bit are equal. */
  public interface Order {
    int compare(Cells rows, int first, int second);

    /** A number that never falls as rows rise. Only rows with the same one need comparing. */
    long prefix(Cells rows, int row);
  }

  private final RowStore rows;
  private final Order order;
  private final RowStore owners;
  private final int rootNumber;

  /** The nodes above the one in hand, each followed by the side that was taken from it. */
  private final IntArrayList path = new IntArrayList(0);

  private @Nullable IntConsumer watcher;

  /**
   * @param extraNumbers how many numbers the caller keeps in each row, after {@link #WEIGHT}
   * @param rootNumber the first of the {@link #OWNER_NUMBERS}, which are zero for an empty set
   */
  public SortedRows(
      List<Type> types, int extraNumbers, Order order, RowStore owners, int rootNumber) {
    rows = new RowStore(types, WEIGHT + 1 + extraNumbers);
    this.order = order;
    this.owners = owners;
    this.rootNumber = rootNumber;
  }

  /** The rows of all the sets, for reading cells and for the caller's numbers. */
  public RowStore rows() {
    return rows;
  }

  /** From now on, tells of each row that is found, added or removed, and of every node above it. */
  public void watch(IntConsumer nodes) {
    watcher = nodes;
  }

  /** Whether a row is among about one in so many. Every node above such a row is among them too. */
  public static boolean isAmongHighest(int id, int oneIn) {
    return priority(id) > Long.MAX_VALUE - Long.divideUnsigned(-1, oneIn);
  }

  /** Adds each change to its owner's set. Returns +1 if its row came, -1 if it went, or else 0. */
  public long[] add(int[] ownerIds, Batch changes) {
    long[] prefixes = prefixes(changes);
    Column[] columns = RowStore.array(changes.columns());
    long[] weights = changes.weights();
    long[] presence = new long[weights.length];
    for (int row = 0; row < weights.length; row++) {
      int id = findOrAdd(ownerIds, prefixes, columns, row);
      long weight = rows.addNumber(id, WEIGHT, weights[row]);
      if (weight == 0) {
        remove(ownerIds[row], id);
      }
      presence[row] = (weight != 0 ? 1L : 0L) - (weight != weights[row] ? 1L : 0L);
    }
    return presence;
  }

  /** The id of each row in its owner's set. Weights play no part, and a new row has none. */
  public int[] findOrAdd(int[] ownerIds, Batch sought) {
    long[] prefixes = prefixes(sought);
    Column[] columns = RowStore.array(sought.columns());
    int[] ids = new int[prefixes.length];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = findOrAdd(ownerIds, prefixes, columns, row);
    }
    return ids;
  }

  private int findOrAdd(int[] ownerIds, long[] prefixes, Column[] columns, int row) {
    if (row % WARM_ROWS == 0 && rows.size() >= WARM_SIZE_MIN) {
      warm(ownerIds, prefixes, row, Math.min(prefixes.length, row + WARM_ROWS));
    }
    int owner = ownerIds[row];
    int id = rows.add(columns, row);
    rows.setNumber(id, PREFIX, prefixes[row]);
    int found = descend(owner, id);
    tellWatcher(found == NONE ? id : found);
    if (found != NONE) {
      rows.remove(id);
      return found;
    }
    for (int side = LOWER; side <= HIGHER; side++) {
      int end = owners.link(owner, endNumber(side));
      if (end != NONE && !isBeyond(side, rows.number(end, PREFIX), prefixes[row])) {
        owners.setLink(owner, endNumber(side), NONE);
      }
    }
    while (!path.isEmpty() && priority(path.get(path.size() - 2)) < priority(id)) {
      int side = path.removeLast();
      int parent = path.removeLast();
      rows.setLink(parent, side, rows.link(id, opposite(side)));
      rows.setLink(id, opposite(side), parent);
    }
    attach(owner, id);
    return id;
  }

  public void remove(int owner, int id) {
    check(descend(owner, id) == id, "a row is missing from its sorted set");
    for (int side = LOWER; side <= HIGHER; side++) {
      if (owners.link(owner, endNumber(side)) == id) {
        owners.setLink(owner, endNumber(side), NONE);
      }
    }
    int lower = rows.link(id, LOWER);
    int higher = rows.link(id, HIGHER);
    while (lower != NONE && higher != NONE) {
      if (priority(lower) > priority(higher)) {
        attach(owner, lower);
        path.add(lower, HIGHER);
        lower = rows.link(lower, HIGHER);
      } else {
        attach(owner, higher);
        path.add(higher, LOWER);
        higher = rows.link(higher, LOWER);
      }
    }
    attach(owner, lower == NONE ? higher : lower);
    tellWatcher(id);
    rows.remove(id);
  }

  /** The lowest row of a set, or {@link RowStore#NONE}. */
  public int first(int owner) {
    return end(owner, LOWER);
  }

  /** The highest row of a set, or {@link RowStore#NONE}. */
  public int last(int owner) {
    return end(owner, HIGHER);
  }

  /**
   * Reads the top levels of some sets side by side, so that their cache misses overlap. A small set
   * can then be walked with no wait.
   */
  public void warmSets(int[] ownerIds, int from, int to) {
    if (rows.size() < WARM_SIZE_MIN) {
      return;
    }
    int[] level = new int[WARM_SET_ROWS * (to - from)];
    int[] next = new int[level.length + 2];
    int count = 0;
    for (int at = from; at < to; at++) {
      level[count] = owners.link(ownerIds[at], rootNumber);
      count += level[count] == NONE ? 0 : 1;
    }
    for (int left = level.length; count > 0 && count <= left; ) {
      rows.warm(level, count);
      left -= count;
      int found = 0;
      for (int at = 0; at < count && found <= left; at++) {
        for (int side = LOWER; side <= HIGHER; side++) {
          next[found] = rows.link(level[at], side);
          found += next[found] == NONE ? 0 : 1;
        }
      }
      count = found;
      System.arraycopy(next, 0, level, 0, Math.min(count, level.length));
    }
  }

  /** Starts a walk of one set, and returns its lowest row. Any other call ends the walk. */
  public int startWalk(int owner) {
    path.elementsCount = 0;
    return lowestFrom(owners.link(owner, rootNumber));
  }

  /** The row after the one that the walk last gave, which is {@code id}. */
  public int walkOn(int id) {
    return lowestFrom(rows.link(id, HIGHER));
  }

  /** Appends the ids of one set's rows, or of the first so many. */
  public void list(int owner, long countMax, IntArrayList ids) {
    long end = ids.size() + countMax;
    for (int id = startWalk(owner); id != NONE && ids.size() < end; id = walkOn(id)) {
      ids.add(id);
    }
  }

  public long size() {
    return rows.size();
  }

  public long bytes() {
    return rows.bytes();
  }

  /** The first cells of these rows, with their weights. */
  public Batch read(int[] ids, int cellCount) {
    return new Batch(rows.columns(ids, cellCount), rows.numbers(ids, WEIGHT));
  }

  private long[] prefixes(Batch batch) {
    Cells cells = Cells.of(batch.columns());
    long[] prefixes = new long[batch.size()];
    for (int row = 0; row < prefixes.length; row++) {
      prefixes[row] = order.prefix(cells, row);
    }
    return prefixes;
  }

  /** Goes down the ways of several rows, a level at a time, so that their cache misses overlap. */
  private void warm(int[] ownerIds, long[] prefixes, int from, int to) {
    int[] nodes = new int[to - from];
    long[] sought = new long[to - from];
    int count = 0;
    for (int row = from; row < to; row++) {
      nodes[count] = owners.link(ownerIds[row], rootNumber);
      sought[count] = prefixes[row];
      count += nodes[count] == NONE ? 0 : 1;
    }
    while (count > 0) {
      rows.warm(nodes, count);
      int going = 0;
      for (int i = 0; i < count; i++) {
        Page page = rows.page(nodes[i]);
        int slot = Records.slot(nodes[i]);
        nodes[going] =
            (int) page.get(slot, sought[i] < page.get(slot, PREFIX) ? LOWER : HIGHER) - 1;
        sought[going] = sought[i];
        going += nodes[going] == NONE ? 0 : 1;
      }
      count = going;
    }
  }

  private int lowestFrom(int top) {
    for (int node = top; node != NONE; node = rows.link(node, LOWER)) {
      path.add(node);
    }
    return path.isEmpty() ? NONE : path.removeLast();
  }

  private int end(int owner, int side) {
    int end = owners.link(owner, endNumber(side));
    if (end != NONE) {
      return end;
    }
    int depth = 0;
    for (int node = owners.link(owner, rootNumber); node != NONE; node = rows.link(node, side)) {
      end = node;
      depth++;
    }
    if (depth >= REMEMBERED_DEPTH_MIN) {
      owners.setLink(owner, endNumber(side), end);
    }
    return end;
  }

  private int endNumber(int side) {
    return rootNumber + 1 + side;
  }

  private static boolean isBeyond(int side, long prefix, long other) {
    return side == LOWER ? prefix < other : prefix > other;
  }

  /**
   * Finds the node equal to {@code id}, if any, and leaves in {@link #path} the way to its place.
   */
  private int descend(int owner, int id) {
    path.elementsCount = 0;
    int node = owners.link(owner, rootNumber);
    long prefix = rows.number(id, PREFIX);
    while (node != NONE && node != id) {
      Page page = rows.page(node);
      long nodePrefix = page.get(Records.slot(node), PREFIX);
      int side = prefix < nodePrefix ? LOWER : HIGHER;
      if (prefix == nodePrefix) {
        int comparison = order.compare(rows, id, node);
        if (comparison == 0) {
          break;
        }
        side = comparison < 0 ? LOWER : HIGHER;
      }
      path.add(node, side);
      node = (int) page.get(Records.slot(node), side) - 1;
    }
    return node;
  }

  private void tellWatcher(int id) {
    if (watcher != null) {
      watcher.accept(id);
      for (int at = 0; at < path.size(); at += 2) {
        watcher.accept(path.get(at));
      }
    }
  }

  /** Hangs a node at the end of {@link #path}. */
  private void attach(int owner, int node) {
    if (path.isEmpty()) {
      owners.setLink(owner, rootNumber, node);
    } else {
      rows.setLink(path.get(path.size() - 2), path.get(path.size() - 1), node);
    }
  }

  private static int opposite(int side) {
    return LOWER + HIGHER - side;
  }

  /** A hash of the id is as good as a random priority, and takes no room. */
  private static long priority(int id) {
    return Hashing.combine(0, id);
  }
}
