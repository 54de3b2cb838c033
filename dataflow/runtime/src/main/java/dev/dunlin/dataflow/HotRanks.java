package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;
import java.util.List;
import java.util.Optional;

/**
 * Looks for a top-N with a partition that brings a shard far more rows than all else does. A {@link
 * RankSplit} adds an exchange to every node's epochs, so a root that is only somewhat busier than
 * the others is left alone.
 */
final class HotRanks {

  /** A partition is hot with this many times the shard's other rows. */
  private static final int HOT_FACTOR = 8;

  /** A partition that has cooled soon makes way for the next. */
  private static final long LEAD_MAX = 65_536;

  /** The rows of a section that are looked at. Each stands for its share of the section. */
  private static final int SAMPLES = 4;

  private int operator = -1;
  private long partitionHash;
  private long lead;
  private long draws;

  /** Takes one route's input of an epoch. */
  void add(List<Section> sections, SharedPlan plan) {
    for (Section section : sections) {
      int size = section.rows().size();
      if (size >= SAMPLES
          && plan.exchangeInputsByLane().find(section.lane()) instanceof ExchangeInput.Rows
          && section.target() instanceof Section.ByKey(List<Integer> key)) {
        for (int sample = 0; sample < SAMPLES; sample++) {
          int row = Math.floorMod(Hashing.combine(0, draws++), size);
          vote(section.rows().slice(row, row + 1), key, size / SAMPLES);
        }
      } else {
        oppose(size);
      }
    }
  }

  Optional<Survey.Values> survey(SharedPlan plan) {
    return lead <= 0
        ? Optional.empty()
        : RankSplit.of(operator, plan.nodes()).map(_ -> new Survey.Values(operator, lead));
  }

  private void vote(Batch row, List<Integer> key, int rowCount) {
    long hash = Hashing.hash(row.columns(key), 1)[0];
    if (hash == partitionHash) {
      lead = Math.min(LEAD_MAX, lead + rowCount);
      return;
    }
    oppose(rowCount);
    if (lead <= 0) {
      partitionHash = hash;
      operator = Family.operators(row)[0];
    }
  }

  /** The lead can go under zero, or one large epoch of a route would outweigh all other routes. */
  private void oppose(long rowCount) {
    lead = Math.max(-HOT_FACTOR * LEAD_MAX, lead - HOT_FACTOR * rowCount);
  }
}
