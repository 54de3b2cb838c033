package dev.dunlin.operators.aggregate;

import static dev.dunlin.operators.aggregate.AggregateLayout.ROW_COUNT;
import static dev.dunlin.operators.aggregate.AggregateLayout.TOUCHED;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Type;
import dev.dunlin.operators.order.RowOrder;
import dev.dunlin.store.HashedValues;
import dev.dunlin.store.OwnedRows;
import dev.dunlin.store.RowIndex;
import dev.dunlin.store.RowStore;
import dev.dunlin.store.SortedRows;
import dev.dunlin.store.Tier;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one aggregate on one shard: their totals and bags. Results are computed when they
 * are asked for, and never stored.
 */
public final class Groups {
  final RowStore store;

  final AggregateLayout layout;
  final RowIndex index;
  private final Tier tier;

  /** For each bag, one of these two is made when its first value comes. */
  private final @Nullable SortedRows[] sortedBags;

  private final @Nullable HashedValues[] hashedBags;

  public Groups(AggregateLayout layout) {
    this.layout = layout;
    store = new RowStore(layout.cellTypes, layout.numberCount);
    index = new RowIndex(store, layout.keyCount);
    sortedBags = new SortedRows[layout.bags.size()];
    hashedBags = new HashedValues[layout.bags.size()];
    tier = new Tier(IntStream.range(0, layout.keyCount).boxed().toList(), new InMemory());
  }

  /** The group of each key. A new one has no rows. */
  public int[] findOrAdd(List<Column> key, int size) {
    Batch cold = tier.isActive() ? tier.takeMissing(index, key, size) : null;
    if (cold != null) {
      ColdGroups.restore(this, cold);
    }
    return index.findOrAdd(key, size);
  }

  /** Adds one part of the partials to its rows' groups. */
  public void add(int partNumber, Batch rows, int[] ids) {
    if (partNumber == 0) {
      Total.addCounts(store, ids, ROW_COUNT, rows.weights());
      addTotals(layout.totals, ids, rows.columns(), layout.keyCount);
      return;
    }
    if (partNumber > layout.bags.size()) {
      Bag counted = layout.countedBags.get(partNumber - 1 - layout.bags.size());
      Total.addCounts(store, ids, counted.distinctTotals.getFirst().place(), rows.weights());
      return;
    }
    Bag bag = layout.bags.get(partNumber - 1);
    Column values = rows.column(layout.keyCount);
    long[] presence = addValues(bag, ids, values, rows.weights());
    List<Column> terms = new ArrayList<>();
    for (Total total : bag.distinctTotals) {
      total.term().contribute(values, presence, terms);
    }
    addTotals(bag.distinctTotals, ids, terms, 0);
  }

  public boolean hasRows(int id) {
    return store.number(id, ROW_COUNT) != 0;
  }

  /** The tests for some calls' floors, or none if one of those calls has no cheap test. */
  public Floor[] floors(Map<Integer, BigDecimal> byCall) {
    List<Floor> floors = new ArrayList<>();
    byCall.forEach((call, least) -> layout.readers.get(call).floor(least).ifPresent(floors::add));
    return floors.size() == byCall.size() ? floors.toArray(Floor[]::new) : new Floor[0];
  }

  /** Whether a group may have reached one of some floors, or there are none. */
  public boolean mayReach(int id, Floor[] floors) {
    for (Floor floor : floors) {
      if (floor.mayBeReached(store, id)) {
        return true;
      }
    }
    return floors.length == 0;
  }

  public boolean isTouched(int id) {
    return store.number(id, TOUCHED) != 0;
  }

  public void setTouched(int id, boolean touched) {
    store.setNumber(id, TOUCHED, touched ? 1 : 0);
  }

  /** These groups' keys, in a list that the caller may add to. */
  public List<Column> keys(int[] ids) {
    return store.columns(ids, layout.keyCount);
  }

  /** Each call's result in these groups. */
  public List<Column> results(int[] ids) {
    List<Column> columns = new ArrayList<>(layout.readers.size());
    for (CallReader reader : layout.readers) {
      columns.add(reader.read(this, ids));
    }
    return columns;
  }

  /** Frees a group, unless it is touched or holds anything. */
  public void removeIfEmpty(int id) {
    for (int number = 0; number < layout.numberCount; number++) {
      if (store.number(id, number) != 0) {
        return;
      }
    }
    for (int cell = layout.keyCount; cell < layout.cellTypes.size(); cell++) {
      if (store.objectCell(id, cell) != null) {
        return;
      }
    }
    index.delete(id);
  }

  /**
   * Gives the ids of the groups in memory whose keys hash onto an arc, a few thousand at a time.
   */
  public void scan(Arc arc, Consumer<int[]> ids) {
    index.scan(arc, ids);
  }

  /** Gives those on disk, a few thousand at a time, as groups of their own. */
  public void scanCold(Arc arc, Consumer<Groups> out) {
    tier.scan(
        arc,
        cold -> {
          Groups some = new Groups(layout);
          ColdGroups.restore(some, cold);
          out.accept(some);
        });
  }

  /** Only a touched group is sure to stay in memory, and to keep its id. */
  public Tier tier() {
    return tier;
  }

  public long bytes() {
    return hotBytes() + tier.bytes();
  }

  private long hotBytes() {
    long bytes = store.bytes() + index.bytes();
    for (SortedRows values : sortedBags) {
      bytes += values == null ? 0 : values.rows().bytes();
    }
    for (HashedValues values : hashedBags) {
      bytes += values == null ? 0 : values.bytes();
    }
    return bytes;
  }

  /** A sorted bag's values, or null if it has never had any. */
  @Nullable SortedRows sorted(Bag bag) {
    return sortedBags[bag.index];
  }

  /** A bag's values, or null if it has never had any. */
  @Nullable OwnedRows sets(Bag bag) {
    return bag.sorted ? sortedBags[bag.index] : hashedBags[bag.index];
  }

  /** Returns +1 for each value that came, -1 for each that went, and otherwise 0. */
  long[] addValues(Bag bag, int[] ids, Column values, long[] weights) {
    return bag.sorted ? addSorted(bag, ids, values, weights) : addHashed(bag, ids, values, weights);
  }

  private void addTotals(List<Total> totals, int[] ids, List<Column> columns, int first) {
    int at = first;
    for (Total total : totals) {
      at += total.add(store, ids, columns, at);
    }
  }

  private long[] addSorted(Bag bag, int[] ids, Column values, long[] weights) {
    SortedRows sorted = sortedBags[bag.index];
    if (sorted == null) {
      List<Type> types = List.of(bag.type);
      sorted =
          new SortedRows(
              types, bag.counted ? 1 : 0, new RowOrder(List.of(), types), store, bag.rootNumber);
      if (bag.counted) {
        RowStore nodes = sorted.rows();
        sorted.watch(node -> nodes.setNumber(node, OrderedReader.SIZE, 0));
      }
      sortedBags[bag.index] = sorted;
    }
    return sorted.add(ids, new Batch(List.of(values), weights));
  }

  private long[] addHashed(Bag bag, int[] ids, Column values, long[] weights) {
    HashedValues hashed = hashedBags[bag.index];
    if (hashed == null) {
      hashed = new HashedValues(bag.type, store, bag.rootNumber);
      hashedBags[bag.index] = hashed;
      if (tier.hasRows()) {
        hashed.link();
      }
    }
    return hashed.add(ids, new Batch(List.of(values), weights));
  }

  private final class InMemory implements Tier.Hot {
    @Override
    public long keyCount() {
      return layout.keyCount == 0 ? 0 : store.size();
    }

    @Override
    public long bytes() {
      return hotBytes();
    }

    @Override
    public boolean getReady() {
      return Arrays.stream(hashedBags).anyMatch(values -> values != null && values.link());
    }

    @Override
    public Batch evict(Arc arc) {
      return ColdGroups.remove(
          Groups.this,
          Arrays.stream(tier.unused(index, arc)).filter(id -> !isTouched(id)).toArray());
    }
  }
}
