package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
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

  @Test
  void theGuestsOfAMachineCopyAtAnEvenRateAndEndBeforeTheNextCut() {
    long deltaBytes = 1_500_000;
    long[] waitsMillis = new long[8];
    for (int node = 0; node < waitsMillis.length; node++) {
      Spread spread = new Spread();
      spread.adoptAsGuest(1, new NodeId(400 + node));
      assertThat(spread.noteOffered(100, deltaBytes, 7000)).isZero();
      waitsMillis[node] = spread.noteOffered(200, deltaBytes, 9000);
      assertThat(spread.noteOffered(200, deltaBytes, 9001)).isZero();
      assertThat(4 * spread.copyMillis(deltaBytes / 4, deltaBytes)).isEqualTo(600);
    }

    Arrays.sort(waitsMillis);
    assertThat(waitsMillis[waitsMillis.length - 1]).isLessThan(600);
    for (int place = 1; place < waitsMillis.length; place++) {
      assertThat(waitsMillis[place] - waitsMillis[place - 1]).isBetween(40L, 150L);
    }
  }
}
