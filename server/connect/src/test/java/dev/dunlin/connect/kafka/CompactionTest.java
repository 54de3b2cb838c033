package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @ParameterizedTest
  @ValueSource(longs = {0, 100, 86_400_000, 1L << 40})
  void aStoredExposureKeepsItsTimeAndRoundsItsRetentionDown(long retention) {
    long stored = new Compaction.Exposure(NOW_MILLIS, retention, 0).storedTimes();
    Compaction.Exposure read = Compaction.Exposure.ofStored(stored, 0);
    assertThat(read.caughtUpMillis()).isEqualTo(NOW_MILLIS);
    assertThat(read.retentionMillis()).isBetween(retention - retention / 4096, retention);
  }

  @Test
  void oneOfFormat7KeepsItsDeadline() {
    assertThat(Compaction.Exposure.ofStored(NOW_MILLIS, 0).safeUntilMillis()).isEqualTo(NOW_MILLIS);
    assertThat(Compaction.Exposure.ofStored(0, 0)).isEqualTo(Compaction.Exposure.NONE);
  }
}
