package dev.dunlin.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.overlay.LevelRange;
import dev.dunlin.overlay.Levels;
import dev.dunlin.overlay.Origin;
import java.util.List;
import org.junit.jupiter.api.Test;

class LevelsTest {
  private static final int OLD_LEVEL = Levels.FIRST.floor();
  private static final int NEW_LEVEL = OLD_LEVEL + 1;
  private static final LevelRange OLD = LevelRange.FIRST;
  private static final LevelRange NEW = new LevelRange(OLD_LEVEL, NEW_LEVEL);

  private World world = World.running(1, 5);

  @Test
  void theFloorRisesOnlyWhenAskedForAndOnceEveryMemberHasTheNewRelease() {
    Host last = world.hosts.getLast();
    upgrade(world.hosts.subList(0, 4));
    askAndWait();
    assertThat(floor()).isEqualTo(OLD_LEVEL);

    last.kill();
    askAndWait();
    assertThat(world.isUp(last)).isFalse();
    assertThat(floor()).isEqualTo(OLD_LEVEL);

    upgrade(List.of(last));
    world.run(10_000);
    assertThat(floor()).isEqualTo(OLD_LEVEL);
    askAndWait();
    assertThat(world.newest().levels()).isEqualTo(Levels.at(NEW_LEVEL));
  }

  @Test
  void aMemberThatHasGoneBackHoldsTheFloor() {
    upgrade(world.hosts);
    restart(world.hosts.getLast(), OLD);
    world.await(10_000, world::isWhole);
    askAndWait();
    assertThat(floor()).isEqualTo(OLD_LEVEL);
  }

  @Test
  void anOldProcessThatMissedTheRaiseIsLeftBehindAndTheNewReleaseTakesItsPlace() {
    upgrade(world.hosts);
    Host late = world.hosts.getLast();
    late.kill();
    askAndWait();
    assertThat(floor()).isEqualTo(NEW_LEVEL);

    restart(late, OLD);
    world.await(10_000, () -> late.isLeftBehind);
    world.run(10_000);
    assertThat(world.isUp(late)).isFalse();
    upgrade(List.of(late));
  }

  @Test
  void anOldProcessThatRacesTheRaiseEitherStopsItOrIsNeverNamed() {
    int raises = 0;
    int seeds = 200;
    for (int seed = 0; seed < seeds; seed++) {
      world = World.running(seed, 3);
      upgrade(world.hosts);
      world.run(1_000);
      Host racer = world.hosts.getLast();
      world.after(world.random.nextInt(600), () -> restart(racer, OLD));
      askAndWait();

      boolean isRaised = floor() == NEW_LEVEL;
      assertThat(racer.isLeftBehind).as(world::toString).isEqualTo(isRaised);
      assertThat(
              world.newest().memberAt(racer.address).orElseThrow().lastProcess() == racer.process)
          .as(world::toString)
          .isEqualTo(!isRaised);
      raises += isRaised ? 1 : 0;
    }
    assertThat(raises).isStrictlyBetween(0, seeds);
  }

  private int floor() {
    return world.newest().levels().floor();
  }

  private void askAndWait() {
    world.hosts.getFirst().membership().raise(NEW_LEVEL);
    world.run(2 * Membership.REMOVAL_MILLIS);
  }

  private void upgrade(List<Host> hosts) {
    for (Host host : hosts) {
      restart(host, NEW);
      world.await(10_000, world::isWhole);
    }
  }

  private static void restart(Host host, LevelRange release) {
    Origin was = host.origin;
    host.kill();
    host.origin =
        new Origin(
            was.address(), was.machine(), was.zone(), was.founding(), was.seeds(), false, release);
    host.start();
  }
}
