package dev.dunlin.segment;

import java.util.AbstractList;
import java.util.List;

/** The runs of a read: those in files, whose totals are known, and then a few others. */
final class RunList extends AbstractList<Run> {
  private final SavedRuns saved;
  private final List<Run> others;

  RunList(SavedRuns saved, List<Run> others) {
    this.saved = saved;
    this.others = others;
  }

  static RunList of(List<Run> runs) {
    return new RunList(SavedRuns.NONE, runs);
  }

  @Override
  public int size() {
    return saved.size() + others.size();
  }

  @Override
  public Run get(int place) {
    return place < saved.size() ? saved.get(place) : others.get(place - saved.size());
  }

  long rowCount() {
    long count = saved.rowCount;
    for (Run run : others) {
      count += run.info.rowCount();
    }
    return count;
  }

  long length() {
    long length = saved.length;
    for (Run run : others) {
      length += run.info.length();
    }
    return length;
  }

  long estimatedWeight(Cutoff cutoff) {
    long weight = saved.estimatedWeight(cutoff);
    for (Run run : others) {
      weight += cutoff.estimateLeft(run.info.weight(), run.info.timesIn(cutoff.column()));
    }
    return weight;
  }
}
