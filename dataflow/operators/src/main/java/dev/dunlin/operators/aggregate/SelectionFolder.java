package dev.dunlin.operators.aggregate;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes folded partials straight from the rows that aggregates select of one batch. A row costs
 * each aggregate one look into a small table and a few additions, and only the groups are copied.
 * It keeps its buffers, so one thread should use one folder for many batches.
 *
 * <p>That works for counts, for sums of longs that cannot overflow, and for bags of values, as long
 * as no operand is an error. Anything else goes the general way of {@link
 * AggregateLayout#partials}.
 */
public final class SelectionFolder {
  private static final int SUM_BITS_MAX = Long.SIZE - 2;

  /** A bag's rows differ in their group and their value. */
  private static final int BAG_WORDS = 2;

  private final TupleGroups groups = new TupleGroups();
  private final TupleGroups values = new TupleGroups();

  // For the rows of the selection in hand.
  private long[] words = {};
  private long[] weights = {};
  private long[] counted = {};
  private long[] factors = {};

  /** Gives the parts that one aggregate's rows add to, folded. */
  public void fold(AggregateLayout layout, Selection selection, AggregateLayout.PartConsumer out) {
    if (canFold(layout, selection)) {
      fold(layout, List.of(selection), false, out);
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
  public boolean tryFoldTagged(
      AggregateLayout layout, List<Selection> selections, AggregateLayout.PartConsumer out) {
    for (Selection selection : selections) {
      if (!canFold(layout, selection)) {
        return false;
      }
    }
    fold(layout, selections, true, out);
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
    int rowCount = makeRoom(selections, layout.keyCount);
    groups.reset(selections.size(), rowCount);
    for (Selection selection : selections) {
      for (int place = 0; place < layout.keyCount; place++) {
        SharedColumn key = selection.columns()[place];
        selection.copy(key, key.codes(), words, place, layout.keyCount);
      }
      groups.add(selection.rows(), words, layout.keyCount);
    }
    List<Column> columns = keys(groups, selections, layout.keyCount, isTagged);
    int keyCount = columns.size();
    long[] groupWeights = addUp(layout, selections, columns);
    Batch totals = withoutZeros(new Batch(columns, groupWeights), keyCount);
    if (!totals.isEmpty()) {
      out.accept(0, totals.width() - keyCount, totals);
    }
    for (Bag bag : layout.bags) {
      Operand operand = layout.operands.get(bag.operand);
      if (bag.content == Bag.Content.VALUES && !operand.isIdleIn(selections)) {
        long[] copies = foldValues(operand, selections, rowCount);
        if (copies.length > 0) {
          columns = keys(values, selections, layout.keyCount, isTagged);
          columns.add(values.cells(selections, operand.argumentPlace));
          out.accept(bag.part(), 0, new Batch(columns, copies));
        }
      }
    }
  }

  /** Appends the groups' totals to some columns, and returns their weights. */
  private long[] addUp(AggregateLayout layout, List<Selection> selections, List<Column> columns) {
    long[] groupWeights = new long[groups.groupCount];
    long[] @Nullable [] sums = new long[layout.totals.size()][];
    int first = 0;
    for (Selection selection : selections) {
      int count = selection.rows().length;
      readWeights(selection);
      add(weights, count, first, groupWeights);
      for (int index = 0; index < sums.length; index++) {
        Total total = layout.totals.get(index);
        Operand operand = layout.operands.get(total.operand());
        if (!operand.isIdleIn(selection)) {
          long[] sum = sums[index] == null ? new long[groups.groupCount] : sums[index];
          sums[index] = sum;
          add(contributions(total.term(), operand, selection), count, first, sum);
        }
      }
      first += count;
    }
    Column zeros = null;
    for (int index = 0; index < sums.length; index++) {
      long[] sum = sums[index];
      boolean isWide = layout.totals.get(index).term() == AdditiveTerm.LONG;
      if (zeros == null && (isWide || sum == null)) {
        zeros = new LongColumn(new long[groups.groupCount]);
      }
      columns.add(sum == null ? requireNonNull(zeros) : new LongColumn(sum));
      if (isWide) {
        columns.add(requireNonNull(zeros));
      }
    }
    return groupWeights;
  }

  /** Sorts the rows into {@link #values}, and returns how many copies each value gains. */
  private long[] foldValues(Operand operand, List<Selection> selections, int rowCount) {
    values.reset(selections.size(), rowCount);
    int first = 0;
    for (Selection selection : selections) {
      int[] rows = selection.rows();
      if (operand.isIdleIn(selection)) {
        values.add(new int[0], words, BAG_WORDS);
      } else {
        SharedColumn argument = requireNonNull(operand.argumentIn(selection));
        readWeights(selection);
        long[] counts = counts(operand, selection);
        selection.copy(argument, argument.valueCodes(), words, 1, BAG_WORDS);
        for (int at = 0; at < rows.length; at++) {
          // A row that does not count must not stand for a value that others have.
          words[BAG_WORDS * at] = counts[at] == 0 ? -1 : groups.groupOfRow[first + at];
        }
        values.add(rows, words, BAG_WORDS);
      }
      first += rows.length;
    }
    long[] copies = new long[values.groupCount];
    first = 0;
    for (Selection selection : selections) {
      if (!operand.isIdleIn(selection)) {
        readWeights(selection);
        long[] counts = counts(operand, selection);
        for (int at = 0; at < selection.rows().length; at++) {
          copies[values.groupOfRow[first++]] += counts[at];
        }
      }
    }
    return values.retain(copies);
  }

  private long[] contributions(AdditiveTerm term, Operand operand, Selection selection) {
    long[] counts = counts(operand, selection);
    if (term == AdditiveTerm.COUNT) {
      return counts;
    }
    SharedColumn argument = requireNonNull(operand.argumentIn(selection));
    selection.copy(argument, argument.valueCodes(), factors, 0, 1);
    for (int at = 0; at < selection.rows().length; at++) {
      factors[at] *= counts[at];
    }
    return factors;
  }

  /** Each row's weight if it has a value that passes the filter, or else 0. */
  private long[] counts(Operand operand, Selection selection) {
    int[] rows = selection.rows();
    long[] counts = weights;
    SharedColumn filter = operand.filterIn(selection);
    if (filter != null) {
      // A BOOLEAN is 0 or 1, and a NULL holds 0.
      selection.copy(filter, filter.valueCodes(), counted, 0, 1);
      for (int at = 0; at < rows.length; at++) {
        counted[at] *= weights[at];
      }
      counts = counted;
    }
    SharedColumn argument = operand.argumentIn(selection);
    byte[] marks = argument == null ? null : argument.column.marks();
    if (argument != null && marks != null) {
      for (int at = 0; at < rows.length; at++) {
        counted[at] = marks[argument.isWhole ? rows[at] : at] == Marks.VALUE ? counts[at] : 0;
      }
      counts = counted;
    }
    return counts;
  }

  private void readWeights(Selection selection) {
    selection.copy(selection.weights(), selection.weights().valueCodes(), weights, 0, 1);
  }

  private void add(long[] additions, int count, int firstRow, long[] sums) {
    int[] groupOfRow = groups.groupOfRow;
    for (int at = 0; at < count; at++) {
      sums[groupOfRow[firstRow + at]] += additions[at];
    }
  }

  /** Returns how many rows the selections have in all. */
  private int makeRoom(List<Selection> selections, int keyCount) {
    int rowCount = 0;
    int longest = 0;
    for (Selection selection : selections) {
      rowCount += selection.rows().length;
      longest = Math.max(longest, selection.rows().length);
    }
    int room = longest + longest / 2;
    if (weights.length < longest) {
      weights = new long[room];
      counted = new long[room];
      factors = new long[room];
    }
    int width = Math.max(keyCount, BAG_WORDS);
    if (words.length < longest * width) {
      words = new long[room * width];
    }
    return rowCount;
  }

  private static List<Column> keys(
      TupleGroups of, List<Selection> selections, int keyCount, boolean isTagged) {
    List<Column> columns = new ArrayList<>();
    if (isTagged) {
      columns.add(of.operators(selections));
    }
    for (int place = 0; place < keyCount; place++) {
      columns.add(of.cells(selections, place));
    }
    return columns;
  }

  /** A revision that an aggregate does not see leaves a group with nothing to add. */
  private static Batch withoutZeros(Batch totals, int keyCount) {
    for (int row = 0; row < totals.size(); row++) {
      if (isZero(totals, keyCount, row)) {
        return totals.where(each -> !isZero(totals, keyCount, each));
      }
    }
    return totals;
  }

  private static boolean isZero(Batch totals, int keyCount, int row) {
    long bits = totals.weights()[row];
    for (int place = keyCount; bits == 0 && place < totals.width(); place++) {
      bits = ((LongColumn) totals.column(place)).values()[row];
    }
    return bits == 0;
  }
}
