package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainPaceTest {
  private static final long MILLI = 1_000_000;
  private static final long PASS_BYTES = 4_000;

  private final DrainPace pace = new DrainPace();

  /** Epochs of 200 ms finish in 40, so a step may add 220 ms, or 1,000 bytes. */
  @ParameterizedTest
  @CsvSource({"1, 1, 32, 32", "20, 1, 7, 11", "1, 400, 1.5, 2.5", "500, 1, 1, 1"})
  void stepsGrowUntilTheyCostTimeOrMemory(
      long usualMillis, long usualBytes, double least, double most) {
    long bytes = 0;
    pace.setBacklog(true);
    for (long epoch = 1; epoch <= 100; epoch++) {
      double size = epoch % 4 == 0 ? pace.factor() : 0;
      pace.closed(200 * epoch * MILLI, bytes, size > 0);
      bytes += (long) (size * (double) usualBytes);
      pace.finished(
          (200 * epoch + 40 + (long) (size * (double) usualMillis)) * MILLI, bytes, PASS_BYTES);
    }
    assertThat(pace.factor()).isBetween(least, most);

    pace.setBacklog(false);
    assertThat(pace.factor()).isOne();
  }
}
