package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.operators.Rows.Failed;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** An irregular stream of inserts, deletes and replaces, and the rows that it adds up to. */
final class Revisions {
  private static final List<Double> FLOATS =
      List.of(0.0, -0.0, 0.1, 1.0, 1e30, -1e30, 1e308, Double.NaN, 1 / 0.0, -1 / 0.0);
  private static final List<String> DECIMALS =
      List.of("0", "0.000", "1.0", "1.00", "-1.5", "7", "99999999999999999999999999.999");
  private static final List<Long> LONGS =
      List.of(0L, 1L, -1L, 300L, 1L << 40, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE - 1);

  final Rows present = new Rows();

  /** New rows have this many times their usual weight. */
  long weightFactor = 1;

  private final Random random;
  private final List<Type> types;
  private final int errorPercent;

  Revisions(Random random, List<Type> types, int errorPercent) {
    this.random = random;
    this.types = types;
    this.errorPercent = errorPercent;
  }

  static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** One epoch's changes: unconsolidated, shuffled, and in any number of batches. */
  List<Batch> next() {
    List<Map.Entry<List<Object>, Long>> changes = new ArrayList<>();
    boolean clears = random.nextInt(12) == 0;
    int count = pick(random, List.of(0, 1, 1, 3, 8, 25));
    for (int i = 0; clears ? !present.weights.isEmpty() : i < count; i++) {
      int step = clears ? 0 : random.nextInt(5);
      List<Object> row = new ArrayList<>(types.stream().map(this::cell).toList());
      if (step < 2 && !present.weights.isEmpty()) {
        List<Object> old = pick(random, new ArrayList<>(present.weights.keySet()));
        change(changes, old, -random.nextLong(present.weights.get(old)) - 1);
        for (int c = 0; c < row.size(); c++) {
          row.set(c, random.nextInt(3) == 0 ? row.get(c) : old.get(c));
        }
      }
      if (step > 0) {
        change(changes, row, weightFactor * pick(random, List.of(1L, 1L, 1L, 2L, 3L)));
      }
    }
    Collections.shuffle(changes, random);
    List<Batch> batches = new ArrayList<>();
    while (!changes.isEmpty()) {
      List<Map.Entry<List<Object>, Long>> some =
          changes.subList(0, random.nextInt(changes.size() + 1));
      BatchBuilder builder = new BatchBuilder(types, some.size());
      some.forEach(change -> Rows.append(builder, change.getKey(), change.getValue()));
      batches.add(builder.build());
      some.clear();
    }
    return batches;
  }

  private void change(List<Map.Entry<List<Object>, Long>> changes, List<Object> row, long weight) {
    present.add(row, weight);
    changes.add(Map.entry(row, weight));
  }

  private Object cell(Type type) {
    if (random.nextInt(100) < errorPercent) {
      return Failed.of(pick(random, List.of(SqlState.DIVISION_BY_ZERO, SqlState.INVALID_TEXT)));
    }
    if (random.nextInt(10) == 0) {
      return null;
    }
    return switch (type.kind()) {
      case BOOLEAN -> random.nextLong(2);
      case BIGINT -> pick(random, LONGS);
      case DOUBLE -> Double.doubleToLongBits(pick(random, FLOATS));
      // "Aa" and "BB" have the same hash.
      case TEXT -> pick(random, List.of("", "Aa", "BB", "é"));
      case NUMERIC ->
          type.heldAsLong()
              ? (Object) random.nextLong(-999, 1000)
              : new BigDecimal(pick(random, DECIMALS));
      case INTERVAL -> new Interval(random.nextInt(2), 30 * random.nextInt(2), random.nextLong(3));
      default -> random.nextLong(4);
    };
  }
}
