package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilteredScanTest {
  /** A key, a time, a number and a text. */
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT);

  private static final Layout LAYOUT = Layout.keyed(List.of(0)).withTime(1);

  private final List<Segment> segments = new ArrayList<>();
  private final Map<Long, List<Object>> live = new HashMap<>();

  @Test
  void itGivesWhatAFilterOverTheLiveRowsWould() {
    for (int seed = 0; seed < 30; seed++) {
      new FilteredScanTest().compareWithLists(seed);
    }
  }

  @Test
  void aLongScanReadsEachBlockOnce() {
    SegmentSettings settings = new SegmentSettings(64, 4096, 512);
    Random random = new Random(1);
    long[] readBytes = {0};
    for (int rowCount : List.of(50_000, 5_000, 500, 500, 50, 50, 50, 50)) {
      BatchBuilder rows = new BatchBuilder(TYPES, rowCount);
      random.longs(rowCount).forEach(key -> rows.add(1, key, 0L, key, "text"));
      Segment saved = Segment.inMemory(List.of(EncodedRun.of(1, LAYOUT, rows.build(), settings)));
      segments.add(
          saved.withBytes((offset, length) -> {
            readBytes[0] += length;
            return saved.bytes().read(offset, length);
          }));
    }
    LsmTree tree = new LsmTree(_ -> true, settings);
    tree.startFrom(new SegmentManifest(1, segments, () -> {}));

    ScanFilter all = new ScanFilter(List.of(), List.of(), _ -> new int[0]);
    assertThat(weights(tree.open(1, LAYOUT).latest().scan(Arc.WHOLE, all)))
        .containsExactly(Map.entry(List.of(), 56_200L));
    assertThat(readBytes[0]).isEqualTo(MemorySegments.bytes(segments));
  }

  private void compareWithLists(int seed) {
    Random random = new Random(seed);
    LsmTree tree = new LsmTree(_ -> true, SegmentSettings.TINY);
    StoreHorizon horizon = tree.newHorizon();
    RowSet store = horizon.open(1, LAYOUT);
    for (long epoch = 1; epoch <= 60; epoch++) {
      long cutoff = seed % 2 == 0 ? epoch - 30 : -100;
      horizon.moveTo(epoch, new Cutoff(1, cutoff));
      live.values().removeIf(row -> row.get(1) instanceof Long time && time < cutoff);
      store.add(epoch, change(epoch, seed % 5 == 0, random));
      if (epoch % 4 == 0) {
        tree.cutAt(epoch);
        tree.seal(epoch);
        while (tree.hasWork()) {
          tree.advance();
        }
        segments.add(Segment.inMemory(tree.takeCheckpoints().getFirst().runs()));
        MemorySegments.mergeAll(
            segments, MergePolicy.TINY, _ -> true, _ -> true, SegmentSettings.TINY);
        tree.offer(new SegmentManifest(epoch, List.copyOf(segments), () -> {}));
        tree.forgetBefore(epoch);
      }
      compare(store.at(epoch), epoch, random, "seed %d, epoch %d".formatted(seed, epoch));
    }
  }

  private void compare(Snapshot rows, long epoch, Random random, String where) {
    List<Integer> columns =
        IntStream.range(0, TYPES.size()).filter(_ -> random.nextBoolean()).boxed().toList();
    Long unwanted = random.nextBoolean() ? null : Long.valueOf(random.nextInt(3));
    ScanFilter filter =
        new ScanFilter(
            columns,
            List.of(2),
            tested ->
                IntStream.range(0, tested.size())
                    .filter(row -> !Objects.equals(tested.column(0).cell(row), unwanted))
                    .toArray());
    TimeRange times =
        random.nextBoolean() ? TimeRange.ALL : TimeRange.since(epoch - random.nextInt(20));
    long from = random.nextLong(3 * Arc.TURN);
    Arc arc = new Arc(from, from + Math.min(Arc.TURN, random.nextLong(2 * Arc.TURN)));

    BatchBuilder all = new BatchBuilder(TYPES, 0);
    live.values().stream()
        .filter(row -> !Objects.equals(row.get(2), unwanted))
        .forEach(row -> all.add(1, row.toArray()));
    Batch wanted = LAYOUT.select(arc.select(all.build(), LAYOUT.key()), times);
    Map<List<Object>, Long> expected = new HashMap<>();
    addingTo(expected).accept(wanted.withColumns(wanted.columns(columns)));

    assertThat(weights(rows.within(times).scan(arc, filter))).as(where).isEqualTo(expected);
    try (PinnedRows pinned = rows.pin()) {
      assertThat(weights(pinned.rows().latest().within(times).scan(arc, filter)))
          .as(where)
          .isEqualTo(expected);
    }
  }

  private Batch change(long epoch, boolean hasWideRows, Random random) {
    BatchBuilder changes = new BatchBuilder(TYPES, 0);
    for (int count = random.nextInt(40); count > 0; count--) {
      long key = random.nextInt(600);
      List<Object> old = live.remove(key);
      if (old != null) {
        changes.add(-1, old.toArray());
      }
      if (random.nextInt(5) > 0) {
        int age = random.nextInt(10) == 0 ? random.nextInt(25) : 0;
        List<Object> row =
            Arrays.asList(
                key,
                random.nextInt(30) == 0 ? null : epoch - age,
                random.nextInt(5) == 0 ? null : (long) random.nextInt(3),
                random.nextInt(5) == 0
                    ? null
                    : "w"
                        .repeat(
                            hasWideRows && epoch % 9 < 4 ? 9000 + (int) key : random.nextInt(4)));
        live.put(key, row);
        changes.add(1, row.toArray());
      }
    }
    return changes.build();
  }

  private static Map<List<Object>, Long> weights(FilteredScan scan) {
    Map<List<Object>, Long> found = new HashMap<>();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = scan.advance(addingTo(found));
    }
    return found;
  }

  /** No row may come that has been taken back, nor its retraction. */
  private static Consumer<Batch> addingTo(Map<List<Object>, Long> weights) {
    return rows -> {
      for (int row = 0; row < rows.size(); row++) {
        assertThat(rows.weights()[row]).isOne();
        weights.merge(rows.row(row), 1L, Long::sum);
      }
    };
  }
}
