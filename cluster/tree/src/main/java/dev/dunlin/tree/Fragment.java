package dev.dunlin.tree;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.LazyBatch;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** One source's rows of one lane and target. */
sealed interface Fragment {
  /** A section with the fragment's lane, target and sums. Its rows mean nothing. */
  Section heading();

  int size();

  long bytes();

  Batch rows();

  /** Rows that are ready for use. */
  record Whole(Section heading) implements Fragment {
    @Override
    public int size() {
      return heading.rows().size();
    }

    @Override
    public long bytes() {
      return heading.rows().estimatedBytes();
    }

    @Override
    public Batch rows() {
      return heading.rows();
    }
  }

  /**
   * Rows that have made a hop.
   *
   * @param shardEnds after their last hop, rows that go by key are sorted by the receiver's shards,
   *     and this has where those of each shard end. Otherwise it is empty
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the array.
  record Packed(Section heading, int[] shardEnds, LazyBatch lazyRows) implements Fragment {
    @Override
    public int size() {
      return lazyRows.size();
    }

    @Override
    public long bytes() {
      return lazyRows.estimatedBytes();
    }

    @Override
    public Batch rows() {
      return lazyRows.toBatch();
    }
  }

  /** Writes all of a fragment but its rows, which follow as a batch. */
  static void writeStart(Section heading, int[] shardEnds, WireWriter out) {
    SectionCodec.writeHeading(heading, out);
    for (int end : shardEnds) {
      out.writeInt(end);
    }
  }

  /**
   * Reads a count, and then that many fragments.
   *
   * @param shardCount how many shards the receiver has, or 0 before the last hop
   */
  static List<Fragment> readAll(WireReader in, int shardCount) {
    int count = in.readCount();
    if (count == 0) {
      return List.of();
    }
    List<Fragment> fragments = new ArrayList<>(count);
    while (fragments.size() < count) {
      Section heading = SectionCodec.readHeading(in);
      int[] ends = new int[heading.target() instanceof Section.ByKey ? shardCount : 0];
      int last = 0;
      for (int shard = 0; shard < ends.length; shard++) {
        ends[shard] = in.readInt();
        MalformedException.require(ends[shard] >= last, "a shard's rows end before they start");
        last = ends[shard];
      }
      LazyBatch rows = BatchCodec.readLazily(in);
      MalformedException.require(
          ends.length == 0 || last == rows.size(), "some rows have no shard");
      fragments.add(new Packed(heading, ends, rows));
    }
    return fragments;
  }
}
