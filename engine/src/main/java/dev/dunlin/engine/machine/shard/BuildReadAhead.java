package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RowBytes;
import dev.dunlin.dataflow.Scan;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.operators.rewrite.Renumbering;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.Cutoff;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that a table's builds will take next, in the background, so that a step's epoch
 * only applies them. A <em>slice</em> has the wanted rows of one arc at one version. With the
 * table's changes since, it adds up to that arc at any later one.
 *
 * <p>It is only a cache. What a step covers is in its logged order, and the step reads whatever is
 * missing here by itself. So replicas reach the same state however far each has read ahead.
 */
final class BuildReadAhead {
  /**
   * A slice takes about so many steps of a scan, or a tenth of a second. Each reads an index page
   * and a block of every run again.
   */
  private static final int SLICE_STEPS = 1_024;

  /** A slice has about this part of the memory, at most. */
  private static final int SLICE_PART = 16;

  private static final double GROWTH_MAX = 8;

  /** A feed that wants no more than this part of its scan's rows is better off in another. */
  private static final int CHEAP_PART = 32;

  /** The lead is rounded to so many bits, so that the trees fold the shards' reports to a few. */
  private static final int LEAD_BITS = 4;

  /** Changes of the table, with their keys' hashes. They are numbered as they come. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the array.
  private record Change(long number, long epoch, Batch rows, long[] hashes, long bytes) {}

  private static final class Slice {
    final Arc arc;
    final ScanDemand demand;

    /** Those of the demand, the key and the event time, in order. */
    final List<Integer> columns;

    /** It has all changes before the one with this number, and none of a later epoch than this. */
    final long firstChange;

    final long version;
    @Nullable List<Batch> rows;
    long bytes;

    /** The epoch whose step has passed it, or has made it useless. */
    long passedIn = Long.MAX_VALUE;

    Slice(Arc arc, ScanDemand demand, List<Integer> columns, long firstChange, long version) {
      this.arc = arc;
      this.demand = demand;
      this.columns = columns;
      this.firstChange = firstChange;
      this.version = version;
    }
  }

  private final Relation.Table table;
  private final TableRows stored;
  private final int stepRows;

  /** In the order of their arcs, whose ends count on as the cursor does. There may be gaps. */
  private final Deque<Slice> slices = new ArrayDeque<>();

  private final Deque<Change> changes = new ArrayDeque<>();
  private @Nullable Scan scan;
  private long lastEpoch;

  /** The time of views in the last closed epoch. */
  private long micros;

  private long changeCount;
  private long bytes;
  private long bytesMax;
  private boolean isReading;

  // Since the scan's feeds last changed.
  private double nextLength;
  private long seenPoints;
  private long seenRows;
  private long testedRows;
  private final Map<Integer, Long> matchesByFeed = new TreeMap<>();

  /** The table is in its stored form. It must lose no row but by a change or a rising horizon. */
  BuildReadAhead(Relation.Table table, TableRows stored, int stepRows) {
    this.stepRows = stepRows;
    this.table = table;
    this.stored = stored;
  }

  /**
   * Takes the table's scan in the plan of an epoch that has just closed. That epoch's own step is
   * still to be applied.
   */
  void follow(Optional<Scan> now, long epoch, long timeMicros, long finished, long roomBytes) {
    micros = timeMicros;
    lastEpoch = Math.max(lastEpoch, epoch);
    bytesMax = roomBytes;
    Scan next = now.orElse(null);
    if (next != null && (scan == null || tagOf(scan) != tagOf(next))) {
      if (scan == null || scan.operator() != next.operator()) {
        clear();
      }
      ScanDemand demand = next.ofTable().orElseThrow().demand().at(micros);
      while (!slices.isEmpty()
          && slices.getLast().arc.to() > next.cursor()
          && slices.stream()
              .anyMatch(one -> one.arc.to() > next.cursor() && !one.demand.covers(demand))) {
        bytes -= slices.removeLast().bytes;
      }
      nextLength = (double) Arc.TURN * stepRows / (double) (1 + stored.scanCostRows());
      seenPoints = 0;
      seenRows = 0;
      testedRows = 0;
      matchesByFeed.clear();
    }
    scan = next;
    for (Slice slice : slices) {
      if (next == null || slice.arc.to() <= next.cursor()) {
        slice.passedIn = Math.min(slice.passedIn, epoch);
      }
    }
    dropPassed(finished);
  }

  /** The table has changed. */
  void add(long epoch, Batch rows) {
    lastEpoch = Math.max(lastEpoch, epoch);
    if (!slices.isEmpty()) {
      long[] hashes = Hashing.hash(rows.columns(table.primaryKey()), rows.size());
      changes.add(new Change(changeCount++, epoch, rows, hashes, RowBytes.onHeap(rows)));
      bytes += changes.getLast().bytes();
      if (bytes > 2 * bytesMax) {
        clear();
      }
    }
  }

  /** Its horizon has moved in this epoch, which a slice that is pinned from now on shows. */
  void noteEpoch(long epoch) {
    lastEpoch = Math.max(lastEpoch, epoch);
  }

  /** Whether it has neither a scan nor the rows of a step that is still to come. */
  boolean isIdle() {
    return scan == null && slices.isEmpty();
  }

  void clear() {
    slices.clear();
    changes.clear();
    bytes = 0;
  }

  /** Lets go of the slices of the steps up to an epoch. */
  void dropPassed(long epoch) {
    while (!slices.isEmpty() && slices.getFirst().passedIn <= epoch) {
      bytes -= slices.removeFirst().bytes;
    }
    while (!changes.isEmpty()
        && (slices.isEmpty() || changes.getFirst().number() < slices.getFirst().firstChange)) {
      bytes -= changes.removeFirst().bytes();
    }
  }

  /** How far it has got, unless it has yet to see a row of the scan. */
  Optional<ReadAheadReport> report() {
    if (scan == null || seenPoints == 0) {
      return Optional.empty();
    }
    long readTo = scan.cursor();
    for (Slice slice : slices) {
      if (slice.rows != null && slice.arc.from() <= readTo) {
        readTo = Math.max(readTo, slice.arc.to());
      }
    }
    long lead = readTo - scan.cursor();
    long unit =
        readTo >= scan.end() ? 1 : Math.max(1, Long.highestOneBit(lead) >>> (LEAD_BITS - 1));
    return Optional.of(
        new ReadAheadReport(
            tagOf(scan),
            scan.cursor() + lead / unit * unit,
            (double) (seenRows + 1) * Arc.TURN / (double) seenPoints,
            matchesByFeed.entrySet().stream()
                .filter(feed -> (feed.getValue() + 1) * CHEAP_PART <= testedRows)
                .map(Map.Entry::getKey)
                .limit(ScanDemand.FILTERED_FEEDS_MAX)
                .toList()));
  }

  /**
   * The reading of the next slice, if one is due. It must be run, on any thread, and its result
   * then on the worker.
   */
  Optional<Supplier<Runnable>> nextJob() {
    Scan wanted = scan;
    if (wanted == null || isReading || bytes >= bytesMax) {
      return Optional.empty();
    }
    long from = Math.max(wanted.cursor(), slices.isEmpty() ? 0 : slices.getLast().arc.to());
    if (from >= wanted.end()) {
      return Optional.empty();
    }
    Arc arc =
        new Arc(from, Math.min(wanted.end(), from + (long) Math.clamp(nextLength, 1, Arc.TURN)));
    ScanDemand demand = wanted.ofTable().orElseThrow().demand().at(micros);
    BitSet kept = demand.columns().get(0, table.fields().size());
    table.primaryKey().forEach(kept::set);
    table.options().retention().ifPresent(retention -> kept.set(retention.column()));
    Slice slice = new Slice(arc, demand, kept.stream().boxed().toList(), changeCount, lastEpoch);
    PinnedTable pinned = stored.pin(Long.MAX_VALUE);
    slices.add(slice);
    isReading = true;
    // A few steps' rows are enough to tell the cheap feeds.
    Map<Integer, Expr> separable =
        testedRows < CHEAP_PART * (long) stepRows / 8
            ? wanted.ofTable().orElseThrow().separable()
            : Map.of();
    return Optional.of(() -> {
      List<Batch> rows = new ArrayList<>();
      int stepCount =
          pinned.readAndClose(
              new ScanDemand(kept, demand.fixedCondition()),
              arc,
              some -> rows.add(some.withColumns(some.columns(slice.columns))));
      Map<Integer, Long> matches = countMatches(separable, rows, slice);
      return () -> take(slice, rows, stepCount, matches, tagOf(wanted));
    });
  }

  /**
   * Gives rows that add up to at least the wanted ones of an arc, at a version.
   *
   * @param cutoff that of the version
   * @param unread is given the parts of the arc that it lacks
   */
  void scan(
      long version,
      Cutoff cutoff,
      Arc arc,
      ScanDemand demand,
      Consumer<Batch> out,
      Consumer<Arc> unread) {
    // A step's arc may be named a turn earlier or later than the cursor would.
    long shift =
        slices.isEmpty()
            ? 0
            : Math.ceilDiv(slices.getFirst().arc.from() + 1 - arc.to(), Arc.TURN) * Arc.TURN;
    long from = arc.from() + shift;
    long to = arc.to() + shift;
    for (Slice slice : slices) {
      List<Batch> rows = slice.rows;
      Arc part = new Arc(Math.max(from, slice.arc.from()), Math.min(to, slice.arc.to()));
      if (rows == null
          || part.isEmpty()
          || slice.version > version
          || !slice.demand.covers(demand)) {
        continue;
      }
      if (from < part.from()) {
        unread.accept(new Arc(from, part.from()));
      }
      from = part.to();
      Consumer<Batch> unexpired = some -> give(cutoff.kept(some), out);
      for (Batch some : rows) {
        Batch whole = some.padded(slice.columns, table.types());
        unexpired.accept(part.equals(slice.arc) ? whole : part.select(whole, table.primaryKey()));
      }
      List<Batch> later = new ArrayList<>();
      for (Change change : changes) {
        if (change.number() >= slice.firstChange && change.epoch() <= version) {
          give(change.rows().where(row -> part.holds(change.hashes()[row])), later::add);
        }
      }
      if (!later.isEmpty()) {
        unexpired.accept(Batch.concat(later));
      }
    }
    if (from < to) {
      unread.accept(new Arc(from, to));
    }
  }

  private void take(
      Slice slice, List<Batch> rows, int stepCount, Map<Integer, Long> matches, long tag) {
    isReading = false;
    long sliceBytes = rows.stream().mapToLong(RowBytes::onHeap).sum();
    if (slices.contains(slice)) {
      slice.rows = rows;
      slice.bytes = sliceBytes;
      bytes += sliceBytes;
    }
    if (scan != null && tagOf(scan) == tag) {
      long length = slice.arc.to() - slice.arc.from();
      seenPoints += length;
      long rowCount = rows.stream().mapToLong(Batch::size).sum();
      seenRows += rowCount;
      testedRows += matches.isEmpty() ? 0 : rowCount;
      matches.forEach((feed, count) -> matchesByFeed.merge(feed, count, Long::sum));
      double growth =
          Math.min(
              (double) SLICE_STEPS / stepCount,
              (double) bytesMax / SLICE_PART / (double) (1 + sliceBytes));
      nextLength = (double) length * Math.min(GROWTH_MAX, growth);
    }
  }

  private Map<Integer, Long> countMatches(
      Map<Integer, Expr> conditions, List<Batch> rows, Slice slice) {
    List<Integer> columns = slice.columns;
    Map<Integer, Long> counts = new TreeMap<>();
    conditions.forEach((feed, condition) -> {
      // A feed may still read a prepared column that has been rolled back.
      Evaluator test =
          Evaluator.compile(
              condition.inputs().stream().allMatch(columns::contains)
                  ? Renumbering.map(
                      TimeBounds.at(slice.demand.micros(), condition), columns::indexOf)
                  : Ops.TRUE);
      counts.put(feed, rows.stream().mapToLong(some -> test.select(some).length).sum());
    });
    return counts;
  }

  private static void give(Batch rows, Consumer<Batch> out) {
    if (!rows.isEmpty()) {
      out.accept(rows);
    }
  }

  private static long tagOf(Scan scan) {
    return scan.ofTable().orElseThrow().tag();
  }
}
