package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.checkpoint.Collector.Outcome;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.disk.MemoryDisk;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.MergePolicy;
import dev.dunlin.segment.SegmentSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CheckpointsTest {
  private static final ShardId SHARD = new ShardId(1);
  private static final long STEP = History.STEP;
  private static final long HISTORY_BYTES_PER_SECOND = 10_000;
  private static final CheckpointSettings NEVER_COMPACTS =
      new CheckpointSettings(
          512,
          1024,
          1 << 20,
          HISTORY_BYTES_PER_SECOND,
          1,
          new MergePolicy(100_000, 0, Long.MAX_VALUE),
          SegmentSettings.TINY);

  private TestCluster cluster = new TestCluster(1, 4, NEVER_COMPACTS, false);
  private History history = new History(1, 400);
  private long safeCut;

  @Test
  void aCutIsStoredOnlyOnceAllThreeHaveIt() {
    place(List.of(0, 1, 2));
    advance(1);
    node(2).kill();
    node(0).checkpoints().save(SHARD, STEP, 2 * STEP, history.delta(2 * STEP, 0));
    cluster.clock.run(5000);
    assertThat(node(0).stored).containsEntry(SHARD, STEP);

    place(List.of(0, 1, 3), 2);
    cluster.clock.run(100);
    assertThat(node(0).stored).containsEntry(SHARD, 2 * STEP);
  }

  @Test
  void guestsCopyANewDeltaOneAfterTheOtherAndInTimeForTheNext() {
    history = new History(2, 40_000);
    cluster.hasGuests = true;
    place(List.of(0, 1, 2));
    advance(1);
    cluster.clock.run(2000);
    long[] before = {node(1).receivedBytes, node(2).receivedBytes};
    long savedAtMillis = cluster.clock.nowMillis();

    node(0).checkpoints().save(SHARD, STEP, 2 * STEP, history.delta(2 * STEP, 0));
    cluster.clock.runUntil("one copies", () -> node(2).receivedBytes > before[1] + 2048);
    assertThat(node(1).receivedBytes - before[0]).isLessThan(512);
    cluster.clock.runUntil("it is stored", () -> node(0).stored.get(SHARD) == 2 * STEP);

    long deltaBytes = node(1).receivedBytes - before[0];
    assertThat(cluster.clock.nowMillis() - savedAtMillis).isBetween(deltaBytes / 2000, 1200L);
  }

  @Test
  void halvesShareTheFilesOfTheWholeUntilEachHasCompactedItsOwnRows() {
    place(List.of(0, 1, 2));
    advance(10);
    List<String> files = node(1).disk.list();

    Collector begun = node(0).read(SHARD, safeCut, _ -> true);
    begun.delayMillis = 50;
    cluster.clock.run(2);
    List<Shard> halves = TestCluster.shard(SHARD, cluster.nodes.subList(0, 3), List.of()).halves();
    cluster.publish(halves);
    assertThat(begun.await()).isEqualTo(Outcome.DONE);
    assertThat(begun.state).isEqualTo(history.stateAt(safeCut, _ -> true));

    restart(1, node(1).disk.backUp());
    cluster.publish(halves);
    cluster.clock.run(1000);
    assertThat(node(1).disk.list()).isEqualTo(files);
    assertThat(node(1).held).containsOnlyKeys(SHARD.halves());

    node(0).checkpoints().safe(safeCut, History.liveAt(0));
    SHARD
        .halves()
        .forEach(half -> node(0).checkpoints().save(half, safeCut, safeCut + STEP, List.of()));
    cluster.clock.run(100);
    node(0).checkpoints().safe(safeCut + STEP, History.liveAt(0));
    cluster.clock.run(60_000);
    assertThat(node(1).disk.list()).doesNotContainAnyElementsOf(files);
    History.State both = new History.State();
    for (ShardId half : SHARD.halves()) {
      Collector read = node(1).read(half, safeCut, store -> store == History.SUMS);
      assertThat(read.await()).isEqualTo(Outcome.DONE);
      assertThat(both.sums()).doesNotContainKeys(read.state.sums().keySet().toArray(String[]::new));
      both.sums().putAll(read.state.sums());
    }
    assertThat(both).isEqualTo(history.stateAt(safeCut, store -> store == History.SUMS));
  }

  @Test
  void aDeltaThatGoesBadBeforeItIsCopiedIsWrittenAgain() {
    history = new History(2, 4000);
    place(List.of(0, 1, 2));
    node(0).checkpoints().suspend();
    node(0).checkpoints().save(SHARD, 0, STEP, history.delta(STEP, 0));
    cluster.clock.run(100);
    String file = node(0).disk.list().getFirst();
    assertThat(node(0).disk.size(file)).isGreaterThan(Header.BYTES);
    node(0).disk.flipBit(file, Header.BYTES, 0);
    place(List.of(0, 1, 2));
    cluster.clock.run(1000);
    assertThat(node(0).stored).containsEntry(SHARD, STEP);
    safeCut = STEP;
    assertReadsBack(2);
  }

  @Test
  void aNewReplicaCopiesHistoryAtItsRateAcrossRostersAndHoldsUpNoCut() {
    place(List.of(0, 1, 2));
    advance(60);
    long bytes = node(1).diskBytes();
    long ownerSentBytes = node(0).sentBytes;
    long startMillis = cluster.clock.nowMillis();
    place(List.of(0, 1, 3), 2);
    advance(1);
    assertThat(node(3).held).isEmpty();

    for (int rosters = 0; node(3).held.isEmpty(); rosters++) {
      assertThat(rosters).isLessThan(200);
      place(List.of(0, 1, 3), 2);
      cluster.clock.run(100);
    }
    long dueMillis = 1000 * bytes / HISTORY_BYTES_PER_SECOND;
    assertThat(cluster.clock.nowMillis() - startMillis)
        .isBetween(dueMillis * 8 / 10, dueMillis * 3 / 2);
    assertThat(node(0).sentBytes - ownerSentBytes).isLessThan(bytes / 5);
    assertReadsBack(3);
  }

  @Test
  void aNewReplicaFirstCopiesTheShardThatItIsToOwn() {
    place(List.of(0, 1, 2));
    advance(60);
    long aloneMillis = 1000 * node(1).diskBytes() / HISTORY_BYTES_PER_SECOND;
    cluster.publish(TestCluster.shard(SHARD, cluster.nodes.subList(0, 3), List.of()).halves());
    cluster.clock.run(100);
    List<Shard> halves =
        TestCluster.shard(SHARD, List.of(node(0), node(1), node(3)), List.of()).halves();
    Shard last = halves.getLast();

    cluster.publish(
        List.of(
            halves.getFirst(),
            new Shard(
                last.id(),
                last.first(),
                last.last(),
                last.group(),
                List.of(),
                List.of(),
                Optional.of(last.group().getLast()),
                true)));
    cluster.clock.run(aloneMillis * 3 / 2);

    assertThat(node(3).held).containsOnlyKeys(last.id());
    cluster.clock.runUntil("it has both", () -> node(3).held.size() == 2);
  }

  @Test
  void aReadFetchesAtFullSpeed() {
    place(List.of(0, 1, 2));
    advance(60);
    long startMillis = cluster.clock.nowMillis();
    place(List.of(3, 1, 2));
    assertReadsBack(3);
    assertThat(cluster.clock.nowMillis() - startMillis)
        .isLessThan(1000 * node(1).diskBytes() / HISTORY_BYTES_PER_SECOND / 4);
  }

  @Test
  void anOldDiskFetchesOnlyWhatItLacks() {
    place(List.of(0, 1, 2));
    advance(80);
    Map<String, byte[]> backup = node(2).disk.backUp();
    long oldBytes = node(2).diskBytes();
    advance(10);
    restart(2, backup);
    node(2).receivedBytes = 0;
    place(List.of(0, 1, 2));
    cluster.clock.runUntil("it is whole", () -> !node(2).held.isEmpty());
    assertThat(node(2).receivedBytes).isLessThan(node(1).diskBytes() - oldBytes + 1000);
    assertReadsBack(2);
  }

  @Test
  void readingTheNoticesLeavesTheRestUnread() {
    history = new History(1, 4000);
    place(List.of(0, 1, 2));
    advance(20);
    node(1).readBytes = 0;
    Collector read = node(1).read(SHARD, safeCut, store -> store == History.NOTICES);
    assertThat(read.await()).isEqualTo(Outcome.DONE);
    assertThat(read.state).isEqualTo(history.stateAt(safeCut, store -> store == History.NOTICES));
    assertThat(node(1).readBytes).isLessThan(node(1).diskBytes() / 10);
  }

  @Test
  void startUpReadsLittleButHeaders() {
    place(List.of(0, 1, 2));
    advance(100);
    node(1).readBytes = 0;
    restart(1, node(1).disk.backUp());
    assertThat(node(1).readBytes)
        .isLessThanOrEqualTo(100L * Header.BYTES + NEVER_COMPACTS.packedBytesMax());
  }

  @Test
  void aDamagedDeltaIsFetchedAgainOnceItIsRead() {
    place(List.of(0, 1, 2));
    advance(20);
    damageLongestDelta(1);
    assertThat(assertReadsBack(1).damages).isOne();
    assertThat(node(1).disk.list()).hasSameSizeAs(node(2).disk.list());
  }

  @Test
  void deltasOfFormat4AreConvertedThroughACrashAtAnyMoment() {
    Map<String, byte[]> files = new TreeMap<>();
    safeCut = 15 * STEP;
    for (long cut = STEP; cut <= safeCut; cut += STEP) {
      // The empty node counts its files from 1, and must not come to one of these names by chance.
      files.put(
          new ShardFiles.Name(SHARD, 1_000_000 + cut, ShardFiles.Kind.DELTA).file(),
          history.format4File(SHARD, cut));
    }
    for (int crashMillis = 0; crashMillis < 12; crashMillis++) {
      restart(0, files);
      restart(1, Map.of());
      restart(2, files);
      place(List.of(0, 1, 2));
      readAll(0);
      cluster.clock.run(crashMillis);
      node(0).disk.cutPower(cluster.random);
      node(0).kill();
      node(0).start();
      place(List.of(0, 1, 2));
      assertReadsBack(0);
      cluster.clock.run(60_000);
      for (int number = 0; number < 3; number++) {
        assertThat(node(number).disk.list()).hasSize(1).doesNotContainAnyElementsOf(files.keySet());
        assertReadsBack(number);
      }
    }
  }

  @Test
  void aDamagedDeltaIsReplacedByAnotherOwnersVersion() {
    history = new History(1, 4000);
    place(List.of(0, 1, 2));
    for (long after = 0; after < 8 * STEP; after += STEP) {
      for (int number = 0; number < 3; number++) {
        node(number)
            .checkpoints()
            .save(SHARD, after, after + STEP, history.delta(after + STEP, number));
      }
    }
    safeCut = 8 * STEP;
    node(0).checkpoints().safe(safeCut, History.liveAt(0));
    cluster.clock.run(1000);
    damageLongestDelta(1);
    assertThat(assertReadsBack(1).damages).isOne();
  }

  @Test
  void aLossIsReportedAndNothingIsDeletedUntilAHolderReturns() {
    place(List.of(0, 1, 2));
    advance(20);
    damageLongestDelta(0);
    List<String> files = node(0).disk.list();
    restart(1, Map.of());
    node(2).kill();
    place(List.of(0, 1, 3), 2);
    Collector read = readAll(1);
    cluster.clock.run(60_000);
    assertThat(read.outcome).isEqualTo(Outcome.READING);
    assertThat(node(1).losses).hasSize(1);
    assertThat(node(1).held).isEmpty();
    assertThat(node(0).disk.list()).isEqualTo(files);

    node(2).start();
    place(List.of(0, 1, 3), 2);
    assertThat(read.await()).isEqualTo(Outcome.DONE);
    assertThat(read.state).isEqualTo(history.stateAt(safeCut, History.liveAt(safeCut)));
  }

  @Test
  void compactionBoundsEveryDiskAndDropsDeadStores() {
    cluster = new TestCluster(1, 4, CheckpointSettings.TINY, false);
    history = new History(1, 100);
    place(List.of(0, 1, 2));
    advance(1500);
    cluster.clock.run(1000);
    long savedBytes = node(2).receivedBytes;
    for (int number = 0; number < 3; number++) {
      assertThat(node(number).diskBytes()).isLessThan(savedBytes / 8);
      assertThat(node(number).disk.list()).hasSizeLessThan(30);
      assertReadsBack(number);
      Collector dead = node(number).read(SHARD, safeCut, store -> store == History.DROPPED);
      assertThat(dead.await()).isEqualTo(Outcome.DONE);
      assertThat(dead.state).isEqualTo(new History.State());
      cluster.clock.run(1);
      assertThat(node(number).openCount).isZero();
    }
    assertThat(node(1).read(SHARD, STEP, _ -> true).await()).isEqualTo(Outcome.GONE);
    assertThat(node(1).read(SHARD, safeCut - STEP, _ -> true).await()).isEqualTo(Outcome.DONE);

    for (int number = 0; number < 3; number++) {
      restart(number, node(number).disk.backUp());
    }
    place(List.of(0, 1, 2));
    cluster.clock.run(100);
    assertThat(node(0).surveyed.get(SHARD)).isBetween(safeCut - 100 * STEP, safeCut - STEP);
  }

  @Test
  void replicasThatAllRunTheShardMergeAtDifferentTimesAndKeepUp() {
    CheckpointSettings settings =
        new CheckpointSettings(
            4096,
            1024,
            1 << 20,
            HISTORY_BYTES_PER_SECOND,
            2,
            new MergePolicy(10, 256, 512),
            SegmentSettings.TINY);
    cluster = new TestCluster(1, 4, settings, false);
    cluster.hasGuests = true;
    history = new History(2, 4000);
    place(List.of(0, 1, 2));
    Map<Integer, Integer> mergedAtCut = new TreeMap<>();
    for (int cut = 1; cut <= 24; cut++) {
      advance(1);
      cluster.clock.run(2000);
      for (int number = 0; number < 3; number++) {
        if (node(number).disk.list().size() < cut) {
          mergedAtCut.putIfAbsent(number, cut);
        }
      }
    }

    assertThat(mergedAtCut.values()).hasSize(3).doesNotHaveDuplicates();
    assertReadsBack(1);
    assertReadsBack(2);
  }

  @Test
  void mergedDeltasCrossNoLink() {
    place(List.of(0, 1, 2));
    advance(300);
    long unmergedBytes = node(2).receivedBytes;

    cluster = new TestCluster(1, 4, CheckpointSettings.TINY, false);
    safeCut = 0;
    place(List.of(0, 1, 2));
    advance(300);
    cluster.clock.run(60_000);

    assertThat(node(2).disk.list()).hasSizeLessThan(30);
    assertThat(node(2).receivedBytes).isLessThan(unmergedBytes * 11 / 10);
  }

  @Test
  void replicasThatMergeAtTheirOwnPaceNeverCutAcrossEachOthersDeltas() {
    RandomGenerator random = new SplittableRandom(5);
    List<Span> saved = new ArrayList<>();
    for (long cut = 0; saved.size() < 400; cut = saved.getLast().through()) {
      saved.add(new Span(cut, cut + random.nextLong(1, 100), 0, false));
    }
    List<Span> merged = new ArrayList<>();
    for (int replica = 0; replica < 3; replica++) {
      List<Span> tiling = new ArrayList<>(saved);
      for (int tries = 0; tries < 3000; tries++) {
        int from = random.nextInt(tiling.size());
        int to = Math.min(tiling.size(), from + random.nextInt(2, 12));
        if (to - from > 1 && Merges.isAligned(tiling, from, to)) {
          merged.add(new Span(tiling.get(from).after(), tiling.get(to - 1).through(), 1, false));
          tiling.subList(from, to).clear();
          tiling.add(from, merged.getLast());
        }
      }
      assertThat(tiling).hasSizeLessThan(20);
    }
    for (Span one : merged) {
      assertThat(merged)
          .noneMatch(other ->
              one.after() < other.after()
                  && other.after() < one.through()
                  && one.through() < other.through());
    }
  }

  @Test
  void compactionTakesNothingFromUnderAReader() {
    cluster = new TestCluster(1, 4, CheckpointSettings.TINY, false);
    place(List.of(0, 1, 2));
    advance(30);
    long cut = safeCut;
    Collector read = readAll(0);
    read.delayMillis = 10_000;
    advance(200);
    assertThat(read.outcome).isEqualTo(Outcome.READING);
    assertThat(node(0).read(SHARD, cut, _ -> true).await()).isEqualTo(Outcome.GONE);
    assertThat(read.await()).isEqualTo(Outcome.DONE);
    assertThat(read.state).isEqualTo(history.stateAt(cut, History.liveAt(cut)));
  }

  @Test
  void emptyDeltasDoNotPileUp() {
    cluster = new TestCluster(1, 4, CheckpointSettings.DEFAULT, false);
    history = new History(1, 0);
    place(List.of(0, 1, 2));
    advance(5000);
    node(1).readCount = 0;
    restart(1, node(1).disk.backUp());
    // Aligned merges leave up to one file for each doubling of the epochs.
    assertThat(node(1).disk.list()).hasSizeLessThanOrEqualTo(8);
    assertThat(node(1).readCount).isLessThan(30);
  }

  /** Each lists all of a shard's deltas, so only merging keeps them short. */
  @Test
  void statusesDoNotGrowWithTheNumberOfCuts() {
    cluster = new TestCluster(1, 4, CheckpointSettings.DEFAULT, false);
    history = new History(1, 0);
    place(List.of(0, 1, 2));
    for (int round = 0; round < 4; round++) {
      node(0).statusBytes = 0;
      advance(250);
      assertThat(node(0).statusBytes / 250).isBetween(1L, 1_500L);
    }
    cluster.clock.run(60_000);
    node(0).statusBytes = 0;
    cluster.clock.run(60_000);
    assertThat(node(0).statusBytes).as("while nothing changes").isZero();
  }

  @Test
  void anotherClustersFilesAreRefused() {
    Roster own = place(List.of(0, 1, 2));
    advance(1);
    restart(1, node(1).disk.backUp());
    Roster other = new Roster(own.cluster() + 1, 1, own.members(), own.shards(), 4, false, 4);
    assertThatThrownBy(() -> node(1).checkpoints().adopt(other, node(1).id))
        .hasMessageContaining("another cluster");
  }

  @Test
  void aCopyOfHistoryWaitsForRoomAndHoldsUpNoCut() {
    place(List.of(0, 1, 2));
    advance(60);
    long bytes = node(1).diskBytes();
    node(3).capacityBytes = bytes / 2;
    node(3).reserveBytes = bytes;
    restart(3, Map.of());
    place(List.of(0, 1, 3), 2);
    cluster.clock.run(60_000);
    advance(1);
    assertThat(node(3).held).isEmpty();

    // The copy would fit, but no merge of it, and so no delete.
    node(3).capacityBytes = 2 * bytes;
    node(3).checkpoints().review();
    cluster.clock.run(60_000);
    assertThat(node(3).held).isEmpty();

    node(3).capacityBytes = 11 * bytes / 4;
    node(3).checkpoints().review();
    cluster.clock.run(60_000);
    assertThat(node(3).held).containsEntry(SHARD, safeCut);
    assertReadsBack(3);
  }

  /** No file says which cut was safe, and the engine may be slow to. */
  @Test
  void aCopyOfHistoryStillWaitsForRoomAfterAllRestart() {
    place(List.of(0, 1, 2));
    advance(60);
    long bytes = node(1).diskBytes();
    node(3).capacityBytes = bytes / 2;
    node(3).reserveBytes = bytes;
    for (int number = 0; number < 4; number++) {
      restart(number, node(number).disk.backUp());
    }
    place(List.of(0, 1, 3), 2);
    cluster.clock.run(60_000);
    assertThat(node(3).diskBytes()).isLessThan(bytes / 10);

    node(0).checkpoints().safe(safeCut - STEP, History.liveAt(safeCut - STEP));
    cluster.clock.run(100);
    assertThat(node(0).stored).containsEntry(SHARD, safeCut);
    advance(1);
  }

  @Test
  void cutsThatComeTogetherAreStoredWithoutRoomThoughNoneIsSafeYet() {
    node(2).capacityBytes = 1 << 20;
    node(2).reserveBytes = 8 << 20;
    restart(2, Map.of());
    place(List.of(0, 1, 2));
    cluster.clock.run(100);
    for (long cut = STEP; cut <= 3 * STEP; cut += STEP) {
      node(0).checkpoints().save(SHARD, cut - STEP, cut, history.delta(cut, 0));
    }
    cluster.clock.run(1000);
    assertThat(node(0).stored).containsEntry(SHARD, 3 * STEP);
  }

  @Test
  void aReplicaThatReturnsWithDamageIsMendedBeforeItCounts() {
    history = new History(2, 4000);
    place(List.of(0, 1, 2));
    advance(10);
    damageLongestDelta(1);
    restart(1, node(1).disk.backUp());
    place(List.of(0, 1, 2));
    cluster.clock.runUntil("it is held", () -> node(1).held.containsKey(SHARD));
    assertAloneReadsBack(1);
  }

  @Test
  void aNodeWhoseLiveWorkIsLateProvesItsFilesSlowlyAndStillFindsDamage() {
    history = new History(2, 4000);
    place(List.of(0, 1, 2));
    advance(10);
    long promptMillis = millisToReturn(() -> {});
    assertThat(millisToReturn(() -> node(1).checkpoints().giveWay()))
        .isGreaterThan(promptMillis + 2_000);
    damageLongestDelta(1);
    var _ = millisToReturn(() -> node(1).checkpoints().giveWay());
    assertAloneReadsBack(1);
  }

  private long millisToReturn(Runnable eachTick) {
    long startMillis = cluster.clock.nowMillis();
    restart(1, node(1).disk.backUp());
    eachTick.run();
    place(List.of(0, 1, 2));
    cluster.clock.runUntil(
        "it is held",
        () -> {
          eachTick.run();
          return node(1).held.containsKey(SHARD);
        });
    return cluster.clock.nowMillis() - startMillis;
  }

  @Test
  void damageThatNobodyReadsIsFoundInTime() {
    history = new History(2, 4000);
    place(List.of(0, 1, 2));
    advance(10);
    damageLongestDelta(1);
    cluster.clock.run(2 * Scrubber.ROUND_GAP_MILLIS);
    assertAloneReadsBack(1);
  }

  @Test
  void aSourceThatCannotReadItsFilesGoesOnAndIsMended() {
    place(List.of(0, 1, 2));
    advance(10);
    node(1).unreadable.addAll(node(1).disk.list());
    node(2).kill();
    place(List.of(0, 1, 3), 2);
    cluster.clock.run(60_000);
    assertReadsBack(3);
    cluster.clock.run(2 * Scrubber.ROUND_GAP_MILLIS);
    assertAloneReadsBack(1);
  }

  private void assertAloneReadsBack(int number) {
    cluster.nodes.stream().filter(node -> !node.equals(node(number))).forEach(TestNode::kill);
    assertReadsBack(number);
  }

  @Test
  void anUnknownFormatIsRefused() {
    byte[] header =
        new Header(1, SHARD, new Label(SHARD, 0, new Span(0, STEP, 0, false), 0, 0, 0, 0), 0)
            .encode();
    int checked = Header.BYTES - Integer.BYTES;
    ByteBuffer.wrap(header)
        .putShort(4, (short) 3)
        .putInt(checked, Label.checksumOf(header, 0, checked));
    assertThatThrownBy(() -> restart(1, Map.of("shard-00001-000000000001.pack", header)))
        .hasMessageContaining("format version 3");
  }

  private TestNode node(int number) {
    return cluster.node(number);
  }

  private Roster place(List<Integer> group, Integer... formers) {
    Roster roster =
        cluster.publish(
            List.of(
                TestCluster.shard(
                    SHARD,
                    group.stream().map(this::node).toList(),
                    Stream.of(formers).map(this::node).toList())));
    cluster.clock.run(1);
    return roster;
  }

  /** Node 0 is the owner. */
  private void advance(int cuts) {
    for (int i = 0; i < cuts; i++) {
      long cut = safeCut + STEP;
      node(0).checkpoints().save(SHARD, safeCut, cut, history.delta(cut, 0));
      cluster.clock.runUntil("it is stored", () -> node(0).stored.getOrDefault(SHARD, 0L) == cut);
      safeCut = cut;
      cluster.nodes.stream()
          .filter(TestNode::isUp)
          .forEach(node -> node.checkpoints().safe(cut, History.liveAt(cut)));
      cluster.clock.run(2);
      assertThat(node(1).held).containsEntry(SHARD, cut);
    }
  }

  private void restart(int number, Map<String, byte[]> files) {
    node(number).kill();
    node(number).disk.restore(files);
    node(number).start();
  }

  private void damageLongestDelta(int number) {
    MemoryDisk disk = node(number).disk;
    String file =
        disk.list().stream()
            .filter(name -> name.endsWith(".delta"))
            .max(Comparator.comparingLong(disk::size))
            .orElseThrow();
    disk.flipBit(file, disk.size(file) / 2, 3);
  }

  private Collector readAll(int number) {
    return node(number).read(SHARD, safeCut, History.liveAt(safeCut));
  }

  private Collector assertReadsBack(int number) {
    Collector read = readAll(number);
    assertThat(read.await()).isEqualTo(Outcome.DONE);
    assertThat(read.state).isEqualTo(history.stateAt(safeCut, History.liveAt(safeCut)));
    return read;
  }
}
