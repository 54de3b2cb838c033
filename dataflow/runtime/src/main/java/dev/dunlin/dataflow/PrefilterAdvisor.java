package dev.dunlin.dataflow;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.prefilter.PrefilterState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds, on one shard, the shuffles whose keys seldom repeat, since most of their groups must be
 * small. It also finds the prefilters that have most of their rows in large cells, and so only
 * stand in the way. That is what a hot key makes of one.
 */
final class PrefilterAdvisor {
  /** A key counts as repeated if it came in the same round of so many rows. */
  private static final int ROUND_ROWS = 1_024;

  private static final int SEEN_BITS = 64 * ROUND_ROWS;

  /** A repeat outweighs this many new keys, so the lead grows while four keys in five are new. */
  private static final int NEW_KEYS_PER_REPEAT = 4;

  /** A few thousand keys are evidence enough, and the sooner rows move, the fewer they are. */
  private static final int LEAD_ROWS_PER_NEW_KEY = 8;

  private static final long LEAD_MAX = 65_536;

  /** A row is released to several members, and a short burst must not cost two scans. */
  private static final int RELEASED_PER_LEAD_ROW = 16;

  private final Map<Integer, Keys> byLane = new TreeMap<>();

  private static final class Keys {
    final long[] seen = new long[SEEN_BITS / Long.SIZE];
    int rowsInRound;
    long lead;

    /** The highest lead since the last survey. */
    long peak;

    /** The last plan in which it was asked whether the shuffle can have a prefilter. */
    @Nullable SharedPlan asked;

    boolean canHaveThreshold;

    void add(long[] hashes) {
      for (long hash : hashes) {
        if (++rowsInRound == ROUND_ROWS) {
          rowsInRound = 0;
          Arrays.fill(seen, 0);
        }
        int word = ((int) hash & (SEEN_BITS - 1)) / Long.SIZE;
        lead =
            Math.clamp(
                lead + ((seen[word] & (1L << hash)) == 0 ? 1 : -NEW_KEYS_PER_REPEAT), 0, LEAD_MAX);
        peak = Math.max(peak, lead);
        seen[word] |= 1L << hash;
      }
    }
  }

  void add(List<Section> sections) {
    for (Section section : sections) {
      if (Shuffle.hasLane(section.lane())
          && section.target() instanceof Section.ByKey(List<Integer> key)) {
        byLane
            .computeIfAbsent(section.lane(), _ -> new Keys())
            .add(Hashing.hash(section.rows().columns(key), section.rows().size()));
      }
    }
  }

  List<Survey.PrefilterStep> survey(SharedPlan plan, ShardOperators operators) {
    List<Survey.PrefilterStep> steps = new ArrayList<>();
    byLane
        .keySet()
        .removeIf(lane -> Shuffle.containing(Shuffle.operatorOf(lane), plan.nodes()).isEmpty());
    byLane.forEach((lane, keys) -> {
      if (keys.peak > 0 && canHaveThreshold(lane, keys, plan)) {
        steps.add(
            new Survey.PrefilterStep(
                Shuffle.operatorOf(lane), PrefilterOrder.IN, LEAD_ROWS_PER_NEW_KEY * keys.peak));
      }
      keys.peak = 0;
    });
    for (int number : plan.prefilters().operators()) {
      Running running = operators.get(number);
      PrefilterMove move = PrefilterMove.of(number, plan.nodes()).orElse(null);
      if (running == null || move == null) {
        continue;
      }
      if (move.phase() == PrefilterMove.Phase.DRAINED) {
        steps.add(new Survey.PrefilterStep(number, PrefilterOrder.DROP, Long.MAX_VALUE));
      } else if (plan.prefilters().isLeft(move)) {
        steps.add(new Survey.PrefilterStep(number, PrefilterOrder.OUT, Long.MAX_VALUE));
      } else if (move.phase() == PrefilterMove.Phase.ALL_ROWS) {
        steps.add(new Survey.PrefilterStep(number, PrefilterOrder.IN, Long.MAX_VALUE));
      } else if (running.operatorInstance instanceof StatefulInstance holder
          && holder.state instanceof PrefilterState state) {
        steps.add(
            new Survey.PrefilterStep(
                number, PrefilterOrder.OUT, state.releasedLead() / RELEASED_PER_LEAD_ROW));
      }
    }
    return steps;
  }

  private static boolean canHaveThreshold(int lane, Keys keys, SharedPlan plan) {
    if (keys.asked == null || !keys.asked.hasOperatorsOf(plan)) {
      keys.asked = plan;
      keys.canHaveThreshold =
          PrefilterDesign.around(
                  Shuffle.operatorOf(lane),
                  plan.nodes(),
                  plan.views(),
                  plan.prefilters().excluded())
              .isPresent();
    }
    return keys.canHaveThreshold;
  }
}
