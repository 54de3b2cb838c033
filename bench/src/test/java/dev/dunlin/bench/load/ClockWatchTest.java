package dev.dunlin.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClockWatchTest {
  private Duration elapsed = Duration.ZERO;
  private Duration step = Duration.ZERO;
  private Duration nextPause = Duration.ZERO;
  private final ClockWatch watch = new ClockWatch(this::wallMillis, () -> elapsed.toNanos());

  @Test
  void aStepEitherWayVoidsTheRun() {
    step = Duration.ofSeconds(28);
    assertThat(watch.failure().orElseThrow()).contains("stepped by +28.0 s");

    step = Duration.ofSeconds(-3);
    assertThat(watch.failure().orElseThrow()).contains("stepped by -3.0 s");
  }

  @Test
  void aPauseBetweenTheReadingsIsNoStep() {
    nextPause = Duration.ofSeconds(28);

    assertThat(watch.failure()).isEmpty();
  }

  private long wallMillis() {
    long millis = elapsed.plus(step).toMillis();
    elapsed = elapsed.plus(nextPause);
    nextPause = Duration.ZERO;
    return millis;
  }
}
