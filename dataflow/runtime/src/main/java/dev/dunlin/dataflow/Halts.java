package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One shard's halted operators. A join halts when its {@link Fuse} blows. In that epoch and in each
 * later one, a halted operator tells every shard to halt the operators that it feeds, in the very
 * parcel that lacks its rows. So whatever has not halted has had all its input, and whatever has
 * stays as it was before that epoch, until a logged record suspends its views.
 */
final class Halts {
  static final int LANE = Integer.MAX_VALUE;
  static final long NEVER = Long.MAX_VALUE;

  private final SortedMap<Integer, Long> firstEpochs = new TreeMap<>();

  /** A row of one column, with the number of an operator or of an epoch. */
  static Batch row(long number) {
    return Batch.inserts(List.of(new LongColumn(new long[] {number})), 1);
  }

  static long[] numbers(Batch rows) {
    return ((LongColumn) rows.column(0)).values();
  }

  static Section order(int operator) {
    return new Section(LANE, new Section.EveryShard(), 0, row(operator));
  }

  void add(int operator, long epoch) {
    firstEpochs.merge(operator, epoch, Math::min);
  }

  void remove(int operator) {
    firstEpochs.remove(operator);
  }

  boolean has(int operator) {
    return !firstEpochs.isEmpty() && firstEpochs.containsKey(operator);
  }

  /** The first epoch that an operator lacks, or {@link #NEVER}. */
  long firstEpochOf(int operator) {
    return firstEpochs.getOrDefault(operator, NEVER);
  }

  Set<Integer> operators() {
    return firstEpochs.keySet();
  }

  /** The part of a section that is for operators which have not halted. */
  Batch wanted(Inlet inlet, Batch rows) {
    if (firstEpochs.isEmpty()) {
      return rows;
    }
    IntPredicate isWanted =
        inlet instanceof Inlet.JoinSide side
            ? _ -> !has(side.join())
            : row -> !has((int) numbers(rows)[row]);
    int[] kept = IntStream.range(0, rows.size()).filter(isWanted).toArray();
    return kept.length == rows.size() ? rows : rows.gather(kept, 0, kept.length);
  }
}
