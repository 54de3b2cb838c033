package dev.dunlin.checkpoint;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;

/**
 * What a node has synced of a shard's chain. Cuts are the same everywhere, so this is all that
 * another node must know to ask for what it lacks.
 *
 * @param base the cut that its compaction reaches, or 0
 * @param runs the epochs of its later deltas, in order, with neighbours joined
 */
record Inventory(long base, List<Run> runs) {
  record Run(long after, long through) {}

  static Inventory read(WireReader in) {
    return new Inventory(
        in.readLong(), in.readList(run -> new Run(run.readLong(), run.readLong())));
  }

  void write(WireWriter out) {
    out.writeLong(base)
        .writeList(runs, (run, to) -> to.writeLong(run.after()).writeLong(run.through()));
  }

  /** How far it goes from a cut without a gap. */
  long reach(long from) {
    return reachByRuns(Math.max(from, base));
  }

  /** The same without the base, which can't be entered part-way. */
  long reachByRuns(long from) {
    for (Run run : runs) {
      if (run.after() <= from && from < run.through()) {
        return run.through();
      }
    }
    return from;
  }

  /** Where the gap that starts at a cut ends. */
  long gapEnd(long from) {
    for (Run run : runs) {
      if (run.after() > from) {
        return run.after();
      }
    }
    return Long.MAX_VALUE;
  }

  long end() {
    return runs.isEmpty() ? base : runs.getLast().through();
  }
}
