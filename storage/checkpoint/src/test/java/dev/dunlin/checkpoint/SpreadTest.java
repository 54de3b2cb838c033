package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpreadTest {
  @ParameterizedTest
  @CsvSource({
    "2000, 1000000000, 1200",
    "60000, 1000000000, 1200",
    "1200, 1000000000, 400",
    "500, 1000000000, 50",
    "2000, 10000, 8"
  })
  void savesAndCopiesEndTogetherAndBeforeTheNextCut(
      long intervalMillis, long deltaBytes, double expectedMillis) {
    Spread spread = new Spread();
    spread.adopt(8, 16);
    spread.noteCut(100, 7000);
    spread.noteCut(200, 7000 + intervalMillis);
    spread.noteCut(200, 7001 + intervalMillis);

    assertThat(8 * spread.saveMillis(deltaBytes, deltaBytes)).isEqualTo(expectedMillis);
    assertThat(16 * 4 * spread.copyMillis(deltaBytes / 4, deltaBytes)).isEqualTo(expectedMillis);
  }
}
