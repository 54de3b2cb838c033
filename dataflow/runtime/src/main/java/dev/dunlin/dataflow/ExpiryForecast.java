package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.meter.MeterHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Halts a subscribed view before an epoch in which more of its rows expire than a pass may hold.
 *
 * <p>Those rows come from the view's own operator, with no input. By the time that one shard met
 * the bound, others would have dropped theirs, and subscribers would have to start over. An order
 * from the tables' stage reaches every shard first. So all keep the rows of the version before,
 * from which subscribers get their difference after the rebuild. No answer rests on the estimate.
 */
final class ExpiryForecast {
  /** Rows that fill a pass have about so many samples. */
  private static final int SAMPLES_PER_PASS = 256;

  private static final int FIRST_SAMPLES = 8;

  /** A sample is read in one turn. */
  private static final long COST_ROWS_MAX = 32_768;

  /** This part of the bound is left for the estimate's error. */
  private static final int ERROR_PART = 8;

  private record Load(int operator, long bytes) {}

  private final ShardOperators operators;
  private final ShardFlow.Shard shard;
  private Map<RelationId, TableHorizon> horizons = Map.of();

  ExpiryForecast(ShardOperators operators, ShardFlow.Shard shard) {
    this.operators = operators;
    this.shard = shard;
  }

  /** To be called as the tables' stage begins an epoch. It samples a version that has finished. */
  void review(Epoch epoch, long finished) {
    Map<RelationId, TableHorizon> before = horizons;
    horizons = epoch.horizons;
    if (horizons.equals(before)) {
      return;
    }

    long bytesMax = MeterHost.current().passBytesMax(shard.recentBytesMax());
    Map<Integer, List<Load>> byStage = new TreeMap<>();
    operators.expiring.forEachGroup((lifetime, members) -> {
      List<Running> watched =
          members.stream()
              .filter(each -> epoch.watchers.watches(each.number) && canSample(each))
              .toList();
      if (watched.isEmpty()) {
        return;
      }
      long from = lifetime.floor(before);
      long to = lifetime.floor(horizons);
      if (from < to) {
        for (Running operator : watched) {
          Sample sample =
              new Sample(epoch.watchers.of(operator.number), lifetime.column(), from, to);
          long bytes =
              sample.estimate((StatefulInstance) operator.operatorInstance, finished, bytesMax);
          byStage
              .computeIfAbsent(operator.node.operator().stage(), _ -> new ArrayList<>())
              .add(new Load(operator.number, bytes));
        }
      }
    });
    byStage.forEach(
        (stage, loads) -> haltLargest(loads, bytesMax - bytesMax / ERROR_PART, epoch, stage));
  }

  private boolean canSample(Running operator) {
    return operator.operatorInstance instanceof StatefulInstance
        && !operator.readsWholePartitions
        && !operators.halts.has(operator.number);
  }

  private static void haltLargest(List<Load> loads, long bytesMax, Epoch epoch, int stage) {
    loads.sort(Comparator.comparingLong(Load::bytes).thenComparingInt(Load::operator));
    long bytes = 0;
    for (Load load : loads) {
      bytes += load.bytes();
      if (bytes > bytesMax) {
        epoch.outbox(stage).add(Halts.order(load.operator(), Overrun.Kind.FLOOD));
      }
    }
  }

  /**
   * Weighs what some views show of an operator's rows with a time from one floor up to the next.
   */
  private static final class Sample {
    private final List<ViewPlan> views;
    private final int column;
    private final long from;
    private final long to;
    private long rowCount;
    private long rowBytes;
    private long shownBytes;

    Sample(List<ViewPlan> views, int column, long from, long to) {
      this.views = views;
      this.column = column;
      this.from = from;
      this.to = to;
    }

    long estimate(StatefulInstance holder, long version, long bytesMax) {
      try {
        // A wide row costs as much as many narrow ones, so the first arcs may have none.
        long arcPerRow = Math.ceilDiv(Arc.TURN, 1 + holder.scanCostRows(holder.storesAt(version)));
        long read = 0;
        do {
          long next = Math.min(Arc.TURN, Math.max(FIRST_SAMPLES * arcPerRow, 2 * read));
          holder.read(holder.storesAt(version), new Arc(read, next), this::add);
          read = next;
        } while (read < Arc.TURN && read / arcPerRow < COST_ROWS_MAX && !isEnough(read, bytesMax));
        return (long) ((double) shownBytes * Arc.TURN / read);
      } catch (RuntimeException _) {
        // The operator's own pass reads those rows too, and knows whom to blame.
        return 0;
      }
    }

    private boolean isEnough(long read, long bytesMax) {
      return rowCount >= FIRST_SAMPLES
          && (double) read / Arc.TURN * bytesMax
              >= (double) SAMPLES_PER_PASS * Math.max(rowBytes, shownBytes) / rowCount;
    }

    private void add(Batch rows) {
      rowCount += rows.size();
      rowBytes += HeldRows.bytesOf(rows);
      LongColumn times = (LongColumn) rows.column(column);
      Batch leaving =
          rows.where(row ->
              times.mark(row) == Marks.VALUE
                  && from <= times.values()[row]
                  && times.values()[row] < to);
      if (!leaving.isEmpty()) {
        views.forEach(view -> view.derive(leaving, shown -> shownBytes += HeldRows.bytesOf(shown)));
      }
    }
  }
}
