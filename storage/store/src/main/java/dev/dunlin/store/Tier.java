package dev.dunlin.store;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RowBytes;
import dev.dunlin.segment.Positions;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The cold part of one container. The container's rows are the sum of those in memory and those
 * here. It stays empty until a {@link Spiller} moves rows in, and the container takes them back as
 * it needs them.
 */
public final class Tier {
  /** The part of a container that is in memory. */
  public interface Hot {
    long keyCount();

    long bytes();

    /** Does a step of what {@link #evict} needs first, and says whether there was one. */
    default boolean getReady() {
      return false;
    }

    /** Removes the rows whose keys hash onto an arc, but for any that must stay. */
    @Nullable Batch evict(Arc arc);

    /** Does a step of work that the container's users may soon wait for, if there is any. */
    default boolean prepare() {
      return false;
    }
  }

  /** Keys that were last used long ago look like new ones, so their share is a guess. */
  private static final int KEYS_PER_LATE_ONE = 16;

  final Form form;
  private final Hot hot;
  private final boolean keepsUsedKeys;
  private @Nullable Shelf shelf;
  private @Nullable ColdStore cold;
  private @Nullable ColdCopy copy;
  private @Nullable Recency recency;
  private long weight;

  /** How many reads it would have cost lately to have all rows on disk. */
  private long uses;

  private boolean isPinned;
  private double rowBytes;
  private long passCursor;
  private long passStride;

  Tier(Form form, Hot hot) {
    this(form, hot, false);
  }

  private Tier(Form form, Hot hot, boolean keepsUsedKeys) {
    this.keepsUsedKeys = keepsUsedKeys;
    this.form = form;
    this.hot = hot;
  }

  /**
   * For a container in which a key's rows are all in memory or all on disk. It keeps the keys that
   * are in use.
   */
  public Tier(List<Integer> key, Hot hot) {
    this(new Form(key, Form.Keys.ASKED_FIRST), hot, true);
  }

  /** Whether {@link #takeMissing} has anything to do. */
  public boolean isActive() {
    return recency != null || hasRows();
  }

  public boolean hasRows() {
    return cold != null && cold.size() > 0;
  }

  /** Notes that these keys are in use, and takes out the rows of those that an index lacks. */
  public @Nullable Batch takeMissing(RowIndex index, List<Column> key, int size) {
    long[] hashes = Hashing.hash(key, size);
    Column[] columns = RowStore.array(key);
    uses += recency == null ? 0 : recency.mark(hashes) + Math.ceilDiv(size, KEYS_PER_LATE_ONE);
    return take(hashes, row -> index.find(columns, row, hashes[row]) == RowStore.NONE);
  }

  /** Those of an index's rows on an arc whose keys have not been in use lately. */
  public int[] unused(RowIndex index, Arc arc) {
    Recency used = recency;
    return Arrays.stream(index.idsOn(arc))
        .filter(id -> used == null || !used.has(index.hash(id)))
        .toArray();
  }

  /** While it evicts: a key with more rows than this in a store of that size must stay. */
  long keyRowsMax(long storeRows, long storeBytes) {
    return (long)
        ((double) storeRows
            * (double) requireNonNull(shelf).grain.keyBytesMax()
            / (double) storeBytes);
  }

  /** Gives the cold rows whose keys hash onto an arc. Nothing in one call cancels. */
  public void scan(Arc arc, Consumer<Batch> out) {
    if (hasRows()) {
      scan(store(), arc, out);
    }
  }

  /** While it is pinned its rows stay in memory, so their ids hold. */
  public void setPinned(boolean pinned) {
    isPinned = pinned;
  }

  /** The memory that the cold rows need. */
  public long bytes() {
    return (cold == null ? 0 : cold.bytes())
        + (copy == null ? 0 : copy.store.bytes())
        + (recency == null ? 0 : recency.bytes());
  }

  /** About how much memory the cold rows would take if they came back. */
  public long thawedBytes() {
    return (long) ((double) size() * rowBytes);
  }

  static void scan(ColdStore store, Arc arc, Consumer<Batch> out) {
    long start = arc.isWhole() ? 0 : arc.from() % Arc.TURN;
    long end = start + Math.clamp(arc.to() - arc.from(), 0, Arc.TURN);
    scan(store, start, Math.min(end, Arc.TURN), out);
    scan(store, 0, end - Arc.TURN, out);
  }

  private static void scan(ColdStore store, long fromPoint, long toPoint, Consumer<Batch> out) {
    long to = Math.max(0, toPoint) << Positions.ROW_BITS;
    for (long from = fromPoint << Positions.ROW_BITS; from < to; ) {
      long end = Math.min(to, store.reach(from));
      Batch rows = store.read(from, end);
      if (rows != null) {
        out.accept(rows);
      }
      from = end;
    }
  }

  ColdStore store() {
    return requireNonNull(cold);
  }

  @Nullable Batch take(long[] hashes, IntPredicate wanted) {
    Batch rows = hasRows() ? store().take(hashes, wanted) : null;
    if (rows != null) {
      uses += Math.min(rows.size(), hashes.length);
      count(rows.negate());
    }
    return rows;
  }

  @Nullable Batch takeBefore(long from, long to, Age end) {
    Batch rows = store().takeBefore(from, to, end);
    if (rows != null) {
      count(rows.negate());
    }
    return rows;
  }

  /** Adds rows without looking at those that it has. There are some already. */
  void add(Batch rows) {
    store().add(rows);
    count(rows);
  }

  long size() {
    return cold == null ? 0 : cold.size();
  }

  /** The sum of the cold rows' weights. */
  long weight() {
    return weight;
  }

  void noteUses(int keyCount) {
    uses += keyCount;
  }

  /** Does a step of what {@link #scanByRow} needs, and says if more is left. */
  boolean prepareByRow(int width) {
    if (copy == null && hasRows()) {
      copy = new ColdCopy(requireNonNull(shelf), form, width);
    }
    return copy != null && copy.advance(store());
  }

  /** Gives the cold rows whose first cells hash onto an arc. */
  void scanByRow(Arc arc, Consumer<Batch> out) {
    if (copy != null) {
      scan(copy.store, arc, out);
    }
  }

  void endByRow() {
    if (copy != null) {
      copy.store.close();
      copy = null;
    }
  }

  long hotBytes() {
    return hot.keyCount() == 0 ? 0 : hot.bytes();
  }

  long uses() {
    return uses;
  }

  /** Older uses count for less from now on. */
  void startPeriod() {
    uses /= 2;
    if (keepsUsedKeys && (recency != null || hot.keyCount() > 0)) {
      recency = recency == null ? new Recency() : recency;
      recency.startPeriod(hot.keyCount());
    }
  }

  /** Starts to move the rows in memory to disk, in the order of their points. */
  void beginPass(Shelf room) {
    if (cold == null) {
      shelf = room;
      cold = new ColdStore(room, form);
    }
    cold.beginPass(hot.keyCount());
    passCursor = 0;
    passStride = Math.ceilDiv(Arc.TURN, 1 + hot.bytes() / room.grain.stepBytes());
  }

  boolean isPassing() {
    return passStride > 0;
  }

  /** Does a step of the pass, and says whether it could. */
  boolean evict() {
    if (isPinned || !isPassing()) {
      return false;
    }
    if (hot.getReady()) {
      return true;
    }
    Arc arc = new Arc(passCursor, Math.min(Arc.TURN, passCursor + passStride));
    Batch rows = hot.evict(arc);
    if (rows != null && !rows.isEmpty()) {
      store().append(rows);
      rowBytes = (double) RowBytes.onHeap(rows) / 2 / rows.size();
      count(rows);
    }
    passCursor = arc.to();
    if (passCursor == Arc.TURN) {
      store().endPass();
      passStride = 0;
    }
    return true;
  }

  boolean prepare() {
    return hot.prepare();
  }

  boolean tidy() {
    return store().tidy() || (copy != null && copy.store.tidy());
  }

  boolean isUntidy() {
    return store().isUntidy() || (copy != null && copy.store.isUntidy());
  }

  /** Its container is gone. */
  void close() {
    endByRow();
    store().close();
  }

  private void count(Batch changes) {
    for (long change : changes.weights()) {
      weight += change;
    }
    if (copy != null) {
      copy.follow(changes);
    }
  }
}
