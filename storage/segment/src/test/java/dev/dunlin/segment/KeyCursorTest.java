package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyCursorTest {
  @Test
  void aLookupByHashesFindsAllRowsThoughItTakesManySteps() {
    // Half of the rows have the key 0, which takes several steps by itself.
    LongColumn keys =
        new LongColumn(LongStream.range(0, 2000).map(row -> row % 2 * (row % 200)).toArray());
    LongColumn numbers = new LongColumn(LongStream.range(0, 2000).toArray());
    Layout layout = Layout.keyed(List.of(0));
    EncodedRun run =
        EncodedRun.of(1, layout, Batch.inserts(List.of(keys, numbers), 2000), SegmentSettings.TINY);
    LsmTree tree = new LsmTree(_ -> true, SegmentSettings.TINY);
    tree.startFrom(new SegmentManifest(1, List.of(Segment.inMemory(List.of(run))), () -> {}));
    long[] hashes = LongStream.of(Hashing.hash(List.of(keys), 2000)).distinct().toArray();

    KeyCursor cursor = tree.open(1, layout).latest().cursorByHash(hashes);
    List<Batch> found = new ArrayList<>();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = cursor.advance(found::add);
    }

    assertThat(found).hasSizeGreaterThan(1);
    assertThat(((LongColumn) Batch.concat(found).column(1)).values())
        .containsExactlyInAnyOrder(numbers.values());
  }
}
