package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IncrementTest {
  private static final long STORE = 1;
  private static final Layout LAYOUT = Layout.keyed(List.of(0));
  private static final int CUT_KEYS = 200;
  private static final int CUTS = 12;

  private final LsmTree owner = new LsmTree(_ -> true, SegmentSettings.TINY);
  private final LsmTree replica = new LsmTree(_ -> true, SegmentSettings.TINY);
  private final List<Segment> segments = new ArrayList<>();
  private long reads;

  @Test
  void aTreeThatFollowsIncrementsFindsAllTheirKeysAndReadsNothingForNewOnes() {
    for (long cut = 1; cut <= CUTS; cut++) {
      replica.extend(new Increment.Reader(save(cut), _ -> true, SegmentSettings.TINY));
      replica.startFrom(new SegmentManifest(cut, List.copyOf(segments), () -> {}));
      // The last increment comes after the filter has been built.
      for (int round = 0; round < 100 && cut < CUTS; round++) {
        replica.noteNewKeys(STORE, LAYOUT, CUT_KEYS);
        var _ = replica.prepareLookups(STORE, LAYOUT);
      }
    }
    reads = 0;
    assertThat(found(-10, 0)).isZero();
    assertThat(reads).isZero();
    assertThat(found(0, CUTS * CUT_KEYS)).isEqualTo(CUTS * CUT_KEYS);
  }

  private Increment save(long cut) {
    owner.cutAt(cut);
    owner
        .open(STORE, LAYOUT)
        .add(cut, Batch.inserts(keys((cut - 1) * CUT_KEYS, cut * CUT_KEYS), CUT_KEYS));
    owner.seal(cut);
    while (owner.hasWork()) {
      owner.advance();
    }
    Segment saved = Segment.inMemory(owner.takeCheckpoints().getFirst().runs());
    ByteSource counted =
        (offset, length) -> {
          reads++;
          return saved.bytes().read(offset, length);
        };
    segments.add(new Segment(counted, saved.directory(), false));
    return new Increment(cut - 1, cut, segments.getLast());
  }

  private int found(int from, int to) {
    List<Batch> rows = new ArrayList<>();
    replica.open(STORE, LAYOUT).latest().get(keys(from, to), to - from, rows::add);
    return rows.stream().mapToInt(Batch::size).sum();
  }

  private static List<Column> keys(long from, long to) {
    return List.of(new LongColumn(LongStream.range(from, to).toArray()));
  }
}
