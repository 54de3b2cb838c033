package dev.dunlin.segment;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one store that are in files and have rows left, oldest first. Every read starts from
 * these, and a store may have a hundred. So their bounds and sizes lie in one array, and a read
 * touches only the runs that it needs.
 */
final class SavedRuns {
  static final SavedRuns NONE = of(List.of());

  // The numbers of each run.
  private static final int TIME_COLUMN = 0;
  private static final int EARLIEST = 1;
  private static final int LATEST = 2;
  private static final int ROW_COUNT = 3;
  private static final int LENGTH = 4;
  private static final int WEIGHT = 5;
  private static final int NUMBERS = 6;

  final long rowCount;
  final long length;

  private final Run[] runs;
  private final long[] numbers;

  /** The last answer of {@link #unexpired}, and its cutoff. */
  private @Nullable SavedRuns unexpired;

  private Cutoff unexpiredBy = Cutoff.NONE;

  private SavedRuns(Run[] runs, long[] numbers) {
    this.runs = runs;
    this.numbers = numbers;
    rowCount = sum(ROW_COUNT);
    length = sum(LENGTH);
  }

  static SavedRuns of(List<Run> runs) {
    long[] numbers = new long[NUMBERS * runs.size()];
    for (int place = 0; place < runs.size(); place++) {
      RunInfo info = runs.get(place).info;
      int at = NUMBERS * place;
      numbers[at + TIME_COLUMN] = info.layout().timeColumn();
      numbers[at + EARLIEST] = info.times().earliest();
      numbers[at + LATEST] = info.times().latest();
      numbers[at + ROW_COUNT] = info.rowCount();
      numbers[at + LENGTH] = info.length();
      numbers[at + WEIGHT] = info.weight();
    }
    return new SavedRuns(runs.toArray(Run[]::new), numbers);
  }

  int size() {
    return runs.length;
  }

  Run get(int place) {
    return runs[place];
  }

  /** Without the runs that have expired whole. */
  SavedRuns unexpired(Cutoff cutoff) {
    if (cutoff.isNone() || runs.length == 0) {
      return this;
    }
    if (unexpired == null || !cutoff.equals(unexpiredBy)) {
      unexpiredBy = cutoff;
      unexpired = only(place -> !cutoff.takesAllOf(timesIn(place, cutoff.column())));
    }
    return unexpired;
  }

  /** Those that may have rows of some times. */
  SavedRuns overlapping(int column, TimeRange times) {
    return only(place -> timesIn(place, column).overlaps(times));
  }

  /** Bounds of all their rows. */
  TimeRange times(int column) {
    TimeRange all = TimeRange.NONE;
    for (int place = 0; place < runs.length; place++) {
      all = all.union(timesIn(place, column));
    }
    return all;
  }

  long estimatedWeight(Cutoff cutoff) {
    long weight = 0;
    for (int place = 0; place < runs.length; place++) {
      weight +=
          cutoff.estimateLeft(numbers[NUMBERS * place + WEIGHT], timesIn(place, cutoff.column()));
    }
    return weight;
  }

  private TimeRange timesIn(int place, int column) {
    int at = NUMBERS * place;
    boolean isKnown = numbers[at + TIME_COLUMN] == column;
    return new TimeRange(
        isKnown ? numbers[at + EARLIEST] : Long.MIN_VALUE,
        isKnown ? numbers[at + LATEST] : Long.MAX_VALUE);
  }

  private SavedRuns only(IntPredicate test) {
    int[] places = new int[runs.length];
    int count = 0;
    for (int place = 0; place < runs.length; place++) {
      places[count] = place;
      count += test.test(place) ? 1 : 0;
    }
    if (count == runs.length) {
      return this;
    }
    Run[] kept = new Run[count];
    long[] keptNumbers = new long[NUMBERS * count];
    for (int i = 0; i < count; i++) {
      kept[i] = runs[places[i]];
      System.arraycopy(numbers, NUMBERS * places[i], keptNumbers, NUMBERS * i, NUMBERS);
    }
    return new SavedRuns(kept, keptNumbers);
  }

  private long sum(int field) {
    long sum = 0;
    for (int at = field; at < numbers.length; at += NUMBERS) {
      sum += numbers[at];
    }
    return sum;
  }
}
