package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import org.junit.jupiter.api.Test;

/**
 * Holds what a payment costs the plan of all 3,000 queries, in counts that no other load can
 * change. The limits are a little above today's figures, and should follow those down.
 */
class EventCostTest {
  private static final Scale SCALE = new Scale(200_000, 100_000);
  private static final int SHARDS = 3;

  /** By then the plan has found its thresholds, and rows have moved behind them. */
  private static final int WARM_UP_EPOCHS = 50;

  /** From one checkpoint to the next. */
  private static final int EPOCHS = 20;

  @Test
  void aPaymentSendsFewRowsAndMakesLittleGarbage() {
    FlowBenchmark.Cost cost =
        FlowBenchmark.measure(QuerySet.named("full"), SCALE, SHARDS, WARM_UP_EPOCHS, EPOCHS);
    assertThat(cost.rowsSent()).as("%s", cost).isLessThan(14.0);
    assertThat(cost.garbageBytes()).as("%s", cost).isLessThan(13_000);
    assertThat(cost.savedBytes()).as("%s", cost).isLessThan(90);
  }
}
