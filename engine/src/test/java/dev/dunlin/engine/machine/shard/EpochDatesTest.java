package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.expr.value.Timestamps;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochDatesTest {
  private static final long SECOND = Timestamps.SECOND;

  private final SavedTree saved = new SavedTree();
  private EpochDates dates = new EpochDates(saved.tree());

  /** Epoch e is open at e seconds. */
  @Test
  void aDayTakesFewDatesAndNoEpochSeemsOlderThanItIs() {
    long last = 86_400;
    for (long epoch = 1; epoch <= last; epoch++) {
      tick(epoch, epoch);
      if (epoch % 20_000 == 0) {
        dates = new EpochDates(saved.reopenAt(epoch));
      }
    }

    assertThat(dates.dates().all()).hasSizeLessThan(300);
    for (long age : List.of(60L, 3600L, 80_000L)) {
      assertThat(last - dates.dates().lastClosedBy((last - age) * SECOND))
          .isBetween(age, age + age / 16 + 8);
    }
  }

  @Test
  void datesFromClocksThatWereAheadAreReplaced() {
    tick(10, 1_000_000);
    tick(20, 100);

    assertThat(dates.dates().lastClosedBy(99 * SECOND)).isZero();
    assertThat(dates.dates().lastClosedBy(200 * SECOND)).isEqualTo(19);
  }

  private void tick(long epoch, long seconds) {
    dates.tick(epoch, new ClusterTime(seconds * SECOND, seconds * SECOND));
  }
}
