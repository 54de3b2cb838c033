package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAccumulator;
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

  @Test
  void theStatesOfAnOftenUpdatedWideRowAreNotAllHeldAtOnce() {
    String filler = "x".repeat(500_000);
    List<WeakReference<byte[]>> given = new ArrayList<>();
    LongAccumulator heldMax = new LongAccumulator(Math::max, 0);
    List<Segment> segments = new ArrayList<>();
    for (int run = 0; run < RUNS; run++) {
      BatchBuilder rows = new BatchBuilder(List.of(Type.BIGINT, Type.TEXT), 0);
      if (run > 0) {
        rows.add(-1, 7L, (run - 1) + filler);
      }
      rows.add(1, 7L, run + filler);
      Segment saved =
          Segment.inMemory(
              List.of(EncodedRun.of(STORE, LAYOUT, rows.build(), SegmentSettings.DEFAULT)));
      boolean isLast = run == RUNS - 1;
      ByteSource watched =
          (offset, length) -> {
            if (isLast) {
              System.gc();
              heldMax.accumulate(
                  given.stream()
                      .map(WeakReference::get)
                      .filter(Objects::nonNull)
                      .mapToLong(bytes -> bytes.length)
                      .sum());
            }
            byte[] bytes = saved.bytes().read(offset, length).clone();
            given.add(new WeakReference<>(bytes));
            return bytes;
          };
      segments.add(new Segment(watched, saved.directory(), false));
    }
    LsmTree tree = new LsmTree(_ -> true, SegmentSettings.DEFAULT);
    tree.startFrom(new SegmentManifest(1, segments, () -> {}));

    List<Batch> found = new ArrayList<>();
    tree.open(STORE, LAYOUT).latest().scan(Arc.WHOLE, found::add);

    Batch all = Batch.concat(found);
    assertThat(all.size()).isOne();
    assertThat(((RUNS - 1) + filler).equals(all.column(1).cell(0))).isTrue();
    assertThat(heldMax.get()).isLessThan(MemorySegments.bytes(segments) / 4);
  }
}
