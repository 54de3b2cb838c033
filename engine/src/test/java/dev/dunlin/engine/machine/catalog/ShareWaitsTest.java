package dev.dunlin.engine.machine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.RelationId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShareWaitsTest {
  private static final RelationId VIEW = new RelationId(1);
  private static final RelationId OVER_IT = new RelationId(2);

  @Test
  void theWaitForARebuildDoublesAndIsForgottenAfterACalmHour() {
    ShareWaits waits = ShareWaits.NONE;
    List<Long> seconds = new ArrayList<>();
    long nowMillis = 0;
    for (long since = 0; since < 4; since++) {
      nowMillis += since == 3 ? 3_601_000 : 1_000;
      long fromMillis = nowMillis;
      waits = waits.suspending(VIEW, since, nowMillis);
      while (!waits.isOver(VIEW, since, nowMillis)) {
        assertThat(waits.isOver(OVER_IT, since, nowMillis)).isFalse();
        nowMillis += 1_000;
      }
      assertThat(waits.isOver(OVER_IT, since, nowMillis)).isTrue();
      seconds.add((nowMillis - fromMillis) / 1_000);
    }
    assertThat(seconds).containsExactly(10L, 20L, 40L, 10L);
  }

  @Test
  void aClockThatWasFarAheadHoldsNoViewBack() {
    assertThat(ShareWaits.NONE.suspending(VIEW, 1, 1L << 50).isOver(VIEW, 1, 0)).isTrue();
  }
}
