package dev.dunlin.store;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.segment.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * {@link Segment Segments} in the order of their positions. A run grows at its end while it is
 * written, and shrinks from its start while it is merged, and can be read throughout.
 */
final class Run {
  /** Hears of some neighbouring blocks of a segment. */
  interface Blocks {
    void accept(Segment segment, int from, int to);
  }

  @Nullable KeyFilter filter;

  /** The rows before this have moved to another run. */
  long floor;

  /** Whether it is being written or merged. */
  boolean isBusy = true;

  long writtenRows;
  long goneRows;
  long keyCount;

  /** The rows of negative weight that a merge of all runs may yet cancel. */
  long negativeRows;

  private final Shelf shelf;
  private final Form form;
  private final List<Segment> segments = new ArrayList<>();
  private long segmentBytes;

  Run(Shelf shelf, Form form, @Nullable KeyFilter filter) {
    this.shelf = shelf;
    this.form = form;
    this.filter = filter;
  }

  /** Takes rows in any order, whose positions are all past those that it has. */
  void append(Batch rows) {
    if (rows.isEmpty()) {
      return;
    }
    long[] positions = form.positions(rows);
    int[] order = Positions.order(positions);
    long[] hashes = form.hashes(rows);
    for (int i = 0; i < order.length; i++) {
      negativeRows += rows.weights()[i] >>> (Long.SIZE - 1);
      if (i == 0 || hashes[order[i]] != hashes[order[i - 1]]) {
        keyCount++;
        if (filter != null) {
          filter.add(hashes[order[i]]);
        }
      }
    }
    int segmentRows = 2 * shelf.grain.stepBlocks() * Segment.blockRows(shelf.grain, rows);
    for (int from = 0; from < order.length; from += segmentRows) {
      int to = Math.min(order.length, from + segmentRows);
      segments.add(new Segment(shelf, form, rows, positions, order, from, to));
      segmentBytes += segments.getLast().bytes();
    }
    writtenRows += rows.size();
  }

  /** What halving its filter would save. */
  long spareBytes() {
    return isBusy || filter == null || filter.isHalved ? 0 : filter.bytes() / 2;
  }

  void halveFilter() {
    filter = requireNonNull(filter).halved();
  }

  long liveRows() {
    return writtenRows - goneRows;
  }

  /** Gives the blocks that may have rows from one position up to another. */
  void forBlocks(long from, long to, Blocks blocks) {
    long start = Math.max(from, floor);
    for (int at = segmentAt(start); at < segments.size() && start < to; at++) {
      Segment segment = segments.get(at);
      int end = segment.blocksBefore(to);
      if (end == 0) {
        return;
      }
      blocks.accept(segment, Math.max(0, segment.blocksBefore(start) - 1), end);
    }
  }

  void read(long from, long to, Consumer<Batch> out) {
    long start = Math.max(from, floor);
    forBlocks(
        start,
        to,
        (segment, first, end) -> {
          byte[] bytes = segment.read(first, end);
          for (int block = first; block < end; block++) {
            Batch rows = segment.decode(bytes, first, block);
            long[] positions = block == first || block == end - 1 ? form.positions(rows) : null;
            out.accept(
                segment.pick(
                    block,
                    rows,
                    row -> positions == null || (positions[row] >= start && positions[row] < to),
                    false));
          }
        });
  }

  /** A position past {@code from}, with about this many blocks between the two. */
  long reach(long from, int blockCount) {
    long start = Math.max(from, floor);
    int left = blockCount;
    for (int at = segmentAt(start); at < segments.size(); at++) {
      Segment segment = segments.get(at);
      int next = segment.blocksBefore(start + 1);
      if (next + left < segment.blockCount()) {
        return segment.first(next + left);
      }
      left -= segment.blockCount() - next;
    }
    return Positions.END;
  }

  void dropBefore(long position) {
    floor = position;
    List<Segment> dropped = segments.subList(0, segmentAt(position));
    for (Segment segment : dropped) {
      segmentBytes -= segment.bytes();
      segment.free();
    }
    dropped.clear();
    if (filter != null) {
      filter.dropBefore(position >>> Positions.ROW_BITS);
    }
  }

  long bytes() {
    return 128 + segmentBytes + (filter == null ? 0 : filter.bytes());
  }

  /** The first segment that does not end before a position. */
  private int segmentAt(long position) {
    int low = 0;
    int high = segments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (segments.get(middle).last < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
