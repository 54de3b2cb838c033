package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WideScanTest {
  private static final long STORE = 1;
  private static final Layout LAYOUT = Layout.keyed(List.of(0));
  private static final int RUNS = 40;
  private static final int ROWS_IN_RUN = 3;

  private long bytesRead;

  @Test
  void aScanOfManyRunsReadsEachWideRowAboutOnce() {
    List<Segment> segments = new ArrayList<>();
    for (int run = 0; run < RUNS; run++) {
      BatchBuilder rows = new BatchBuilder(List.of(Type.BIGINT, Type.TEXT), 0);
      for (long key = (long) run * ROWS_IN_RUN; rows.size() < ROWS_IN_RUN; key++) {
        rows.add(1, key, key + "x".repeat(500_000));
      }
      Segment saved =
          Segment.inMemory(
              List.of(EncodedRun.of(STORE, LAYOUT, rows.build(), SegmentSettings.DEFAULT)));
      ByteSource counted =
          (offset, length) -> {
            bytesRead += length;
            return saved.bytes().read(offset, length);
          };
      segments.add(new Segment(counted, saved.directory(), false));
    }
    LsmTree tree = new LsmTree(_ -> true, SegmentSettings.DEFAULT);
    tree.startFrom(new SegmentManifest(1, segments, () -> {}));

    // The second scan begins with what the first has left behind.
    for (int scan = 0; scan < 2; scan++) {
      bytesRead = 0;
      List<Long> keys = new ArrayList<>();
      tree.open(STORE, LAYOUT)
          .latest()
          .scan(
              Arc.WHOLE,
              rows -> Arrays.stream(((LongColumn) rows.column(0)).values()).forEach(keys::add));
      assertThat(keys)
          .containsExactlyInAnyOrderElementsOf(
              LongStream.range(0, RUNS * ROWS_IN_RUN).boxed().toList());
      assertThat(bytesRead).isLessThan(2 * MemorySegments.bytes(segments));
    }
  }
}
