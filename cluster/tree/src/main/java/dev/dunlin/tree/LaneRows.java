package dev.dunlin.tree;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LazyBatch;
import dev.dunlin.core.Section;
import java.util.Arrays;
import java.util.List;

/** All the fragments of one lane and target in a cover. There is at least one. */
final class LaneRows {
  private final Fragment[] fragments;
  private final Section heading;
  private final int size;

  LaneRows(Fragment... fragments) {
    this.fragments = fragments;
    Section mostSums = fragments[0].heading();
    int rowCount = 0;
    for (Fragment fragment : fragments) {
      rowCount += fragment.size();
      mostSums =
          fragment.heading().sumCount() > mostSums.sumCount() ? fragment.heading() : mostSums;
    }
    heading = mostSums;
    size = rowCount;
  }

  static LaneRows of(Section section) {
    return new LaneRows(new Fragment.Whole(section));
  }

  /** See {@link Fragment#heading}. */
  Section heading() {
    return heading;
  }

  int size() {
    return size;
  }

  Batch[] batches() {
    Batch[] batches = new Batch[fragments.length];
    for (int at = 0; at < batches.length; at++) {
      batches[at] = fragments[at].rows();
    }
    return batches;
  }

  Section toSection() {
    return heading.withRows(Batch.concat(Arrays.asList(batches())));
  }

  /** Adds a section for each shard that has rows. They go by key, and have made their last hop. */
  void addByShard(List<List<Section>> byShard) {
    LazyBatch[] parts = new LazyBatch[fragments.length];
    int[] from = new int[fragments.length];
    int[] to = new int[fragments.length];
    for (int shard = 0; shard < byShard.size(); shard++) {
      boolean hasRows = false;
      for (int at = 0; at < fragments.length; at++) {
        Fragment.Packed fragment = (Fragment.Packed) fragments[at];
        parts[at] = fragment.lazyRows();
        from[at] = to[at];
        to[at] = fragment.shardEnds()[shard];
        hasRows |= to[at] > from[at];
      }
      if (hasRows) {
        byShard.get(shard).add(heading.withRows(LazyBatch.concat(parts, from, to)));
      }
    }
  }
}
