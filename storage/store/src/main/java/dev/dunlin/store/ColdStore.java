package dev.dunlin.store;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.RowBytes;
import dev.dunlin.segment.Positions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One container's weighted rows on disk, as a few {@link Run runs}, which add up. Small runs are
 * merged into large ones.
 */
final class ColdStore {
  private static final int RUNS_MAX = 24;

  /** Filters pay once there is a question for this many added rows. */
  private static final int ROWS_PER_QUESTION = 16;

  private static final long REMEMBERED_ROWS = 1 << 20;

  private static final class Merge {
    final List<Run> inputs;
    final Run output;
    final boolean isOfAll;
    final long rowCount;
    long cursor;

    Merge(List<Run> inputs, Run output, boolean isOfAll) {
      this.inputs = inputs;
      this.output = output;
      this.isOfAll = isOfAll;
      rowCount = inputs.stream().mapToLong(Run::liveRows).sum();
    }
  }

  private final Shelf shelf;
  private final Form form;
  private final List<Run> runs = new ArrayList<>();
  private final List<Merge> merges = new ArrayList<>();
  private final List<Batch> buffer = new ArrayList<>();
  private long bufferBytes;
  private @Nullable Run passing;
  private long size;
  private long recentlyAdded;
  private long recentlyAsked;

  /** Whether nothing has happened since the policy last found no merge to make. */
  private boolean isSettled;

  ColdStore(Shelf shelf, Form form) {
    this.shelf = shelf;
    this.form = form;
  }

  /** Starts a pass, which will bring about this many keys. */
  void beginPass(long keyCount) {
    passing = newRun(keyCount, false);
  }

  /** Takes rows whose positions are past all earlier ones of the pass. */
  void append(Batch rows) {
    requireNonNull(passing).append(rows);
    size += rows.size();
    remember(rows.size(), 0);
  }

  void endPass() {
    finish(requireNonNull(passing));
    passing = null;
  }

  /** Takes any rows, at any time. */
  void add(Batch rows) {
    if (!rows.isEmpty()) {
      buffer.add(rows);
      size += rows.size();
      bufferBytes += RowBytes.onHeap(rows);
      if (bufferBytes > shelf.grain.bufferBytes()) {
        flush();
      }
    }
  }

  /** Takes out the rows of the keys that are {@code wanted}, which is asked only of likely ones. */
  @Nullable Batch take(long[] hashes, IntPredicate wanted) {
    flush();
    remember(0, hashes.length);
    byte[] likely = new byte[hashes.length];
    for (Run run : runs) {
      KeyFilter filter = run.filter;
      for (int row = 0; row < hashes.length; row++) {
        likely[row] |= (byte) (filter == null ? 1 : filter.mayHave(hashes[row]));
      }
    }
    LongHashSet sought = new LongHashSet();
    LongArrayList keys = new LongArrayList();
    for (int row = 0; row < hashes.length; row++) {
      if (likely[row] != 0 && wanted.test(row) && sought.add(hashes[row])) {
        keys.add(hashes[row]);
      }
    }
    if (keys.isEmpty()) {
      return null;
    }
    List<Batch> found = new ArrayList<>();
    KeySearch.run(
        shelf, form, runs, keys.toArray(), sought, (run, rows) -> noteTaken(run, rows, found));
    return net(found);
  }

  /** Where a step of work that starts at a position should end. */
  long reach(long from) {
    flush();
    return reach(runs, from);
  }

  /** The rows from one position up to another, without those that cancel. */
  @Nullable Batch read(long from, long to) {
    flush();
    List<Batch> found = new ArrayList<>();
    runs.forEach(run -> run.read(from, to, found::add));
    return net(found);
  }

  /** Takes out those of them that come before an age. */
  @Nullable Batch takeBefore(long from, long to, Age end) {
    flush();
    List<Batch> found = new ArrayList<>();
    for (Run run : runs) {
      long start = Math.max(from, run.floor);
      run.forBlocks(
          start,
          to,
          (segment, first, last) -> {
            for (int block = first; block < last; block++) {
              if (segment.mayHaveTimesThrough(block, end.time()) && !segment.isGone(block)) {
                noteTaken(run, takeBefore(segment, block, start, to, end), found);
              }
            }
          });
    }
    return net(found);
  }

  /** Does a step of its upkeep, and says whether there was one. */
  boolean tidy() {
    if (!isSettled) {
      List<Run> inputs = MergePolicy.choose(runs, wantsFilters(), form.ageColumn != Form.NO_COLUMN);
      isSettled = inputs.isEmpty();
      if (!isSettled) {
        begin(inputs);
      }
    }
    if (merges.isEmpty()) {
      return false;
    }
    advance(Collections.min(merges, Comparator.comparingLong(merge -> merge.rowCount)));
    return true;
  }

  /** Whether reads suffer for want of upkeep. */
  boolean isUntidy() {
    return runs.size() > RUNS_MAX;
  }

  /** Rows that cancel may be among them. */
  long size() {
    return size;
  }

  /** The memory that it holds. */
  long bytes() {
    return bufferBytes + runs.stream().mapToLong(Run::bytes).sum();
  }

  List<Run> runs() {
    return runs;
  }

  void close() {
    runs.forEach(run -> run.dropBefore(Positions.END));
    runs.clear();
  }

  private Batch takeBefore(Segment segment, int block, long from, long to, Age end) {
    Batch rows = segment.decode(segment.read(block, block + 1), block, block);
    long[] hashes = form.hashes(rows);
    Batch taken =
        segment.pick(
            block,
            rows,
            row -> {
              long time = form.time(rows, row);
              long position = Positions.first(hashes[row]);
              return time <= end.time()
                  && new Age(time, hashes[row]).isBefore(end)
                  && position >= from
                  && position < to;
            },
            true);
    segment.noteEarliest(block, rows);
    return taken;
  }

  private void noteTaken(Run run, Batch rows, List<Batch> found) {
    if (!rows.isEmpty()) {
      found.add(rows);
      run.goneRows += rows.size();
      size -= rows.size();
      isSettled &= run.goneRows <= run.liveRows();
    }
  }

  private void flush() {
    if (!buffer.isEmpty()) {
      buffer.replaceAll(form::widen);
      Batch all = Batch.concat(buffer);
      Run run = newRun(all.size(), false);
      run.append(net(all));
      size += run.writtenRows - all.size();
      finish(run);
      buffer.clear();
      bufferBytes = 0;
    }
  }

  private void begin(List<Run> inputs) {
    boolean isOfAll = inputs.size() == runs.size();
    inputs.forEach(run -> run.isBusy = true);
    long keyCount = inputs.stream().mapToLong(run -> Math.min(run.keyCount, run.liveRows())).sum();
    boolean isHalved = inputs.stream().anyMatch(run -> run.filter != null && run.filter.isHalved);
    merges.add(new Merge(inputs, newRun(keyCount, isHalved), isOfAll));
  }

  /** Moves the rows of some positions, so that each is always in exactly one run. */
  private void advance(Merge merge) {
    long end = reach(merge.inputs, merge.cursor);
    List<Batch> found = new ArrayList<>();
    for (Run input : merge.inputs) {
      input.read(
          merge.cursor,
          end,
          rows -> {
            found.add(rows);
            input.goneRows += rows.size();
            size -= rows.size();
          });
      input.dropBefore(end);
    }
    Batch rows = net(found);
    if (rows != null) {
      merge.output.append(rows);
      size += rows.size();
    }
    merge.cursor = end;
    if (end == Positions.END) {
      merges.remove(merge);
      runs.removeAll(merge.inputs);
      merge.output.negativeRows = merge.isOfAll ? 0 : merge.output.negativeRows;
      finish(merge.output);
    }
  }

  private long reach(List<Run> some, long from) {
    long end = Positions.END;
    for (Run run : some) {
      end = Math.min(end, run.reach(from, Math.max(4, shelf.grain.stepBlocks() / some.size())));
    }
    return end;
  }

  private Run newRun(long keyCount, boolean isHalved) {
    runs.add(new Run(shelf, form, wantsFilters() ? new KeyFilter(keyCount, isHalved) : null));
    return runs.getLast();
  }

  private void finish(Run run) {
    run.isBusy = false;
    isSettled = false;
    if (run.writtenRows == 0) {
      runs.remove(run);
    }
  }

  /** A join's large side is seldom asked, so its rows take next to no memory. */
  private boolean wantsFilters() {
    return form.keys == Form.Keys.ASKED_FIRST || recentlyAsked * ROWS_PER_QUESTION > recentlyAdded;
  }

  private void remember(int addedRows, int askedKeys) {
    boolean wantedFilters = wantsFilters();
    recentlyAdded += addedRows;
    recentlyAsked += askedKeys;
    if (recentlyAdded + recentlyAsked > Math.max(REMEMBERED_ROWS, size)) {
      recentlyAdded /= 2;
      recentlyAsked /= 2;
    }
    isSettled &= wantedFilters == wantsFilters();
  }

  private static @Nullable Batch net(List<Batch> batches) {
    Batch rows = batches.isEmpty() ? null : net(Batch.concat(batches));
    return rows == null || rows.isEmpty() ? null : rows;
  }

  private static Batch net(Batch rows) {
    return rows.hasDeletes() ? Folding.consolidate(rows) : rows;
  }
}
