package dev.dunlin.operators.aggregate;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.operators.state.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes folded partials straight from the rows that aggregates select of one batch. A row costs
 * each aggregate one look into a small table and a few additions, and only the groups are copied.
 *
 * <p>That works for counts, for sums of longs that cannot overflow, and for bags of values, as long
 * as no operand is an error. Anything else goes the general way of {@link
 * AggregateLayout#partials}.
 */
public final class SelectionFolder {
  private static final int SUM_BITS_MAX = Long.SIZE - 2;

  private static final long[] NO_LONGS = {};

  /** A folder that has had more rows at once holds too much memory to keep. */
  private static final int KEPT_ROWS_MAX = 1 << 15;

  /** Each thread's folder. One that fails in its work is not put back. */
  private static final ThreadLocal<@Nullable SelectionFolder> IDLE = new ThreadLocal<>();

  private final KeyNumbering numbering = new KeyNumbering();
  private FoldedRows[] parts = {};

  // For the rows of the selection in hand.
  private long[] keys = {};
  private long[] weights = {};
  private long[] counted = {};
  private int[] groups = {};
  private int[] values = {};
  private int[] counting = {};

  private SelectionFolder() {}

  private static SelectionFolder borrow() {
    SelectionFolder idle = IDLE.get();
    IDLE.set(null);
    return idle == null ? new SelectionFolder() : idle;
  }

  /** Gives the parts that one aggregate's rows add to, folded. */
  public static void fold(
      AggregateLayout layout, Selection selection, AggregateLayout.PartConsumer out) {
    if (canFold(layout, selection)) {
      borrow().fold(layout, List.of(selection), false, out);
    } else {
      layout.partials(
          selection.toBatch(),
          (part, sumCount, rows) -> out.accept(part, sumCount, Folding.fold(rows, sumCount)));
    }
  }

  /**
   * The same for several aggregates with one layout. Each part is one batch, whose rows start with
   * their operators' numbers. It gives nothing, and returns false, if they must go the general way.
   */
  public static boolean tryFoldTagged(
      AggregateLayout layout, List<Selection> selections, AggregateLayout.PartConsumer out) {
    for (Selection selection : selections) {
      if (!canFold(layout, selection)) {
        return false;
      }
    }
    borrow().fold(layout, selections, true, out);
    return true;
  }

  private static boolean canFold(AggregateLayout layout, Selection selection) {
    if (!layout.isPlain()) {
      return false;
    }
    for (Operand operand : layout.operands) {
      if (operand.hasErrorsIn(selection)) {
        return false;
      }
    }
    int bits =
        selection.weights().magnitudeBits()
            + (Integer.SIZE - Integer.numberOfLeadingZeros(selection.rows().length));
    for (Total total : layout.totals) {
      if (total.term() == AdditiveTerm.LONG
          && bits
                  + requireNonNull(layout.operands.get(total.operand()).argumentIn(selection))
                      .magnitudeBits()
              > SUM_BITS_MAX) {
        return false;
      }
    }
    return bits <= SUM_BITS_MAX;
  }

  private void fold(
      AggregateLayout layout,
      List<Selection> selections,
      boolean isTagged,
      AggregateLayout.PartConsumer out) {
    int rowCount = makeRoom(selections, layout);
    for (Selection selection : selections) {
      int groupCount = group(selection, layout.keyCount);
      addTotals(layout, selection);
      parts[0].endSelection(selection, numbering.firstPlaces, groupCount);
      for (Bag bag : layout.valueBags) {
        addValues(layout.operands.get(bag.operand), selection, parts[bag.part()]);
      }
    }
    Batch[] batches = new Batch[1 + layout.valueBags.length];
    batches[0] = totals(layout, keys(parts[0], selections, layout.keyCount, isTagged));
    for (int at = 1; at < batches.length; at++) {
      Bag bag = layout.valueBags[at - 1];
      FoldedRows values = parts[bag.part()];
      List<Column> columns = keys(values, selections, layout.keyCount, isTagged);
      columns.add(values.cells(selections, layout.operands.get(bag.operand).argumentPlace));
      batches[at] = new Batch(columns, values.take(0, NO_LONGS));
    }
    if (rowCount <= KEPT_ROWS_MAX) {
      IDLE.set(this);
    }
    for (int at = 0; at < batches.length; at++) {
      if (!batches[at].isEmpty()) {
        out.accept(
            at == 0 ? 0 : layout.valueBags[at - 1].part(),
            at == 0 ? layout.sumCount : 0,
            batches[at]);
      }
    }
  }

  /** Sorts a selection's rows into {@link #groups}, and says how many of those there are. */
  private int group(Selection selection, int keyCount) {
    int count = selection.rows().length;
    Arrays.fill(keys, 0, count, 0);
    // The codes of a row's cells are the digits of its key. The last cell, which is often a window
    // that most rows share, is the highest digit, so their slots lie close together.
    long limit = 1;
    for (int place = 0; place < keyCount; place++) {
      SharedColumn column = selection.columns()[place];
      int[] codes = column.codes(numbering);
      if (limit > Integer.MAX_VALUE) {
        limit = numbering.number(keys, count, limit, groups);
        copyGroupsToKeys(count);
      }
      int[] places = selection.placesIn(column, counting);
      for (int at = 0; at < count; at++) {
        keys[at] += limit * codes[places[at]];
      }
      limit *= column.codeCount();
    }
    return numbering.number(keys, count, limit, groups);
  }

  private void copyGroupsToKeys(int count) {
    for (int at = 0; at < count; at++) {
      keys[at] = groups[at];
    }
  }

  private void addTotals(AggregateLayout layout, Selection selection) {
    int[] rows = selection.rows();
    int first = parts[0].size();
    long[] given = selection.weights().longs();
    long[] rowCounts = parts[0].sum(0);
    for (int at = 0; at < rows.length; at++) {
      weights[at] = given[rows[at]];
      rowCounts[first + groups[at]] += weights[at];
    }
    for (int index = 0; index < layout.totals.size(); index++) {
      Total total = layout.totals.get(index);
      Operand operand = layout.operands.get(total.operand());
      if (operand.isIdleIn(selection)) {
        continue;
      }
      long[] sums = parts[0].sum(1 + index);
      long[] counts = counts(operand, selection);
      if (total.term() == AdditiveTerm.COUNT) {
        add(counts, groups, rows.length, sums, first);
      } else {
        SharedColumn argument = requireNonNull(operand.argumentIn(selection));
        long[] values = argument.longs();
        int[] places = selection.placesIn(argument, counting);
        for (int at = 0; at < rows.length; at++) {
          sums[first + groups[at]] += counts[at] * values[places[at]];
        }
      }
    }
  }

  /** A bag's rows differ in their group and their value. */
  private void addValues(Operand operand, Selection selection, FoldedRows part) {
    int valueCount = 0;
    if (!operand.isIdleIn(selection)) {
      int count = selection.rows().length;
      SharedColumn argument = requireNonNull(operand.argumentIn(selection));
      int[] codes = argument.codes(numbering);
      int[] places = selection.placesIn(argument, counting);
      for (int at = 0; at < count; at++) {
        keys[at] = (long) groups[at] << Integer.SIZE | codes[places[at]];
      }
      valueCount = numbering.number(keys, count, Long.MAX_VALUE, values);
      add(counts(operand, selection), values, count, part.sum(0), part.size());
    }
    part.endSelection(selection, numbering.firstPlaces, valueCount);
  }

  /** Each row's weight if it has a value that passes the filter, or else 0. */
  private long[] counts(Operand operand, Selection selection) {
    int count = selection.rows().length;
    long[] counts = weights;
    SharedColumn filter = operand.filterIn(selection);
    if (filter != null) {
      // A BOOLEAN is 0 or 1, and a NULL holds 0.
      long[] passed = filter.longs();
      int[] places = selection.placesIn(filter, counting);
      for (int at = 0; at < count; at++) {
        counted[at] = weights[at] * passed[places[at]];
      }
      counts = counted;
    }
    SharedColumn argument = operand.argumentIn(selection);
    byte[] marks = argument == null ? null : argument.column.marks();
    if (argument != null && marks != null) {
      int[] places = selection.placesIn(argument, counting);
      for (int at = 0; at < count; at++) {
        counted[at] = marks[places[at]] == Marks.VALUE ? counts[at] : 0;
      }
      counts = counted;
    }
    return counts;
  }

  private static void add(long[] additions, int[] targets, int count, long[] sums, int first) {
    for (int at = 0; at < count; at++) {
      sums[first + targets[at]] += additions[at];
    }
  }

  /** Part 0, from its keys. Columns that are zero, or equal to the weights, share one array. */
  private Batch totals(AggregateLayout layout, List<Column> columns) {
    long[] rowCounts = parts[0].take(0, NO_LONGS);
    Column zeros = null;
    for (int index = 0; index < layout.totals.size(); index++) {
      boolean isUsed = parts[0].isUsed(1 + index);
      boolean isWide = layout.totals.get(index).term() == AdditiveTerm.LONG;
      if (zeros == null && (isWide || !isUsed)) {
        zeros = new LongColumn(new long[rowCounts.length]);
      }
      columns.add(
          isUsed ? new LongColumn(parts[0].take(1 + index, rowCounts)) : requireNonNull(zeros));
      if (isWide) {
        columns.add(requireNonNull(zeros));
      }
    }
    return new Batch(columns, rowCounts);
  }

  /** Returns how many rows the selections have in all. */
  private int makeRoom(List<Selection> selections, AggregateLayout layout) {
    int rowCount = 0;
    int longest = 0;
    for (Selection selection : selections) {
      rowCount += selection.rows().length;
      longest = Math.max(longest, selection.rows().length);
    }
    if (keys.length < longest) {
      int room = longest + longest / 2;
      keys = new long[room];
      weights = new long[room];
      counted = new long[room];
      groups = new int[room];
      values = new int[room];
      counting = Ids.range(0, room);
    }
    if (parts.length <= layout.bags.size()) {
      parts = new FoldedRows[1 + layout.bags.size()];
      Arrays.setAll(parts, _ -> new FoldedRows());
    }
    parts[0].begin(layout.totals.size(), rowCount);
    for (Bag bag : layout.valueBags) {
      parts[bag.part()].begin(0, rowCount);
    }
    return rowCount;
  }

  private static List<Column> keys(
      FoldedRows of, List<Selection> selections, int keyCount, boolean isTagged) {
    List<Column> columns = new ArrayList<>();
    if (isTagged) {
      columns.add(of.operators(selections));
    }
    for (int place = 0; place < keyCount; place++) {
      columns.add(of.cells(selections, place));
    }
    return columns;
  }
}
