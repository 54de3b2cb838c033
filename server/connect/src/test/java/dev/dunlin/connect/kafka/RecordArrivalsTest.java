package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordArrivalsTest {
  @Test
  void theNextReaderKnowsAfterWhichVersionEachRecordCame() {
    RecordArrivals first = new RecordArrivals("0:10:100000:1");
    first.note(1, 11, 105_000);
    first.note(1, 12, 106_000);
    RecordArrivals second = new RecordArrivals(first.textFrom(0));
    second.note(3, 13, 200_000);
    assertThat(versions(second, 4)).containsExactly(10L, 12L, 12L, 13L);
    assertThat(second.appendedAfterVersion(3, 199_000))
        .as("it may have been hidden")
        .isEqualTo(-13);
  }

  @Test
  void anAddedPartitionsRecordsStayBehindItsBarrierHoweverLongItsReaderLags() {
    RecordArrivals first = new RecordArrivals(null);
    first.note(2, 10, 100_000);
    first.placeAfter(20);
    first.note(3, 19, 101_000);
    LongStream.range(4, 1000).forEach(end -> first.note(end, 20 + end, 102_000));
    assertThat(versions(new RecordArrivals(first.textFrom(0)), 4)).containsOnly(-20L);
    assertThat(first.appendedAfterVersion(999, 0)).isEqualTo(1019);
  }

  private static List<Long> versions(RecordArrivals arrivals, int count) {
    return LongStream.range(0, count)
        .mapToObj(offset -> arrivals.appendedAfterVersion(offset, 0))
        .toList();
  }
}
