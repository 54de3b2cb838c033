package dev.dunlin.operators.aggregate;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.operators.aggregate.AggregateLayout.ROW_COUNT;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.operators.state.Ids;
import dev.dunlin.operators.state.KeyTable;
import dev.dunlin.operators.state.Stores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Some groups of an aggregate in memory. Each is one flat row, from which its results follow. */
final class Groups {
  final AggregateLayout layout;
  final KeyTable table;

  Groups(AggregateLayout layout) {
    this.layout = layout;
    table = new KeyTable(layout.keyTypes, layout.numberCount, layout.rareCount, layout.objectCount);
  }

  /**
   * Adds a part that is no bag: the row counts and totals, or the count of some distinct values.
   */
  void addTotals(int part, Batch rows, int[] ids) {
    if (part == 0) {
      Total.addCounts(table, ids, ROW_COUNT, rows.weights());
      Total.addAll(layout.totals, table, ids, rows.columns(), layout.keyCount);
    } else {
      Bag counted = layout.countedBags.get(part - 1 - layout.bags.size());
      Total.addCounts(table, ids, counted.distinctTotals.getFirst().place(), rows.weights());
    }
  }

  /** Reads part 0 of groups that are new in the table, and gives those that have rows. */
  int[] loadTotals(int[] ids, Stores stores) {
    loadPart(0, ids, stores);
    return Ids.where(ids, this::hasRows);
  }

  /** Notes that some groups' picks are out of date. */
  void markStale(int[] ids) {
    for (int id : ids) {
      table.setNumber(id, layout.isStale, 1);
    }
  }

  boolean isStale(int id) {
    return layout.isStale != AggregateLayout.NEVER_STALE && table.number(id, layout.isStale) != 0;
  }

  /** Works out the picks of stale groups from their stored bags. */
  void refresh(int[] ids, Stores stores) {
    if (ids.length == 0) {
      return;
    }
    for (Bag bag : layout.bags) {
      readBag(bag, ids, out -> stores.get(bag.part(), table.keys(ids), ids.length, out));
    }
    for (int id : ids) {
      table.setNumber(id, layout.isStale, 0);
    }
  }

  /** Completes groups that have only their part 0. */
  void loadBags(int[] ids, @Nullable Summaries summaries, Stores stores) {
    if (ids.length == 0) {
      return;
    }

    int[] unknown = summaries == null ? ids : summaries.load(table, ids, stores);
    for (Bag bag : layout.bags) {
      int[] wanted = bag.content == Bag.Content.VALUES ? unknown : ids;
      if (wanted.length > 0 && stores.saved(bag.part()).rowCount() > 0) {
        readBag(bag, wanted, out -> stores.get(bag.part(), table.keys(wanted), wanted.length, out));
      }
    }
    for (int part = 1 + layout.bags.size(); part < layout.partCount(); part++) {
      loadPart(part, unknown, stores);
    }
  }

  /** Works out, for groups that know nothing of a bag, all that follows from its folded rows. */
  void readBag(Bag bag, int[] ids, Consumer<Consumer<Batch>> source) {
    read(bag.pickers, bag.distinctTotals, ids, false, source);
  }

  /** Finds the picks of groups whose changes have left them unknown. */
  void reread(Bag bag, Picker picker, int[] ids, Stores stores) {
    read(
        List.of(picker),
        List.of(),
        ids,
        true,
        out -> stores.get(bag.part(), table.keys(ids), ids.length, out));
  }

  /**
   * {@code presence} is +1 for each value that is new in its group, -1 if it has gone, or else 0.
   */
  void addDistinct(List<Total> totals, int[] ids, Column values, long[] presence) {
    List<Column> terms = new ArrayList<>();
    totals.forEach(total -> total.term().contribute(values, presence, terms));
    Total.addAll(totals, table, ids, terms, 0);
    totals.forEach(total -> total.normalize(table, ids));
  }

  boolean hasRows(int id) {
    return table.number(id, ROW_COUNT) != 0;
  }

  /** These groups' keys, and then each call's result. */
  List<Column> results(int[] ids) {
    List<Column> columns = table.keys(ids);
    for (CallReader reader : layout.readers) {
      columns.add(reader.read(table, ids));
    }
    return columns;
  }

  /** Gives the groups' rows in batches of a bounded size. */
  void emit(int[] ids, Consumer<Batch> out) {
    for (int from = 0; from < ids.length; from += AggregateState.BATCH_GROUPS_MAX) {
      int to = Math.min(ids.length, from + AggregateState.BATCH_GROUPS_MAX);
      out.accept(Batch.inserts(results(Arrays.copyOfRange(ids, from, to)), to - from));
    }
  }

  private void loadPart(int part, int[] ids, Stores stores) {
    stores.get(
        part, table.keys(ids), ids.length, rows -> addTotals(part, rows, table.findOrAdd(rows)));
  }

  private void read(
      List<Picker> pickers,
      List<Total> distinctTotals,
      int[] ids,
      boolean isLasting,
      Consumer<Consumer<Batch>> source) {
    for (Picker picker : pickers) {
      for (int id : ids) {
        picker.beginReading(table, id, isLasting);
      }
    }
    source.accept(rows -> {
      int[] owners = table.findOrAdd(rows);
      Column values = rows.column(layout.keyCount);
      pickers.forEach(picker -> picker.read(table, owners, values, rows.weights()));
      if (!distinctTotals.isEmpty()) {
        long[] presence = new long[owners.length];
        Arrays.fill(presence, 1);
        addDistinct(distinctTotals, owners, values, presence);
      }
    });
    for (Picker picker : pickers) {
      for (int id : ids) {
        check(picker.settle(table, id), "a bag was read in vain");
      }
    }
  }
}
