package dev.dunlin.dataflow.threshold;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.match.Filters;
import dev.dunlin.dataflow.match.Term;
import dev.dunlin.dataflow.match.Terms;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.dataflow.normal.GroupBound;
import dev.dunlin.dataflow.normal.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * A threshold's bounds, compiled. Its aggregates are its <em>members</em>, numbered from 0, and a
 * row's <em>mask</em> has a bit for each member whose filter the row meets.
 */
final class Bounds {
  final List<Type> types;
  final int keyCount;
  final List<GroupBound> members;
  final int maskWords;

  /** The lowest bound of any member on each column, or on the number of rows. */
  final List<GroupBound.Total> lowest;

  private final Filters filters;

  Bounds(Step.Threshold step) {
    types = Arm.types(step.input());
    keyCount = step.keyCount();
    members = step.bounds();
    maskWords = Math.ceilDiv(members.size(), Long.SIZE);
    TreeMap<Integer, GroupBound.Total> byColumn = new TreeMap<>();
    Terms terms = new Terms();
    List<List<Term>> conditions = new ArrayList<>();
    for (GroupBound member : members) {
      for (GroupBound.Total total : member.totals()) {
        byColumn.merge(
            total.column(), total, (one, other) -> one.least() <= other.least() ? one : other);
      }
      conditions.add(terms.acquire(member.conditions()));
    }
    lowest = List.copyOf(byColumn.values());
    filters = new Filters(conditions);
  }

  int windowColumn() {
    return keyCount - 1;
  }

  int timeColumn() {
    return keyCount;
  }

  /** The rows that some member takes, each followed by the words of its mask. */
  Batch mask(Batch rows) {
    long[] any = new long[rows.size()];
    List<Column> columns = new ArrayList<>(rows.columns());
    for (long[] words : filters.masks(rows)) {
      columns.add(new LongColumn(words));
      for (int row = 0; row < any.length; row++) {
        any[row] |= words[row];
      }
    }
    return rows.withColumns(columns).where(row -> any[row] != 0);
  }

  Batch withoutMask(Batch masked) {
    return masked.withColumns(masked.columns().subList(0, types.size()));
  }

  /** What a value adds to a {@link GroupBound.Total}. A NULL or an error is held as 0. */
  static long share(long value) {
    return Math.clamp(value, 0, GroupBound.Total.MAX);
  }
}
