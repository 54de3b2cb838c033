package dev.dunlin.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NumberingTest {
  private static final Numbering TWICE =
      Numbering.PLAIN.skipping(4, 3, 100, 3).skipping(9, 5, 200, 5);

  @Test
  void versionsSkipAndMapBack() {
    assertThat(LongStream.range(0, 7).map(TWICE::versionOf))
        .containsExactly(0L, 1L, 2L, 100L, 101L, 200L, 201L);
    for (long epoch = 0; epoch < 7; epoch++) {
      assertThat(TWICE.epochOf(TWICE.versionOf(epoch))).hasValue(epoch);
    }
  }

  @Test
  void aSkippedVersionHasNoEpochAndIsPassedByTheNext() {
    assertThat(LongStream.of(3, 99, 102, 199).mapToObj(TWICE::epochOf))
        .allSatisfy(epoch -> assertThat(epoch).isEmpty());
    assertThat(LongStream.of(3, 99, 102, 199).map(TWICE::firstEpochFrom))
        .containsExactly(3L, 3L, 5L, 5L);
  }

  @Test
  void aSkipThatIsAnnouncedBecomesPartOfAnEarlierOne() {
    Numbering announced = TWICE.skipping(9, 50, 900, 50);
    assertThat(announced.skipping(12, 8, 300, 8)).isEqualTo(TWICE.skipping(12, 8, 900, 8));
    assertThat(announced.skipping(12, 8, 950, 8)).isEqualTo(TWICE.skipping(12, 8, 950, 8));
  }

  @Test
  void theEpochsAfterAForkKeepTheirVersionsAndCannotBeResumedFrom() {
    Numbering forked = TWICE.skipping(12, 8, 300, 6);
    assertThat(LongStream.range(5, 9).map(forked::versionOf))
        .containsExactly(200L, 201L, 202L, 300L);
    assertThat(LongStream.of(200, 201, 202, 203, 300).filter(forked::isInDoubt))
        .containsExactly(201L, 202L);
  }
}
