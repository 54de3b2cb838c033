package dev.dunlin.segment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges some neighbouring segments of a manifest into one. It leaves out what cancels, what
 * belongs to another shard, and what is dropped or discarded at the manifest's cut. So the outcome
 * serves for that cut and later ones. Any one thread at a time may run a step.
 *
 * <p>A store gets one run, unless joining its runs would gain little: they are long, few of their
 * rows can fold, and this process seldom reads them. Such runs keep their bytes, and are joined
 * once there are many. That spares them every other level of merges.
 */
public final class Merge implements RunStream {
  /** What a step costs for each run before its first row, counted in rows. */
  private static final int RUN_COST_ROWS = 16;

  static final int COPIED_BYTES_FOR_EACH_ROW = 32;

  /** Room for the index page that each run is at. */
  private static final long CACHE_BYTES_FOR_EACH_RUN = 32 << 10;

  /** Runs may stay apart only if they have this many blocks on average, and few negative rows. */
  private static final int APART_BLOCKS_MIN = 4;

  private static final int ROWS_FOR_EACH_NEGATIVE_MIN = 16;

  /** The outcome will be read for about this many times as long as the inputs have been. */
  private static final int LIFE_FACTOR = 16;

  private final SegmentManifest manifest;
  private final List<Segment> inputs;

  /** Whether each retraction among the inputs is sure to meet its row. */
  private final boolean startsAtOldest;

  /** The place in the manifest of the first segment after the inputs. */
  private final int firstLater;

  private final LongPredicate isLive;
  private final LongPredicate shardHolds;
  private final SegmentSettings settings;

  /** The inputs, as they are read for their short runs. */
  private final List<Segment> buffered = new ArrayList<>();

  private final List<RunInfo> written = new ArrayList<>();
  private final List<byte[]> output = new ArrayList<>();
  private long @Nullable [] stores;
  private int storesBegun;
  private boolean joinsWideRows;

  /** What is left to do for the last store that was begun. */
  private final Deque<RunMerge> pending = new ArrayDeque<>();

  /** Some runs of a store, within some times, which are joined into one or else copied. */
  private final class RunMerge {
    final Sources sources;
    final RunWriter writer;
    final boolean keepsBytes;
    long position;
    int runsCopied;
    int pagesCopied;

    RunMerge(long store, Sources sources) {
      this.sources = sources;
      writer = new RunWriter(store, sources.layout(), settings, output::add);
      List<Run> runs = sources.runs();
      keepsBytes =
          runs.stream().allMatch(run -> losesNothing(run, sources))
              && (runs.size() == 1 || gainsLittle(runs.stream().mapToLong(Run::visitCost).sum()));
    }

    private boolean gainsLittle(long visitCost) {
      List<Run> runs = sources.runs();
      long negativeRows = runs.stream().mapToLong(run -> run.info.negativeRows()).sum();
      long length = runs.stream().mapToLong(run -> run.info.length()).sum();
      long rowCount = sources.rowCount();
      long blockCount = Math.max(rowCount / settings.blockRows(), length / settings.blockBytes());
      return sources.layout().sumCount() == 0
          && !(joinsWideRows && length > rowCount * settings.blockBytes())
          && runs.size() <= MergePolicy.RUNS_OF_A_STORE_MAX
          && blockCount >= (long) APART_BLOCKS_MIN * runs.size()
          && visitCost * LIFE_FACTOR < rowCount
          && (negativeRows * ROWS_FOR_EACH_NEGATIVE_MIN <= rowCount
              || (!startsAtOldest && fewCancelInSample()));
    }

    /** Where expiry takes rows back, half of all rows are retractions, but of far older rows. */
    private boolean fewCancelInSample() {
      long end = sources.stepEnd(0, settings.blockRows());
      Gathering sample = sources.gather(0, end);
      try (RowBuffer left = sample.sort(0, end)) {
        return left != null
            && (long) (sample.rowCount() - left.size()) * ROWS_FOR_EACH_NEGATIVE_MIN
                <= 2L * sample.rowCount();
      }
    }

    /** Does a step, and says how many rows it was worth. */
    long advance() {
      return keepsBytes ? copyPage() : joinRows();
    }

    private long copyPage() {
      Run run = sources.runs().get(runsCopied);
      byte[] bytes = run.readPage(pagesCopied++);
      output.add(bytes);
      if (pagesCopied == run.pageCount()) {
        written.add(run.info.with(sources.layout(), Long.MIN_VALUE));
        pagesCopied = 0;
        if (++runsCopied == sources.runs().size()) {
          pending.removeFirst();
        }
      }
      return RUN_COST_ROWS + (long) bytes.length / COPIED_BYTES_FOR_EACH_ROW;
    }

    private long joinRows() {
      int runCount = sources.runs().size();
      // A step reads a block of every run, and should use most of each.
      int stepRows =
          Math.max(
              settings.stepRows(),
              Math.min(2 * runCount * settings.blockRows(), settings.memtableRows()));
      long end = sources.stepEnd(position, stepRows);
      try (RowBuffer rows = sources.gather(position, end).sort(position, end)) {
        if (rows != null) {
          writer.add(rows);
        }
      }
      position = end;
      if (end == Positions.END) {
        RunInfo run = writer.finish(Long.MIN_VALUE);
        if (run.saysAnything()) {
          written.add(run);
        }
        pending.removeFirst();
      }
      // Wide rows count as several, so a step that does not end its store takes its whole budget.
      return (end < Positions.END ? stepRows : Math.min(sources.rowCount(), stepRows))
          + RUN_COST_ROWS * (runCount + 1L);
    }
  }

  /** Thousands of short runs lie end to end, and each would cost a call to the system. */
  private static final class ReadAhead implements ByteSource {
    static final int RUN_BYTES_MAX = 8 << 10;
    private static final int BYTES = 4 * RUN_BYTES_MAX;

    private final Segment segment;
    private byte[] bytes = {};
    private long start;

    ReadAhead(Segment segment) {
      this.segment = segment;
    }

    @Override
    public byte[] read(long offset, int length) {
      if (offset < start || offset + length > start + bytes.length) {
        start = Math.max(0, offset + length - RUN_BYTES_MAX);
        bytes = segment.bytes().read(start, (int) Math.min(BYTES, segment.length() - start));
      }
      int from = (int) (offset - start);
      return Arrays.copyOfRange(bytes, from, from + length);
    }

    @Override
    public void reportDamage() {
      segment.bytes().reportDamage();
    }

    @Override
    public String toString() {
      return segment.bytes().toString();
    }
  }

  public Merge(
      SegmentManifest manifest,
      MergePolicy.Choice choice,
      LongPredicate isLive,
      LongPredicate shardHolds,
      SegmentSettings settings) {
    this.manifest = manifest;
    inputs = manifest.segments().subList(choice.from(), choice.to());
    startsAtOldest = choice.from() == 0;
    firstLater = choice.to();
    this.isLive = isLive;
    this.shardHolds = shardHolds;
    this.settings = settings;
    for (Segment input : inputs) {
      buffered.add(input.withBytes(new ReadAhead(input)));
    }
  }

  /**
   * Keeps no runs apart whose rows are each longer than a block. A step of a scan holds a block of
   * every run, so with dozens of those it would hold dozens of such rows.
   */
  Merge joiningWideRows() {
    joinsWideRows = true;
    return this;
  }

  @Override
  public boolean isDone() {
    return stores != null && storesBegun == stores.length && pending.isEmpty();
  }

  @Override
  public List<byte[]> advance() {
    if (stores == null) {
      stores = new SegmentManifest(manifest.cut(), buffered, () -> {}).stores();
    }
    for (long budgetRows = 4L * settings.stepRows(); budgetRows > 0 && !isDone(); ) {
      if (!pending.isEmpty()) {
        budgetRows -= pending.getFirst().advance();
      } else if (isLive.test(stores[storesBegun++])) {
        budgetRows -= begin(stores[storesBegun - 1]);
      }
    }
    List<byte[]> bytes = List.copyOf(output);
    output.clear();
    return bytes;
  }

  @Override
  public List<RunInfo> runs() {
    return written;
  }

  /** Plans the runs that a store gets, and says how many rows that was worth. */
  private long begin(long store) {
    Layout layout = manifest.layoutOf(store).orElseThrow();
    List<Run> runs = openRuns(store);
    List<Cutoff> later = manifest.cutoffsFrom(firstLater, store);
    List<StoredCutoff> own = StoredCutoff.among(runs);
    own.removeIf(each -> later.stream().anyMatch(cutoff -> cutoff.covers(each.cutoff())));

    Cutoffs cutoffs = new Cutoffs(later.isEmpty() ? Cutoff.NONE : later.getLast());
    later.forEach(cutoff -> cutoffs.add(cutoff, runs));
    for (StoredCutoff each : own) {
      cutoffs.add(each.cutoff(), runs.subList(0, each.runCount()));
      // It has yet to reach the earlier segments. Coming first, it spares the rows added after it.
      written.add(
          new RunWriter(store, layout.withTime(each.cutoff().column()), settings, output::add)
              .finish(each.cutoff().time()));
    }
    runs.removeIf(run -> run.info.rowCount() == 0 || cutoffs.takeAllOf(run));

    Sources all = new Sources(layout, Long.MAX_VALUE, TimeRange.ALL, cutoffs, runs, List.of());
    boolean expires = layout.timeColumn() != Layout.NO_TIME && !(later.isEmpty() && own.isEmpty());
    boolean isSliced = expires && TimeSlices.isWorthIt(all.rowCount(), settings);
    if (isSliced && all.stepEnd(0, 2 * settings.stepRows()) == Positions.END) {
      sliceAtOnce(store, all);
      return RUN_COST_ROWS * (long) runs.size() + all.rowCount();
    }
    if (isSliced) {
      TimeSlices.around(sliceOf(all)).forEach(times -> planSlice(store, all.within(times)));
    } else {
      plan(store, all);
    }
    return RUN_COST_ROWS;
  }

  /** Rows that fit one step need no pass for each range of times. */
  private void sliceAtOnce(long store, Sources sources) {
    try (RowBuffer rows = sources.gather(0, Positions.END).sort(0, Positions.END)) {
      if (rows == null || rows.size() == 0) {
        return;
      }
      int from = 0;
      for (int to : TimeSlices.group(rows, sources.layout().timeColumn())) {
        if (to > from) {
          RunWriter writer = new RunWriter(store, sources.layout(), settings, output::add);
          writer.add(rows, from, to);
          written.add(writer.finish(Long.MIN_VALUE));
        }
        from = to;
      }
    }
  }

  /** A few corrections among its rows are no reason to join the long runs of a slice. */
  private void planSlice(long store, Sources sources) {
    Predicate<Run> isLong =
        run -> losesNothing(run, sources) && TimeSlices.isWorthIt(run.info.rowCount(), settings);
    Sources longRuns = sources.only(isLong);
    RunMerge copy = longRuns.runs().isEmpty() ? null : new RunMerge(store, longRuns);
    if (copy != null
        && copy.keepsBytes
        && sources.only(isLong.negate()).rowCount() * ROWS_FOR_EACH_NEGATIVE_MIN
            <= longRuns.rowCount()
        && longRuns.runs().size() < MergePolicy.RUNS_OF_A_STORE_MAX / 4) {
      pending.add(copy);
      plan(store, sources.only(isLong.negate()));
    } else {
      plan(store, sources);
    }
  }

  private void plan(long store, Sources sources) {
    if (!sources.runs().isEmpty()) {
      pending.add(new RunMerge(store, sources));
    }
  }

  /**
   * Hashes are even, so the first rows are a fair sample. Only a few crowded keys need more steps.
   */
  private static TimeRange sliceOf(Sources sources) {
    long share = Positions.END / Math.ceilDiv(sources.rowCount(), TimeSlices.SAMPLES);
    for (long from = 0, to; from < Positions.END; from = to) {
      to = Math.min(sources.stepEnd(from, TimeSlices.SAMPLES), from == 0 ? share : Positions.END);
      try (RowBuffer sample = sources.gather(from, to).sort(from, to)) {
        if (sample != null
            && sample.size() >= Math.min(TimeSlices.SAMPLES, sources.rowCount()) / 4) {
          return TimeSlices.sliceOf(sample, sources.layout().timeColumn());
        }
      }
    }
    return TimeRange.ALL;
  }

  private static boolean losesNothing(Run run, Sources sources) {
    return !run.isMixed()
        && run.info.layout().equals(sources.layout())
        && run.liesWithin(sources.layout().timeColumn(), sources.times())
        && !sources.cutoffs().mayTakeAnyOf(run);
  }

  private List<Run> openRuns(long store) {
    PageCache cache = new PageCache(Long.MAX_VALUE);
    List<Run> runs = new ArrayList<>();
    for (int input = 0; input < buffered.size(); input++) {
      Directory directory = buffered.get(input).directory();
      for (int place = directory.placeOf(store);
          place < directory.size() && directory.store(place) == store;
          place++) {
        boolean isShort =
            directory.offset(place + 1) - directory.offset(place) <= ReadAhead.RUN_BYTES_MAX;
        runs.add(
            new Run(
                (isShort ? buffered : inputs).get(input),
                place,
                directory.run(place),
                shardHolds,
                cache));
      }
    }
    cache.limitTo(CACHE_BYTES_FOR_EACH_RUN * (runs.size() + 1));
    return runs;
  }
}
