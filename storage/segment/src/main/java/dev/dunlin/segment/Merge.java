package dev.dunlin.segment;

import java.util.ArrayList;
import java.util.Arrays;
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
  private final MergePolicy.Choice choice;
  private final LongPredicate isLive;
  private final LongPredicate shardHolds;
  private final SegmentSettings settings;

  /** The inputs, as they are read for their short runs. */
  private final List<Segment> buffered = new ArrayList<>();

  private final List<RunInfo> written = new ArrayList<>();
  private final List<byte[]> output = new ArrayList<>();
  private long @Nullable [] stores;
  private int storesDone;
  private @Nullable StoreMerge current;

  private final class StoreMerge {
    final long store;
    final Sources sources;
    final RunWriter writer;

    /** Those that the inputs record, which go on to cover the segments before them. */
    List<Floor> floors = List.of();

    long position;
    int pagesCopied;

    StoreMerge(long store) {
      this.store = store;
      Layout layout = manifest.layoutOf(store).orElseThrow();
      PageCache cache = new PageCache(CACHE_BYTES_MAX);
      List<Run> runs = new ArrayList<>();
      manifest.forEachRun(
          store,
          choice.from(),
          (segment, place, info, later) -> {
            if (segment < choice.to()) {
              floors = Floor.with(floors, info);
              Segment input =
                  info.length() <= ReadAhead.RUN_BYTES_MAX
                      ? buffered.get(segment - choice.from())
                      : manifest.segments().get(segment);
              Run run = input.open(place, info, shardHolds, cache);
              if (run.setFloors(later)) {
                runs.add(run);
              }
            }
          });
      sources = new Sources(layout, Long.MAX_VALUE, TimeRange.ALL, runs, List.of());
      writer = new RunWriter(store, layout, settings, output::add);
    }

    /** A run that has nothing to meet and nothing to lose keeps its bytes. */
    boolean isCopy() {
      return sources.runs().size() == 1
          && sources.runs().getFirst().countsAllRows()
          && sources.runs().getFirst().info.layout().equals(sources.layout());
    }

    /** Does a step, and says how many rows it was worth. */
    long advance() {
      if (isCopy()) {
        Run run = sources.runs().getFirst();
        byte[] bytes = run.readPage(pagesCopied++);
        output.add(bytes);
        if (pagesCopied == run.pageCount()) {
          finish(run.info);
        }
        return RUN_COST_ROWS + (long) bytes.length / SegmentSettings.ROW_BYTES;
      }
      long end = sources.stepEnd(position, settings.stepRows());
      try (RowBuffer rows = sources.gather(position, end).sort(position, end)) {
        if (rows != null) {
          writer.add(rows);
        }
      }
      position = end;
      if (end == Positions.END) {
        finish(writer.finish(Long.MIN_VALUE));
      }
      return Math.min(sources.rowCount(), settings.stepRows())
          + RUN_COST_ROWS * (sources.runs().size() + 1L);
    }

    /** A run records one floor, so that of another time column takes a run with no rows. */
    void finish(RunInfo run) {
      long discardedBefore = Long.MIN_VALUE;
      for (Floor floor : floors) {
        if (floor.column() == run.layout().timeColumn()) {
          discardedBefore = floor.time();
        } else {
          written.add(RunInfo.ofFloor(store, run.layout().withTime(floor.column()), floor.time()));
        }
      }
      RunInfo merged = run.withDiscardedBefore(discardedBefore);
      if (merged.saysAnything()) {
        written.add(merged);
      }
      current = null;
      storesDone++;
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
      Manifest manifest,
      MergePolicy.Choice choice,
      LongPredicate isLive,
      LongPredicate shardHolds,
      SegmentSettings settings) {
    this.manifest = manifest;
    this.choice = choice;
    this.isLive = isLive;
    this.shardHolds = shardHolds;
    this.settings = settings;
    for (Segment input : manifest.segments().subList(choice.from(), choice.to())) {
      buffered.add(input.withBytes(new ReadAhead(input)));
    }
  }

  @Override
  public boolean isDone() {
    return stores != null && storesDone == stores.length;
  }

  @Override
  public List<byte[]> advance() {
    if (stores == null) {
      stores = new Manifest(manifest.cut(), buffered, () -> {}).stores();
    }
    for (long budgetRows = 4L * settings.stepRows(); budgetRows > 0 && !isDone(); ) {
      if (current == null && !isLive.test(stores[storesDone])) {
        storesDone++;
      } else {
        current = current == null ? new StoreMerge(stores[storesDone]) : current;
        budgetRows -= current.advance();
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
