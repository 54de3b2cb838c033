package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.CutAudit;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Speed;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Twelve nodes run four shards three times each, on two hops, while a bystander writes and checks
 * every version. The tests harm the runners of the last shard.
 */
class SparesTest {
  private static final long SECOND = 1_000_000;

  /** The first byte of the trees' messages. */
  private static final byte EXCHANGE_TAG = 4;

  private static final byte LOG_TAG = 2;

  /** A worker at this speed cannot keep up. */
  private static final Speed SLOW_ROWS = Speed.USUAL.withRowNanos(4_000_000);

  private final Console console = Console.withSpares(12, 2, Settings.DEFAULT);
  private final Cluster cluster = console.cluster;
  private final CutAudit audit = new CutAudit();
  private final NodeProcess home = nodeOf(roster().shards().getFirst(), 0);
  private final Shard shard = roster().shards().getLast();
  private final NodeProcess owner = nodeOf(shard, 0);
  private final NodeProcess standby = nodeOf(shard, 1);
  private final NodeProcess third = nodeOf(shard, 2);
  private final Bystander bystander;

  SparesTest() {
    cluster.watchCuts(audit::add);
    Bystander.DEFINITIONS.forEach(sql -> console.define(home.database(), sql));
    bystander = new Bystander(console.scheduler, home.database());
    console.awaitUntil(() -> runningSpares().size() == 8);
    console.scheduler.runFor(SECOND);
  }

  @AfterEach
  void allResultsAreRightAndTheRunnersAgree() {
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    bystander.requireRightResults();
    audit.compare();
    assertThat(audit.mostCopies()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void aNewOwnerGoesOnFromWhereTheOldOneDied() {
    // A replay would begin at the last cut, which is then long ago.
    long cut = owner.progress().get(shard.id());
    third.machine().checkpoints().gate().shut();
    console.scheduler.runFor(3 * SECOND);
    long finished = owner.progress().get(shard.id());
    assertThat(finished).isGreaterThan(cut + 30);

    cluster.stop(owner.machine(), Cluster.Ending.KILL);
    assertThat(console.scheduler.runUntil(() -> !standby.progress().isEmpty(), 5 * SECOND))
        .isTrue();
    assertThat(standby.progress().get(shard.id())).isGreaterThanOrEqualTo(finished - 1);
    third.machine().checkpoints().gate().open();
  }

  @Test
  void sparesThatLagLiveThroughTheDeathOfAnOwner() {
    List<NodeProcess> others =
        runningSpares().stream().filter(spare -> !spare.equals(standby)).toList();
    // The death then finds rounds that the owners have ended and the spares have not.
    third.ignore(SparesTest::isExchange);
    console.scheduler.runFor(SECOND / 4);
    cluster.stop(owner.machine(), Cluster.Ending.KILL);
    third.ignore(_ -> false);

    assertThat(console.scheduler.poll(() -> !runningSpares().containsAll(others), 10 * SECOND))
        .as("some spare has started over")
        .isFalse();
    assertThat(third.spareLagMillis().orElseThrow()).isLessThan(100);
  }

  @Test
  void aMeterThatHaltsOnlyASpareSuspendsNoView() {
    // The spare would win every race.
    owner.machine().setSpeed(Speed.USUAL.withRowNanos(500_000));
    third.machine().setSpeed(Speed.USUAL.withRowNanos(500_000));
    standby.bar(_ -> true);
    console.awaitUntil(() -> standby.spareLagMillis().isEmpty());
    assertThat(home.database().viewStates()).isEmpty();
  }

  @Test
  void aSpareAsksForTheRowsThatItHasLost() {
    third.ignore(SparesTest::isExchange);
    console.scheduler.runFor(SECOND / 2);
    third.ignore(_ -> false);
    assertThat(console.scheduler.poll(() -> third.spareLagMillis().isEmpty(), 6 * SECOND))
        .isFalse();
    assertThat(third.spareLagMillis().orElseThrow()).isLessThan(100);
  }

  @Test
  void aSpareThatHasLostRowsForGoodStartsOverAndNoTermEnds() {
    long routing = roster().routing();
    third.ignore(SparesTest::isExchange);
    console.scheduler.runFor(9 * SECOND);
    third.ignore(_ -> false);
    console.awaitUntil(() -> third.spareLagMillis().isEmpty());
    console.awaitUntil(() -> third.spareLagMillis().orElse(Long.MAX_VALUE) == 0);
    assertThat(roster().routing()).isEqualTo(routing);
  }

  @Test
  void twoOwnersDieInTurnAndTheRoutingTermGoesOn() {
    long routing = roster().routing();
    cluster.stop(owner.machine(), Cluster.Ending.KILL);
    console.awaitUntil(() -> !standby.progress().isEmpty());
    console.scheduler.runFor(SECOND);
    cluster.stop(standby.machine(), Cluster.Ending.KILL);
    console.awaitUntil(() -> !third.progress().isEmpty());
    console.scheduler.runFor(SECOND);
    assertThat(roster().routing()).isEqualTo(routing);
  }

  @Test
  void theShardGoesToTheSpareThatIsRunning() {
    long routing = roster().routing();
    console.rest(List.of(standby));
    console.scheduler.runFor(3 * SECOND);
    cluster.stop(owner.machine(), Cluster.Ending.KILL);
    assertThat(console.scheduler.poll(() -> !third.progress().isEmpty(), 2 * SECOND)).isTrue();
    console.scheduler.runFor(SECOND);
    assertThat(roster().routing()).isEqualTo(routing);
  }

  @Test
  void aSpareWhoseLogIsBehindItsCheckpointGoesOnOnceItHasThat() {
    console.rest(List.of(standby, third));
    console.awaitUntil(() -> standby.logLines().contains("it runs its shard as a spare again"));
    console.scheduler.runFor(SECOND / 10);
    standby.hold(message -> message[0] == LOG_TAG);
    console.awaitUntil(() -> standby.spareLagMillis().isPresent());

    long routing = roster().routing();
    cluster.stop(owner.machine(), Cluster.Ending.KILL);
    assertThat(console.scheduler.poll(() -> !standby.progress().isEmpty(), 2 * SECOND)).isTrue();
    console.scheduler.runFor(SECOND);
    standby.hold(_ -> false);
    console.scheduler.runFor(2 * SECOND);

    assertThat(standby.logLines()).anyMatch(line -> line.contains("cannot go on as the owner"));
    assertThat(roster().routing()).isEqualTo(routing);
  }

  @Test
  void aSpareThatLagsOnACrowdedMachineRestsAndIsSentNoRowsUntilThereIsRoom() {
    long running = exchangesInASecond(third);

    third.machine().setLoad(0.9);
    third.machine().setSpeed(SLOW_ROWS);
    assertThat(console.scheduler.poll(() -> third.spareLagMillis().isEmpty(), 7 * SECOND)).isTrue();
    third.machine().setSpeed(Speed.USUAL);
    console.scheduler.runFor(SECOND);
    assertThat(exchangesInASecond(third)).isLessThan(running / 10);
    assertThat(console.scheduler.poll(() -> third.spareLagMillis().isPresent(), 30 * SECOND))
        .isFalse();

    third.machine().setLoad(0.5);
    console.awaitUntil(() -> runningSpares().size() == 8);
  }

  @Test
  void noSpareRestsWhileItKeepsUp() {
    cluster.machines().forEach(machine -> machine.setLoad(0.99));

    assertThat(console.scheduler.poll(() -> runningSpares().size() < 8, 15 * SECOND)).isFalse();
  }

  @Test
  void theQuickerSpareOfAShardGoesOnThoughItLagsOnACrowdedMachine() {
    List.of(standby, third).forEach(spare -> spare.machine().setLoad(0.99));
    standby.machine().setSpeed(SLOW_ROWS.withRowNanos(2 * SLOW_ROWS.rowNanos()));
    third.machine().setSpeed(SLOW_ROWS);

    assertThat(console.scheduler.poll(() -> third.spareLagMillis().isEmpty(), 15 * SECOND))
        .isFalse();
    assertThat(standby.spareLagMillis()).isEmpty();
  }

  @Test
  void anOwnerThatLagsGivesWayToTheSpareThatKeepsUp() {
    long routing = roster().routing();

    owner.machine().setSpeed(SLOW_ROWS);
    standby.machine().setSpeed(SLOW_ROWS);

    assertThat(console.scheduler.poll(() -> !third.progress().isEmpty(), 12 * SECOND)).isTrue();
    console.scheduler.runFor(SECOND);
    assertThat(roster().routing()).isEqualTo(routing);
  }

  @Test
  void oneCrowdedMachineLengthensNoEpochButManyDo() {
    long usual = versionsInASecond();
    owner.machine().setLoad(0.95);
    console.scheduler.runFor(5 * SECOND);
    assertThat(versionsInASecond()).isGreaterThanOrEqualTo(usual - 2);

    cluster.machines().forEach(machine -> machine.setLoad(0.8));
    console.scheduler.runFor(8 * SECOND);
    assertThat(versionsInASecond()).isLessThan(usual / 2);
    assertThat(runningSpares()).hasSize(8);
  }

  @Test
  void aSpareWhoseEventLoopIsStarvedRestsAndThenHoldsUpNobody() {
    third.machine().setSpeed(Speed.USUAL.withCpuSlower(200));
    assertThat(console.scheduler.poll(() -> third.spareLagMillis().isEmpty(), 5 * SECOND)).isTrue();
    console.scheduler.runFor(SECOND);
    long sinceMicros = console.scheduler.nowMicros();
    console.scheduler.runFor(2 * SECOND);
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    assertThat(bystander.waitsSince(sinceMicros).medianMillis()).isLessThan(60);
  }

  /** No checkpoint could be completed, so all writes would be refused after 20 s. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aReplicaThatFallsEverFurtherBehindIsVotedOutAlone(int rank) {
    Machine hopeless = nodeOf(shard, rank).machine();

    hopeless.setSpeed(Speed.USUAL.withCpuSlower(1_500));
    console.scheduler.runFor(25 * SECOND);

    assertThat(cluster.machines())
        .filteredOn(node -> !cluster.isSeated(node))
        .containsOnly(hopeless);
  }

  @Test
  void aSlowOwnerThatHoldsUpNobodyIsStillNamed() {
    owner.machine().setSpeed(Speed.USUAL.withRowNanos(1_500_000));
    long first = home.database().status().version() + 5;
    console.scheduler.runFor(3 * SECOND);
    assertThat(home.database().versionWaits().recent())
        .filteredOn(version -> version.number() >= first && version.longest().millis() >= 20)
        .hasSizeGreaterThan(10)
        .allMatch(version -> version.longest().node().equals(shard.owner()));
  }

  @Test
  void anOwnerThatCanNeverKeepUpGivesWayToItsSpare() {
    owner.machine().setSpeed(SLOW_ROWS);
    assertThat(console.scheduler.poll(() -> !standby.progress().isEmpty(), 10 * SECOND)).isTrue();
  }

  @Test
  void theLogsNameAShardWhoseRunnersAreAllLate() {
    List.of(owner, standby, third).forEach(runner -> runner.stallWorkers(SECOND));
    console.scheduler.runFor(2 * SECOND);

    assertThat(owner.logLines())
        .filteredOn(
            line -> line.contains("in the step \"workers\" of node " + shard.owner().number()))
        .hasSize(1);
    assertThat(cluster.processes())
        .flatMap(NodeProcess::logLines)
        .filteredOn(line -> line.contains(" ms on the route "))
        .isNotEmpty()
        .allMatch(line -> line.contains("for " + owner.machine().address() + ","));
  }

  @Test
  void missedChangesAndLookupsWaitForNoOwnerWhoseWorkersLag() {
    Database database = home.database();
    owner.stallWorkers(5 * SECOND);
    console.scheduler.runFor(SECOND);
    long sinceMicros = console.scheduler.nowMicros();

    Relation view = database.catalog().find("probe_counts").orElseThrow();
    OptionalLong after = OptionalLong.of(database.status().version() - 5);
    assertThat(console.await(database.subscribe(view, after, false, 0).next()).rows().size())
        .isPositive();
    for (int id = 0; id < 12; id++) {
      assertThat(console.countRows(database, "SELECT shop FROM probes WHERE id = " + id)).isOne();
    }

    assertThat(console.scheduler.nowMicros() - sinceMicros).isLessThan(3 * SECOND / 2);
  }

  @Test
  void aPlannedMoveGoesToARunningSpareAtOnce() {
    owner.handOver(() -> {});
    assertThat(console.scheduler.runUntil(() -> !standby.progress().isEmpty(), SECOND)).isTrue();
  }

  private long versionsInASecond() {
    long before = home.database().status().version();
    console.scheduler.runFor(SECOND);
    return home.database().status().version() - before;
  }

  private long exchangesInASecond(NodeProcess receiver) {
    long[] count = {0};
    receiver.hold(message -> {
      count[0] += isExchange(message) ? 1 : 0;
      return false;
    });
    console.scheduler.runFor(SECOND);
    return count[0];
  }

  private static boolean isExchange(byte[] message) {
    return message[0] == EXCHANGE_TAG;
  }

  private List<NodeProcess> runningSpares() {
    return cluster.processes().stream().filter(node -> node.spareLagMillis().isPresent()).toList();
  }

  private Roster roster() {
    return cluster.rosters().newest();
  }

  private NodeProcess nodeOf(Shard of, int place) {
    return cluster.machine(roster(), of.group().get(place)).process().orElseThrow();
  }
}
