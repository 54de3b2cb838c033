package dev.dunlin.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges some neighbouring segments of a manifest into one, with one run for each store. It leaves
 * out what cancels, what belongs to another shard, and what is dropped or discarded at the
 * manifest's cut. So the outcome serves for that cut and later ones. Any one thread at a time may
 * run a step.
 */
public final class Merge implements RunStream {
  /** What a step costs for each run before its first row, counted in rows. */
  private static final int RUN_COST_ROWS = 16;

  private static final long CACHE_BYTES_MAX = 1 << 20;

  private final Manifest manifest;
  private final Manifest inputs;
  private final LongPredicate isLive;
  private final LongPredicate shardHolds;
  private final SegmentSettings settings;
  private final long[] stores;
  private final List<RunInfo> written = new ArrayList<>();
  private final List<byte[]> output = new ArrayList<>();
  private int storesDone;
  private @Nullable StoreMerge current;

  private final class StoreMerge {
    final long discardedBefore;
    final Sources sources;
    final RunWriter writer;
    long position;

    StoreMerge(long store) {
      Layout layout = manifest.layoutOf(store).orElseThrow();
      discardedBefore = manifest.discardedBefore(store);
      TimeRange kept = TimeRange.since(discardedBefore);
      PageCache cache = new PageCache(CACHE_BYTES_MAX);
      List<Run> runs = new ArrayList<>();
      for (Segment segment : inputs.segments()) {
        segment.forEachRun(store, place -> runs.add(segment.open(place, shardHolds, cache)));
      }
      runs.removeIf(
          run -> run.info.rowCount() == 0 || !run.info.timesIn(layout.timeColumn()).overlaps(kept));
      sources = new Sources(layout, Long.MAX_VALUE, kept, runs, List.of());
      writer = new RunWriter(store, layout, settings, output::add);
    }
  }

  public Merge(
      Manifest manifest,
      MergePolicy.Choice choice,
      LongPredicate isLive,
      LongPredicate shardHolds,
      SegmentSettings settings) {
    this.manifest = manifest;
    this.isLive = isLive;
    this.shardHolds = shardHolds;
    this.settings = settings;
    inputs =
        new Manifest(
            manifest.cut(), manifest.segments().subList(choice.from(), choice.to()), () -> {});
    stores = inputs.stores();
  }

  @Override
  public boolean isDone() {
    return storesDone == stores.length;
  }

  @Override
  public List<byte[]> advance() {
    int stepRows = 2 * settings.stepRows();
    for (long budgetRows = stepRows; budgetRows > 0 && !isDone(); ) {
      if (current == null && !isLive.test(stores[storesDone])) {
        storesDone++;
        continue;
      }
      StoreMerge store = current == null ? new StoreMerge(stores[storesDone]) : current;
      current = store;
      long end = store.sources.stepEnd(store.position, stepRows);
      SortedRows rows = store.sources.read(store.position, end);
      store.position = end;
      if (rows != null) {
        store.writer.add(rows);
      }
      // Rows that cancel are work too, so a step that does not end its store takes the whole
      // budget.
      budgetRows -=
          end < Positions.END
              ? stepRows
              : (rows == null ? 1 : rows.size())
                  + (long) RUN_COST_ROWS * store.sources.runs().size();
      if (end == Positions.END) {
        RunInfo run = store.writer.finish(store.discardedBefore);
        if (run.saysAnything()) {
          written.add(run);
        }
        current = null;
        storesDone++;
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
}
