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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@link CopyNumbers} by counting, which needs none of a rank's state. That gives a rank's
 * places wherever all rows of a partition are equal, as they nearly always are.
 */
final class OneOffCopyNumbers {
  private final List<Batch> batches;
  private final List<LongColumn> hashes;

  /** The hashes that several rows have, in order. */
  private final long[] repeated;

  /** Which of those are of rows that differ. */
  private final BitSet mixed = new BitSet();

  /** The batches have no deletes. */
  OneOffCopyNumbers(Rel.Rank rank, List<Batch> batches) {
    this.batches = batches;
    Evaluator hash = Evaluator.compile(rank.partition().getFirst());
    hashes = batches.stream().map(rows -> (LongColumn) hash.evaluate(rows)).toList();
    repeated = repeatedIn(hashes);
    @Nullable Batch[] firstBatches = new Batch[repeated.length];
    int[] firstRows = new int[repeated.length];
    for (int at = 0; at < batches.size(); at++) {
      Batch rows = batches.get(at);
      for (int row = 0; row < rows.size(); row++) {
        int group = groupOf(at, row);
        if (group < 0) {
          continue;
        }
        Batch first = firstBatches[group];
        if (first == null) {
          firstBatches[group] = rows;
          firstRows[group] = row;
        } else if (!rows.sameRow(row, first, firstRows[group])) {
          mixed.set(group);
        }
      }
    }
  }

  /** Gives the rows that it can number, and returns the others, which need a sort. */
  List<Batch> number(Consumer<Batch> out) {
    long[] counts = new long[repeated.length];
    List<Batch> others = new ArrayList<>();
    for (int at = 0; at < batches.size(); at++) {
      others.add(number(at, counts, out));
    }
    others.removeIf(Batch::isEmpty);
    return others;
  }

  private Batch number(int at, long[] counts, Consumer<Batch> out) {
    Batch rows = batches.get(at);
    IntArrayList others = new IntArrayList();
    IntArrayList places = new IntArrayList();
    LongArrayList numbers = new LongArrayList();
    for (int row = 0; row < rows.size(); row++) {
      int group = groupOf(at, row);
      if (hashes.get(at).mark(row) != Marks.VALUE || (group >= 0 && mixed.get(group))) {
        others.add(row);
        continue;
      }
      for (long copy = 1; copy <= rows.weights()[row]; copy++) {
        places.add(row);
        numbers.add(group < 0 ? copy : ++counts[group]);
        if (places.size() == Batches.ROWS_MAX) {
          give(rows, places, numbers, out);
        }
      }
    }
    if (!places.isEmpty()) {
      give(rows, places, numbers, out);
    }
    return rows.gather(others.buffer, 0, others.size());
  }

  private static void give(
      Batch rows, IntArrayList places, LongArrayList numbers, Consumer<Batch> out) {
    Batch copies = rows.gather(places.buffer, 0, places.size());
    out.accept(
        Batch.inserts(
            Lists.concat(copies.columns(), List.of(new LongColumn(numbers.toArray()))),
            places.size()));
    places.clear();
    numbers.clear();
  }

  /** Negative for a row that is alone in its partition. */
  private int groupOf(int batch, int row) {
    return Arrays.binarySearch(repeated, hashes.get(batch).values()[row]);
  }

  private static long[] repeatedIn(List<LongColumn> columns) {
    long[] sorted = new long[columns.stream().mapToInt(LongColumn::size).sum()];
    int count = 0;
    for (LongColumn column : columns) {
      System.arraycopy(column.values(), 0, sorted, count, column.size());
      count += column.size();
    }
    Arrays.sort(sorted);
    return IntStream.range(1, sorted.length)
        .filter(at -> sorted[at] == sorted[at - 1] && (at == 1 || sorted[at] != sorted[at - 2]))
        .mapToLong(at -> sorted[at])
        .toArray();
  }
}
