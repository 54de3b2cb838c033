package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Rates are in MB/s, of 160 at most. */
class CopyRateTest {
  private static final long MEGABYTE = 1_000_000;

  private final CopyRate rate = new CopyRate(160 * MEGABYTE);
  private long nowMillis;

  @Test
  void anIdleNodeCopiesAtFullSpeedUnlessItIsLate() {
    assertThat(copyFor(1, 0)).isEqualTo(160);
    rate.noteLate(nowMillis);
    assertThat(copyFor(1, 0)).isLessThan(25);
  }

  @Test
  void underLoadACopyStartsSlowlyAndSoDoesTheNextOne() {
    assertThat(copyFor(6, 8)).isEqualTo(25);
    assertThat(copyFor(10, 8)).isEqualTo(40);
    assertThat(copyFor(60, 8)).isEqualTo(160);
    nowMillis += 6_000;
    assertThat(copyFor(1, 8)).isEqualTo(20);
  }

  @Test
  void latenessSlowsItDownButItStillGainsOnTheInput() {
    copyFor(60, 15);
    rate.noteLate(nowMillis);
    rate.noteLate(nowMillis + 100);
    assertThat(copyFor(1, 15)).isBetween(80L, 85L);
    for (int second = 0; second < 10; second++) {
      rate.noteLate(nowMillis);
      copyFor(1, 15);
    }
    assertThat(copyFor(1, 15)).isBetween(30L, 33L);
  }

  /** Gives the rate in the last second. */
  private long copyFor(int seconds, long loadRate) {
    double millis = 0;
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1000;
      rate.noteLoad(loadRate * MEGABYTE, nowMillis);
      millis = rate.millis(MEGABYTE, nowMillis);
    }
    return Math.round(1000 / millis);
  }
}
