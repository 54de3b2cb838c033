package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.tollgate.QuerySet;
import org.junit.jupiter.api.Test;

/**
 * Holds what a payment costs the plan of all 3,000 queries, in counts that no other load can
 * change. The limits are a little above today's figures, and should follow those down.
 */
class EventCostTest {
  private static final int CARDS = 200_000;
  private static final int SHARDS = 3;
  private static final int SHARD_ROWS = 1_000;

  /** By then the plan has found its thresholds, and has copied the merchants. */
  private static final int WARM_UP_PAYMENTS = 288_000;

  /** From one checkpoint to the next. */
  private static final int PAYMENTS = 72_000;

  @Test
  void aPaymentSendsFewRowsAndMakesLittleGarbage() {
    FlowBenchmark.Cost cost =
        FlowBenchmark.measure(
            QuerySet.named("full"), CARDS, SHARDS, SHARD_ROWS, WARM_UP_PAYMENTS, PAYMENTS);
    assertThat(cost.rowsSent()).as("%s", cost).isLessThan(14.5);
    assertThat(cost.garbageBytes()).as("%s", cost).isLessThan(20_000);
    assertThat(cost.savedBytes()).as("%s", cost).isLessThan(130);
  }
}
