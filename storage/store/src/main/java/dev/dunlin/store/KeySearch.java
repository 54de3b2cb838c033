package dev.dunlin.store;

import com.carrotsearch.hppc.LongHashSet;
import dev.dunlin.core.Batch;
import dev.dunlin.segment.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Takes some keys' rows out of runs. It reads each block once, and many of them at a time. */
final class KeySearch {
  private static final int READS_MAX = 64;

  private static final class Read implements Runnable {
    final Run run;
    final Segment segment;
    final int block;
    byte[] bytes = {};

    /** The first key that it is for, and whether that is the only one. */
    final long key;

    boolean isShared;

    Read(Run run, Segment segment, int block, long key) {
      this.key = key;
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
                    (hashes[row] == read.key || (read.isShared && sought.contains(hashes[row])))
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
      for (int key : order) {
        if (run.filter == null || run.filter.mayHave(keys[key]) != 0) {
          plan(run, keys[key], reads);
        }
      }
    }
    return reads;
  }

  /** Keys come in order, so a block that is wanted again is among the last. */
  private static void plan(Run run, long key, List<Read> reads) {
    run.forBlocks(
        Positions.first(key),
        Positions.after(key),
        (segment, from, to) -> {
          for (int block = from; block < to; block++) {
            Read planned = planned(reads, segment, block);
            if (planned != null) {
              planned.isShared = true;
            } else if (!segment.isGone(block)) {
              reads.add(new Read(run, segment, block, key));
            }
          }
        });
  }

  private static @Nullable Read planned(List<Read> reads, Segment segment, int block) {
    for (Read read : reads.reversed()) {
      if (!read.segment.equals(segment) || read.block < block) {
        return null;
      } else if (read.block == block) {
        return read;
      }
    }
    return null;
  }
}
