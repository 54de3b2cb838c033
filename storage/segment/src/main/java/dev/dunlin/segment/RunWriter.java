package dev.dunlin.segment;

import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.WireWriter;
import java.util.function.Consumer;

/** Encodes a run as its rows come, in memory that hardly grows with it. */
final class RunWriter {
  private final long store;
  private final Layout layout;
  private final SegmentSettings settings;
  private final Consumer<byte[]> out;

  // Of the open page.
  private final LongArrayList blockFirsts = new LongArrayList();
  private final LongArrayList blockOffsets = new LongArrayList();
  private final LongArrayList probes = new LongArrayList(0);

  private final LongArrayList pageFirsts = new LongArrayList();
  private final LongArrayList pageOffsets = new LongArrayList();
  private final LongArrayList pageLengths = new LongArrayList();

  private int blockCount;
  private long length;
  private long rowCount;
  private long negativeRows;
  private long weight;
  private TimeRange times = TimeRange.NONE;

  RunWriter(long store, Layout layout, SegmentSettings settings, Consumer<byte[]> out) {
    this.store = store;
    this.layout = layout;
    this.settings = settings;
    this.out = out;
  }

  void add(RowBuffer rows) {
    add(rows, 0, rows.size());
  }

  void add(RowBuffer rows, int from, int to) {
    for (int next = from; next < to; ) {
      next = addBlock(rows, next, to);
    }
  }

  /** Writes one block, of rows that follow all earlier ones, and says where it ends among them. */
  private int addBlock(RowBuffer rows, int from, int end) {
    if (blockFirsts.size() == Page.BLOCKS) {
      endPage();
    }
    int to = rows.endOfBlock(from, end, settings.blockRows(), settings.blockBytes());
    long[] cells = rows.cells();
    blockFirsts.add(cells[rows.at(RowBuffer.POSITIONS) + from]);
    blockOffsets.add(length);
    blockCount++;
    write(into -> rows.writeBlock(from, to, into));
    if (layout.lookups() != Layout.Lookups.NONE) {
      addProbes(rows, from, to);
    }
    rowCount += to - from;
    for (int row = from, at = rows.weightsAt(); row < to; row++) {
      weight += cells[at + row];
      negativeRows += cells[at + row] >>> (Long.SIZE - 1);
    }
    noteTimes(rows, from, to);
    return to;
  }

  private void addProbes(RowBuffer rows, int from, int to) {
    long[] cells = rows.cells();
    int at = rows.at(RowBuffer.KEY_HASHES);
    if (probes.buffer.length == 0) {
      probes.ensureCapacity(Math.min(rows.size(), Page.BLOCKS * settings.blockRows()));
    }
    for (int row = from; row < to; row++) {
      if (row == from || cells[at + row] != cells[at + row - 1]) {
        probes.add(BloomFilter.probeOfKey(cells[at + row]));
      }
      if (layout.lookups() == Layout.Lookups.ROWS) {
        probes.add(
            BloomFilter.probeOfRow(cells[at + row], cells[rows.at(RowBuffer.POSITIONS) + row]));
      }
    }
  }

  private void noteTimes(RowBuffer rows, int from, int to) {
    int column = layout.timeColumn();
    if (column == Layout.NO_TIME) {
      times = TimeRange.ALL;
      return;
    }
    long earliest = times.earliest();
    long latest = times.latest();
    for (int row = from; row < to; row++) {
      long time = rows.time(column, row);
      earliest = Math.min(earliest, time);
      latest = Math.max(latest, time);
    }
    times = new TimeRange(earliest, latest);
  }

  RunInfo finish(long discardedBefore) {
    int footerLength = 0;
    if (blockCount > 1) {
      endPage();
      Footer footer =
          new Footer(
              blockCount, pageFirsts.toArray(), pageOffsets.toArray(), pageLengths.toArray());
      footerLength = write(footer::write);
    }
    return new RunInfo(
        store,
        layout,
        length,
        footerLength,
        rowCount,
        negativeRows,
        weight,
        times,
        discardedBefore);
  }

  private void endPage() {
    blockOffsets.add(length);
    Page page =
        new Page(
            blockFirsts.toArray(),
            blockOffsets.toArray(),
            BloomFilter.of(probes.buffer, probes.size()));
    pageFirsts.add(blockFirsts.get(0));
    pageOffsets.add(length);
    pageLengths.add(write(page::write));
    blockFirsts.clear();
    blockOffsets.clear();
    probes.clear();
  }

  private int write(Consumer<WireWriter> body) {
    byte[] bytes = Checksummed.encode(body);
    out.accept(bytes);
    length += bytes.length;
    return bytes.length;
  }
}
