package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.operators.CachedPartitions;
import dev.dunlin.segment.RowCursor;
import dev.dunlin.segment.SampleBySize;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.TimeRange;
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

  /** The same for the keys that are picked by their size. */
  private static final int PICKS_PER_PASS = 32;

  /** Only some of the picks may be read, so they are taken in jumps of this prime. */
  private static final int PICK_JUMP = 977;

  /** A key that shows less than this part of what it stores adds next to nothing. */
  private static final int SHOWN_PART_MIN = 16;

  /** A sample is read in one turn. */
  private static final long COST_ROWS_MAX = 32_768;

  /** This part of the bound is left for the estimate's error. */
  private static final int ERROR_PART = 8;

  /** A sample reads a block of every run, so none is taken for a guess under this part. */
  private static final int GUESS_PART = 2;

  /** Also stands for the rows of a sample that had none, as those of a rule often do. */
  private static final long ROW_BYTES_MIN = 64;

  private static final long WIDE_ROW_BYTES = 32 << 10;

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
    Map<Integer, List<Sample>> byStage = new TreeMap<>();
    operators.expiring.forEachGroupOfReaders(
        epoch.watchers,
        operators.plan(),
        (lifetime, members) -> {
          long from = lifetime.floor(before);
          long to = lifetime.floor(horizons);
          for (Running operator : from < to ? members : List.<Running>of()) {
            if (epoch.watchers.watches(operator.number) && canSample(operator)) {
              byStage
                  .computeIfAbsent(operator.node.operator().stage(), _ -> new ArrayList<>())
                  .add(
                      new Sample(
                          operator,
                          epoch.watchers.of(operator.number),
                          lifetime.column(),
                          from,
                          to));
            }
          }
        });
    byStage.forEach((stage, samples) -> {
      if (samples.stream().mapToDouble(each -> each.guessBytes(finished)).sum()
          > (double) bytesMax / GUESS_PART) {
        List<Load> loads = new ArrayList<>();
        samples.forEach(
            each -> loads.add(new Load(each.operator.number, each.estimate(finished, bytesMax))));
        haltLargest(loads, bytesMax - bytesMax / ERROR_PART, epoch, stage);
      }
    });
  }

  private boolean canSample(Running operator) {
    return operator.operatorInstance instanceof StatefulInstance
        && !(operator.readsWholePartitions && operator.operatorInstance instanceof RepeatInstance)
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
    private final Running operator;
    private final StatefulInstance holder;
    private final List<ViewPlan> views;
    private final int column;
    private final long from;
    private final long to;
    private long rowCount;
    private long rowBytes;
    private long leavingCount;
    private long shownBytes;
    private long widestRowBytes;

    Sample(Running operator, List<ViewPlan> views, int column, long from, long to) {
      this.operator = operator;
      holder = (StatefulInstance) operator.operatorInstance;
      this.views = views;
      this.column = column;
      this.from = from;
      this.to = to;
    }

    /**
     * Reads nothing, and errs on the high side: as if all rows of the runs that reach into those
     * times left, and were as wide as those of the last sample.
     */
    double guessBytes(long version) {
      List<Snapshot> parts = partsAt(version);
      long rows = parts.getFirst().scanCostRows();
      return rows > 0 && operator.sampledRowBytes == 0
          ? Double.POSITIVE_INFINITY
          : Math.max(
              (double) rows * (double) operator.sampledRowBytes * views.size(),
              (double) parts.stream().mapToLong(Snapshot::runBytes).sum() / GUESS_PART);
    }

    long estimate(long version, long bytesMax) {
      try {
        if (operator.readsWholePartitions) {
          long bytes = bySize(version, partsAt(version).getFirst(), bytesMax);
          noteRowBytes();
          return bytes;
        }
        long ofArc = byArc(version, bytesMax);
        boolean hasMetWideRows = widestRowBytes > WIDE_ROW_BYTES;
        long ofWideRows =
            partsAt(version).stream()
                .mapToLong(part -> bySize(version, part, bytesMax))
                .max()
                .orElse(0);
        return hasMetWideRows ? Math.max(ofArc, ofWideRows) : ofArc + ofWideRows;
      } catch (RuntimeException _) {
        // The operator's own pass reads those rows too, and knows whom to blame.
        return 0;
      }
    }

    private List<Snapshot> partsAt(long version) {
      return holder.partsWithin(version, column, new TimeRange(from, to - 1));
    }

    private long byArc(long version, long bytesMax) {
      // A wide row costs as much as many narrow ones, so the first arcs may have none.
      long arcPerRow = Math.ceilDiv(Arc.TURN, 1 + holder.scanCostRows(holder.storesAt(version)));
      long read = 0;
      do {
        long next = Math.min(Arc.TURN, Math.max(FIRST_SAMPLES * arcPerRow, 2 * read));
        holder.read(holder.storesAt(version), new Arc(read, next), this::add);
        read = next;
      } while (read < Arc.TURN && read / arcPerRow < COST_ROWS_MAX && !isEnough(read, bytesMax));
      noteRowBytes();
      return (long) ((double) shownBytes * Arc.TURN / read);
    }

    private void noteRowBytes() {
      operator.sampledRowBytes =
          Math.max(
              ROW_BYTES_MIN,
              Math.max(rowBytes / Math.max(1, rowCount), shownBytes / Math.max(1, leavingCount)));
    }

    /**
     * An arc would miss a few large partitions, or a few wide rows. So this picks keys by their
     * size, and finds how much they show for each byte that they store.
     */
    private long bySize(long version, Snapshot part, long bytesMax) {
      SampleBySize sample =
          part.sampleBySize(bytesMax / PICKS_PER_PASS, !operator.readsWholePartitions);
      List<Arc> keys = sample.keys();
      long budgetBytes = SampleBySize.bytesOf(COST_ROWS_MAX, 0);
      double shownParts = 0;
      int count = 0;
      for (; count < keys.size() && (count < FIRST_SAMPLES || budgetBytes > 0); count++) {
        long shownBefore = shownBytes;
        long storedBytes = addKey(version, part, keys.get(count * PICK_JUMP % keys.size()));
        shownParts +=
            storedBytes == 0 ? 0 : (double) (shownBytes - shownBefore) / (double) storedBytes;
        budgetBytes -= storedBytes;
      }
      return (long) (shownParts / Math.max(1, count) * keys.size() * (double) sample.bytesEach());
    }

    /**
     * Returns the size of the stored rows behind what it added. Of a partition it takes the first.
     */
    private long addKey(long version, Snapshot part, Arc key) {
      long shownBefore = shownBytes;
      if (!operator.readsWholePartitions) {
        holder.read(holder.storesAt(version), key, this::add);
      }
      long enoughBytes = SHOWN_PART_MIN * (shownBytes - shownBefore);
      long[] storedBytes = {0};
      RowCursor stored = part.cursor(key);
      for (boolean more = true; more && storedBytes[0] <= enoughBytes; ) {
        more =
            stored.advance(rows -> {
              storedBytes[0] += SampleBySize.bytesOf(rows.size(), RowBytes.of(rows));
              if (operator.readsWholePartitions) {
                ((CachedPartitions) holder.state).resultsOf(rows, this::add);
              }
            });
      }
      return storedBytes[0];
    }

    private boolean isEnough(long read, long bytesMax) {
      return rowCount >= FIRST_SAMPLES
          && (double) read / Arc.TURN * bytesMax
              >= (double) SAMPLES_PER_PASS * Math.max(rowBytes, shownBytes) / rowCount;
    }

    private void add(Batch rows) {
      rowCount += rows.size();
      rowBytes += HeldRows.bytesOf(rows);
      widestRowBytes = Math.max(widestRowBytes, RowBytes.widest(rows));
      LongColumn times = (LongColumn) rows.column(column);
      Batch leaving =
          rows.where(row ->
              times.mark(row) == Marks.VALUE
                  && from <= times.values()[row]
                  && times.values()[row] < to);
      leavingCount += leaving.size();
      if (!leaving.isEmpty()) {
        views.forEach(view -> view.derive(leaving, shown -> shownBytes += HeldRows.bytesOf(shown)));
      }
    }
  }
}
