package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PinnedRowsTest {
  private final LsmTree tree = new LsmTree(_ -> true, SegmentSettings.TINY);
  private final RowSet store = tree.open(1, Layout.keyed(List.of(0)));
  private final List<Segment> segments = new ArrayList<>();
  private final List<Long> released = new ArrayList<>();

  @Test
  void theyOutliveTheirVersionAndHoldOnlyItsFiles() {
    store.add(1, keys(0, 100));
    cut(1);
    store.add(2, keys(100, 110));
    store.add(3, keys(0, 50).negate());
    PinnedRows pinned = store.at(2).pin();
    cut(3);
    store.add(4, keys(110, 200));
    cut(4);

    assertThat(tree.memtableBytes()).isZero();
    assertThat(released).containsExactly(3L);
    List<Batch> found = new ArrayList<>();
    pinned.rows().latest().scan(Arc.WHOLE, found::add);
    Batch rows = Batch.concat(found);
    assertThat(rows.weights()).containsOnly(1);
    assertThat(Arrays.stream(((LongColumn) rows.column(0)).values()).sorted().toArray())
        .isEqualTo(LongStream.range(0, 110).toArray());

    var _ =
        pinned.whileOpen(() -> {
          pinned.close();
          return assertThat(released).containsExactly(3L);
        });
    assertThat(released).containsExactly(3L, 1L);
    assertThat(pinned.whileOpen(() -> "read")).isEmpty();
  }

  private void cut(long epoch) {
    tree.cutAt(epoch);
    tree.seal(epoch);
    while (tree.hasWork()) {
      tree.advance();
    }
    segments.add(Segment.inMemory(tree.takeCheckpoints().getFirst().runs()));
    tree.offer(new SegmentManifest(epoch, List.copyOf(segments), () -> released.add(epoch)));
    tree.forgetBefore(epoch);
  }

  private static Batch keys(long from, long to) {
    return Batch.inserts(
        List.of(new LongColumn(LongStream.range(from, to).toArray())), (int) (to - from));
  }
}
