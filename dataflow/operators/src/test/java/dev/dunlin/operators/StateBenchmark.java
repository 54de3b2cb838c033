package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.AggregateCall.Kind;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.store.KeyedRows;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Measures rows a second of one thread's CPU time, and bytes a row, for each kind of state. Its
 * arguments are the number of rows, the rows in a batch, and what to measure. Making the input is
 * not timed.
 */
final class StateBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Type AMOUNT = Type.numeric(12, 2);
  private static final long START_MICROS = 1_799_000_000_000_000L;
  private static final String[] WORDS =
      IntStream.range(0, 30).mapToObj(i -> "word" + i).toArray(String[]::new);

  private final int rowCount;
  private final int batchRows;
  private long outputRows;

  private StateBenchmark(int rowCount, int batchRows) {
    this.rowCount = rowCount;
    this.batchRows = batchRows;
  }

  public static void main(String[] arguments) {
    StateBenchmark benchmark =
        new StateBenchmark(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    switch (arguments[2]) {
      case "table" -> benchmark.table();
      case "join" -> benchmark.join();
      case "small-groups" -> benchmark.aggregates(benchmark.rowCount);
      case "large-groups" -> benchmark.aggregates(1000);
      case "rank" -> benchmark.rank();
      default -> throw new IllegalArgumentException("nothing to measure is called " + arguments[2]);
    }
  }

  private void aggregates(int groupCount) {
    Expr amount = new Expr.Input(2, AMOUNT);
    AggregateCall sum = Plans.aggregate(Kind.SUM, amount, Type.numeric(Type.ANY, 2));
    aggregate("count, sum", groupCount, List.of(Plans.countRows(), sum));
    aggregate("max", groupCount, List.of(Plans.aggregate(Kind.MAX, amount, AMOUNT)));
    AggregateCall distinct = new AggregateCall(Kind.COUNT, amount, true, Ops.TRUE, Type.BIGINT);
    aggregate("count distinct", groupCount, List.of(distinct));
  }

  private void table() {
    List<Type> types =
        new ArrayList<>(List.of(Type.BIGINT, Type.INTEGER, Type.BIGINT, Type.BIGINT, AMOUNT));
    types.addAll(Collections.nCopies(5, Type.TEXT));
    types.add(Type.TIMESTAMP);
    KeyedRows table = new KeyedRows(types, List.of(0));
    for (int pass : List.of(0, 1)) {
      measure(
          pass == 0 ? "table, insert" : "table, replace",
          table::bytes,
          from ->
              batch(
                  random(from, 0, Long.MAX_VALUE),
                  random(from, 1, 60_000),
                  random(from, 2, rowCount),
                  random(from, 3, rowCount),
                  random(from, 4 + pass, 5_000_000),
                  words(from, 6),
                  words(from, 7),
                  words(from, 8),
                  words(from, 9),
                  words(from, 10),
                  longs(from, row -> START_MICROS + row)),
          rows -> count(table.apply(rows)));
    }
  }

  private void join() {
    List<Type> payments = List.of(Type.BIGINT, Type.BIGINT, AMOUNT);
    List<Type> cards = List.of(Type.BIGINT, Type.TEXT);
    JoinState join =
        new JoinState(
            payments, cards, Rel.JoinKind.INNER, List.of(0), List.of(0), List.of(false), Ops.TRUE);
    measure(
        "join, load cards",
        join::bytes,
        from -> batch(longs(from, row -> row), words(from, 1)),
        rows -> epoch(join, List.of(), List.of(rows)));
    long cardBytes = join.bytes();
    measure(
        "join, add payments",
        () -> join.bytes() - cardBytes,
        from ->
            batch(
                random(from, 0, rowCount),
                random(from, 1, Long.MAX_VALUE),
                random(from, 2, 5_000_000)),
        rows -> epoch(join, List.of(rows), List.of()));
  }

  private void epoch(JoinState join, List<Batch> left, List<Batch> right) {
    join.begin(left, right);
    for (boolean more = true; more; ) {
      more = join.advance(this::count);
    }
  }

  private void aggregate(String name, int groupCount, List<AggregateCall> calls) {
    Aggregation aggregation =
        new Aggregation(List.of(Type.BIGINT, Type.TIMESTAMP, AMOUNT), 2, calls);
    AggregateState state = aggregation.newState(false);
    measure(
        name + ", " + groupCount + " keys",
        state::bytes,
        from ->
            batch(
                random(from, 0, groupCount),
                longs(from, _ -> START_MICROS),
                random(from, 1, 5_000_000)),
        rows -> {
          aggregation.partials(rows).forEach(part -> state.add(part.number(), part.rows()));
          state.flush(this::count);
        });
  }

  /** Each row replaces one of 60,000. */
  private void rank() {
    SortKey order = new SortKey(new Expr.Input(1, Type.BIGINT), true, false);
    RankState state =
        new RankState(
            List.of(Type.BIGINT, Type.BIGINT),
            Rel.RankKind.ROW_NUMBER,
            List.of(),
            List.of(order),
            10);
    int size = 60_000 / batchRows * batchRows;
    IntFunction<Batch> rows =
        from -> batch(longs(from, row -> row % size), random(from, 0, 5_000_000));
    measure(
        "top 10 of 60,000, replace",
        state::bytes,
        from ->
            from < size
                ? rows.apply(from)
                : Batch.concat(List.of(rows.apply(from - size).negate(), rows.apply(from))),
        changes -> {
          state.add(changes);
          state.flush(this::count);
        });
  }

  private void measure(
      String name, LongSupplier bytes, IntFunction<Batch> input, Consumer<Batch> step) {
    outputRows = 0;
    long[] nanos = new long[rowCount / batchRows];
    for (int i = 0; i < nanos.length; i++) {
      Batch rows = input.apply(i * batchRows);
      long start = THREADS.getCurrentThreadCpuTime();
      step.accept(rows);
      nanos[i] = THREADS.getCurrentThreadCpuTime() - start;
    }
    System.out.printf(
        Locale.ROOT,
        "%-32s %6.2f M rows/s %6.1f bytes/row  slowest batch %5.1f ms  %d rows out%n",
        name,
        1e3 * rowCount / Arrays.stream(nanos).sum(),
        (double) bytes.getAsLong() / rowCount,
        Arrays.stream(nanos).max().orElseThrow() / 1e6,
        outputRows);
  }

  private void count(Batch rows) {
    outputRows += rows.size();
  }

  private Batch batch(Column... columns) {
    return Batch.inserts(List.of(columns), batchRows);
  }

  private LongColumn longs(int from, IntToLongFunction value) {
    return new LongColumn(IntStream.range(from, from + batchRows).mapToLong(value).toArray());
  }

  private LongColumn random(int from, int stream, long bound) {
    return longs(from, row -> Math.floorMod(Hashing.combine((long) stream << 40, row), bound));
  }

  private Column words(int from, int stream) {
    long[] picks = random(from, stream, WORDS.length).values();
    return new ObjectColumn(
        Arrays.stream(picks).mapToObj(pick -> WORDS[(int) pick]).toArray(), null);
  }
}
