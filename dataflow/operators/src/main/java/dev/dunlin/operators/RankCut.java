package dev.dunlin.operators;

import static dev.dunlin.store.RowStore.NONE;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Marks;
import dev.dunlin.operators.order.RowOrder;
import dev.dunlin.operators.state.Ids;
import dev.dunlin.operators.state.KeyCache;
import dev.dunlin.operators.state.KeyTable;
import dev.dunlin.operators.state.Stores;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rel.RankKind;
import dev.dunlin.store.Cells;
import dev.dunlin.store.SortedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts each partition of a top-N in two. Part 0 holds its <em>leaders</em>, which are just the rows
 * that it shows. Part 1 holds the rest. So a read or a new owner needs only the leaders.
 *
 * <p>The cache has the first rows of a partition, a few more than it shows, and never parts rows
 * that tie for a place. If those do not fill all places, it has the whole partition. So a row that
 * sorts after the last cached row of a filled partition cannot change the result, and is stored
 * with no read. The rest is read only when deletes have left too few rows in the cache.
 *
 * <p>The last cached row may lack some of its copies. That does no harm, since copies that are
 * needed and missing leave the places unfilled.
 */
final class RankCut {
  private static final int LEADERS = 0;
  private static final int REST = 1;

  /** An epoch's rows may change the cached ones, or lie beyond them. */
  private static final int NEAR = 0;

  private static final int FAR = 1;

  /** The id plus one of a partition's last cached row if those fill all places, or else 0. */
  private static final int LAST_CACHED = KeyCache.FIRST_NUMBER;

  /** How many cached rows it has gained since it was last trimmed. */
  private static final int GAINED = LAST_CACHED + 1;

  /** How many spare rows it keeps because its rest has been read. */
  private static final int EARNED_SPARES = LAST_CACHED + 2;

  /**
   * 1 if the cache is known to have all its rows. Then it takes every new row, until it is trimmed.
   * Otherwise each update of a partition that just fills its places would read the rest's whole
   * history.
   */
  private static final int IS_WHOLE = EARNED_SPARES + 1;

  static final int NUMBER_COUNT = IS_WHOLE + 1;

  private static final long PLACES_MAX = 100_000;
  private static final int SPARES_MIN = 2;

  /**
   * When a window expires, all its rows sink together, and each refill reads all of them. So a
   * refill keeps this many times the spare rows that have just run out.
   */
  private static final int REFILL_FACTOR = 16;

  private static final int EARNED_SPARES_MAX = 1 << 16;

  /** A large rest is dear to read, so even its first refill keeps a share of it. */
  private static final int READ_PER_SPARE = 8;

  private static final int SHARED_SPARES_MAX = 4096;

  private final RankState rank;
  private final RowOrder order;
  private final SortedRows sorted;
  private final KeyTable partitions;
  private final Stores stores;

  /** For one call of the operator. {@code partitions} has the numbers above. */
  RankCut(RankState rank, KeyTable partitions, Stores stores) {
    this.rank = rank;
    this.partitions = partitions;
    this.stores = stores;
    order = rank.sorting.order();
    sorted = rank.sorted();
  }

  static boolean suits(Rel.Partitioned step) {
    return step instanceof Rel.Rank rank
        && rank.kind() != RankKind.CAPPED
        && rank.placeMax() > 0
        && rank.placeMax() <= PLACES_MAX;
  }

  /** Takes note of partitions whose leaders have just been loaded. */
  void open(int[] ids) {
    trim(ids);
  }

  /** {@code ids} has the partition of each row, and {@code touched} has each of those once. */
  void apply(Batch rows, int[] ids, int[] touched, @Nullable Consumer<Batch> changes) {
    Cells both = Cells.beside(sorted.rows(), Cells.of(rank.sorting.widen(rows).columns()));
    int[] lastRows = new int[ids.length];
    int lastCount = 0;
    for (int id : ids) {
      lastRows[lastCount] = lastCached(id);
      lastCount += lastRows[lastCount] == NONE ? 0 : 1;
    }
    sorted.rows().warm(lastRows, lastCount);
    int[] sides = new int[ids.length];
    for (int row = 0; row < ids.length; row++) {
      int last = lastCached(ids[row]);
      if (last == NONE) {
        partitions.setNumber(ids[row], IS_WHOLE, 1);
      }
      sides[row] = !isWhole(ids[row]) && compare(both, ~row, last) > 0 ? FAR : NEAR;
      if (sides[row] == NEAR) {
        partitions.addNumber(ids[row], GAINED, Long.signum(rows.weights()[row]));
      }
    }
    Buckets buckets = new Buckets(sides, 2);
    stores.add(REST, buckets.take(rows, FAR));
    Batch near = buckets.take(rows, NEAR);
    if (near.isEmpty()) {
      return;
    }
    rank.add(near);
    // Rows that become leaders at once cancel here, and never reach the rest.
    List<Batch> toRest = new ArrayList<>(List.of(near));
    IntArrayList weakened = new IntArrayList(0);
    for (int row = 0; row < ids.length; row++) {
      if (sides[row] == NEAR && rows.weights()[row] < 0 && lastCached(ids[row]) != NONE) {
        partitions.setNumber(ids[row], LAST_CACHED, 0);
        weakened.add(ids[row]);
      }
    }
    refill(weakened.toArray(), toRest);
    List<Batch> shown = new ArrayList<>();
    rank.flush(placed -> {
      shown.add(placed.withColumns(0, rank.width));
      if (changes != null) {
        changes.accept(placed);
      }
    });
    if (!shown.isEmpty()) {
      Batch leaders = Batches.net(shown);
      stores.add(LEADERS, leaders);
      toRest.add(leaders.negate());
    }
    if (!toRest.isEmpty()) {
      stores.add(REST, Batches.net(toRest));
    }
    // A filled partition that has only gained rows is still filled, and has the same last row.
    trim(
        Ids.where(
            touched, id -> lastCached(id) == NONE || partitions.number(id, GAINED) > spares(id)));
  }

  /** Reads more rows for those of some partitions that no longer fill their places. */
  private void refill(int[] ids, List<Batch> unstored) {
    int[] owners = ownersOf(ids);
    for (int at = 0; at < ids.length; at++) {
      while (!isWhole(ids[at]) && walkPlaces(owners[at]) == NONE) {
        unstored.forEach(rows -> stores.add(REST, rows));
        unstored.clear();
        boolean hasMore = readAgain(ids[at], owners[at]);
        partitions.setNumber(ids[at], IS_WHOLE, hasMore ? 0 : 1);
      }
    }
  }

  /** Puts a partition's first stored rows in place of its cached ones. Says if it may have more. */
  private boolean readAgain(int id, int owner) {
    List<Column> key = partitions.keys(new int[] {id});
    List<Batch> found = new ArrayList<>();
    stores.get(LEADERS, key, 1, found::add);
    // The leaders are still the old ones, so the rest may hold a delete for each of them.
    long needed = rank.placeMax + found.stream().mapToLong(Batch::size).sum();
    long earned = Math.min(EARNED_SPARES_MAX, REFILL_FACTOR * spares(id));
    long gathered = needed + rank.placeMax + SPARES_MIN + Math.max(earned, SHARED_SPARES_MAX);
    long[] readRows = {0};
    List<Batch> best = new ArrayList<>();
    stores.get(
        REST,
        key,
        1,
        more -> {
          readRows[0] += more.size();
          best.add(more);
          if (best.stream().mapToLong(Batch::size).sum() > 2 * gathered) {
            keepFirst(best, gathered);
          }
        });
    partitions.setNumber(
        id,
        EARNED_SPARES,
        Math.max(earned, Math.min(SHARED_SPARES_MAX, readRows[0] / READ_PER_SPARE)));
    long count = needed + spares(id);
    keepFirst(best, count);

    boolean hasMore = !best.isEmpty() && best.getFirst().size() >= count;
    if (hasMore) {
      found.replaceAll(leaders -> upTo(leaders, best.getFirst(), count));
    }
    found.addAll(best);
    IntArrayList cached = new IntArrayList();
    sorted.list(owner, Integer.MAX_VALUE, cached);
    int[] old = cached.toArray();
    found.add(
        new Batch(
            sorted.rows().columns(old, rank.width),
            Arrays.stream(old).mapToLong(row -> -rank.newWeight(row)).toArray()));
    rank.add(Folding.consolidate(Batch.concat(found)));
    return hasMore;
  }

  /** Leaves one batch, with about the first {@code count} of these rows. */
  private void keepFirst(List<Batch> rows, long count) {
    if (!rows.isEmpty()) {
      Batch all = Batch.concat(rows);
      rows.clear();
      rows.add(all.size() <= count ? all : upTo(all, all, count));
    }
  }

  /** Those of some rows that sort no later than the {@code count}th of some others. */
  private Batch upTo(Batch rows, Batch others, long count) {
    int[] first = rank.sorting.firstRows(others, count);
    Cells both =
        Cells.beside(
            Cells.of(rank.sorting.widen(rows).columns()),
            Cells.of(rank.sorting.widen(others).columns()));
    return rows.where(row -> compare(both, row, ~first[first.length - 1]) <= 0);
  }

  /** Takes surplus rows out of the cache, and notes each partition's last row. */
  private void trim(int[] ids) {
    int[] owners = ownersOf(ids);
    IntArrayList surplus = new IntArrayList();
    for (int at = 0; at < ids.length; at++) {
      int id = ids[at];
      int last = owners[at] == NONE ? NONE : walkPlaces(owners[at]);
      if (last != NONE && partitions.number(id, GAINED) > spares(id)) {
        last = listSurplus(last, spares(id), surplus);
        while (!surplus.isEmpty()) {
          sorted.remove(owners[at], surplus.removeLast());
          partitions.setNumber(id, IS_WHOLE, 0);
        }
        partitions.setNumber(id, GAINED, 0);
      } else if (last != NONE) {
        last = sorted.last(owners[at]);
      }
      partitions.setNumber(id, LAST_CACHED, last + 1L);
    }
  }

  /** Goes on with a walk that has filled the places. Returns the last row that stays. */
  private int listSurplus(int lastPlaced, long spares, IntArrayList surplus) {
    int last = lastPlaced;
    int next = sorted.walkOn(last);
    for (long left = spares;
        next != NONE && (left > 0 || compare(sorted.rows(), last, next) == 0);
        left--) {
      last = next;
      next = sorted.walkOn(next);
    }
    for (; next != NONE; next = sorted.walkOn(next)) {
      surplus.add(next);
    }
    return last;
  }

  /**
   * Walks the cached rows up to the one that fills the last place, and returns it or {@code NONE}.
   */
  private int walkPlaces(int owner) {
    long places = 0;
    int previous = NONE;
    for (int id = sorted.startWalk(owner); id != NONE; id = sorted.walkOn(id)) {
      long weight = rank.newWeight(id);
      if (weight > 0 && order.leadingError(sorted.rows(), id) == Marks.VALUE) {
        if (rank.kind != RankKind.DENSE_RANK) {
          places += Math.min(weight, PLACES_MAX);
        } else if (previous == NONE || compare(sorted.rows(), previous, id) != 0) {
          places++;
        }
        if (places >= rank.placeMax) {
          return id;
        }
        previous = id;
      }
    }
    return NONE;
  }

  /** Zero for rows that tie for a place. */
  private int compare(Cells rows, int first, int second) {
    return rank.kind == RankKind.ROW_NUMBER
        ? order.compare(rows, first, second)
        : order.compareTerms(rows, first, second);
  }

  private int lastCached(int id) {
    return (int) partitions.number(id, LAST_CACHED) - 1;
  }

  private boolean isWhole(int id) {
    return partitions.number(id, IS_WHOLE) == 1;
  }

  private long spares(int id) {
    return rank.placeMax / 2 + SPARES_MIN + partitions.number(id, EARNED_SPARES);
  }

  private int[] ownersOf(int[] ids) {
    return rank.partitions().find(partitions.keys(ids), ids.length);
  }
}
