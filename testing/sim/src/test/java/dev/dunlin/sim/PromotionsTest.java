package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.Settings;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.check.CutAudit;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.NodeProcess;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * The last of four shards changes its owner in awkward ways, while a bystander writes and checks
 * every version. None of them may begin a routing term.
 */
class PromotionsTest {
  private static final long SECOND = 1_000_000;

  private final Console console = Console.withSpares(12, 2, Settings.DEFAULT);
  private final Cluster cluster = console.cluster;
  private final CutAudit audit = new CutAudit();
  private final NodeProcess home = replica(roster().shards().getFirst(), 0);
  private final NodeProcess owner = replica(shard(), 0);
  private final NodeProcess standby = replica(shard(), 1);
  private final NodeProcess third = replica(shard(), 2);
  private final Bystander bystander;
  private final long routing;

  PromotionsTest() {
    cluster.watchCuts(audit::add);
    Bystander.DEFINITIONS.forEach(sql -> console.define(home.database(), sql));
    bystander = new Bystander(console.scheduler, home.database());
    console.awaitUntil(() -> cluster.processes().stream().allMatch(PromotionsTest::runsAShard));
    console.scheduler.runFor(SECOND);
    routing = roster().routing();
  }

  @AfterEach
  void allResultsAreRightAndTheRoutingTermHasGoneOn() {
    console.scheduler.runFor(SECOND);
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    bystander.requireRightResults();
    audit.compare();
    assertThat(roster().routing()).isEqualTo(routing);
  }

  @Test
  void anOwnerThatHasReturnedGetsItsShardBack() {
    kill(owner);
    console.awaitUntil(() -> !standby.progress().isEmpty());
    cluster.start(owner.machine());
    NodeProcess returned = owner.machine().process().orElseThrow();
    console.awaitUntil(() -> cluster.isHealthy() && runsAShard(returned));

    kill(standby, third);
    console.awaitUntil(() -> !returned.progress().isEmpty());
  }

  @Test
  void theShardGoesToTheSpareThatIsFurtherAhead() {
    standby.stallWorkers(2 * SECOND);
    console.scheduler.runFor(SECOND);

    kill(owner);
    console.awaitUntil(() -> !third.progress().isEmpty());
  }

  @Test
  void aSpareThatIsBehindACompletedCheckpointGoesOnFromItsBacklog() {
    kill(third);
    console.scheduler.runFor(2 * SECOND);
    long stalledAt = owner.progress().get(shard().id());
    standby.stallWorkers(5 * SECOND);
    console.awaitUntil(() -> owner.safeCut() > stalledAt + 2);

    kill(owner);
    console.awaitUntil(() -> !standby.progress().isEmpty());
    assertThat(standby.progress().get(shard().id())).isLessThan(owner.safeCut());
    assertThat(standby.logLines()).anyMatch(line -> line.contains("goes on from its spare"));
    console.scheduler.runFor(5 * SECOND);
  }

  @Test
  void anHeirThatRunsNoCopyReplaysFromTheLastCheckpoint() {
    console.scheduler.runFor(3 * SECOND);
    console.rest(List.of(standby, third));
    long sinceMicros = console.scheduler.nowMicros();

    kill(owner);
    console.scheduler.runFor(2 * SECOND);

    assertThat(standby.logLines())
        .anyMatch(line -> line.contains("replays it from the last checkpoint"));
    assertThat(longestWaitSince(sinceMicros)).isLessThan(600);
  }

  @Test
  void anHeirThatHasReturnedWhileItsOwnerFinishedNothingNeedsNoTerm() {
    console.scheduler.runFor(3 * SECOND);
    kill(third);
    owner.stallWorkers(7 * SECOND);
    console.scheduler.runFor(SECOND);
    third.machine().setLoad(0.8);
    cluster.start(third.machine());
    console.awaitUntil(cluster::isHealthy);

    kill(owner, standby);
    console.awaitUntil(() -> !third.machine().process().orElseThrow().progress().isEmpty());
  }

  @Test
  void aSpareThatReturnsRacesAnOwnerWhoseReplayIsStuck() {
    console.scheduler.runFor(3 * SECOND);
    console.rest(List.of(standby, third));
    standby.stallWorkers(20 * SECOND);
    kill(owner, third);
    console.scheduler.runFor(SECOND);
    long version = home.database().status().version();

    cluster.start(third.machine());

    assertThat(
            console.scheduler.poll(
                () -> home.database().status().version() > version + 20, 10 * SECOND))
        .isTrue();
    assertThat(standby.progress().get(shard().id())).isLessThan(version);
  }

  @Test
  void aNewSpareAsksForNoOldRoundsIfItsOwnerIsOnlyLate() {
    console.scheduler.runFor(3 * SECOND);
    List.of(0, 1, 2)
        .forEach(rank -> replica(roster().shards().get(1), rank).stallWorkers(7 * SECOND));
    kill(standby, third);
    cluster.start(third.machine());
    console.scheduler.runFor(7 * SECOND);

    assertThat(third.machine().process().orElseThrow().logLines())
        .contains("it runs its shard as a spare again")
        .noneMatch(line -> line.contains("goes back to the last checkpoint"));
  }

  @Test
  void aStandInThatLagsDeclinesNoWriteThatTheOtherSpareCanJudge() {
    NodeId first = Collections.min(shard().group().subList(1, 3));
    cluster.machine(roster(), first).process().orElseThrow().stallWorkers(4 * SECOND);
    console.scheduler.runFor(2 * SECOND);
    long sinceMicros = console.scheduler.nowMicros();

    owner.collectGarbage(600);
    console.scheduler.runFor(SECOND);

    assertThat(longestWaitSince(sinceMicros)).isLessThan(200);
  }

  @Test
  void aNodeThatReturnsToABusyMachineRunsNoSpareUntilItsShardHasNoOther() {
    kill(third);
    third.machine().setLoad(0.8);
    cluster.start(third.machine());
    NodeProcess returned = third.machine().process().orElseThrow();
    assertThat(console.scheduler.poll(() -> runsAShard(returned), 6 * SECOND)).isFalse();

    kill(standby);
    assertThat(console.scheduler.poll(() -> runsAShard(returned), 6 * SECOND)).isTrue();
  }

  @Test
  void aSpareThatIsFarBehindOrFillsItsHeapLetsGoOfAll() {
    List.of(standby, third).forEach(spare -> spare.stallWorkers(20 * SECOND));
    third.machine().setHeapNearlyFull(true);

    assertThat(console.scheduler.poll(() -> !runsAShard(third), 2 * SECOND)).isTrue();
    third.machine().setHeapNearlyFull(false);
    assertThat(runsAShard(standby)).isTrue();
    assertThat(console.scheduler.poll(() -> !runsAShard(standby), 15 * SECOND)).isTrue();
  }

  @Test
  void aSubstituteCopiesNoHistoryWhileTheNodeMayStillReturn() {
    console.scheduler.runFor(3 * SECOND);
    kill(third);
    console.scheduler.runFor(10 * SECOND);
    bystander.stopWriting();

    assertThat(shard().complete()).hasSize(2);
    console.awaitUntil(() -> shard().complete().size() == 3);
  }

  @Test
  void theLastCompleteReplicaIsCopiedAtOnce() {
    console.scheduler.runFor(3 * SECOND);
    kill(standby, third);
    console.awaitUntil(() -> shard().complete().size() == 1);

    assertThat(console.scheduler.poll(() -> shard().complete().size() > 1, 10 * SECOND)).isTrue();
  }

  private long longestWaitSince(long micros) {
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    return bystander.waitsSince(micros).longestMillis();
  }

  private void kill(NodeProcess... victims) {
    List.of(victims).forEach(victim -> cluster.stop(victim.machine(), Cluster.Ending.KILL));
  }

  private static boolean runsAShard(NodeProcess node) {
    return node.spareLagMillis().isPresent() || !node.progress().isEmpty();
  }

  private NodeProcess replica(Shard shard, int rank) {
    return cluster.machine(roster(), shard.group().get(rank)).process().orElseThrow();
  }

  private Shard shard() {
    return roster().shards().getLast();
  }

  private Roster roster() {
    return cluster.rosters().newest();
  }
}
