package dev.dunlin.dataflow;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import java.util.List;
import java.util.Optional;

/**
 * Looks for a group whose values, which no hop can fold, are a large part of all that a shard
 * takes.
 */
final class HotValues {
  /** Rows that are no values count this many times less, so a fifth of all rows is enough. */
  private static final int OTHER_ROWS_PER_VALUE = 4;

  private final Majority groups = new Majority();
  private int aggregate = -1;

  void add(List<Section> sections, SharedPlan plan) {
    long otherRows = 0;
    for (Section section : sections) {
      if (section.lane() != Halts.LANE
          && plan.inletsByLane().get(section.lane()) instanceof Inlet.Partials inlet
          && section.lane() > inlet.firstLane()
          && section.target() instanceof Section.ByKey(List<Integer> key)) {
        int leader = groups.add(section.rows(), key);
        if (leader >= 0) {
          aggregate = (int) ((LongColumn) section.rows().column(0)).values()[leader];
        }
      } else {
        otherRows += section.rows().size();
      }
    }
    groups.oppose(otherRows / OTHER_ROWS_PER_VALUE);
  }

  /** The leading group's aggregate, if it can be split further. */
  Optional<Survey.Values> survey(SharedPlan plan) {
    return aggregate < 0
        ? Optional.empty()
        : ValueSplit.of(aggregate, plan.nodes())
            .map(_ -> new Survey.Values(aggregate, groups.lead()));
  }
}
