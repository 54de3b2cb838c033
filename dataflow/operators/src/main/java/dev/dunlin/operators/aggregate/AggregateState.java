package dev.dunlin.operators.aggregate;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.operators.state.Floors;
import dev.dunlin.operators.state.Ids;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.operators.state.KeyCache;
import dev.dunlin.operators.state.KeyTable;
import dev.dunlin.operators.state.OperatorState;
import dev.dunlin.operators.state.Stores;
import dev.dunlin.operators.state.Warmable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's groups. The stores have their partials, which add up with no read. To give changes,
 * it copies each group as it is first touched, updates it, and compares the results of the two.
 */
public final class AggregateState implements OperatorState, Warmable {
  static final int BATCH_GROUPS_MAX = 2048;

  /** How many times more it costs to load a group that has bags. */
  private static final int BAG_COST_FACTOR = 8;

  private static final int NO_COPY = -1;
  private static final Batch EMPTY_KEY = Batch.inserts(List.of(), 1);

  private final AggregateLayout layout;
  private final @Nullable Summaries summaries;
  private final Groups groups;
  private final KeyTable table;
  private final KeyCache cache;

  /** For each bag whose distinct values are added up. */
  private final @Nullable DistinctValues[] distinct;

  /** That of the groups, and those of the distinct values. */
  private final List<KeyCache> caches = new ArrayList<>(1);

  /** Whether it has the one group of an aggregate with no key, which shows even with no rows. */
  private final boolean showsWhenEmpty;

  /** Whether that group's row has yet to be given. */
  private boolean isNew;

  /** Whether any group has ever been left stale. */
  private boolean hasStale;

  private List<Floor> floors = List.of();

  public AggregateState(
      AggregateLayout layout, int timeColumn, boolean showsWhenEmpty, boolean storesSummaries) {
    summaries = storesSummaries ? layout.summaries : null;
    this.layout = layout;
    this.showsWhenEmpty = showsWhenEmpty;
    groups = new Groups(layout);
    table = groups.table;
    cache = new KeyCache(table, timeColumn);
    caches.add(cache);
    distinct = new DistinctValues[layout.bags.size()];
    for (Bag bag : layout.bags) {
      if (!bag.distinctTotals.isEmpty()) {
        DistinctValues values = new DistinctValues(bag, layout.keyTypes, timeColumn);
        distinct[bag.index] = values;
        caches.add(values.cache);
      }
    }
  }

  @Override
  public void showOnly(Floors wanted) {
    floors = layout.floors(wanted.byCall());
  }

  @Override
  public void begin() {
    isNew = showsWhenEmpty;
  }

  @Override
  public void apply(List<InputPart> input, Stores stores, @Nullable Consumer<Batch> changes) {
    if (changes == null && summaries == null) {
      caches.forEach(KeyCache::clear);
      input.forEach(part -> stores.add(part.number(), part.rows()));
    } else if (isNew || !input.isEmpty()) {
      update(input, stores, changes);
    }
    isNew = false;
  }

  /** Bags are read again when they lose a value, so they must be stored at once. */
  @Override
  public boolean canWriteBehind(List<InputPart> input) {
    for (InputPart part : input) {
      if (part.number() != 0) {
        return false;
      }
    }
    return summaries == null && cache.isIntact();
  }

  @Override
  public long prefetch() {
    return cache.prefetch() + groups.table.size() + distinct.length + floors.size();
  }

  @Override
  public void warm(List<InputPart> stored, Stores stores) {
    List<InputPart> input = new ArrayList<>(stored.size());
    for (InputPart part : stored) {
      // The cache of distinct values may have a group that this one lacks, and needs all its rows.
      Batch rows =
          caches.size() == 1
              ? cache.withoutLateMisses(part.rows(), late -> stores.add(part.number(), late))
              : part.rows();
      if (part.number() < layout.partCount() && !rows.isEmpty()) {
        input.add(new InputPart(part.number(), rows));
      }
    }
    update(input, stores, null);
  }

  @Override
  public void snapshot(Stores stores, Arc arc, Consumer<Batch> rows) {
    boolean[] isEmpty = {true};
    stores
        .saved(0)
        .scan(
            arc,
            totals -> {
              isEmpty[0] = false;
              show(totals, stores, rows);
            });
    if (isEmpty[0] && showsWhenEmpty && arc.holds(0)) {
      Groups only = new Groups(layout);
      only.emit(only.table.findOrAdd(EMPTY_KEY), rows);
    }
  }

  @Override
  public long snapshotRowCount(Stores stores) {
    long groupCount = stores.saved(0).scanCostRows();
    long valuesMax = summaries == null ? Long.MAX_VALUE : Summaries.LARGE_ROWS_MIN * groupCount;
    return groupCount
        + layout.bags.stream()
            .mapToLong(bag -> Math.min(valuesMax, stores.saved(bag.part()).scanCostRows()))
            .sum();
  }

  @Override
  public void age() {
    caches.forEach(each -> each.evict(each.age()));
  }

  @Override
  public void expire(long time) {
    caches.forEach(each -> each.expire(time));
  }

  @Override
  public void shrink() {
    caches.forEach(KeyCache::shrink);
  }

  @Override
  public void evictPast() {
    caches.forEach(each -> each.olderPast().ifPresent(each::evict));
  }

  @Override
  public void regrow() {
    caches.forEach(KeyCache::regrow);
  }

  @Override
  public long bytes() {
    long bytes = cache.bytes();
    for (DistinctValues values : distinct) {
      bytes += values == null ? 0 : values.cache.bytes();
    }
    return bytes;
  }

  private void show(Batch totals, Stores stores, Consumer<Batch> out) {
    Groups some = new Groups(layout);
    some.addTotals(0, totals, some.table.findOrAdd(totals));
    List<Floor> rough = layout.withoutBags(floors);
    int[] ids = Ids.where(Ids.range(0, some.table.size()), id -> isShown(some, id, rough));
    some.loadBags(ids, summaries, stores);
    some.emit(Ids.where(ids, id -> isShown(some, id, floors)), out);
  }

  private void update(List<InputPart> input, Stores stores, @Nullable Consumer<Batch> changes) {
    List<Update> updates = new ArrayList<>(input.size() + 1);
    // Nothing needs the extremes of a small group until somebody takes the changes.
    boolean isLazy = changes == null && layout.isStale != AggregateLayout.NEVER_STALE;
    cache.begin(stores);
    int known = table.size();
    cache.fillIfWorthIt(
        stores,
        summaries == null ? 1 : BAG_COST_FACTOR,
        totals -> fill(totals, known, isLazy, stores));
    for (InputPart part : input) {
      Bag bag = layout.bagOf(part.number());
      boolean needsNet = bag != null && bag.needsNetChanges() && part.rows().hasDeletes();
      Batch rows = needsNet ? Folding.consolidate(part.rows()) : part.rows();
      updates.add(new Update(part.number(), bag, rows, table.findOrAdd(rows)));
    }
    int[] misses = cache.misses();
    if (misses.length > 0) {
      Stores earlier = cache.forMisses(stores);
      loadBags(groups.loadTotals(misses, earlier), isLazy, earlier);
    }
    int[] touched = isNew ? table.findOrAdd(EMPTY_KEY) : firstUses(updates);

    if (!isLazy && hasStale) {
      groups.refresh(Ids.where(touched, groups::isStale), stores);
    }
    int[] before = copyOldGroups(touched, changes != null);
    add(updates, stores);
    for (Update update : updates) {
      if (update.bag != null) {
        settle(update.bag, touched, isLazy, stores);
      }
    }
    if (isLazy && hasStale) {
      groups.refresh(Ids.where(touched, id -> isLarge(id) && groups.isStale(id)), stores);
    }

    if (changes != null) {
      for (int from = 0; from < touched.length; from += BATCH_GROUPS_MAX) {
        emit(touched, before, from, Math.min(touched.length, from + BATCH_GROUPS_MAX), changes);
      }
    }
    if (summaries != null) {
      summaries.save(table, touched, before, stores);
    }
    table.dropCopies();
    cache.dropEmptied(touched, groups::hasRows);
    cache.bound();
  }

  /** Loads the groups of some stored rows, but for those with an id below {@code known}. */
  private void fill(Batch totals, int known, boolean isLazy, Stores stores) {
    int first = table.size();
    int[] ids = table.findOrAdd(totals);
    Batch missing = totals.where(row -> ids[row] >= known);
    groups.addTotals(0, missing, Ids.where(ids, id -> id >= known));
    loadBags(Ids.range(first, table.size()), isLazy, stores);
  }

  private void loadBags(int[] ids, boolean isLazy, Stores stores) {
    groups.loadBags(isLazy ? leaveSmallStale(ids) : ids, summaries, stores);
  }

  /** Gives the groups that are not small. */
  private int[] leaveSmallStale(int[] ids) {
    int[] small = Ids.where(ids, id -> !isLarge(id));
    groups.markStale(small);
    hasStale |= small.length > 0;
    return Ids.where(ids, this::isLarge);
  }

  private boolean isLarge(int id) {
    return Summaries.isLarge(table, id);
  }

  /** One part of the input, and the group of each of its rows. */
  @SuppressWarnings("ArrayRecordComponent") // Updates are never compared.
  private record Update(int part, @Nullable Bag bag, Batch rows, int[] ids) {}

  private int[] firstUses(List<Update> updates) {
    int rowCount = 0;
    for (Update update : updates) {
      rowCount += update.ids.length;
    }
    int[] touched = new int[rowCount];
    int count = 0;
    for (Update update : updates) {
      for (int id : update.ids) {
        if (cache.use(id)) {
          touched[count++] = id;
        }
      }
    }
    return Ids.first(touched, count);
  }

  /** Most groups of a rule are below its floor before and after, and need no copy. */
  private int[] copyOldGroups(int[] touched, boolean givesChanges) {

    int[] copies = new int[touched.length];
    for (int at = 0; at < touched.length; at++) {
      int id = touched[at];
      boolean isNeeded =
          (givesChanges && !isNew && isShown(groups, id, floors))
              || (summaries != null && summaries.isStored(table, id));
      copies[at] = isNeeded ? table.copy(id) : NO_COPY;
    }
    return copies;
  }

  /** The bags go first, since the old row counts tell them which groups had no values. */
  private void add(List<Update> updates, Stores stores) {
    for (Update update : updates) {
      if (update.bag != null) {
        addValues(update.bag, update.rows, update.ids, stores);
      }
    }
    for (Update update : updates) {
      if (update.bag == null) {
        groups.addTotals(update.part, update.rows, update.ids);
      }
      stores.add(update.part, update.rows);
    }
  }

  private void addValues(Bag bag, Batch rows, int[] ids, Stores stores) {
    Column values = rows.column(layout.keyCount);
    for (Picker picker : bag.pickers) {
      picker.change(table, ids, values, rows.weights());
    }
    DistinctValues known = distinct[bag.index];
    if (known != null) {
      long[] presence = known.add(rows, row -> groups.hasRows(ids[row]), stores);
      groups.addDistinct(bag.distinctTotals, ids, values, presence);
    }
  }

  private void settle(Bag bag, int[] ids, boolean isLazy, Stores stores) {
    for (Picker picker : bag.pickers) {
      int[] lost = Ids.where(ids, id -> !groups.isStale(id) && !picker.settle(table, id));
      lost = isLazy ? leaveSmallStale(lost) : lost;
      if (lost.length > 0) {
        groups.reread(bag, picker, lost, stores);
      }
    }
  }

  private void emit(int[] touched, int[] before, int from, int to, Consumer<Batch> out) {
    int[] ids = new int[2 * (to - from)];
    int count = 0;
    for (int at = from; at < to; at++) {
      if (before[at] != NO_COPY && isShown(groups, before[at], floors)) {
        ids[count++] = before[at];
      }
      if (isShown(groups, touched[at], floors)) {
        ids[count++] = touched[at];
      }
    }
    if (count == 0) {
      return;
    }
    long[] weights = new long[count];
    for (int row = 0; row < count; row++) {
      weights[row] = ids[row] < table.size() ? 1 : -1;
    }
    Batch rows = withoutUnchanged(new Batch(groups.results(Ids.first(ids, count)), weights));
    if (!rows.isEmpty()) {
      out.accept(rows);
    }
  }

  /** A group's new row follows its old one. */
  private static Batch withoutUnchanged(Batch rows) {
    long[] weights = rows.weights();
    IntArrayList unchanged = new IntArrayList(0);
    for (int row = 1; row < weights.length; row++) {
      if (weights[row - 1] < weights[row] && rows.sameRow(row - 1, rows, row)) {
        unchanged.add(row - 1, row);
      }
    }
    if (unchanged.isEmpty()) {
      return rows;
    }
    int[] kept = new int[weights.length - unchanged.size()];
    for (int row = 0, skipped = 0; row < weights.length; row++) {
      if (skipped < unchanged.size() && unchanged.get(skipped) == row) {
        skipped++;
      } else {
        kept[row - skipped] = row;
      }
    }
    return rows.gather(kept, 0, kept.length);
  }

  private boolean isShown(Groups some, int id, List<Floor> tests) {
    return (showsWhenEmpty || some.hasRows(id)) && Floor.mayBeReached(tests, some.table, id);
  }
}
