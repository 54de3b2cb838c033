package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every form of a lane gives back what was written, in scans and in lookups. */
class BlockTest {
  private static final List<Type> TYPES =
      List.of(
          Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT, Type.BIGINT, Type.NUMERIC);
  private static final Layout LAYOUT = Layout.keyed(List.of(0)).withSums(2);

  @Test
  void outliersCopiesMarksAndSumsComeBackAsTheyWere() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Batch written = draw(random);
      LsmTree tree = new LsmTree(_ -> true, SegmentSettings.DEFAULT);
      EncodedRun run = EncodedRun.of(1, LAYOUT, written, SegmentSettings.DEFAULT);
      tree.startFrom(new SegmentManifest(1, List.of(Segment.inMemory(List.of(run))), () -> {}));
      Snapshot rows = tree.open(1, LAYOUT).latest();
      Batch expected = Folding.fold(written, LAYOUT.sumCount());

      List<String> scanned = new ArrayList<>();
      rows.scan(Arc.WHOLE, some -> scanned.addAll(texts(some)));
      assertThat(scanned.stream().sorted().toList()).as("seed %d", seed).isEqualTo(texts(expected));

      Batch keys =
          Folding.consolidate(Batch.inserts(List.of(written.column(0)), written.size()))
              .where(_ -> random.nextInt(3) == 0);
      List<Object> wanted = IntStream.range(0, keys.size()).mapToObj(keys.column(0)::cell).toList();
      List<String> found = new ArrayList<>();
      rows.get(keys.columns(), keys.size(), some -> found.addAll(texts(some)));
      assertThat(found.stream().sorted().toList())
          .as("seed %d", seed)
          .isEqualTo(texts(expected.where(row -> wanted.contains(expected.column(0).cell(row)))));
    }
  }

  /** A block that is asked for many keys hashes all of its own at once. */
  @Test
  void keysOfSeveralColumnsAreFoundWhetherFewOrManyAreWanted() {
    List<Integer> key = List.of(1, 2, 4);
    Layout layout = Layout.keyed(key);
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Batch stored = Folding.consolidate(draw(random));
      LsmTree tree = new LsmTree(_ -> true, SegmentSettings.DEFAULT);
      EncodedRun run = EncodedRun.of(1, layout, stored, SegmentSettings.DEFAULT);
      tree.startFrom(new SegmentManifest(1, List.of(Segment.inMemory(List.of(run))), () -> {}));
      int[] first = Grouping.firstRows(stored.columns(key), stored.size());
      int oneIn = 1 << random.nextInt(8);
      Batch keys = stored.where(row -> first[row] == row && row % oneIn == 0);

      List<String> found = new ArrayList<>();
      tree.open(1, layout)
          .latest()
          .get(keys.columns(key), keys.size(), some -> found.addAll(texts(some)));
      assertThat(found.stream().sorted().toList())
          .as("seed %d", seed)
          .isEqualTo(texts(stored.where(row -> first[row] % oneIn == 0)));
    }
  }

  @Test
  void aFewOutliersOrACopyOfAColumnCostLittle() {
    SplittableRandom random = new SplittableRandom(1);
    long bare = bytesOfAThousandRows(_ -> 0);

    assertThat(
            bytesOfAThousandRows(_ ->
                random.nextInt(50) == 0 ? -random.nextLong(1L << 40) : random.nextLong(200))
                - bare)
        .isLessThan(1600);
    assertThat(bytesOfAThousandRows(key -> random.nextInt(50) == 0 ? 7 : key) - bare)
        .isLessThan(200);
  }

  @Test
  void aKeyIsStoredOnceForItsNeighbouringRows() {
    BatchBuilder rows = new BatchBuilder(TYPES.subList(0, 2), 0);
    new SplittableRandom(3)
        .longs(50)
        .forEach(key -> IntStream.range(0, 20).forEach(row -> rows.add(1, key, (long) row)));
    Batch written = rows.build();
    EncodedRun run = EncodedRun.of(1, Layout.keyed(List.of(0)), written, SegmentSettings.DEFAULT);
    assertThat(run.info().length()).isLessThan(2000);

    List<String> scanned = new ArrayList<>();
    new SegmentManifest(1, List.of(Segment.inMemory(List.of(run))), () -> {})
        .scan(1, SegmentSettings.TINY, some -> scanned.addAll(texts(some)));
    assertThat(scanned.stream().sorted().toList()).isEqualTo(texts(written));
  }

  private static long bytesOfAThousandRows(LongUnaryOperator secondOfKey) {
    BatchBuilder rows = new BatchBuilder(TYPES.subList(0, 2), 0);
    new SplittableRandom(2)
        .longs(1000)
        .forEach(key -> rows.add(1, key, secondOfKey.applyAsLong(key)));
    return EncodedRun.of(1, Layout.keyed(List.of(0)), rows.build(), SegmentSettings.DEFAULT)
        .info()
        .length();
  }

  private static Batch draw(SplittableRandom random) {
    BatchBuilder rows = new BatchBuilder(TYPES, 0);
    int keyCount = 1 << random.nextInt(12);
    long centre = random.nextLong() >> random.nextInt(64);
    long step = random.nextBoolean() ? 1 : random.nextLong(1, 1000);
    int spread = 1 << random.nextInt(12);
    int outlierShift = random.nextInt(64);
    int rarity = 1 << random.nextInt(1, 8);
    int textLength = random.nextInt(5) == 0 ? 300 : 1;
    for (int left = random.nextInt(1, 900); left > 0; left--) {
      long key = random.nextInt(keyCount);
      long value = centre + step * random.nextInt(spread);
      Long first = random.nextInt(rarity) == 0 ? random.nextLong() >> outlierShift : value;
      first = random.nextInt(4 * rarity) == 0 ? null : first;
      Long copy = random.nextInt(rarity) == 0 ? Long.valueOf(random.nextLong()) : first;
      for (int repeats = random.nextInt(4) == 0 ? 2 : 1; repeats > 0; repeats--) {
        rows.add(
            random.nextInt(rarity) == 0 ? -1 : 1,
            key,
            first,
            key % 5 == 0 ? null : copy,
            copy,
            key % 7 == 0 ? null : Long.toString(value % 9).repeat(textLength),
            random.nextLong(2),
            BigDecimal.valueOf(random.nextInt(2), 2));
      }
    }
    return rows.build();
  }

  private static List<String> texts(Batch rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(row -> rows.row(row) + " x " + rows.weights()[row])
        .sorted()
        .toList();
  }
}
