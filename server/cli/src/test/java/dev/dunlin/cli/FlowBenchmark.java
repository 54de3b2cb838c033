package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import dev.dunlin.bench.tollgate.Generator;
import dev.dunlin.bench.tollgate.Inputs;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.Stretch;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.dataflow.RowCensus;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures what the shared plan alone costs for each payment, in one thread. Its arguments are a
 * file of views, how many of them to take, the shards, and the payments. The first third of those
 * only warms it up. Each shard has about the load of one on a busy cluster: as many cards, as many
 * rows in an epoch, and as many revisions of a history that its caches have never held.
 */
final class FlowBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final int LOAD_ROWS = 100_000;
  private static final long SHARD_CARDS = Long.getLong("cards", 500_000);
  private static final long SHARD_HISTORY = Long.getLong("history", 100_000);

  /** Fewer rows in an epoch show its fixed costs. */
  private static final int SHARD_ROWS = Integer.getInteger("rows", 1_250);

  private static final int EPOCHS_PER_SECOND = Integer.getInteger("epochs", 10);

  /**
   * For so many new payments, one of a few seconds ago gets another amount, and so does an old one.
   */
  private static final int REVISED_ONE_IN = 100;

  private static final int REVISED_AFTER_EPOCHS = 5 * EPOCHS_PER_SECOND;
  private static final int AMOUNT = 4;

  /** For each payment. */
  record Cost(
      double micros,
      double rowsSent,
      double garbageBytes,
      double savedBytes,
      double cacheBytes,
      String census) {
    @Override
    public String toString() {
      return "%s%nfor each payment: %.1f us, %.1f rows sent, and bytes: %.0f of garbage, %.0f of checkpoints, %.0f of caches"
          .formatted(census, micros, rowsSent, garbageBytes, savedBytes, cacheBytes);
    }
  }

  private FlowBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    QuerySet queries = QuerySet.read(Path.of(arguments[0])).first(Integer.parseInt(arguments[1]));
    int shards = Integer.parseInt(arguments[2]);
    int epochs = Integer.parseInt(arguments[3]) / (shards * SHARD_ROWS);
    Scale scale = new Scale(shards * SHARD_CARDS, shards * SHARD_HISTORY);
    System.out.println(measure(queries, scale, shards, epochs / 3, epochs - epochs / 3));
  }

  static Cost measure(QuerySet queries, Scale scale, int shards, int warmUpEpochs, int epochs) {
    int epochRows = shards * SHARD_ROWS;
    Generator generator =
        new Generator(new Workload(queries, Scenario.STEADY, scale, 1), START_MICROS);
    LoopedShards cluster = new LoopedShards(queries, shards, EPOCHS_PER_SECOND);
    for (Table table : Table.values()) {
      long rows = scale.initialRows(table);
      int step = table == Table.PAYMENTS ? 2 * epochRows : LOAD_ROWS;
      for (long from = 0; from < rows; from += step) {
        cluster.run(table, generator.initial(table, from, Math.min(rows, from + step)));
      }
    }
    cluster.subscribe();
    long history = scale.initialRows(Table.PAYMENTS);
    Stretch stretch =
        new Stretch(history, (long) EPOCHS_PER_SECOND * epochRows, START_MICROS, null);
    int revisedRows = epochRows / REVISED_ONE_IN;
    long oldStep = history / (warmUpEpochs + epochs);
    Deque<Batch> toRevise = new ArrayDeque<>();
    Reading start = null;
    RowCensus census = new RowCensus();
    for (int epoch = 0; epoch < warmUpEpochs + epochs; epoch++) {
      if (epoch == warmUpEpochs) {
        System.out.println("warmed up");
        start = Reading.of(cluster);
        census = cluster.startCensus();
      }
      long slot = history + (long) epoch * epochRows;
      Batch rows = newPayments(generator.inputs(stretch, slot, slot + epochRows).getFirst());
      List<Batch> changes = new ArrayList<>(List.of(rows));
      toRevise.addLast(rows.slice(0, revisedRows));
      if (toRevise.size() > REVISED_AFTER_EPOCHS) {
        changes.add(revisions(toRevise.removeFirst()));
      }
      long old = epoch * oldStep;
      changes.add(
          revisions(generator.initial(Table.PAYMENTS, old, old + Math.min(oldStep, revisedRows))));
      cluster.run(Table.PAYMENTS, Batch.concat(changes));
    }
    return Reading.of(cluster).since(requireNonNull(start), census, (double) epochs * epochRows);
  }

  private static Batch revisions(Batch payments) {
    List<Column> columns = new ArrayList<>(payments.columns());
    long[] amounts = ((LongColumn) payments.column(AMOUNT)).values();
    columns.set(
        AMOUNT, new LongColumn(Arrays.stream(amounts).map(amount -> amount / 2 + 1).toArray()));
    return Batch.concat(List.of(payments.negate(), payments.withColumns(columns)));
  }

  private static Batch newPayments(Inputs inputs) {
    int[] rows =
        IntStream.range(0, inputs.rows().size())
            .filter(row -> !inputs.revisions().get(row))
            .toArray();
    return inputs.rows().gather(rows, 0, rows.length);
  }

  private record Reading(long nanos, long garbage, long state) {
    static Reading of(LoopedShards cluster) {
      return new Reading(
          THREADS.getCurrentThreadCpuTime(),
          THREADS.getCurrentThreadAllocatedBytes(),
          cluster.stateBytes());
    }

    Cost since(Reading start, RowCensus census, double events) {
      return new Cost(
          (nanos - start.nanos) / events / 1000,
          census.sent().rows() / events,
          (garbage - start.garbage) / events,
          census.stored().size() / events,
          (state - start.state) / events,
          census.lines(events));
    }
  }
}
