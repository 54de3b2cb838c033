package dev.dunlin.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeStartTest {

  private static final int HOSTS = 70;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void processesThatStarveWhileAllStartStayIn(boolean isRestart) {
    World world = World.running(1, HOSTS);
    if (isRestart) {
      world.run(15_000);
      world.hosts.forEach(Host::cutPower);
      world.hosts.forEach(Host::start);
      world.await(30_000, world::isWhole);
    }
    for (int wave = 0; wave < 4; wave++) {
      world.pick(HOSTS / 3).forEach(host -> host.pause(world.random.nextInt(2_500, 9_000)));
      world.assertStill(10_000);
    }
  }

  @Test
  void aKillDuringTheStartIsNoticedAtOnceAndAPowerCutLater() {
    World world = World.running(2, HOSTS);
    Host killed = world.hosts.get(20);
    killed.kill();
    world.await(2_000, () -> !world.isUp(killed));
    Host silent = world.hosts.get(40);
    silent.cutPower();
    world.await(25_000, () -> !world.isUp(silent));
  }

  /** On 800 nodes a draft takes 100 ms, so each one more delays the vote. */
  @Test
  void manyDeathsAtOnceTakeFewDrafts() {
    World world = new World(6, 2 * HOSTS);
    int[] draftCount = {0};
    world.placement =
        (roster, facts) -> {
          draftCount[0] += facts.down().isEmpty() ? 0 : 1;
          return SimplePlacement.next(roster, facts);
        };
    world.hosts.forEach(Host::start);
    world.await(10_000, () -> !world.rosters.isEmpty() && world.isWhole());
    long first = world.newest().number();

    List<Host> killed = world.pick(14);
    killed.forEach(host -> world.after(world.random.nextInt(200), host::kill));
    world.await(5_000, () -> killed.stream().noneMatch(world::isUp));

    assertThat(draftCount[0]).isBetween(1, (int) (world.newest().number() - first));
  }

  @Test
  void afterTheStartEvenANewProcessIsJudgedQuickly() {
    World world = World.running(3, HOSTS);
    world.assertStill(11_000);
    Host restarted = world.hosts.get(20);
    restarted.kill();
    restarted.start();
    world.await(10_000, world::isWhole);
    restarted.cutPower();
    world.await(3_500, () -> !world.isUp(restarted));
  }

  @Test
  void afterSeveralFalseAlarmsNoMoreAreVotedOutUntilItIsCalm() {
    World world = World.running(4, HOSTS);
    world.assertStill(11_000);
    world.pick(4).forEach(host -> host.pause(5_000));
    world.await(5_000, () -> !world.isWhole());
    world.await(30_000, world::isWhole);
    for (int wave = 0; wave < 3; wave++) {
      world.pick(HOSTS / 5).forEach(host -> host.pause(world.random.nextInt(2_500, 5_000)));
      world.assertStill(6_000);
    }
    world.assertStill(40_000);
    Host silent = world.hosts.get(20);
    silent.cutPower();
    world.await(3_500, () -> !world.isUp(silent));
  }

  @Test
  void nodesThatHaveRestartedWereNoFalseAlarms() {
    World world = World.running(5, HOSTS);
    world.assertStill(11_000);
    List<Host> restarted = world.pick(4);
    restarted.forEach(Host::kill);
    world.run(5_000);
    restarted.forEach(Host::start);
    world.await(30_000, world::isWhole);
    Host silent = world.hosts.get(20);
    silent.cutPower();
    world.await(3_500, () -> !world.isUp(silent));
  }
}
