package dev.dunlin.engine.waits;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StarvationTest {
  private final Starvation node = new Starvation();
  private long nowMillis;

  private boolean isSlow;

  @Test
  void anOwnerThatStaysBehindItsSpareAsksUntilSoonAfterThatHasEnded() {
    assertThat(run(7, true)).isFalse();
    assertThat(run(2, true)).isTrue();
    assertThat(run(100, true)).isTrue();
    assertThat(run(9, false)).isTrue();
    assertThat(run(2, false)).isFalse();
  }

  @Test
  void aLagThatComesAndGoesMarksNothing() {
    for (int times = 0; times < 10; times++) {
      assertThat(run(5, true)).isFalse();
      assertThat(run(5, false)).isFalse();
    }
  }

  @Test
  void oneLongPauseMarksNothing() {
    nowMillis += 20_000;
    assertThat(run(3, true)).isFalse();
  }

  /** Returns the verdict after so many seconds. */
  private boolean run(int seconds, boolean isOutrun) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      nowMillis += 100;
      isSlow = node.judge(isOutrun, nowMillis);
    }
    return isSlow;
  }
}
