package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FaultsTest {
  /** Run more with {@code -Dseeds=20000}. */
  @Test
  void everySafeCutReadsBackThroughFaults() {
    int checkedReads =
        IntStream.range(0, Integer.getInteger("seeds", 150)).parallel().map(FaultsTest::run).sum();
    assertThat(checkedReads).isPositive();
  }

  private static int run(int seed) {
    FaultRun run = new FaultRun(seed);
    try {
      run.run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed, e);
    }
    return run.checkedReads;
  }
}
