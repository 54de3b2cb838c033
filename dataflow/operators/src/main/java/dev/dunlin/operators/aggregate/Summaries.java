package dev.dunlin.operators.aggregate;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.operators.aggregate.AggregateLayout.ROW_COUNT;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.operators.state.Ids;
import dev.dunlin.operators.state.KeyTable;
import dev.dunlin.operators.state.Stores;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Stores what a large group has worked out from its values, such as its maximum or its distinct
 * count, so that neither a read nor a new owner has to go through them. A summary is one row: the
 * key, and those of the group's numbers and objects. Which groups have one, and what it holds,
 * follows from their input alone, so every owner of the shard stores the same.
 */
final class Summaries {
  /** A smaller group's values fit one stored block, which costs no more to read than a summary. */
  static final int LARGE_ROWS_MIN = 64;

  private final int part;
  private final int keyCount;

  /** The number that is 1 in a group whose summary is stored. */
  private final int isStored;

  private final int[] numbers;
  private final int[] objects;

  Summaries(int part, int keyCount, int isStored, int[] numbers, int[] objects) {
    this.part = part;
    this.keyCount = keyCount;
    this.isStored = isStored;
    this.numbers = numbers;
    this.objects = objects;
  }

  static boolean isLarge(KeyTable groups, int id) {
    return groups.number(id, ROW_COUNT) >= LARGE_ROWS_MIN;
  }

  boolean isStored(KeyTable groups, int id) {
    return groups.number(id, isStored) != 0;
  }

  /**
   * Reads the summaries of groups that have their row counts. Returns the groups that have none.
   */
  int[] load(KeyTable groups, int[] ids, Stores stores) {
    int[] large = Ids.where(ids, id -> isLarge(groups, id));
    stores.get(part, groups.keys(large), large.length, rows -> restore(groups, rows));
    return Ids.where(ids, id -> !isStored(groups, id));
  }

  /**
   * Replaces the summaries that are out of date.
   *
   * @param before for each group that has a summary, the id of its copy from before the changes
   */
  void save(KeyTable groups, int[] ids, int[] before, Stores stores) {
    IntArrayList rows = new IntArrayList();
    LongArrayList weights = new LongArrayList();
    for (int at = 0; at < ids.length; at++) {
      boolean had = isStored(groups, ids[at]);
      boolean has = isLarge(groups, ids[at]);
      if (had && has && isSame(groups, before[at], ids[at])) {
        continue;
      }
      if (had) {
        rows.add(before[at]);
        weights.add(-1);
      }
      if (has) {
        rows.add(ids[at]);
        weights.add(1);
      }
      groups.setNumber(ids[at], isStored, has ? 1 : 0);
    }
    if (!rows.isEmpty()) {
      stores.add(part, new Batch(columns(groups, rows.toArray()), weights.toArray()));
    }
  }

  private boolean isSame(KeyTable groups, int first, int second) {
    for (int number : numbers) {
      if (groups.number(first, number) != groups.number(second, number)) {
        return false;
      }
    }
    for (int place : objects) {
      if (!Objects.equals(groups.object(first, place), groups.object(second, place))) {
        return false;
      }
    }
    return true;
  }

  private List<Column> columns(KeyTable groups, int[] ids) {
    List<Column> columns = groups.keys(ids);
    for (int number : numbers) {
      columns.add(
          new LongColumn(Arrays.stream(ids).mapToLong(id -> groups.number(id, number)).toArray()));
    }
    for (int place : objects) {
      ColumnBuilder cells = new ColumnBuilder(false, ids.length);
      for (int id : ids) {
        cells.add(groups.object(id, place));
      }
      columns.add(cells.build());
    }
    return columns;
  }

  private void restore(KeyTable groups, Batch rows) {
    int[] ids = groups.findOrAdd(rows);
    for (int row = 0; row < ids.length; row++) {
      check(rows.weights()[row] == 1 && !isStored(groups, ids[row]), "a group has two summaries");
      groups.setNumber(ids[row], isStored, 1);
      int column = keyCount;
      for (int number : numbers) {
        groups.setNumber(ids[row], number, ((LongColumn) rows.column(column++)).values()[row]);
      }
      for (int place : objects) {
        groups.setObject(ids[row], place, rows.column(column++).cell(row));
      }
    }
  }
}
