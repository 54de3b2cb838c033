package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds a tree against plain maps, through cuts, merges, new owners and splits. */
class LsmTreeTest {
  /** Time, key, text, and a sum. */
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT, Type.TEXT, Type.BIGINT);

  private static final SegmentSettings SETTINGS = SegmentSettings.TINY;

  private record Row(long time, Long key, String text) {}

  private record Total(long weight, long sum) {
    Total plus(Total other) {
      Total total = new Total(weight + other.weight, sum + other.sum);
      return total.weight == 0 && total.sum == 0 ? null : total;
    }
  }

  private record Added(long epoch, long store, Row row, Total total) {}

  @Test
  void everyReadEqualsTheSumOfWhatWasAdded() {
    for (int seed = 0; seed < 60; seed++) {
      new Scenario(seed).run();
    }
  }

  @Test
  void noFlippedBitIsTakenForAnAbsentRow() {
    BatchBuilder rows = new BatchBuilder(TYPES, 0);
    LongStream.range(0, 200).forEach(key -> rows.add(1, 0L, key, "t", 1L));
    Batch all = rows.build();
    Layout layout = Layout.keyed(List.of(1));
    EncodedRun run = EncodedRun.of(1, layout, all, SETTINGS);
    Directory directory = Segment.inMemory(List.of(run)).directory();
    for (int at = 0; at < run.info().length(); at += 7) {
      byte[] bytes = run.bytes().array().clone();
      bytes[at] = (byte) (bytes[at] ^ 4);
      ByteSource source = ByteSource.of(bytes);
      LsmTree tree = new LsmTree(_ -> true, SETTINGS);
      tree.startFrom(
          new SegmentManifest(1, List.of(new Segment(source, directory, false)), () -> {}));
      assertThatThrownBy(
              () -> tree.open(1, layout).latest().get(List.of(all.column(1)), 200, _ -> {}))
          .isInstanceOf(DamagedSegmentError.class);
    }
  }

  @Test
  void segmentsAndRewritesGrowOnlyWithTheLogarithmOfTheData() {
    List<Segment> segments = new ArrayList<>();
    long rewrittenBytes = 0;
    int mostSegments = 0;
    for (long cut = 0; cut < 500; cut++) {
      segments.add(segmentOf(cut, 1));
      rewrittenBytes += merge(segments);
      mostSegments = Math.max(mostSegments, segments.size());
    }
    assertThat(mostSegments).isLessThanOrEqualTo(30);
    assertThat(rewrittenBytes).isLessThan(3 * MemorySegments.bytes(segments));
  }

  @Test
  void garbageGoesBeforeMergesBySizeUnlessItsMergeIsTooLarge() {
    List<Segment> segments = new ArrayList<>();
    LongStream.range(0, 40).forEach(cut -> segments.add(segmentOf(cut % 20, cut < 20 ? 1 : -1)));
    SegmentManifest manifest = new SegmentManifest(40, segments, () -> {});
    MergePolicy policy = new MergePolicy(10, 256, 512);
    MergePolicy.Weights weights = policy.weigh(manifest, _ -> true);
    LongFunction<MergePolicy.Choice> within =
        bytesMax ->
            policy
                .choose(
                    weights,
                    _ -> true,
                    (_, _) -> true,
                    (from, to) -> weights.bytes(from, to) <= bytesMax)
                .orElseThrow();

    assertThat(within.apply(Long.MAX_VALUE)).isEqualTo(new MergePolicy.Choice(0, 40, true));
    MergePolicy.Choice small = within.apply(MemorySegments.bytes(segments) / 2);
    assertThat(small.isForGarbage()).isFalse();
    assertThat(small.to() - small.from()).isBetween(10, 20);
  }

  @Test
  void aSampleOfThousandsOfStoresShowsAboutAsMuchGarbageAsAllDo() {
    SplittableRandom random = new SplittableRandom(1);
    List<EncodedRun> runs = new ArrayList<>();
    for (long store = 0; store < 3000; store++) {
      Batch rows = timed(0, store % 500 == 0 ? 20_000 : random.nextInt(1, 100), 1);
      runs.add(EncodedRun.of(store, Layout.keyed(List.of(1)), rows, SegmentSettings.DEFAULT));
    }
    Segment segment = Segment.inMemory(runs);
    assertThat(segment.directory().sample().members()).hasSizeLessThan(100);
    SegmentManifest manifest = new SegmentManifest(1, List.of(segment), () -> {});
    for (LongPredicate isLive :
        List.<LongPredicate>of(
            _ -> true, _ -> false, store -> store % 500 == 0, store -> store > 999)) {
      long sampled = MergePolicy.DEFAULT.weigh(manifest, isLive).outcomeBytes(0, 1);
      long exact = MergePolicy.DEFAULT.weighAll(manifest, isLive).outcomeBytes(0, 1);
      assertThat(Math.abs(sampled - exact)).isLessThan(segment.length() / 10);
    }
  }

  @Test
  void runsAreJoinedForTheirRetractionsOnlyIfThoseCanCancel() {
    LongFunction<Integer> runsLeft =
        retracted -> {
          Layout layout = Layout.keyed(List.of(1));
          List<Segment> segments =
              Stream.of(timed(0, 200, 1), timed(200, 400, 1), timed(retracted, retracted + 200, -1))
                  .map(rows -> Segment.inMemory(List.of(EncodedRun.of(1, layout, rows, SETTINGS))))
                  .toList();
          Merge merge =
              new Merge(
                  new SegmentManifest(3, segments, () -> {}),
                  new MergePolicy.Choice(1, 3),
                  _ -> true,
                  _ -> true,
                  SETTINGS);
          return Segment.inMemory(merge).directory().size();
        };
    assertThat(runsLeft.apply(0)).isEqualTo(2);
    assertThat(runsLeft.apply(150)).isEqualTo(1);
  }

  @Test
  void shortRunsAreJoinedOnlyIfTheyAreReadOrFold() {
    assertThat(runsAfterMergeOfSums(300, false)).isEqualTo(10);
    assertThat(runsAfterMergeOfSums(300, true)).isOne();
    assertThat(runsAfterMergeOfSums(0, false)).isOne();
  }

  private static int runsAfterMergeOfSums(long keyShift, boolean isRead) {
    Layout layout = Layout.keyed(List.of(1)).withSums(1);
    SegmentSettings settings = SegmentSettings.DEFAULT;
    List<Segment> segments =
        LongStream.range(0, 10)
            .mapToObj(cut -> timed(cut * keyShift, cut * keyShift + 300, 1))
            .map(rows -> Segment.inMemory(List.of(EncodedRun.of(1, layout, rows, settings))))
            .toList();
    SegmentManifest manifest = new SegmentManifest(10, segments, () -> {});
    Merge merge =
        new Merge(manifest, new MergePolicy.Choice(0, 10), _ -> true, _ -> true, settings);
    return Segment.inMemory(merge.readingOnly(_ -> isRead)).directory().size();
  }

  @Test
  void theDiskLevelsOffWhileAsManyRowsLeaveAsArrive() {
    List<Segment> segments = new ArrayList<>();
    long liveBytes = 50 * MemorySegments.bytes(List.of(segmentOf(0, 1)));
    for (long cut = 0; cut < 400; cut++) {
      segments.add(segmentOf(cut, 1));
      if (cut >= 50) {
        segments.add(segmentOf(cut - 50, -1));
      }
      merge(segments);
      assertThat(MemorySegments.bytes(segments)).isLessThan(2 * liveBytes);
    }
  }

  @Test
  void longRunsStayApartUntilTheyAreReadOftenOrAreMany() {
    List<Segment> segments = new ArrayList<>();
    for (long cut = 0; cut < 10; cut++) {
      segments.add(longSegment(cut));
    }
    merge(segments);
    assertThat(segments).hasSize(1);
    assertThat(segments.getFirst().directory().size()).isEqualTo(10);

    LsmTree tree = new LsmTree(_ -> true, SegmentSettings.DEFAULT);
    tree.startFrom(new SegmentManifest(1, List.copyOf(segments), () -> {}));
    Snapshot rows = tree.open(1, Layout.keyed(List.of(1))).latest();
    for (long first = 0; first < 20_000; first += 100) {
      Batch some = timed(first, first + 100, 1);
      assertThat(times(out -> rows.get(List.of(some.column(1)), 100, out))).hasSize(100);
    }
    merge(segments);
    assertThat(segments.getFirst().directory().size()).isOne();

    segments.clear();
    for (long cut = 0; cut < 100; cut++) {
      segments.add(longSegment(cut));
      merge(segments);
    }
    assertThat(segments.getFirst().directory().size()).isOne();
    List<Batch> all = new ArrayList<>();
    new SegmentManifest(1, segments, () -> {}).scan(1, SegmentSettings.DEFAULT, all::add);
    assertThat(times(all::forEach)).isEqualTo(LongStream.range(0, 200_000).boxed().toList());
  }

  @Test
  void aLookupInColdFilesAnnouncesEveryBlockButItsFirst() {
    List<String> announced = new ArrayList<>();
    List<String> read = new ArrayList<>();
    List<Segment> segments = new ArrayList<>();
    for (long cut = 0; cut < 4; cut++) {
      Segment saved = longSegment(cut);
      String name = "segment " + cut;
      segments.add(
          cold(
              saved,
              offset -> announced.add(name + " at " + offset),
              offset -> read.add(name + " at " + offset)));
    }
    LsmTree tree = new LsmTree(_ -> true, SegmentSettings.DEFAULT);
    tree.startFrom(new SegmentManifest(1, segments, () -> {}));
    Snapshot rows = tree.open(1, Layout.keyed(List.of(1))).latest();
    Batch keys = timed(0, 8000, 1).where(row -> row % 2000 == 7);
    // The first lookup also reads the indexes.
    rows.get(List.of(keys.column(1)), 4, _ -> {});
    announced.clear();
    read.clear();

    assertThat(times(out -> rows.get(List.of(keys.column(1)), 4, out))).hasSize(4);
    assertThat(announced).hasSize(3).isEqualTo(read.subList(1, read.size()));
  }

  @Test
  void aLookupAnnouncesTheFiltersThatItLacksAndSkipsRunsOfOtherTimes() {
    Layout layout = Layout.keyed(List.of(1)).withTime(1);
    List<String> calls = new ArrayList<>();
    List<Segment> segments = new ArrayList<>();
    for (long cut = 0; cut < 4; cut++) {
      Batch rows = timed(10 * cut, 10 * (cut + 1), 1);
      Segment saved =
          Segment.inMemory(List.of(EncodedRun.of(1, layout, rows, SegmentSettings.DEFAULT)));
      String name = " " + cut;
      segments.add(cold(saved, _ -> calls.add("announce" + name), _ -> calls.add("read" + name)));
    }
    LsmTree tree = new LsmTree(_ -> true, SegmentSettings.DEFAULT);
    tree.startFrom(new SegmentManifest(1, segments, () -> {}));
    Batch keys = timed(0, 40, 1).where(row -> row == 15 || row == 35);

    assertThat(times(out -> tree.open(1, layout).latest().get(List.of(keys.column(1)), 2, out)))
        .containsExactlyInAnyOrder(15L, 35L);
    assertThat(calls).startsWith("announce 3", "read 1").doesNotContain("read 0", "read 2");
  }

  /** A segment on a slow disk, which tells of the offsets that are announced and read. */
  private static Segment cold(Segment saved, LongConsumer announced, LongConsumer read) {
    return saved.withBytes(
        new ByteSource() {
          @Override
          public byte[] read(long offset, int length) {
            read.accept(offset);
            return saved.bytes().read(offset, length);
          }

          @Override
          public boolean isCold() {
            return true;
          }

          @Override
          public void prefetch(long offset, int length) {
            announced.accept(offset);
          }
        });
  }

  private static Segment longSegment(long cut) {
    Batch rows = timed(2000 * cut, 2000 * (cut + 1), 1);
    return Segment.inMemory(
        List.of(EncodedRun.of(1, Layout.keyed(List.of(1)), rows, SegmentSettings.DEFAULT)));
  }

  @Test
  void absentKeysStopReachingTheRunsAndPresentOnesAreStillFound() {
    Layout layout = Layout.keyed(List.of(1));
    LsmTree tree = new LsmTree(_ -> true, SETTINGS);
    RowSet rows = tree.open(1, layout);
    List<Segment> segments = new ArrayList<>();
    for (int epoch = 1; epoch <= 40; epoch++) {
      for (long first = 100L * epoch; first < 100L * (epoch + 1); first += 5) {
        Batch next = timed(first, first + 5, 1);
        assertThat(times(out -> rows.latest().get(List.of(next.column(1)), 5, out))).isEmpty();
        rows.add(epoch, next);
      }
      segments.add(save(tree, epoch));
      tree.offer(new SegmentManifest(epoch, List.copyOf(segments), () -> {}));
      tree.forgetBefore(epoch);
    }

    assertThat(rows.keyFilter().mayHave(layout.keyHashes(timed(-1000, 0, 1)))).hasSizeLessThan(30);
    assertThat(times(out -> rows.latest().get(List.of(timed(0, 5000, 1).column(1)), 5000, out)))
        .hasSize(4000);
    tree.limitCache(100);
    for (long first = 100; first < 4100; first += 20) {
      Batch some = timed(first, first + 20, 1);
      assertThat(times(out -> rows.latest().get(List.of(some.column(1)), 20, out))).hasSize(20);
    }
    assertThat(tree.cacheBytes()).isLessThan(1000);
  }

  /** Rows whose time and key are the numbers from one up to another. */
  private static Batch timed(long from, long to, long weight) {
    BatchBuilder rows = new BatchBuilder(TYPES, 0);
    LongStream.range(from, to).forEach(time -> rows.add(weight, time, time, "t", 0L));
    return rows.build();
  }

  private static List<Long> times(Consumer<Consumer<Batch>> read) {
    List<Long> times = new ArrayList<>();
    read.accept(rows -> {
      assertThat(rows.weights()).containsOnly(1);
      IntStream.range(0, rows.size()).forEach(row -> times.add((Long) rows.column(0).cell(row)));
    });
    return times.stream().sorted().toList();
  }

  private static Segment save(LsmTree tree, long cut) {
    tree.cutAt(cut);
    tree.seal(cut);
    while (tree.hasWork()) {
      tree.advance();
    }
    return Segment.inMemory(tree.takeCheckpoints().getFirst().runs());
  }

  private static long merge(List<Segment> segments) {
    return MemorySegments.mergeAll(
        segments, new MergePolicy(10, 256, 512), _ -> true, _ -> true, SegmentSettings.DEFAULT);
  }

  private static Segment segmentOf(long cut, long weight) {
    BatchBuilder rows = new BatchBuilder(List.of(Type.BIGINT), 0);
    new SplittableRandom(cut).longs(400).forEach(key -> rows.add(weight, key));
    return Segment.inMemory(
        List.of(EncodedRun.of(1, Layout.keyed(List.of(0)), rows.build(), SegmentSettings.DEFAULT)));
  }

  private static final class Scenario {
    final int seed;
    final SplittableRandom random;
    final List<Added> added = new ArrayList<>();
    final List<Segment> segments = new ArrayList<>();
    final long[] discardedBefore = {Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE};
    LongPredicate holds = _ -> true;
    LsmTree tree = new LsmTree(holds, SETTINGS);
    long readable;
    int heldManifests;

    Scenario(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
    }

    void run() {
      for (long epoch = 1; epoch <= 80; epoch++) {
        for (int left = random.nextInt(4); left > 0; left--) {
          add(epoch, random.nextInt(3));
          compare(random.nextInt(3), random.nextLong(readable, epoch + 1));
        }
        if (random.nextInt(25) == 0) {
          discardedBefore[0] = epoch - 30;
          open(0).discardBefore(epoch, discardedBefore[0]);
        }
        if (random.nextBoolean()) {
          tree.advance();
        }
        if (random.nextInt(3) == 0) {
          cut(epoch);
        }
        readable = Math.max(readable, epoch - random.nextInt(12));
        tree.forgetBefore(readable);
      }
      tree.close();
      assertThat(heldManifests).isZero();
      assertThat(tree.cacheBytes()).isLessThan(20_000);
    }

    RowSet open(int store) {
      Layout.Lookups lookups = List.of(Layout.Lookups.values()).get((seed + store) % 3);
      return tree.open(
          store, Layout.keyed(List.of(1)).withSums(1).withTime(0).withLookups(lookups));
    }

    void add(long epoch, int store) {
      BatchBuilder rows = new BatchBuilder(TYPES, 0);
      for (int left = random.nextInt(random.nextInt(8) == 0 ? 300 : 20); left > 0; left--) {
        Added one;
        if (!added.isEmpty() && random.nextInt(3) == 0) {
          Added old = added.get(random.nextInt(added.size()));
          one =
              new Added(
                  epoch, store, old.row(), new Total(-old.total().weight(), -old.total().sum()));
        } else {
          Row row = new Row(epoch - random.nextInt(3), key(), "t" + random.nextInt(40));
          one = new Added(epoch, store, row, new Total(1, random.nextInt(3)));
        }
        if (holds.test(hash(one.row()))) {
          added.add(one);
          rows.add(
              one.total().weight(),
              one.row().time(),
              one.row().key(),
              one.row().text(),
              one.total().sum());
        }
      }
      // A store's time column may change, unless it discards rows.
      Layout layout = open(store).layout();
      int timeColumn = store == 0 || random.nextBoolean() ? 0 : random.nextInt(Layout.NO_TIME, 2);
      tree.open(store, layout.withTime(timeColumn)).add(epoch, rows.build());
    }

    /** Zero and NULL have one hash, and many rows. */
    Long key() {
      return switch (random.nextInt(6)) {
        case 0 -> null;
        case 1 -> 0L;
        default -> random.nextLong(200);
      };
    }

    void cut(long epoch) {
      tree.cutAt(epoch);
      tree.seal(epoch);
      while (tree.hasWork()) {
        tree.advance();
      }
      segments.add(Segment.inMemory(tree.takeCheckpoints().getFirst().runs()));
      if (random.nextBoolean()) {
        MemorySegments.mergeAll(segments, MergePolicy.TINY, _ -> true, holds, SETTINGS);
      }
      boolean isNewOwner = random.nextInt(6) == 0;
      if (isNewOwner && random.nextInt(3) == 0) {
        int bit = random.nextInt(40, 64);
        holds = holds.and(hash -> (hash >>> bit & 1) == 0);
        segments.replaceAll(each -> new Segment(each.bytes(), each.directory(), true));
      }
      heldManifests++;
      SegmentManifest manifest =
          new SegmentManifest(epoch, List.copyOf(segments), () -> heldManifests--);
      if (isNewOwner) {
        tree.close();
        tree = new LsmTree(holds, SETTINGS);
        tree.limitCache(random.nextInt(5000));
        tree.startFrom(manifest);
        readable = epoch;
        assertThat(open(0).discardedBefore()).isEqualTo(discardedBefore[0]);
      } else {
        tree.offer(manifest);
      }
    }

    void compare(int store, long version) {
      TimeRange range =
          random.nextBoolean()
              ? TimeRange.since(discardedBefore[store])
              : new TimeRange(
                  Math.max(discardedBefore[store], version - 9), version - random.nextInt(5));
      Snapshot rows = open(store).at(version).within(range);
      Map<Row, Total> all = new HashMap<>();
      for (Added one : added) {
        if (one.store() == store
            && one.epoch() <= version
            && range.holds(one.row().time())
            && holds.test(hash(one.row()))) {
          all.merge(one.row(), one.total(), Total::plus);
        }
      }
      assertThat(rows.rowCount()).isGreaterThanOrEqualTo(all.size());
      TimeRange bounds = rows.times();
      assertThat(all.keySet()).allMatch(row -> bounds.holds(row.time()));

      long from = random.nextLong(2 * Arc.TURN);
      Arc arc = random.nextBoolean() ? Arc.WHOLE : new Arc(from, from + random.nextLong(Arc.TURN));
      expect(all, row -> arc.holds(hash(row)), out -> rows.scan(arc, out));

      Set<Long> keys = new HashSet<>();
      IntStream.rangeClosed(0, random.nextInt(60)).forEach(_ -> keys.add(key()));
      expect(all, row -> keys.contains(row.key()), out -> rows.get(column(keys), keys.size(), out));
      expect(
          all,
          row -> row.key() == null,
          out -> rows.cursor(column(Collections.singleton(null))).forEachRemaining(out));

      List<Row> wanted =
          added.stream().map(Added::row).filter(_ -> random.nextInt(9) == 0).distinct().toList();
      BatchBuilder asked = new BatchBuilder(TYPES, 0);
      wanted.forEach(row -> asked.add(7, row.time(), row.key(), row.text(), 0L));
      assertThat(rows.weights(asked.build()))
          .as("seed %d", seed)
          .containsExactly(
              wanted.stream()
                  .mapToLong(row -> all.getOrDefault(row, new Total(0, 0)).weight())
                  .toArray());
    }

    void expect(Map<Row, Total> all, Predicate<Row> isWanted, Consumer<Consumer<Batch>> read) {
      Map<Row, Total> found = new HashMap<>();
      read.accept(rows -> {
        for (int i = 0; i < rows.size(); i++) {
          List<Object> cells = rows.row(i);
          Row row = new Row((Long) cells.get(0), (Long) cells.get(1), (String) cells.get(2));
          assertThat(found.put(row, new Total(rows.weights()[i], (Long) cells.get(3)))).isNull();
        }
      });
      Map<Row, Total> expected = new HashMap<>(all);
      expected.keySet().removeIf(isWanted.negate());
      assertThat(found).as("seed %d", seed).isEqualTo(expected);
    }

    static List<Column> column(Set<Long> keys) {
      BatchBuilder rows = new BatchBuilder(List.of(Type.BIGINT), 0);
      keys.forEach(key -> rows.add(1, new Object[] {key}));
      return rows.build().columns();
    }

    static long hash(Row row) {
      return Hashing.combine(0, row.key() == null ? 0 : row.key());
    }
  }
}
