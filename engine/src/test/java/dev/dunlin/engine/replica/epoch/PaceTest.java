package dev.dunlin.engine.replica.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.overlay.LargeLayout;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a node closes epochs and calls for cuts. */
class PaceTest {
  private static final Roster SMALL = new Roster(0, 1, List.of(), List.of(), 32, false, 0);
  private static final Roster LARGE =
      new Roster(
              0,
              1,
              IntStream.range(0, 120)
                  .mapToObj(number -> new Member(new NodeId(number), "n:" + number, "m", ""))
                  .toList(),
              List.of(),
              32,
              false,
              120)
          .foundedAs(0, new LargeLayout(1, 1, 3));
  private static final long EPOCH_MILLIS = Sizing.epochMillis(SMALL);
  private static final long CUT_MILLIS = Settings.DEFAULT.checkpointMillis();

  private long nowMillis;
  private long cpuMillis;
  private double machineLoad;
  private long lastEpoch;
  private double workersBusyPart;

  /** How many other shards have enough CPU time. */
  private long wellCount = 4;

  private Pace pace = paceOf(SMALL);

  @Test
  void anEpochClosesSoonerTheMoreItIsWanted() {
    assertThat(pace.dueAtMillis(1, false)).isGreaterThanOrEqualTo(1_000);
    pace.want(1);
    assertThat(pace.dueAtMillis(1, false)).isEqualTo(EPOCH_MILLIS);
    pace.wantAtOnce(1);
    assertThat(pace.dueAtMillis(1, false)).isLessThan(EPOCH_MILLIS);
    assertThat(pace.dueAtMillis(2, false)).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void epochsKeepGrowingWhileTheNodeIsBehind() {
    long lastMillis = 0;
    for (long epoch = 1; epoch <= 100; epoch++) {
      pace.wantAtOnce(epoch);
      long millis = pace.dueAtMillis(epoch, true) - nowMillis;
      assertThat(millis).isGreaterThanOrEqualTo(lastMillis);
      lastMillis = millis;
      nowMillis += millis;
      pace.closed(epoch);
    }
    assertThat(lastMillis).isGreaterThan(10 * EPOCH_MILLIS);
  }

  @Test
  void aShadowGetsItsCutFromAnIdleCluster() {
    pace.cutCalled();
    nowMillis += CUT_MILLIS / 2;
    pace.tookInput();
    assertThat(pace.isCutDue(0)).isFalse();
    nowMillis += CUT_MILLIS / 2;
    assertThat(List.of(pace.isCutDue(0), pace.isCutDue(0.5))).containsExactly(true, false);

    pace.cutCalled();
    nowMillis += CUT_MILLIS;
    assertThat(pace.isCutDue(0)).isFalse();
    pace.setCutAwaited(true);
    assertThat(pace.isCutDue(1)).isTrue();
    assertThat(pace.dueAtMillis(1, false)).isEqualTo(EPOCH_MILLIS);
  }

  @Test
  void epochsUnderLoadAreShortOnlyWhileThereIsCpuToSpare() {
    assertThat(lengthAfter(10_000, 0.6, 30)).isEqualTo(EPOCH_MILLIS);
    assertThat(lengthAfter(3_000, 1, 30)).isEqualTo(90);
    assertThat(lengthAfter(10_000, 0.6, 30)).isEqualTo(EPOCH_MILLIS);
  }

  @Test
  void epochsGrowWhileOtherNodesFillTheMachine() {
    machineLoad = 0.95;
    assertThat(lengthAfter(10_000, 0.3, 30)).isEqualTo(90);
    machineLoad = 0.6;
    assertThat(lengthAfter(10_000, 0.3, 30)).isEqualTo(EPOCH_MILLIS);
  }

  @Test
  void aHeavyPlanSpendsNoCpuOnResultsThatAreFreshEnough() {
    assertThat(lengthAfter(10_000, 0.3, 17)).isEqualTo(34);
    assertThat(lengthAfter(1_000, 0.3, 20)).isEqualTo(30);
    assertThat(lengthAfter(1_000, 0.3, 8)).isEqualTo(EPOCH_MILLIS);
  }

  @Test
  void aReaderWaitsLessOnlyWhileEpochsAreCheapAndCpuIsToSpare() {
    assertThat(readersWaitAfter(0.3, 1)).isEqualTo(5);
    assertThat(readersWaitAfter(0.3, 4)).isEqualTo(8);
    assertThat(readersWaitAfter(0.3, 15)).isEqualTo(EPOCH_MILLIS);
    assertThat(readersWaitAfter(1, 3)).isEqualTo(EPOCH_MILLIS);
  }

  @Test
  void aReaderDoesNotShortenTheEpochsOfAStream() {
    var _ = lengthAfter(10_000, 0.3, 2);
    pace.wantForReader(lastEpoch + 1);

    assertThat(pace.dueAtMillis(lastEpoch + 1, false) - pace.closedAtMillis())
        .isEqualTo(EPOCH_MILLIS);
  }

  @Test
  void aFewSlowEpochsDoNotLengthenTheNext() {
    assertThat(lengthAfter(10_000, 0.3, 30)).isEqualTo(EPOCH_MILLIS);
    assertThat(lengthAfter(1_000, 0.3, 200)).isEqualTo(EPOCH_MILLIS);
  }

  /** As on a machine whose cores other programs take. */
  @Test
  void epochsThatFinishSlowlyAreLongEvenIfTheNodeUsesLittleCpu() {
    assertThat(lengthAfter(20_000, 0.2, 300)).isEqualTo(100);
  }

  @Test
  void anEpochThatAnotherNodeHasClosedIsDueAtOnce() {
    pace = paceOf(LARGE);
    pace.closedElsewhere(1);
    assertThat(pace.dueAtMillis(1, false)).isZero();
  }

  @Test
  void amongSparesNeitherAFewSlowVersionsNorOneBusyMachineLengthenEpochs() {
    pace = paceOf(LARGE);
    machineLoad = 1;
    long least = Sizing.shortestEpochMillis(LARGE);
    assertThat(lengthAfter(20_000, 1, 2 * least)).isEqualTo(least);
    assertThat(lengthAfter(7 * 400, 1, 400)).isEqualTo(least);
  }

  @Test
  void amongSparesAnEpochLastsHalfTheUsualTimeToFinishUpToALimit() {
    pace = paceOf(LARGE);
    long least = Sizing.shortestEpochMillis(LARGE);
    assertThat(lengthAfter(10_000, 0.3, 4 * least)).isEqualTo(2 * least);
    assertThat(lengthAfter(60_000, 0.3, 3_000))
        .isEqualTo(least + EpochLength.GROWTH_MILLIS_MAX + Sizing.slackMillis(LARGE));
    assertThat(lengthAfter(8 * least, 0.3, least)).isEqualTo(least);
  }

  @Test
  void amongSparesEpochsGrowWhileMostMachinesOrWorkersAreBusy() {
    pace = paceOf(LARGE);
    long least = Sizing.shortestEpochMillis(LARGE);
    wellCount = 0;
    machineLoad = 0.7;
    assertThat(lengthAfter(6_000, 0.3, 100)).isGreaterThan(2 * least);
    machineLoad = 0.5;
    assertThat(lengthAfter(20_000, 0.3, 100)).isEqualTo(least);
    workersBusyPart = 0.9;
    assertThat(lengthAfter(6_000, 0.3, 100)).isGreaterThan(2 * least);
  }

  private long readersWaitAfter(double cpuPart, long workMillis) {
    var _ = lengthAfter(10_000, cpuPart, workMillis);
    pace.closed(++lastEpoch);
    pace.wantForReader(lastEpoch + 1);
    return pace.dueAtMillis(lastEpoch + 1, false) - pace.closedAtMillis();
  }

  private Pace paceOf(Roster roster) {
    return new Pace(
        Settings.DEFAULT, roster, new Clock(), new CpuLoad(() -> cpuMillis, () -> machineLoad, 0));
  }

  /** Guests report too, but not on their CPU time. */
  private Map<Long, Long> shardsByShortages() {
    Map<Long, Long> counts = new HashMap<>(Map.of(0L, 10L));
    if (wellCount > 0) {
      counts.put(Shortage.ENOUGH_CPU.bit(), wellCount);
    }
    counts.merge(pace.cpuShortage(workersBusyPart), 1L, Long::sum);
    return counts;
  }

  /** Runs epochs that each take so long to finish, and gives the length of the last. */
  private long lengthAfter(long millis, double cpuPart, long workMillis) {
    long length = 0;
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      pace.closed(++lastEpoch);
      nowMillis += workMillis;
      cpuMillis += Math.round(cpuPart * (double) workMillis);
      pace.finished(lastEpoch);
      pace.adjust(Shortage.ofCluster(shardsByShortages()));
      pace.wantInTime(lastEpoch + 1);
      length = pace.dueAtMillis(lastEpoch + 1, false) - pace.closedAtMillis();
    }
    return length;
  }

  private final class Clock implements Loop {
    @Override
    public long nowMillis() {
      return nowMillis;
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }
  }
}
