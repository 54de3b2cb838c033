package dev.dunlin.connect.kafka;

import static dev.dunlin.plan.Mutation.Sourced.UNWATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordArrivalsTest {
  @Test
  void everyLaterReaderKnowsWhichRecordsCameWhileThereWasNone() {
    RecordArrivals first = new RecordArrivals(null, true);
    first.note(0, 10, 100_000);
    first.note(1, 11, 105_000);
    RecordArrivals second = new RecordArrivals(first.textFrom(0), true);
    second.note(2, 12, 110_000);
    // Nothing came in this gap.
    second.note(2, 13, 200_000);
    second.note(3, 14, 201_000);
    RecordArrivals third = new RecordArrivals(second.textFrom(0), true);
    assertThat(LongStream.range(0, 3).map(offset -> third.appendedAfterVersion(offset, 0)))
        .containsExactly(10L, UNWATCHED | 11, 13L);
  }

  @Test
  void soAreThoseBehindAnOpenTransactionButNotThoseBeforeIt() {
    RecordArrivals arrivals = new RecordArrivals(null, true);
    arrivals.note(0, 10, 100_000);
    arrivals.note(1, 11, 101_000);
    arrivals.note(2, 12, 102_000);
    arrivals.noteStall(1);
    assertThat(LongStream.range(0, 3).map(offset -> arrivals.appendedAfterVersion(offset, 0)))
        .containsExactly(10L, UNWATCHED | 11, UNWATCHED | 12);
  }

  @Test
  void recordsThatWaitOrComeInAStallAreInAGapThoughEachTryLooks() {
    RecordArrivals first = new RecordArrivals(null, true);
    first.note(0, 10, 100_000);
    first.note(1, 11, 101_000);
    String saved = RecordArrivals.textAfterStall(first.textFrom(0));
    RecordArrivals second = new RecordArrivals(saved, true);
    second.note(2, 12, 102_000);
    second.note(3, 13, 103_000);
    assertThat(LongStream.range(0, 3).map(offset -> second.appendedAfterVersion(offset, 0)))
        .containsExactly(UNWATCHED | 10, UNWATCHED | 11, 12L);
    assertThat(new RecordArrivals(saved, false).appendedAfterVersion(0, 0)).isEqualTo(10);
  }
}
