package dev.dunlin.operators.join;

import static dev.dunlin.core.Invariants.check;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One side of a join, by key. Its rows are stored elsewhere, and it only caches them.
 *
 * <p>The cache has all rows whose keys hash below a point, and no others. So it also knows which
 * keys have no rows, and a change needs no read. Misses pay for moving that point on by a scan,
 * which costs far less for a row than a read by key. A side that is changed much more often than it
 * is asked for keeps no cache.
 */
public final class Arrangement {
  /** A read by key costs about as much as caching this many rows. */
  private static final int MISS_COST_ROWS = 64;

  private static final long UNLIMITED_BYTES = Long.MAX_VALUE / 2;
  private static final int READ_ROWS_MAX = 4096;
  private static final int FILL_ROWS_MIN = 1024;
  private static final int FILL_ROWS_MAX = 16_384;

  /** A key that is asked for pays for keeping this many changes in the cache. */
  private static final int CHANGES_PER_READ = 8;

  private final List<Type> types;
  private final List<Integer> key;
  private final StoredRows stored;
  private final boolean caches;

  /** The changes that the cache has not taken yet, oldest first. */
  private final Deque<Change> waiting = new ArrayDeque<>(0);

  private @Nullable RowCache cache;
  private Arc cached = Arc.EMPTY;
  private long bytesMax = UNLIMITED_BYTES;
  private long cacheVersion;

  /** The epoch whose expired rows the cache has yet to lose, or the highest long. */
  private long expiryEpoch = Long.MAX_VALUE;

  private long fillCreditRows;

  /** What reads have paid for a cache, less what changes have cost it. */
  private long balanceRows;

  private record Change(long epoch, Batch rows) {}

  public Arrangement(List<Type> types, List<Integer> key, StoredRows stored, boolean caches) {
    this.types = types;
    this.key = key;
    this.stored = stored;
    this.caches = caches;
  }

  /** About how much memory the cache holds. */
  public long bytes() {
    return cache == null ? 0 : cache.bytes();
  }

  /** Frees the cache, which then fills to half its size, and grows past that only slowly. */
  public void shrink() {
    if (cache != null) {
      bytesMax = bytes() / 2;
      dropCache();
    }
  }

  /** Lifts the limit that {@link #shrink} has set. */
  public void regrow() {
    bytesMax = UNLIMITED_BYTES;
  }

  /** A read that is under way goes on. */
  public void dropCache() {
    cache = null;
    cached = Arc.EMPTY;
    fillCreditRows = 0;
  }

  public long rowCount() {
    return cache != null && cached.isWhole() ? cache.size() : stored.rowCount();
  }

  /**
   * Goes from one version to a later one that another owner has stored, and fills the cache as that
   * owner's reads would have. The result does a step of that, and says whether more is left.
   *
   * @param changes is left unread if there is no cache
   */
  public BooleanSupplier warm(
      long version, long later, long readCount, long changeCount, Iterator<Batch> changes) {
    advanceTo(version);
    account(CHANGES_PER_READ * readCount - changeCount);
    long[] readsLeft = {readCount};
    return () -> {
      if (readsLeft[0] > 0 && mayGrow()) {
        long reads = Math.min(readsLeft[0], FILL_ROWS_MAX / MISS_COST_ROWS);
        readsLeft[0] -= reads;
        fill(reads);
        return true;
      }
      // The tree lacks the changes, so nothing may be scanned once the cache has any of them.
      readsLeft[0] = 0;
      if (cache != null && changes.hasNext()) {
        cache.add(cached.select(changes.next(), key));
        return true;
      }
      cacheVersion = later;
      return false;
    };
  }

  /** Tells of rows that have been stored. */
  void changed(long epoch, Batch rows) {
    waiting.add(new Change(epoch, rows));
    account(-rows.size());
  }

  /** Tells that stored rows expire in an epoch. It must get there before any later one is told. */
  public void expiresIn(long epoch) {
    expiryEpoch = epoch;
  }

  private void expireThrough(long version) {
    if (expiryEpoch <= version) {
      RowCache rows = cache;
      if (rows != null) {
        stored
            .expiringIn(expiryEpoch)
            .forEachRemaining(old -> rows.add(cached.select(old, key).negate()));
      }
      expiryEpoch = Long.MAX_VALUE;
    }
  }

  private void account(long gainRows) {
    balanceRows = Math.min(balanceMax(), balanceRows + gainRows);
    if (balanceRows <= -balanceMax()) {
      dropCache();
      balanceRows = -balanceMax();
    }
  }

  /** No read is under way, and none will be of an earlier version. */
  void advanceTo(long version) {
    check(version >= cacheVersion, "a join goes back from %d to %d", cacheVersion, version);
    cacheVersion = version;
    expireThrough(version);
    while (!waiting.isEmpty() && waiting.getFirst().epoch() <= version) {
      Batch rows = waiting.removeFirst().rows();
      if (cache != null) {
        cache.add(cached.select(rows, key));
      }
    }
  }

  Iterator<Batch> scan(Arc arc) {
    return stored.scan(arc, cacheVersion);
  }

  /** Sets of rows that together have each row of these keys once, and maybe those of others. */
  Iterator<Partners> find(List<Column> keys, int size) {
    if (size == 0) {
      return Collections.emptyIterator();
    }
    Batch missing = missing(keys, size);
    Iterator<Partners> read = Iterators.map(get(missing), rows -> new IndexedBatch(rows, key));
    return cache == null ? read : Iterators.concat(List.<Partners>of(cache).iterator(), read);
  }

  /** Those of the other side's rows that may have a partner here, as far as the cache can tell. */
  Batch withPartners(Batch others, List<Integer> otherKey) {
    if (cache == null || !cached.isWhole() || !waiting.isEmpty()) {
      return others;
    }
    account((long) CHANGES_PER_READ * others.size());
    if (cache == null) {
      // Deletes had left it too small for its debt.
      return others;
    }
    int[] heads = cache.heads(others.columns(otherKey), others.size());
    return others.where(row -> heads[row] != Partners.NONE);
  }

  long version() {
    return cacheVersion;
  }

  /** The rows of some keys, which need not be distinct. */
  Iterator<Batch> rowsOf(List<Column> keys, int size) {
    Iterator<Batch> read = get(missing(keys, size));
    if (cache == null) {
      return read;
    }
    Batch distinct = distinct(keys, size);
    return Iterators.concat(
        new Chains(cache, cache.heads(distinct.columns(), distinct.size())), read);
  }

  /** The distinct keys that are not cached, once the cache has grown for them. */
  private Batch missing(List<Column> keys, int size) {
    account((long) CHANGES_PER_READ * size);
    bytesMax += size;
    if (mayGrow()) {
      fill(size);
    }
    if (cached.isWhole()) {
      return Batch.inserts(List.of(), 0);
    }
    Batch distinct = distinct(keys, size);
    return cached.isEmpty()
        ? distinct
        : Hashing.within(distinct, distinct.columns(), hash -> !cached.holds(hash));
  }

  private boolean mayGrow() {
    return caches && !cached.isWhole() && balanceRows > 0 && bytes() < bytesMax;
  }

  /** Spends what some reads have earned on the next stretch of the circle. */
  private void fill(long readCount) {
    fillCreditRows = Math.min(FILL_ROWS_MAX, fillCreditRows + MISS_COST_ROWS * readCount);
    long rowCount = Math.max(1, stored.rowCount());
    if (fillCreditRows < Math.min(rowCount, FILL_ROWS_MIN)) {
      return;
    }
    long length = Math.ceilDiv(Arc.TURN * fillCreditRows, rowCount);
    Arc next = new Arc(cached.to(), Math.min(Arc.TURN, cached.to() + length));
    List<Batch> found = new ArrayList<>();
    fillCreditRows = 0;
    long foundRows = 0;
    for (Iterator<Batch> rows = scan(next); rows.hasNext(); ) {
      found.add(rows.next());
      foundRows += found.getLast().size();
      if (foundRows > 4L * FILL_ROWS_MAX) {
        // Some key has too many rows to take in one turn. The debt makes the next try wait.
        fillCreditRows = -MISS_COST_ROWS * foundRows;
        return;
      }
    }
    cache = cache == null ? new RowCache(types, key) : cache;
    found.forEach(cache::add);
    cached = new Arc(0, next.to());
  }

  private Iterator<Batch> get(Batch keys) {
    return keys.isEmpty()
        ? Collections.emptyIterator()
        : Iterators.flatten(
            Iterators.map(
                stored.get(keys.columns(), keys.size(), cacheVersion),
                rows ->
                    rows.isEmpty()
                        ? List.of(rows).iterator()
                        : Iterators.slices(rows, READ_ROWS_MAX)));
  }

  /** A large cache cost much to fill, so it outlasts a longer burst of changes. */
  private long balanceMax() {
    return FILL_ROWS_MIN + (cache == null ? 0 : cache.size() / 4L);
  }

  private static Batch distinct(List<Column> keys, int size) {
    return Folding.consolidate(Batch.inserts(keys, size));
  }

  /** The rows that follow some heads, a slice at a time. */
  private static final class Chains implements Iterator<Batch> {
    private final Partners rows;
    private final int[] cursors;
    private int key;

    Chains(Partners rows, int[] heads) {
      this.rows = rows;
      cursors = heads;
    }

    @Override
    public boolean hasNext() {
      while (key < cursors.length && cursors[key] == Partners.NONE) {
        key++;
      }
      return key < cursors.length;
    }

    @Override
    public Batch next() {
      IntArrayList ids = new IntArrayList();
      while (ids.size() < Probe.PAIRS_MAX && hasNext()) {
        ids.add(cursors[key]);
        cursors[key] = rows.next(cursors[key]);
      }
      return rows.read(ids.toArray());
    }
  }
}
