package dev.dunlin.segment;

import java.util.ArrayDeque;
import java.util.ArrayList;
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
 * <p>A store's runs are joined into one, or into one for each of its {@link TimeSlices}, except for
 * those that the {@link JoinPolicy} has it copy.
 */
public final class Merge implements RunStream {
  /** What a step costs for each run before its first row, counted in rows. */
  private static final int RUN_COST_ROWS = 16;

  static final int COPIED_BYTES_FOR_EACH_ROW = 32;

  private final SegmentManifest manifest;
  private final List<Segment> inputs;

  private final JoinPolicy joinPolicy;
  private final boolean isForGarbage;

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
  private LongPredicate isRead = _ -> true;

  /** What is left to do for the last store that was begun. */
  private final Deque<Task> pending = new ArrayDeque<>();

  private interface Task {
    /** Does a step, and says how many rows it was worth. The last step takes it off the queue. */
    long advance();
  }

  private final class Copy implements Task {
    private final Run run;
    private int pagesCopied;

    Copy(Run run) {
      this.run = run;
    }

    @Override
    public long advance() {
      byte[] bytes = run.readPage(pagesCopied++);
      output.add(bytes);
      if (pagesCopied == run.pageCount()) {
        written.add(run.info.with(run.info.layout(), Long.MIN_VALUE));
        pending.removeFirst();
      }
      return RUN_COST_ROWS + (long) bytes.length / COPIED_BYTES_FOR_EACH_ROW;
    }
  }

  /** Makes one run of some runs' rows within some times. */
  private final class Join implements Task {
    private final Sources sources;
    private final RunWriter writer;
    private long position;

    Join(long store, Sources sources) {
      this.sources = sources;
      writer = new RunWriter(store, sources.layout(), settings, output::add);
    }

    @Override
    public long advance() {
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

  public Merge(
      SegmentManifest manifest,
      MergePolicy.Choice choice,
      LongPredicate isLive,
      LongPredicate shardHolds,
      SegmentSettings settings) {
    this.manifest = manifest;
    inputs = manifest.segments().subList(choice.from(), choice.to());
    joinPolicy = new JoinPolicy(settings, choice.from() == 0 && choice.to() > 1);
    isForGarbage = choice.isForGarbage();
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

  /** Says which stores are read here or on an owner. The others' short runs may stay apart. */
  public Merge readingOnly(LongPredicate stores) {
    isRead = stores;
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
    if (hasExpiredWhole(store)) {
      return RUN_COST_ROWS;
    }
    Layout layout = manifest.layoutOf(store).orElseThrow();
    List<Run> runs = openRuns(store);
    List<Cutoff> later = manifest.cutoffsFrom(firstLater, store);
    List<StoredCutoff> own = StoredCutoff.among(runs);
    own.removeIf(each -> later.stream().anyMatch(cutoff -> cutoff.covers(each.cutoff())));
    boolean expires = layout.timeColumn() != Layout.NO_TIME && !(later.isEmpty() && own.isEmpty());

    // One that holds for all the runs stays behind them, so a copy may keep rows that it hides.
    Cutoff last =
        !own.isEmpty() && own.getLast().runCount() == runs.size()
            ? own.removeLast().cutoff()
            : Cutoff.NONE;
    Cutoffs cutoffs = new Cutoffs(later.isEmpty() ? last : later.getLast());
    later.forEach(cutoff -> cutoffs.add(cutoff, runs));
    cutoffs.add(last, runs);
    for (StoredCutoff each : own) {
      cutoffs.add(each.cutoff(), runs.subList(0, each.runCount()));
      // It has yet to reach the earlier segments. Coming first, it spares the rows added after it.
      writeCutoff(store, layout, each.cutoff());
    }
    runs.removeIf(run -> run.info.rowCount() == 0 || cutoffs.takeAllOf(run));

    Sources all =
        new Sources(layout, Long.MAX_VALUE, TimeRange.ALL, cutoffs, RunList.of(runs), List.of());
    Predicate<Run> isCopyable =
        run ->
            hasOwnRows(run, layout)
                && (!cutoffs.mayTakeAnyOf(run) || (own.isEmpty() && mayKeepExpired(run)));
    List<Run> copied =
        runs.size() == 1 && isCopyable.test(runs.getFirst())
            ? runs
            : joinPolicy.runsToCopy(all, isCopyable.and(this::mayStayApart), isRead.test(store));
    copied.forEach(run -> pending.add(new Copy(run)));
    long joinedRows = join(store, all.only(run -> !copied.contains(run)), expires);
    if (!last.isNone()) {
      pending.add(() -> {
        writeCutoff(store, layout, last);
        pending.removeFirst();
        return 0;
      });
    }
    return RUN_COST_ROWS * (runs.size() + 1L) + joinedRows;
  }

  /** Whether the newest segment's cutoff takes all that the inputs have of a store. */
  private boolean hasExpiredWhole(long store) {
    if (firstLater == manifest.segments().size()) {
      return false;
    }
    List<Cutoff> newest = manifest.cutoffsFrom(manifest.segments().size() - 1, store);
    if (newest.isEmpty()) {
      return false;
    }
    for (Segment input : inputs) {
      if (!input.directory().hasExpiredWhole(store, newest.getLast())) {
        return false;
      }
    }
    return true;
  }

  private void writeCutoff(long store, Layout layout, Cutoff cutoff) {
    written.add(
        new RunInfo(
            store, layout.withTime(cutoff.column()), 0, 0, 0, 0, 0, TimeRange.NONE, cutoff.time()));
  }

  /** A merge for garbage must drop all that the policy has counted, or it would be due again. */
  private boolean mayKeepExpired(Run run) {
    return !isForGarbage
        || inputs.stream().anyMatch(input -> input.directory().hidesExpiry(run.info.length()));
  }

  private boolean mayStayApart(Run run) {
    return !joinsWideRows || run.info.length() <= run.info.rowCount() * settings.blockBytes();
  }

  /** Says how many rows it has joined at once. */
  private long join(long store, Sources sources, boolean expires) {
    if (!expires || !TimeSlices.isWorthIt(sources.rowCount(), settings)) {
      plan(store, sources);
    } else if (sources.stepEnd(0, 2 * settings.stepRows()) == Positions.END) {
      sliceAtOnce(store, sources);
      return sources.rowCount();
    } else {
      TimeSlices.around(sliceOf(sources)).forEach(times -> plan(store, sources.within(times)));
    }
    return 0;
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

  private void plan(long store, Sources sources) {
    List<Run> runs = sources.runs();
    if (runs.size() == 1 && losesNothing(runs.getFirst(), sources)) {
      pending.add(new Copy(runs.getFirst()));
    } else if (!runs.isEmpty()) {
      pending.add(new Join(store, sources));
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

  /** Whether it has only this shard's rows, in the store's present layout. */
  private static boolean hasOwnRows(Run run, Layout layout) {
    return !run.isMixed() && run.info.layout().equals(layout);
  }

  private static boolean losesNothing(Run run, Sources sources) {
    return hasOwnRows(run, sources.layout())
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
    cache.limitTo(PageCache.scanBytes(runs.size()));
    return runs;
  }
}
