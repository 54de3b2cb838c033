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
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures what the shared plan alone costs for each payment, in one thread. Its arguments are a
 * file of views, how many of them to take, the shards, each shard's rows in an epoch, and the
 * payments. The first half of those only warms it up.
 */
final class FlowBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final int CARDS = 2_000_000;
  private static final int LOAD_ROWS = 100_000;

  /** The payments of a second, which with the rows of an epoch gives the epoch's length. */
  private static final int SHARD_RATE = 12_500;

  /** One payment in this many is deleted, as many epochs later. */
  private static final int DELETED_ONE_IN = 50;

  /** For each payment. */
  record Cost(
      double micros, double rowsSent, double garbageBytes, double savedBytes, double cacheBytes) {
    @Override
    public String toString() {
      return "for each payment: %.1f us, %.1f rows sent, and bytes: %.0f of garbage, %.0f of checkpoints, %.0f of caches"
          .formatted(micros, rowsSent, garbageBytes, savedBytes, cacheBytes);
    }
  }

  private FlowBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    QuerySet queries = QuerySet.read(Path.of(arguments[0])).first(Integer.parseInt(arguments[1]));
    int payments = Integer.parseInt(arguments[4]);
    System.out.println(
        measure(
            queries,
            CARDS,
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]),
            payments / 2,
            payments / 2));
  }

  static Cost measure(
      QuerySet queries, int cards, int shards, int shardRows, int warmUpPayments, int payments) {
    int epochRows = shards * shardRows;
    int warmUpEpochs = warmUpPayments / epochRows;
    int epochs = warmUpEpochs + payments / epochRows;
    Scale scale = new Scale(cards, 0);
    Generator generator =
        new Generator(new Workload(queries, Scenario.STEADY, scale, 1), START_MICROS);
    LoopedShards cluster = new LoopedShards(queries, shards, SHARD_RATE / shardRows);
    for (Table table : Table.values()) {
      long rows = scale.initialRows(table);
      for (long from = 0; from < rows; from += LOAD_ROWS) {
        cluster.run(table, generator.initial(table, from, Math.min(rows, from + LOAD_ROWS)));
      }
    }
    Stretch stretch = new Stretch(0, (long) SHARD_RATE * shards, START_MICROS, null);
    Deque<Batch> deletes = new ArrayDeque<>();
    Reading start = null;
    for (int epoch = 0; epoch < epochs; epoch++) {
      if (epoch == warmUpEpochs) {
        start = Reading.of(cluster);
      }
      long slot = (long) epoch * epochRows;
      Batch rows = newPayments(generator.inputs(stretch, slot, slot + epochRows).getFirst());
      deletes.addLast(rows.slice(0, rows.size() / DELETED_ONE_IN).negate());
      cluster.run(
          Table.PAYMENTS,
          deletes.size() > DELETED_ONE_IN
              ? Batch.concat(List.of(rows, deletes.removeFirst()))
              : rows);
    }
    return Reading.of(cluster)
        .since(requireNonNull(start), (double) (epochs - warmUpEpochs) * epochRows);
  }

  private static Batch newPayments(Inputs inputs) {
    int[] rows =
        IntStream.range(0, inputs.rows().size())
            .filter(row -> !inputs.revisions().get(row))
            .toArray();
    return inputs.rows().gather(rows, 0, rows.length);
  }

  private record Reading(long nanos, long garbage, long sent, long saved, long state) {
    static Reading of(LoopedShards cluster) {
      return new Reading(
          THREADS.getCurrentThreadCpuTime(),
          THREADS.getCurrentThreadAllocatedBytes(),
          cluster.sentRows(),
          cluster.savedBytes(),
          cluster.stateBytes());
    }

    Cost since(Reading start, double events) {
      return new Cost(
          (nanos - start.nanos) / events / 1000,
          (sent - start.sent) / events,
          (garbage - start.garbage) / events,
          (saved - start.saved) / events,
          (state - start.state) / events);
    }
  }
}
