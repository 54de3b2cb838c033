package dev.dunlin.operators.state;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.TimeRange;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Decides which keys of a {@link KeyTable} stay in memory, and knows when a key that is not there
 * is not stored either. Most new keys belong to a new window of time. So the cache keeps every key
 * of the windows that are in use, and then needs no read for them.
 */
public final class KeyCache {
  /** The table's number that says in which call a key was last used. */
  private static final int LAST_USE = 0;

  /** The first number that is the operator's own. */
  public static final int FIRST_NUMBER = 1;

  /**
   * The memory budget usually comes first. This bounds the pause in which a table grows or is
   * sifted.
   */
  private static final int KEYS_MAX = 16_000_000;

  /**
   * A cache of so few keys may hold much for each, and would have to read all that again at once.
   */
  private static final int PRECIOUS_KEYS_MAX = 16;

  /** A miss decodes a block of each run that has a partial of its key. */
  private static final long MISS_COST_ROWS = 256;

  /** Bounds the pause in which the cache is filled. */
  private static final long FILL_ROWS_MAX = 250_000;

  /** Fewer keys with no rows are not worth a pass over the table. */
  private static final int EMPTIED_KEYS_MIN = 16;

  /**
   * With an eighth, the passes for expired keys took 5% of a node under short windows. If memory is
   * short, those keys are the first to be evicted anyway.
   */
  private static final int GROWTH_PART_MIN = 2;

  private static final int IDLE_AGES_MAX = 2;
  private static final int RELUCTANCE_MAX = 64;
  private static final int SAMPLES = 16;
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** The time of a key that has none. It is later than the bound of an empty store. */
  private static final long TIMELESS = Long.MIN_VALUE + 1;

  private final KeyTable table;
  private final int timeColumn;

  /** The time of one key of each recent call. */
  private final long[] recentTimes = new long[SAMPLES];

  /** Every stored key with a later time is in the table. */
  private long completeAfter;

  /** Every key that a later epoch has changed is in the table. Unknown until the next call. */
  private long intactAfter = UNKNOWN;

  private int sizeAfterExpiry;
  private long emptiedCount;
  private long calls;
  private long callsWhenAged;
  private int idleAges;

  /**
   * How many times its cost a fill must have saved. It rises while memory is too short to keep one.
   */
  private int reluctance = 1;

  private int firstNewId;

  /** What the misses in the windows in use have cost, counted in scanned rows. */
  private long missCostRows;

  private long nextCheckRows = MISS_COST_ROWS;

  /** {@code timeColumn} is a column of the key, or {@link Layout#NO_TIME}. */
  public KeyCache(KeyTable table, int timeColumn) {
    this.table = table;
    this.timeColumn = timeColumn;
    Arrays.fill(recentTimes, Long.MAX_VALUE);
  }

  /** Starts a call of the operator. Every key that has any rows has some in part 0. */
  public void begin(Stores stores) {
    calls++;
    intactAfter = Math.min(intactAfter, stores.epoch());
    firstNewId = table.size();
    if (firstNewId == 0) {
      missCostRows = 0;
      nextCheckRows = MISS_COST_ROWS;
      Snapshot stored = stores.saved(0);
      completeAfter =
          stored.rowCount() == 0 ? Long.MIN_VALUE : Math.max(TIMELESS, stored.times().latest());
    }
  }

  /** The keys that this call has added to the table, and that the stores may have rows for. */
  public int[] misses() {
    int[] misses = Ids.where(Ids.range(firstNewId, table.size()), this::isMiss);
    if (misses.length > 0 && calls >= SAMPLES / 4) {
      long current = currentTime();
      missCostRows += MISS_COST_ROWS * Ids.where(misses, id -> timeOf(id) >= current).length;
    }
    return misses;
  }

  /**
   * Reads all keys of the windows in use, once misses in them have cost as much as that will. A new
   * owner then soon needs no more reads. To be called between {@link #begin} and any new key.
   *
   * @param costFactor how many times the work of scanning a row {@code load} may take
   * @param load puts the keys of some rows of part 0 in the table, unless they are there
   */
  public void fillIfWorthIt(Stores stores, int costFactor, Consumer<Batch> load) {
    if (missCostRows < nextCheckRows) {
      return;
    }
    long current = currentTime();
    Snapshot stored = stores.saved(0);
    Snapshot inUse = current == TIMELESS ? stored : stored.within(TimeRange.since(current));
    long costRows = costFactor * inUse.rowCount();
    if (costRows > Math.min(missCostRows / reluctance, FILL_ROWS_MAX)) {
      nextCheckRows = 2 * missCostRows;
      return;
    }
    inUse.scan(Arc.WHOLE, load);
    completeAfter = Math.min(completeAfter, current - 1);
    firstNewId = table.size();
    missCostRows = 0;
    nextCheckRows = MISS_COST_ROWS;
  }

  /**
   * Some rows, less those of past windows whose keys would have to be read. Those go to {@code
   * passed}, and their keys stay out of the table.
   */
  public Batch withoutLateMisses(Batch rows, Consumer<Batch> passed) {
    if (timeColumn == Layout.NO_TIME || calls < SAMPLES / 4 || table.size() == 0) {
      return rows;
    }
    long latest = Math.min(completeAfter, currentTime() - 1);
    LongColumn times = (LongColumn) rows.column(timeColumn);
    int[] late =
        Ids.where(
            Ids.range(0, rows.size()),
            row ->
                times.mark(row) == Marks.VALUE
                    && Math.max(TIMELESS, times.values()[row]) <= latest);
    int[] ids = table.find(rows.gather(late, 0, late.length));
    BitSet missing = new BitSet();
    for (int at = 0; at < late.length; at++) {
      missing.set(late[at], ids[at] == KeyTable.ABSENT);
    }
    if (missing.isEmpty()) {
      return rows;
    }
    intactAfter = UNKNOWN;
    passed.accept(rows.where(missing::get));
    return rows.where(row -> !missing.get(row));
  }

  /** The stores, for reading the keys that this call has added to the table before it adds rows. */
  public Stores forMisses(Stores stores) {
    return stores.unchangedAfter(intactAfter);
  }

  /** Whether it has kept every key that its calls have used, since the last one began. */
  public boolean isIntact() {
    return intactAfter != UNKNOWN;
  }

  /** As {@link OperatorState#prefetch}. */
  public long prefetch() {
    return recentTimes[(int) (calls + 1) & (SAMPLES - 1)]
        + missCostRows
        + table.bytes()
        + (table.size() == 0 ? 0 : table.number(table.size() - 1, LAST_USE));
  }

  public boolean isMiss(int id) {
    return id >= firstNewId && timeOf(id) <= completeAfter;
  }

  /** Notes a use, and says whether it is the key's first in this call. */
  public boolean use(int id) {
    if (table.number(id, LAST_USE) == calls) {
      return false;
    }
    table.setNumber(id, LAST_USE, calls);
    recentTimes[(int) (calls % SAMPLES)] = timeOf(id);
    return true;
  }

  public boolean isOverfull() {
    return table.size() > KEYS_MAX;
  }

  /** Whether emptying it would save memory for longer than an epoch. */
  public boolean isWorthEmptying() {
    return table.size() > PRECIOUS_KEYS_MAX || calls == callsWhenAged;
  }

  public void bound() {
    if (isOverfull()) {
      shrink();
    }
  }

  /**
   * Evicts the past windows if those are much of it, or else the half that has been unused longest.
   */
  public void shrink() {
    reluctance = Math.min(RELUCTANCE_MAX, 4 * reluctance);
    if (table.size() <= PRECIOUS_KEYS_MAX) {
      evict(_ -> isWorthEmptying());
      return;
    }
    int[] samples = sampleIds();
    long current = currentTime();
    IntPredicate isPast = id -> timeOf(id) < current;
    long[] uses = table.numbers(samples, LAST_USE);
    Arrays.sort(uses);
    evict(
        Ids.where(samples, isPast).length >= SAMPLES / 4
            ? isPast
            : id -> table.number(id, LAST_USE) <= uses[SAMPLES / 2]);
  }

  /** A test for the keys of the older half of the past windows, unless those are very few. */
  public Optional<IntPredicate> olderPast() {
    if (calls < SAMPLES / 4 || table.size() <= PRECIOUS_KEYS_MAX) {
      return Optional.empty();
    }
    long current = currentTime();
    long[] past =
        Arrays.stream(sampleIds())
            .mapToLong(this::timeOf)
            .filter(time -> time < current)
            .sorted()
            .toArray();
    return past.length < SAMPLES / 8
        ? Optional.empty()
        : Optional.of(id -> timeOf(id) <= past[past.length / 2]);
  }

  /** Memory is no longer short, so a fill need only pay for itself once. */
  public void regrow() {
    reluctance = 1;
    nextCheckRows = MISS_COST_ROWS;
  }

  private int[] sampleIds() {
    int[] samples = new int[SAMPLES];
    Arrays.setAll(samples, at -> table.size() / SAMPLES * at);
    return samples;
  }

  public long bytes() {
    return table.bytes();
  }

  /**
   * Starts a new age. Gives a test for the keys that were unused in the last, and are not current.
   */
  public IntPredicate age() {
    long usedAfter = callsWhenAged;
    idleAges = calls == callsWhenAged ? idleAges + 1 : 0;
    callsWhenAged = calls;
    reluctance = Math.ceilDiv(reluctance, 2);
    if (idleAges >= IDLE_AGES_MAX) {
      return _ -> true;
    }
    long current = currentTime();
    return id -> table.number(id, LAST_USE) <= usedAfter && timeOf(id) < current;
  }

  public void evict(IntPredicate leaves) {
    table.retain(id -> {
      if (!leaves.test(id)) {
        return true;
      }
      completeAfter = Math.max(completeAfter, timeOf(id));
      intactAfter = UNKNOWN;
      return false;
    });
  }

  /**
   * Hears of the keys that a call has used, and lets go of those with no rows once they may be half
   * of all. Windows that expiry wears down would otherwise stay until they had gone quiet.
   */
  public void dropEmptied(int[] used, IntPredicate hasRows) {
    for (int id : used) {
      emptiedCount += hasRows.test(id) ? 0 : 1;
    }
    if (emptiedCount > Math.max(EMPTIED_KEYS_MIN, table.size() / 2)) {
      emptiedCount = 0;
      // The stores have none of these keys either, so the same windows stay complete.
      table.retain(hasRows);
      intactAfter = UNKNOWN;
    }
  }

  /**
   * Lets go of the keys that have expired. Nobody asks for those, so this waits until the table has
   * grown enough to pay for a pass over it.
   */
  public void expire(long time) {
    if (table.size() > sizeAfterExpiry + sizeAfterExpiry / GROWTH_PART_MIN) {
      table.retain(id -> !hasExpired(id, time));
      sizeAfterExpiry = table.size();
    }
    sizeAfterExpiry = Math.min(sizeAfterExpiry, table.size());
  }

  public boolean hasExpired(int id, long time) {
    return table.keyCell(id, timeColumn, Long.MAX_VALUE) < time;
  }

  public void clear() {
    table.retain(_ -> false);
    intactAfter = UNKNOWN;
  }

  /** The earliest window in use. A few samples are of late revisions, and those do not count. */
  private long currentTime() {
    long[] times = recentTimes.clone();
    Arrays.sort(times);
    return times[(int) Math.min(calls, SAMPLES) / 4];
  }

  private long timeOf(int id) {
    return timeColumn == Layout.NO_TIME
        ? TIMELESS
        : Math.max(TIMELESS, table.keyCell(id, timeColumn, TIMELESS));
  }
}
