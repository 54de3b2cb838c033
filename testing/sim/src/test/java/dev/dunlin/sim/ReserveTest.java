package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Speed;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Twelve nodes run four shards twice each, while a bystander writes and checks every version. */
class ReserveTest {
  private static final long SECOND = 1_000_000;
  private static final byte EXCHANGE_TAG = 4;

  private final Console console = Console.withSpares(12, 2, Settings.DEFAULT.withRunnerCount(2));
  private final Cluster cluster = console.cluster;
  private final NodeProcess home = nodeOf(roster().shards().getFirst(), 0);
  private final Shard shard = roster().shards().getLast();
  private final NodeProcess owner = nodeOf(shard, 0);
  private final NodeProcess standby = nodeOf(shard, 1);
  private final NodeProcess reserve = nodeOf(shard, 2);
  private final long routing = roster().routing();
  private final Bystander bystander;

  ReserveTest() {
    Bystander.DEFINITIONS.forEach(sql -> console.define(home.database(), sql));
    bystander = new Bystander(console.scheduler, home.database());
    console.awaitUntil(() -> runs(standby) && runningSpares().size() == 4);
    console.scheduler.runFor(SECOND);
  }

  @AfterEach
  void allResultsAreRightAndTheRoutingTermHasLasted() {
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    bystander.requireRightResults();
    assertThat(roster().routing()).isEqualTo(routing);
  }

  @Test
  void onlyTheStandbysRunAndTheOthersAreSentNoRows() {
    int[] exchangeCount = {0};
    reserve.ignore(message -> {
      exchangeCount[0] += message[0] == EXCHANGE_TAG ? 1 : 0;
      return false;
    });

    console.scheduler.runFor(30 * SECOND);

    assertThat(runningSpares())
        .containsExactlyInAnyOrderElementsOf(
            roster().shards().stream().map(each -> nodeOf(each, 1)).toList());
    assertThat(exchangeCount[0]).isZero();
  }

  @Test
  void theStandbyInheritsAndTheReserveThenRuns() {
    long killedAtMicros = console.scheduler.nowMicros();
    cluster.stop(owner.machine(), Cluster.Ending.KILL);

    assertThat(console.scheduler.poll(() -> runs(reserve), 8 * SECOND)).isTrue();

    console.scheduler.runFor(2 * SECOND);
    assertThat(standby.progress()).containsKey(shard.id());
    assertThat(bystander.waitsBetween(killedAtMicros, killedAtMicros + SECOND).longestMillis())
        .isLessThan(400);
  }

  @Test
  void theReserveInheritsIfBothRunnersDie() {
    cluster.stop(owner.machine(), Cluster.Ending.KILL);
    cluster.stop(standby.machine(), Cluster.Ending.KILL);

    console.awaitUntil(() -> reserve.progress().containsKey(shard.id()));
  }

  @Test
  void theReserveTakesThePlaceOfASpareThatLagsAndKeepsIt() {
    standby.machine().setSpeed(Speed.USUAL.withRowNanos(4_000_000));
    assertThat(console.scheduler.poll(() -> runs(reserve) && !runs(standby), 30 * SECOND)).isTrue();

    standby.machine().setSpeed(Speed.USUAL);

    assertThat(console.scheduler.poll(() -> !runs(reserve) || runs(standby), 40 * SECOND))
        .isFalse();
  }

  private static boolean runs(NodeProcess spare) {
    return spare.spareLagMillis().isPresent();
  }

  private List<NodeProcess> runningSpares() {
    return cluster.processes().stream().filter(ReserveTest::runs).toList();
  }

  private Roster roster() {
    return cluster.rosters().newest();
  }

  private NodeProcess nodeOf(Shard of, int place) {
    return cluster.machine(roster(), of.group().get(place)).process().orElseThrow();
  }
}
