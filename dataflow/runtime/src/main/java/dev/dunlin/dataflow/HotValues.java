package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntLongHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Looks for a key whose values, which no hop can fold, are a large part of all that a shard takes.
 */
final class HotValues {
  /**
   * Rows that are no values count this many times less, so a fifth of all rows is enough. A
   * shuffled row stands for several partials, and counts in full.
   */
  private static final int OTHER_ROWS_PER_VALUE = 4;

  private static final int DRAWS_MAX = 16;

  private final Majority groups = new Majority();
  private final HotRanks ranks = new HotRanks();
  private int aggregate = -1;
  private long draws;

  void add(List<Section> sections, SharedPlan plan) {
    ranks.add(sections, plan);
    long otherRows = 0;
    long valueRows = 0;
    long keyRowsMax = 0;
    IntLongHashMap rowsByPool = new IntLongHashMap();
    List<Section> values = new ArrayList<>();
    for (Section section : sections) {
      if (Shuffle.hasLane(section.lane())) {
        otherRows += (long) OTHER_ROWS_PER_VALUE * section.rows().size();
      } else if (section.lane() != Halts.LANE
          && plan.exchangeInputsByLane().get(section.lane())
              instanceof ExchangeInput.Partials exchangeInput
          && section.lane() > exchangeInput.firstLane()
          && section.target() instanceof Section.ByKey(List<Integer> key)) {
        values.add(section);
        valueRows += section.rows().size();
        // An operator's number is in a scattered key, so no other family can have that key.
        int pool = key.contains(0) ? exchangeInput.firstLane() : -1;
        keyRowsMax = Math.max(keyRowsMax, rowsByPool.addTo(pool, section.rows().size()));
      } else {
        otherRows += section.rows().size();
      }
    }
    long opposingRows = otherRows / OTHER_ROWS_PER_VALUE;
    if (groups.lead() == 0 && 2 * keyRowsMax <= valueRows + opposingRows) {
      // No key can have most of these rows, so none need be looked at.
      return;
    }
    values.forEach(
        section -> groups.add(section.rows(), ((Section.ByKey) section.target()).columns()));
    groups.oppose(opposingRows);
    int drawCount = groups.lead() > 0 ? DRAWS_MAX : 0;
    while (drawCount-- > 0 && !drawAggregate(values)) {
      // A leading key has a fifth of the values or more, so a few draws find one.
    }
  }

  /** Many aggregates may have the leading key. The more values one has, the sooner it is drawn. */
  private boolean drawAggregate(List<Section> values) {
    long total = values.stream().mapToLong(section -> section.rows().size()).sum();
    long row = Math.floorMod(Hashing.combine(0, draws++), Math.max(1, total));
    for (Section section : values) {
      Batch rows = section.rows();
      if (row >= 0
          && row < rows.size()
          && groups.isLeading(rows, ((Section.ByKey) section.target()).columns(), (int) row)) {
        aggregate = (int) ((LongColumn) rows.column(0)).values()[(int) row];
        return true;
      }
      row -= rows.size();
    }
    return false;
  }

  /** A hot top-N, or else an aggregate of the leading key, if it can be split further. */
  Optional<Survey.Values> survey(SharedPlan plan) {
    return ranks.survey(plan).or(() -> surveyAggregate(plan));
  }

  private Optional<Survey.Values> surveyAggregate(SharedPlan plan) {
    return aggregate < 0
        ? Optional.empty()
        : ValueSplit.of(aggregate, plan.nodes())
            .map(_ -> new Survey.Values(aggregate, groups.lead()));
  }
}
