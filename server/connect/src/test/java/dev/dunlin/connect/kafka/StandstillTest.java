package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandstillTest {
  @ParameterizedTest
  @CsvSource({
    "5,   0, 1, 0, false, false",
    "11,  0, 1, 0, false, true",
    "11,  0, 1, 0, true,  true",
    "11,  0, 1, 1, false, false",
    "61,  0, 1, 1, false, true",
    "100, 0, 1, 1, true,  false",
    "100, 0, 0, 0, false, false",
    "100, 1, 1, 1, false, false"
  })
  void onlyUnreadRecordsThatWaitInVainAreAnObstacle(
      int looks, long ownStep, long lag, long totalStep, boolean isHeld, boolean standsStill) {
    Standstill standstill = new Standstill();
    for (int look = 1; look <= looks; look++) {
      standstill.look(0, look * ownStep, look * ownStep + lag, look * totalStep, isHeld);
    }
    assertThat(standstill.obstacle(0, looks * ownStep).isPresent()).isEqualTo(standsStill);
    assertThat(standstill.obstacle(0, looks * ownStep + 1)).isEmpty();
  }
}
