package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallsTest {
  private final Stalls stalls = new Stalls();

  @Test
  void whileVersionsKeepComingAWriteWaitsOneSecond() {
    for (int version = 1; version < 20; version++) {
      assertThat(stalls.finished(version, 500L * version, 0)).isFalse();
      assertThat(stalls.roomWaitMillis(500L * version + 499)).isEqualTo(1_000);
    }
  }

  @Test
  void aStallLetsWritesWaitUntilItsBacklogHasHadTimeToDrain() {
    assertThat(stalls.roomWaitMillis(3_000)).isGreaterThan(3_000);
    long version = 0;
    for (long now = 3_000; now < 20_000; now += 100) {
      var _ = stalls.finished(++version, now, 0);
      assertThat(stalls.roomWaitMillis(now)).isGreaterThan(3_000);
    }
    for (long now = 20_000; now <= 22_000; now += 100) {
      var _ = stalls.finished(++version, now, 0);
    }
    assertThat(stalls.roomWaitMillis(22_000)).isEqualTo(1_000);
  }

  @Test
  void anOutageLastsUntilTheNewOwnersHaveCaughtUp() {
    stalls.resumed(10);
    assertThat(stalls.finished(8, 500, 0)).isTrue();
    assertThat(stalls.finished(9, 1_000, 0)).isTrue();
    assertThat(stalls.isOn(1_100)).isTrue();
    assertThat(stalls.finished(10, 1_500, 0)).isTrue();
    assertThat(stalls.isOn(1_600)).isFalse();
    assertThat(stalls.finished(11, 1_600, 0)).isFalse();
  }
}
