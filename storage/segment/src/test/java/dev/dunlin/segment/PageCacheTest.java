package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PageCacheTest {
  private final PageCache cache = new PageCache(Long.MAX_VALUE);

  @Test
  void aClosedRunOfWideRowsIsNotKeptAliveByItsPlaceInTheQueue() {
    WeakReference<Run> closed = readAndClose();
    System.gc();
    assertThat(closed.get()).isNull();
    assertThat(cache.bytes()).isZero();
  }

  private WeakReference<Run> readAndClose() {
    BatchBuilder rows = new BatchBuilder(List.of(Type.BIGINT, Type.TEXT), 0);
    LongStream.range(0, 20).forEach(key -> rows.add(1, key, "x".repeat(100_000) + key));
    Run run =
        new Run(
            EncodedRun.of(1, Layout.keyed(List.of(0)), rows.build(), SegmentSettings.DEFAULT),
            cache);
    assertThat(run.lengthOf(run.firstBlock(0))).isGreaterThan(100_000);
    assertThat(cache.bytes()).isPositive();
    run.close();
    return new WeakReference<>(run);
  }
}
