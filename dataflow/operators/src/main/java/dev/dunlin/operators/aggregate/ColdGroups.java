package dev.dunlin.operators.aggregate;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.store.OwnedRows;
import dev.dunlin.store.SortedRows;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns groups into rows for the disk, and back. A group is one row, so one read brings all of it:
 * its cells, its numbers but for the links, and for each bag a cell that holds all the values.
 */
final class ColdGroups {
  private ColdGroups() {}

  /** Takes these groups out of memory, but for very large ones. */
  static Batch remove(Groups groups, int[] candidates) {
    int[] ids = candidates;
    for (Bag bag : groups.layout.bags) {
      OwnedRows sets = groups.sets(bag);
      ids = sets == null ? ids : sets.smallOnes(ids, groups.tier());
    }
    List<Column> columns = groups.store.columns(ids);
    for (int number : plainNumbers(groups.layout)) {
      columns.add(new LongColumn(groups.store.numbers(ids, number)));
    }
    for (Bag bag : groups.layout.bags) {
      columns.add(removeValues(groups, bag, ids));
    }
    for (int id : ids) {
      groups.index.delete(id);
    }
    return Batch.inserts(columns, ids.length);
  }

  /** Puts back what {@link #remove} gave. */
  static void restore(Groups groups, Batch cold) {
    AggregateLayout layout = groups.layout;
    int[] ids = groups.index.findOrAdd(cold.columns().subList(0, layout.keyCount), cold.size());
    int column = layout.keyCount;
    for (; column < layout.cellTypes.size(); column++) {
      for (int row = 0; row < ids.length; row++) {
        groups.store.setObjectCell(ids[row], column, cold.column(column).cell(row));
      }
    }
    for (int number : plainNumbers(layout)) {
      Total.addCounts(groups.store, ids, number, ((LongColumn) cold.column(column++)).values());
    }
    for (Bag bag : layout.bags) {
      restoreValues(groups, bag, ids, cold.column(column++));
    }
  }

  private static int[] plainNumbers(AggregateLayout layout) {
    return IntStream.range(AggregateLayout.ROW_COUNT, layout.numberCount)
        .filter(number ->
            layout.bags.stream()
                .noneMatch(bag ->
                    number >= bag.rootNumber && number < bag.rootNumber + SortedRows.OWNER_NUMBERS))
        .toArray();
  }

  private static Column removeValues(Groups groups, Bag bag, int[] ids) {
    @Nullable Object[] cells = new Object[ids.length];
    OwnedRows sets = groups.sets(bag);
    if (sets == null) {
      return new ObjectColumn(cells, null);
    }
    IntArrayList listed = new IntArrayList();
    int[] ends = new int[ids.length];
    for (int row = 0; row < ids.length; row++) {
      sets.list(ids[row], Integer.MAX_VALUE, listed);
      ends[row] = listed.size();
    }
    Batch values = sets.read(listed.toArray(), 1);
    int[] owners = new int[values.size()];
    int at = 0;
    for (int row = 0; row < ids.length; row++) {
      WireWriter out = new WireWriter(32);
      for (; at < ends[row]; at++) {
        owners[at] = ids[row];
        BatchCodec.writeCell(values.column(0).cell(at), out.writeLong(values.weights()[at]));
      }
      cells[row] = out.size() == 0 ? null : new Bytes(out.toBytes());
    }
    sets.add(owners, values.negate());
    return new ObjectColumn(cells, null);
  }

  private static void restoreValues(Groups groups, Bag bag, int[] ids, Column cells) {
    IntArrayList owners = new IntArrayList();
    BatchBuilder values = new BatchBuilder(List.of(bag.type), 0);
    for (int row = 0; row < ids.length; row++) {
      if (cells.cell(row) instanceof Bytes bytes) {
        for (WireReader in = new WireReader(bytes.array()); in.remaining() > 0; ) {
          values.add(in.readLong(), requireNonNull(BatchCodec.readCell(in)));
          owners.add(ids[row]);
        }
      }
    }
    if (!owners.isEmpty()) {
      Batch rows = values.build();
      groups.addValues(bag, owners.toArray(), rows.column(0), rows.weights());
    }
  }
}
