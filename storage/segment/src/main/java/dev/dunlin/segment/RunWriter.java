package dev.dunlin.segment;

import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.RowBytes;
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
  private final LongArrayList probes = new LongArrayList();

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

  /** Lists what a filter is to know of some rows. */
  static void addProbes(SortedRows rows, int from, int to, Layout layout, LongArrayList probes) {
    long[] hashes = rows.keyHashes();
    for (int row = from; row < to; row++) {
      if (row == from || hashes[row] != hashes[row - 1]) {
        probes.add(BloomFilter.probeOfKey(hashes[row]));
      }
      if (layout.lookups() == Layout.Lookups.ROWS) {
        probes.add(BloomFilter.probeOfRow(hashes[row], rows.positions()[row]));
      }
    }
  }

  void add(SortedRows rows) {
    for (int from = 0; from < rows.size(); ) {
      from = addBlock(rows, from);
    }
  }

  /** Writes one block, of rows that follow all earlier ones, and says where it ends among them. */
  int addBlock(SortedRows rows, int from) {
    if (blockFirsts.size() == Page.BLOCKS) {
      endPage();
    }
    Batch most = rows.slice(from, Math.min(rows.size(), from + settings.blockRows()));
    long bytesMax = (long) settings.blockRows() * SegmentSettings.ROW_BYTES;
    Batch block = most.slice(0, RowBytes.endOfRun(most, 0, bytesMax));
    blockFirsts.add(rows.positions()[from]);
    blockOffsets.add(length);
    blockCount++;
    write(to -> BatchCodec.writeCompact(block, to));
    if (layout.lookups() != Layout.Lookups.NONE) {
      addProbes(rows, from, from + block.size(), layout, probes);
    }
    rowCount += block.size();
    for (long each : block.weights()) {
      weight += each;
      negativeRows += each >>> (Long.SIZE - 1);
    }
    times = times.union(layout.times(block));
    return from + block.size();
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
