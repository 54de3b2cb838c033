package dev.dunlin.store;

import com.carrotsearch.hppc.LongHashSet;
import dev.dunlin.core.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Takes some keys' rows out of runs. It reads each block once, and many of them at a time. */
final class KeySearch {
  private static final int READS_MAX = 64;

  private static final class Read implements Runnable {
    final Run run;
    final Segment segment;
    final int block;
    byte[] bytes = {};

    Read(Run run, Segment segment, int block) {
      this.run = run;
      this.segment = segment;
      this.block = block;
    }

    @Override
    public void run() {
      bytes = segment.read(block, block + 1);
    }
  }

  private KeySearch() {}

  /** {@code keys} and {@code sought} hold the same hashes. */
  static void run(
      Shelf shelf,
      Form form,
      List<Run> runs,
      long[] keys,
      LongHashSet sought,
      BiConsumer<Run, Batch> out) {
    List<Read> reads = plan(runs, keys);
    for (int from = 0; from < reads.size(); from += READS_MAX) {
      List<Read> some = reads.subList(from, Math.min(reads.size(), from + READS_MAX));
      shelf.disk.overlap(List.copyOf(some));
      for (Read read : some) {
        Batch rows = read.segment.decode(read.bytes, read.block, read.block);
        read.bytes = new byte[0];
        long[] hashes = form.hashes(rows);
        long[] positions =
            read.segment.first(read.block) < read.run.floor ? form.positions(rows) : null;
        out.accept(
            read.run,
            read.segment.pick(
                read.block,
                rows,
                row ->
                    sought.contains(hashes[row])
                        && (positions == null || positions[row] >= read.run.floor),
                true));
      }
    }
  }

  private static List<Read> plan(List<Run> runs, long[] keys) {
    long[] firsts = new long[keys.length];
    for (int key = 0; key < keys.length; key++) {
      firsts[key] = Positions.first(keys[key]);
    }
    int[] order = Positions.order(firsts);
    List<Read> reads = new ArrayList<>();
    for (Run run : runs) {
      Run.Blocks note =
          (segment, from, to) -> {
            boolean goesOn = !reads.isEmpty() && reads.getLast().segment.equals(segment);
            int start = goesOn ? Math.max(from, reads.getLast().block + 1) : from;
            for (int block = start; block < to; block++) {
              if (!segment.isGone(block)) {
                reads.add(new Read(run, segment, block));
              }
            }
          };
      for (int key : order) {
        if (run.filter == null || run.filter.mayHave(keys[key]) != 0) {
          run.forBlocks(firsts[key], Positions.after(keys[key]), note);
        }
      }
    }
    return reads;
  }
}
