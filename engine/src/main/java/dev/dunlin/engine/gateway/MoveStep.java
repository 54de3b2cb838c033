package dev.dunlin.engine.gateway;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.plan.StagingTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The keys of a committed stage that move together.
 *
 * @param end no key of their kind is left before this point of the circle, once they have moved
 */
record MoveStep(Batch keys, long end) {
  static final int FIRST_KEYS = 8;

  private static final int GROWTH_MAX = 4;

  /** Each shard has answered for an arc that it can take, and the shortest holds for all. */
  static MoveStep of(StagingTable stagingTable, List<Tagged> answers, int keysMax) {
    List<Batch> parts = new ArrayList<>(List.of(Batch.empty(stagingTable.table().types())));
    answers.forEach(answer -> parts.add(answer.rows()));
    Batch offered = Batch.concat(parts);
    List<Integer> key = stagingTable.table().primaryKey();
    long endOfMost =
        Arrays.stream(Hashing.hash(offered.columns(key), offered.size()))
            .map(hash -> hash & (Arc.TURN - 1))
            .sorted()
            .skip(keysMax - 1L)
            .map(point -> point + 1)
            .findFirst()
            .orElse(Arc.TURN);
    long end = answers.stream().mapToLong(Tagged::tag).reduce(endOfMost, Math::min);
    return new MoveStep(new Arc(0, end).select(offered, key), end);
  }

  /**
   * The shards go by what the last arc has caused. That is nothing if its rows had moved before, as
   * when this node stands in for another.
   */
  int nextKeysMax() {
    return Math.max(FIRST_KEYS, GROWTH_MAX * keys.size());
  }
}
