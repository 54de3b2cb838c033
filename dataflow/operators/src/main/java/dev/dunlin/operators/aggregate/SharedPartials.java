package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The partials of one batch, for many aggregates that each take some of its rows. The operands are
 * computed and the keys are hashed once, so a row costs each aggregate only a few additions.
 */
public final class SharedPartials {
  private static final int NONE = -1;

  private final int keyCount;
  private final List<Column> key;
  private final Batch totals;

  /** Each row's addition to each bag, with weight 0 if it has none. Null if no row has any. */
  private final @Nullable Batch[] bags;

  /** The sums and last the weights, or null if they cannot be added as plain longs. */
  private final long @Nullable [][] sums;

  /** For each row, the first that has its key. */
  private final int[] firstRows;

  /** For each such first row, its group's place in the selection that is being folded. */
  private final int[] places;

  public SharedPartials(AggregateLayout layout, Batch rows) {
    keyCount = layout.keyCount;
    key = rows.columns().subList(0, keyCount);
    Operand.Selection[] operands = layout.select(rows);
    totals = layout.totals(rows, operands);
    bags = new Batch[layout.bags.size()];
    for (Bag bag : layout.bags) {
      bags[bag.index] = bag.additions(key, operands[bag.operand], rows.weights());
    }
    List<Column> summed = new ArrayList<>(totals.columns().subList(keyCount, totals.width()));
    summed.add(new LongColumn(rows.weights()));
    sums =
        summed.stream().allMatch(sum -> sum instanceof LongColumn && Folding.cannotOverflow(sum))
            ? summed.stream().map(sum -> ((LongColumn) sum).values()).toArray(long[][]::new)
            : null;
    firstRows = Grouping.firstRows(key, rows.size());
    places = new int[rows.size()];
    Arrays.fill(places, NONE);
  }

  /** Gives the parts that the first {@code count} of these rows add to. Part 0 is folded. */
  public void select(int[] rows, int count, AggregateLayout.PartConsumer out) {
    int sumCount = totals.width() - keyCount;
    out.accept(
        0,
        sumCount,
        sums == null
            ? Folding.fold(totals.gather(rows, 0, count), sumCount)
            : fold(sums, rows, count));
    for (int index = 0; index < bags.length; index++) {
      Batch bag = bags[index];
      Batch own = bag == null ? null : Bag.withWeight(bag.gather(rows, 0, count));
      if (own != null) {
        out.accept(1 + index, 0, own);
      }
    }
  }

  /** A group whose sums cancel stays, as a row that adds nothing. */
  private Batch fold(long[][] values, int[] rows, int count) {
    int groupCount = 0;
    for (int at = 0; at < count; at++) {
      int first = firstRows[rows[at]];
      if (places[first] == NONE) {
        places[first] = groupCount++;
      }
    }
    int[] leaders = new int[groupCount];
    for (int at = 0; at < count; at++) {
      leaders[places[firstRows[rows[at]]]] = firstRows[rows[at]];
    }
    List<Column> columns = new ArrayList<>(keyCount + values.length);
    for (Column column : key) {
      columns.add(column.gather(leaders, 0, groupCount));
    }
    for (long[] sum : values) {
      long[] folded = new long[groupCount];
      for (int at = 0; at < count; at++) {
        folded[places[firstRows[rows[at]]]] += sum[rows[at]];
      }
      columns.add(new LongColumn(folded));
    }
    for (int leader : leaders) {
      places[leader] = NONE;
    }
    return new Batch(columns, ((LongColumn) columns.removeLast()).values());
  }
}
