package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import java.util.List;
import org.junit.jupiter.api.Test;

class FootprintTest {
  private static final int EPOCH_ROWS = 50_000;
  private static final long ROW_BYTES = 1_000;
  private static final Batch ROWS =
      Batch.inserts(List.of(new LongColumn(new long[EPOCH_ROWS])), EPOCH_ROWS);

  private final Footprint footprint = new Footprint(() -> 0);

  @Test
  void inputThatOperatorsHaveNotReachedCountsAsWhatTheyWillMakeOfIt() {
    for (long epoch = 1; epoch <= 20; epoch++) {
      footprint.addChanges(epoch, ROWS);
      finish(epoch);
    }
    assertThat(footprint.owedBytes()).isZero();

    for (long epoch = 21; epoch <= 40; epoch++) {
      footprint.addChanges(epoch, ROWS);
    }
    long trueBytes = 20 * ROW_BYTES * EPOCH_ROWS;
    assertThat(footprint.recentBytes()).isLessThan(trueBytes / 10);
    assertThat(footprint.owedBytes()).isBetween(trueBytes * 3 / 4, trueBytes * 5 / 4);

    for (long epoch = 21; epoch <= 40; epoch++) {
      finish(epoch);
    }
    assertThat(footprint.owedBytes()).isZero();
  }

  private void finish(long epoch) {
    footprint.addInFlow(epoch, ROW_BYTES * EPOCH_ROWS);
    footprint.publish(epoch, 0);
    footprint.flowed(epoch, 0);
  }
}
