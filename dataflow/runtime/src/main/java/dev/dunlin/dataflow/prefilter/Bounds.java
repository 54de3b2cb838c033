package dev.dunlin.dataflow.prefilter;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.match.CompiledExpression;
import dev.dunlin.dataflow.match.CompiledExpressions;
import dev.dunlin.dataflow.match.Filters;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.GroupBound;
import dev.dunlin.dataflow.normal.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * A prefilter's bounds, compiled. Its aggregates are its <em>members</em>, numbered from 0, and a
 * row's <em>mask</em> has a bit for each member whose filter the row meets.
 */
final class Bounds {
  private static final int SMALL_ROWS_PER_MEMBER = 4;
  private static final int SMALL_ROWS_MIN = 64;
  private static final int SMALL_ROWS_MAX = 512;

  final List<Type> types;
  final int keyCount;
  final int givenCount;
  final List<GroupBound> members;
  final int maskWords;

  /**
   * A cell with more rows is <em>large</em>. The more members, the more groups stay below their
   * bounds.
   */
  final int smallRowsMax;

  // By member.
  final long[] strides;
  final GroupBound.Total[][] totals;

  /** The lowest bound of any member on each <em>sort</em> of total, such as the sum of a column. */
  final List<GroupBound.Total> lowest = new ArrayList<>();

  private final Filters filters;

  Bounds(Step.HavingPrefilter step) {
    types = FilterProject.types(step.input());
    keyCount = step.keyCount();
    givenCount = step.givenCount();
    members = step.bounds();
    maskWords = Math.ceilDiv(members.size(), Long.SIZE);
    smallRowsMax =
        Math.clamp((long) SMALL_ROWS_PER_MEMBER * members.size(), SMALL_ROWS_MIN, SMALL_ROWS_MAX);
    strides = members.stream().mapToLong(GroupBound::strideMicros).toArray();
    totals =
        members.stream()
            .map(member -> member.totals().toArray(GroupBound.Total[]::new))
            .toArray(GroupBound.Total[][]::new);

    CompiledExpressions compiledExpressions = new CompiledExpressions();
    List<List<CompiledExpression>> conditions = new ArrayList<>();
    for (GroupBound member : members) {
      for (GroupBound.Total total : member.totals()) {
        int sort = sortOf(total);
        if (sort == lowest.size()) {
          lowest.add(total);
        } else if (total.least() < lowest.get(sort).least()) {
          lowest.set(sort, total);
        }
      }
      conditions.add(compiledExpressions.acquire(member.conditions()));
    }

    filters = new Filters(conditions);
  }

  /** The place in {@link #lowest} for a total. */
  int sortOf(GroupBound.Total total) {
    int sort = 0;
    while (sort < lowest.size()
        && (lowest.get(sort).column() != total.column()
            || lowest.get(sort).isDistinct() != total.isDistinct())) {
      sort++;
    }
    return sort;
  }

  /** A class for each member, as {@link Filters#spreadOver} gives. */
  int[] spreadOver(int classCount) {
    return filters.spreadOver(classCount);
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
    return masked.withColumns(0, types.size());
  }

  /** What a value adds to a {@link GroupBound.Total}. A NULL or an error is held as 0. */
  static long share(long value) {
    return Math.min(Math.max(value, 0), GroupBound.Total.MAX);
  }
}
