package dev.dunlin.engine.machine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedTimeTest {
  private static final long SECOND = 1_000_000;
  private static final long START = 1_800_000_000 * SECOND + 300_000;

  @Test
  void aJumpOfTheMonotonicClockBesideAFastCalendarMovesNoVersionsTime() {
    AgreedTime time = new AgreedTime();
    long second = START / SECOND * SECOND;
    assertThat(time.reachedMicros(new ClusterTime(second, second), 0)).isEqualTo(second);
    assertThat(time.reachedMicros(new ClusterTime(second, second + 3600 * SECOND), 23_000))
        .isEqualTo(second);
  }

  @Test
  void withNoAgreementToCountOnFromNeitherBoundIsTrusted() {
    AgreedTime time = new AgreedTime();
    long second = START / SECOND * SECOND;
    ClusterTime split = new ClusterTime(second - 1800 * SECOND, second + 1800 * SECOND);
    assertThat(time.reachedMicros(split, 0)).isZero();
    assertThat(time.reachedMicros(new ClusterTime(second, second), 0)).isEqualTo(second);
    assertThat(time.reachedMicros(split, 0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {-20 * SECOND, -SECOND / 2, 0, 20 * SECOND})
  void aCorrectedTimeRisesWithEachReadingAndIsOwnAgainOnceTheClockIsMended(long error) {
    AgreedTime time = new AgreedTime();
    long last = 0;
    for (long micros = 0; micros <= 5 * SECOND; micros += 250) {
      long truth = START + micros;
      long millis = micros / 1000;
      if (micros % 50_000 == 0) {
        long second = truth / SECOND * SECOND;
        time.hear(new ClusterTime(second, second), millis, millis);
        time.judge(truth + error, millis);
      }
      long now = time.correct(() -> truth + error, millis);
      assertThat(now).isGreaterThan(last).isBetween(truth - SECOND, truth);
      last = now;
    }
    for (int epoch = 0; epoch < 10_000; epoch++) {
      time.judge(START + 5 * SECOND, 5000);
    }
    assertThat(time.correct(() -> START + 5 * SECOND, 5000)).isEqualTo(START + 5 * SECOND);
  }
}
