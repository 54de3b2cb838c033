package dev.dunlin.operators;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.plan.CopyNumbers;
import dev.dunlin.plan.Rel;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Gives {@link CopyNumbers} by counting, which needs none of a rank's state. That gives a rank's
 * places wherever all rows of a partition are equal, as they nearly always are.
 */
final class OneOffCopyNumbers {
  private final Batch rows;
  private final LongColumn hashes;

  /** The hashes that several rows have, in order. */
  private final long[] repeated;

  /** Which of those are of rows that differ. */
  private final BitSet mixed = new BitSet();

  /** The rows have no deletes. */
  OneOffCopyNumbers(Rel.Rank rank, Batch rows) {
    this.rows = rows;
    hashes = (LongColumn) Evaluator.compile(rank.partition().getFirst()).evaluate(rows);
    repeated = repeatedIn(hashes.values());
    int[] firstRows = new int[repeated.length];
    Arrays.fill(firstRows, -1);
    for (int row = 0; row < rows.size(); row++) {
      int group = groupOf(row);
      if (group >= 0 && firstRows[group] < 0) {
        firstRows[group] = row;
      } else if (group >= 0 && !rows.sameRow(row, rows, firstRows[group])) {
        mixed.set(group);
      }
    }
  }

  /** Gives the rows that it can number, and returns the others, which need a sort. */
  Batch number(Consumer<Batch> out) {
    long[] counts = new long[repeated.length];
    IntArrayList others = new IntArrayList();
    IntArrayList places = new IntArrayList();
    LongArrayList numbers = new LongArrayList();
    for (int row = 0; row < rows.size(); row++) {
      int group = groupOf(row);
      if (hashes.mark(row) != Marks.VALUE || (group >= 0 && mixed.get(group))) {
        others.add(row);
        continue;
      }
      for (long copy = 1; copy <= rows.weights()[row]; copy++) {
        places.add(row);
        numbers.add(group < 0 ? copy : ++counts[group]);
        if (places.size() == Batches.ROWS_MAX) {
          give(places, numbers, out);
        }
      }
    }
    if (!places.isEmpty()) {
      give(places, numbers, out);
    }
    return rows.gather(others.buffer, 0, others.size());
  }

  private void give(IntArrayList places, LongArrayList numbers, Consumer<Batch> out) {
    Batch copies = rows.gather(places.buffer, 0, places.size());
    out.accept(
        Batch.inserts(
            Lists.concat(copies.columns(), List.of(new LongColumn(numbers.toArray()))),
            places.size()));
    places.clear();
    numbers.clear();
  }

  /** Negative for a row that is alone in its partition. */
  private int groupOf(int row) {
    return Arrays.binarySearch(repeated, hashes.values()[row]);
  }

  private static long[] repeatedIn(long[] values) {
    long[] sorted = values.clone();
    Arrays.sort(sorted);
    return IntStream.range(1, sorted.length)
        .filter(at -> sorted[at] == sorted[at - 1] && (at == 1 || sorted[at] != sorted[at - 2]))
        .mapToLong(at -> sorted[at])
        .toArray();
  }
}
