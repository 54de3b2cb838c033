package dev.dunlin.log;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Which records a copy has: an unbroken run from just after a base, and the stamp of each. */
final class Lineage {
  /** The base, and then the first record of each later stamp. */
  private final List<Mark> starts;

  private long baseEpoch;
  private long last;

  Lineage(Base base) {
    this(List.of(base.mark()), base.epoch(), base.index());
  }

  private Lineage(List<Mark> starts, long baseEpoch, long last) {
    this.starts = new ArrayList<>(starts);
    this.baseEpoch = baseEpoch;
    this.last = last;
  }

  static Lineage read(WireReader in) {
    return new Lineage(in.readList(Mark::read), in.readLong(), in.readLong());
  }

  WireWriter write(WireWriter out) {
    return out.writeList(starts, Mark::write).writeLong(baseEpoch).writeLong(last);
  }

  Lineage copy() {
    return new Lineage(starts, baseEpoch, last);
  }

  Base base() {
    return new Base(starts.getFirst(), baseEpoch);
  }

  long baseIndex() {
    return starts.getFirst().index();
  }

  long last() {
    return last;
  }

  Mark tail() {
    return new Mark(starts.getLast().stamp(), last);
  }

  /** For an index from the base to the last. */
  long stampAt(long index) {
    int run = starts.size() - 1;
    while (starts.get(run).index() > index) {
      run--;
    }
    return starts.get(run).stamp();
  }

  /** Whether this record is the base, or one of those after it. */
  boolean has(long stamp, long index) {
    return baseIndex() <= index && index <= last && stampAt(index) == stamp;
  }

  /** Whether a committed record is here, or has been trimmed away. */
  boolean reaches(Mark committed) {
    return committed.index() < baseIndex()
        ? Ballot.compareStamps(committed.stamp(), starts.getFirst().stamp()) <= 0
        : has(committed.stamp(), committed.index());
  }

  /** The last index at which both are known to have the same record, or 0. */
  long sharedWith(Lineage other) {
    int mine = starts.size() - 1;
    int theirs = other.starts.size() - 1;
    while (mine >= 0 && theirs >= 0) {
      int order = Ballot.compareStamps(starts.get(mine).stamp(), other.starts.get(theirs).stamp());
      if (order == 0) {
        return Math.min(endOf(mine), other.endOf(theirs));
      } else if (order > 0) {
        mine--;
      } else {
        theirs--;
      }
    }
    return 0;
  }

  /** Makes this record the last. The one before it must be here. */
  void endWith(long stamp, long index) {
    while (starts.getLast().index() >= index) {
      starts.removeLast();
    }
    if (starts.getLast().stamp() != stamp) {
      starts.add(new Mark(stamp, index));
    }
    last = index;
  }

  /** Drops the records through {@code base}, which must be here. */
  void trimTo(Base base) {
    starts.removeIf(start -> start.index() <= base.index());
    starts.addFirst(base.mark());
    baseEpoch = base.epoch();
  }

  private long endOf(int run) {
    return run == starts.size() - 1 ? last : starts.get(run + 1).index() - 1;
  }
}
