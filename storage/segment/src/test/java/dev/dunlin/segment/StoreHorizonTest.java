package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreHorizonTest {
  /** A key and two times. */
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT);

  private static final SegmentSettings SETTINGS = SegmentSettings.TINY;
  private static final int CUT_EPOCHS = 5;

  private final List<Segment> segments = new ArrayList<>();
  private LsmTree tree = new LsmTree(_ -> true, SETTINGS);
  private StoreHorizon horizon = tree.newHorizon();
  private final Deque<Runnable> jobs = new ArrayDeque<>();
  private long mergedBytes;

  @Test
  void eachVersionHasTheRowsThatHaveNotExpiredThroughResetsMergesAndNewOwners() {
    for (int seed = 0; seed < 20; seed++) {
      new StoreHorizonTest().compareWithLists(seed);
    }
  }

  @Test
  void expiredRowsFreeTheirFilesWithHardlyAnyMerging() {
    int retention = 400;
    Random random = new Random(1);
    long addedBytes = 0;
    long mostBytes = 0;
    for (long epoch = 1; epoch <= 5L * retention; epoch++) {
      horizon.moveTo(epoch, new Cutoff(1, epoch - retention));
      BatchBuilder rows = new BatchBuilder(TYPES, 0);
      for (int row = 0; row < 50; row++) {
        rows.add(1, random.nextLong(), row == 0 ? epoch - random.nextInt(retention) : epoch, 0L);
      }
      if (epoch % 20 == 0) {
        // Neither may keep the rows that came with it.
        rows.add(1, random.nextLong(), null, 0L).add(1, random.nextLong(), Long.MAX_VALUE / 2, 0L);
      }
      open(1).add(epoch, rows.build());
      addedBytes += cutIfDue(epoch, new MergePolicy(10, 256, 512));
      mostBytes = Math.max(mostBytes, MemorySegments.bytes(segments));
    }
    assertThat((double) mostBytes).isLessThan(1.3 * (double) addedBytes / 5);
    assertThat((double) mergedBytes).isLessThan(2.0 * (double) addedBytes);
  }

  @Test
  void onlyAStoreWithRowsRecordsCutoffs() {
    List<Integer> runCounts = new ArrayList<>();
    for (long epoch = 1; epoch <= 4 * CUT_EPOCHS; epoch++) {
      horizon.moveTo(epoch, new Cutoff(1, epoch));
      RowSet rows = open(1);
      if (epoch == 2 * CUT_EPOCHS + 1) {
        rows.add(epoch, new BatchBuilder(TYPES, 1).add(1, 7L, 3L * CUT_EPOCHS, 0L).build());
      }
      cutIfDue(epoch, MergePolicy.DEFAULT);
    }
    segments.forEach(segment -> runCounts.add(segment.directory().size()));
    assertThat(runCounts).containsExactly(0, 0, 1, 1);
    assertThat(collect(out -> manifest(4 * CUT_EPOCHS).scan(1, SETTINGS, out))).isEmpty();
  }

  /** The cache has 6 B for a row, which the key filters have filled. */
  @ParameterizedTest
  @ValueSource(ints = {1, Layout.NO_TIME})
  void noStepOfTheHorizonReadsALongRunWhateverItsBoundsAndMerges(int boundedColumn) {
    int rowCount = 100_000;
    int stepRows = 50;
    SegmentSettings settings = new SegmentSettings(64, 512, 256);
    Random random = new Random(1);
    BatchBuilder rows = new BatchBuilder(TYPES, 0);
    for (long time = 0; time < rowCount; time++) {
      // Half of all rows lie in the first hundredth of the times.
      rows.add(1, random.nextLong(), time < rowCount / 2 ? time : 100 * time, 0L);
    }
    Layout layout = open(boundedColumn).layout();
    Segment saved = Segment.inMemory(List.of(EncodedRun.of(1, layout, rows.build(), settings)));
    long[] readBytes = {0};
    Supplier<Segment> copy =
        () ->
            saved.withBytes((offset, length) -> {
              readBytes[0] += length;
              return saved.bytes().read(offset, length);
            });
    tree = new LsmTree(_ -> true, settings);
    tree.limitCache(6L * rowCount);
    segments.add(copy.get());
    tree.startFrom(manifest(1));
    horizon = tree.newHorizon();

    for (long epoch = 2, to = stepRows; to <= rowCount / 4; epoch++, to += stepRows) {
      expect(epoch, 1, to);
      do {
        tree.expiryReadAhead().advance(this::putAside);
      } while (tree.expiryReadAhead().isBehind() && runJob());
      runJob();
      // To the tree, this is what a merge looks like.
      segments.set(0, copy.get());
      tree.offer(manifest(1));

      long before = readBytes[0];
      horizon.moveTo(epoch, new Cutoff(1, to));
      assertThat(rowsOf(open(1).expiringIn(epoch)))
          .map(row -> (Long) row.get(1))
          .containsExactlyInAnyOrderElementsOf(
              LongStream.range(to - stepRows, to).boxed().toList());
      assertThat(readBytes[0]).as("the step to %d", to).isEqualTo(before);
      assertThat(tree.cacheBytes()).isLessThan(2L * rowCount);
    }
    assertThat(readBytes[0]).isLessThan(20 * saved.length());
  }

  /** As a spare or a replay, whose tables have applied many steps that its operators have not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepsThatNobodyHasReadAheadForReadALongRunOnlyOnce(boolean areExpected) {
    long steps = 20;
    SegmentSettings settings = new SegmentSettings(64, 512, 256);
    Random random = new Random(1);
    BatchBuilder rows = new BatchBuilder(TYPES, 0);
    LongStream.range(0, 100_000).forEach(time -> rows.add(1, random.nextLong(), time, 0L));
    Segment saved =
        Segment.inMemory(List.of(EncodedRun.of(1, open(1).layout(), rows.build(), settings)));
    long[] readBytes = {0};
    segments.add(
        saved.withBytes((offset, length) -> {
          readBytes[0] += length;
          return saved.bytes().read(offset, length);
        }));
    tree = new LsmTree(_ -> true, settings);
    tree.startFrom(manifest(1));
    horizon = tree.newHorizon();
    for (long step = 1; step <= steps; step++) {
      horizon.moveTo(1 + step, new Cutoff(1, 50 * step));
      BatchBuilder late = new BatchBuilder(TYPES, 1).add(1, step, 50 * step, 0L);
      // The first epoch fills a memtable by itself, and is then kept only as runs.
      LongStream.range(0, step == 1 ? 512 : 0).forEach(key -> late.add(1, -key, 90_000L, 0L));
      open(1).add(1 + step, late.build());
    }
    tree.advance();

    for (long step = 1; step <= steps; step++) {
      RowCursor expired = open(1).expiringIn(1 + step).cursor(Arc.WHOLE);
      List<Batch> found = new ArrayList<>();
      while (expired.advance(found::add)) {
        tree.expiryReadAhead()
            .review(
                step,
                next -> {
                  if (areExpected) {
                    next.expect(open(1), 1, 50 * steps, 50 * steps + 50);
                  }
                });
        tree.expiryReadAhead().advance(this::putAside);
      }
      assertThat(collect(found::forEach)).hasSize(step == 1 ? 50 : 51);
    }
    assertThat(readBytes[0]).isLessThan(2 * saved.length());
  }

  @Test
  void aStoreRecordsItsFirstCutoffThoughTheHorizonStandsStill() {
    horizon.moveTo(1, new Cutoff(1, 1));
    RowSet rows = open(1);
    cutIfDue(CUT_EPOCHS, MergePolicy.DEFAULT);
    rows.add(CUT_EPOCHS + 1, new BatchBuilder(TYPES, 1).add(1, 7L, 9L, 0L).build());
    cutIfDue(2 * CUT_EPOCHS, MergePolicy.DEFAULT);
    assertThat(manifest(2 * CUT_EPOCHS).discardedBefore(1)).isOne();
  }

  private void expect(long epoch, int column, long to) {
    tree.expiryReadAhead()
        .review(epoch - 1, next -> next.expect(open(column), column, horizon.latest().time(), to));
  }

  private void putAside(long unusedBytes, Supplier<Runnable> work) {
    jobs.add(() -> jobs.add(work.get()));
  }

  /** Runs a job's work or its result, if there is any. */
  private boolean runJob() {
    Runnable job = jobs.poll();
    if (job != null) {
      job.run();
    }
    return job != null;
  }

  private void compareWithLists(int seed) {
    Random random = new Random(seed);
    List<List<Long>> live = new ArrayList<>();
    // The steps whose rows have yet to be read, as by operators that lag behind their table.
    NavigableMap<Long, Runnable> unread = new TreeMap<>();
    int column = 1;
    for (long epoch = 1; epoch < 200; epoch++) {
      String where = "seed %d, epoch %d".formatted(seed, epoch);
      List<List<Long>> before = List.copyOf(live);
      if (random.nextInt(4) > 0) {
        expect(unread.isEmpty() ? epoch : unread.firstKey(), column, epoch - 40);
      }
      for (int count = random.nextInt(12); count > 0; count--) {
        tree.expiryReadAhead().advance(this::putAside);
        runJob();
      }
      if (random.nextInt(25) == 0) {
        horizon.moveTo(epoch, Cutoff.NONE);
        column = 1 + random.nextInt(2);
      } else if (random.nextInt(3) == 0) {
        horizon.moveTo(epoch, new Cutoff(column, epoch - 40));
      }
      Cutoff cutoff = horizon.latest();
      List<List<Long>> expired = live.stream().filter(row -> hasExpired(row, cutoff)).toList();
      live.removeIf(row -> hasExpired(row, cutoff));
      open(column).add(epoch, change(live, epoch, random));

      if (horizon.risesIn(epoch)) {
        Snapshot step = open(column).expiringIn(epoch);
        unread.put(epoch, () -> assertThat(rowsOf(step)).as(where).isEqualTo(Set.copyOf(expired)));
      }
      while (!unread.isEmpty() && (epoch % CUT_EPOCHS == 0 || random.nextBoolean())) {
        unread.pollFirstEntry().getValue().run();
      }
      assertThat(rowsOf(open(column).at(epoch - 1))).as(where).isEqualTo(Set.copyOf(before));
      cutIfDue(epoch, MergePolicy.TINY);
      if (epoch % CUT_EPOCHS == 0 && random.nextInt(4) == 0) {
        tree = new LsmTree(_ -> true, SETTINGS);
        tree.startFrom(manifest(epoch));
        horizon = tree.newHorizon();
        // The files alone say what has expired.
        assertThat(rowsOf(open(column).latest())).as(where).isEqualTo(Set.copyOf(live));
        horizon.moveTo(epoch, cutoff);
      }
      assertThat(lookUp(open(column).latest(), Lists.concat(live, expired)))
          .as(where)
          .isEqualTo(Set.copyOf(live));
    }
  }

  private Batch change(List<List<Long>> live, long epoch, Random random) {
    BatchBuilder changes = new BatchBuilder(TYPES, 0);
    for (int count = random.nextInt(20); count > 0; count--) {
      List<Long> row = Arrays.asList(random.nextLong(), time(epoch, random), time(epoch, random));
      if (!live.isEmpty() && random.nextInt(10) == 0) {
        changes.add(-1, live.remove(random.nextInt(live.size())).toArray());
      } else if (!hasExpired(row, horizon.latest())) {
        live.add(row);
        changes.add(1, row.toArray());
      }
    }
    return changes.build();
  }

  private static Long time(long epoch, Random random) {
    int kind = random.nextInt(40);
    return kind == 0 ? null : Long.valueOf(epoch - (kind < 5 ? random.nextInt(-20, 80) : 0));
  }

  private static boolean hasExpired(List<Long> row, Cutoff cutoff) {
    Long time = cutoff.isNone() ? null : row.get(cutoff.column());
    return time != null && time < cutoff.time();
  }

  private RowSet open(int timeColumn) {
    return horizon.open(1, Layout.keyed(List.of(0)).withTime(timeColumn));
  }

  /** Says how long the new segment is. */
  private long cutIfDue(long epoch, MergePolicy policy) {
    if (epoch % CUT_EPOCHS != 0) {
      return 0;
    }
    tree.cutAt(epoch);
    tree.seal(epoch);
    while (tree.hasWork()) {
      tree.advance();
    }
    Segment added = Segment.inMemory(tree.takeCheckpoints().getFirst().runs());
    segments.add(added);
    mergedBytes += MemorySegments.mergeAll(segments, policy, _ -> true, _ -> true, SETTINGS);
    tree.offer(manifest(epoch));
    tree.forgetBefore(epoch);
    return added.length();
  }

  private SegmentManifest manifest(long cut) {
    return new SegmentManifest(cut, List.copyOf(segments), () -> {});
  }

  private static Set<List<Object>> lookUp(Snapshot snapshot, List<List<Long>> wanted) {
    long[] keys = wanted.stream().mapToLong(List::getFirst).toArray();
    return collect(out -> snapshot.get(List.of(new LongColumn(keys)), keys.length, out));
  }

  private static Set<List<Object>> rowsOf(Snapshot snapshot) {
    return collect(out -> snapshot.scan(Arc.WHOLE, out));
  }

  private static Set<List<Object>> collect(Consumer<Consumer<Batch>> read) {
    Set<List<Object>> all = new HashSet<>();
    read.accept(rows -> {
      for (int row = 0; row < rows.size(); row++) {
        int at = row;
        boolean isNew = all.add(rows.columns().stream().map(column -> column.cell(at)).toList());
        assertThat(isNew && rows.weights()[row] == 1).isTrue();
      }
    });
    return all;
  }
}
