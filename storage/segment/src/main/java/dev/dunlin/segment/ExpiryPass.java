package dev.dunlin.segment;

import dev.dunlin.core.meter.MeterHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Reads a store's earliest rows from some time on, a few megabytes at a time. A sample of the times
 * says where it ends, so the runs need no bounds, and the rows may be spread over time in any way.
 * Any one thread at a time may use it.
 */
final class ExpiryPass {
  /** One block in so many is sampled. */
  private static final int SAMPLED_PART = 64;

  private static final int SAMPLED_BLOCKS_MAX = 32;

  /** Of one block. Most runs are short, and to sort all their times cost more than the pass. */
  private static final int SAMPLED_ROWS_MAX = 32;

  /**
   * The times that a pass covers.
   *
   * @param halfway about half of its rows are before this time
   * @param bytes about what its rows take, or else the least that was planned
   */
  record Span(TimeRange times, long halfway, long bytes) {}

  private record Sample(long time, double bytes) {}

  private final SegmentSettings settings;
  private Sources sources;
  private int nextRun;
  private int nextBlock;

  /** {@code sources} are detached, and their times begin where the pass does. */
  ExpiryPass(Sources sources, SegmentSettings settings) {
    this.sources = sources;
    this.settings = settings;
  }

  /** Chooses the times that have about so many bytes, or more if that is needed to get to one. */
  Span plan(long needed, long bytes) {
    long halfway = needed;
    long latest = needed;
    double seenBytes = 0;
    double neededBytes = 0;
    for (Sample sample : sample()) {
      seenBytes += sample.bytes();
      if (sample.time() <= needed) {
        neededBytes = seenBytes;
      } else if (seenBytes > (double) bytes) {
        latest = sample.time() - 1;
        break;
      } else {
        latest = sample.time();
      }
      halfway = 2 * seenBytes > (double) bytes ? halfway : sample.time();
    }
    TimeRange times = new TimeRange(sources.times().earliest(), latest);
    sources = sources.within(times);
    return new Span(times, Math.min(halfway, latest), Math.max(bytes, (long) neededBytes));
  }

  boolean isDone() {
    return nextRun > sources.runs().size();
  }

  /** Reads on, and gives the rows that it has found. */
  Optional<RowsByTime> advance() {
    Gathering found = new Gathering(sources.layout(), sources.times(), sources.cutoffs());
    long readBytes = 0;
    while (nextRun < sources.runs().size()
        && readBytes < settings.memtableBytes() / 2
        && found.rowCount() < settings.memtableRows()) {
      MeterHost.current().yieldIfDue();
      Run run = sources.runs().get(nextRun);
      // Blocks of wide rows are read one by one.
      boolean areWide = run.info.length() / run.blockCount() > 2 * settings.blockBytes();
      int end = Math.min(run.blockCount(), nextBlock + (areWide ? 1 : Page.BLOCKS));
      run.read(nextBlock, end, block -> found.add(run, block, 0, block.rowCount));
      readBytes += run.info.length() * (end - nextBlock) / run.blockCount();
      nextBlock = end % run.blockCount();
      nextRun += nextBlock == 0 ? 1 : 0;
    }
    if (nextRun == sources.runs().size()) {
      nextRun++;
      sources.recents().forEach(recent -> recent.forEachBatch(sources.version(), found::add));
    }
    return found.rowCount() == 0
        ? Optional.empty()
        : Optional.of(new RowsByTime(found, sources.layout(), settings));
  }

  /** Rows are in the order of their hashes, so any blocks are a fair sample of their run. */
  private List<Sample> sample() {
    List<Sample> samples = new ArrayList<>();
    int column = sources.layout().timeColumn();
    for (Run run : sources.runs()) {
      int count = Math.clamp(run.blockCount() / SAMPLED_PART, 1, SAMPLED_BLOCKS_MAX);
      for (long taken = 0; taken < count; taken++) {
        MeterHost.current().yieldIfDue();
        int number = (int) (taken * run.blockCount() / count);
        run.read(
            number,
            number + 1,
            block -> {
              long[] times = new long[block.rowCount];
              block.copyTimes(column, 0, times.length, times);
              int stride = Math.ceilDiv(times.length, SAMPLED_ROWS_MAX);
              double bytes =
                  (double) run.info.length() / count / Math.ceilDiv(times.length, stride);
              for (int row = 0; row < times.length; row += stride) {
                samples.add(new Sample(times[row], bytes));
              }
            });
      }
    }
    samples.removeIf(sample -> !sources.times().holds(sample.time()));
    samples.sort(Comparator.comparingLong(Sample::time));
    return samples;
  }
}
