package dev.dunlin.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Levels;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Faults that stop the work while short pings still pass. */
class HiddenFaultsTest {
  @Test
  void aNodeThatLosesLargePacketsStaysOutUntilTheyPass() {
    for (int seed = 0; seed < 10; seed++) {
      World world = World.running(seed, 5);
      Host victim = world.any();
      world.drops = (to, message) -> to == victim && sizeOf(message) > 9_000;
      world.await(5_000, () -> !world.isUp(victim));
      world.assertStill(30_000);
      world.drops = (_, _) -> false;
      world.await(5_000, world::isWhole);
    }
  }

  @Test
  void aNodeWhoseLinksKeepStallingIsVotedOutAndTriedAgainLater() {
    for (int seed = 0; seed < 10; seed++) {
      World world = World.running(seed, 5);
      List<Host> hosts = world.pick(3);
      Host victim = hosts.getFirst();
      for (int stall = 0; stall < 3; stall++) {
        assertThat(world.isUp(victim)).isTrue();
        for (Host peer : hosts.subList(1, 3)) {
          peer.after(
              world.random.nextInt(1_000), () -> peer.membership().linkStalled(victim.address));
        }
        world.run(7_000);
      }
      assertThat(world.hosts).filteredOn(host -> !world.isUp(host)).containsExactly(victim);
      world.assertStill(100_000);
      world.await(30_000, world::isWhole);
    }
  }

  @Test
  void twoOfFiveGoIfTheyAreStuckButNotIfTheyOnlyAil() {
    World world = World.running(1, 5);
    List<Host> two = world.pick(2);
    two.forEach(host -> host.membership().setFitness(Fitness.AILING));
    world.assertStill(10_000);
    two.forEach(host -> host.membership().setFitness(Fitness.STUCK));
    world.await(3_000, () -> two.stream().noneMatch(world::isUp));
    two.forEach(host -> host.membership().setFitness(Fitness.WELL));
    world.await(5_000, world::isWhole);
  }

  @Test
  void stuckNodesGoOnlyWhileAMajorityStays() {
    World world = World.running(1, 9);
    world.pick(6).forEach(host -> host.membership().setFitness(Fitness.STUCK));
    world.run(10_000);
    assertThat(world.hosts).filteredOn(world::isUp).hasSize(5);
    world.hosts.forEach(host -> host.membership().setFitness(Fitness.WELL));
    world.await(5_000, world::isWhole);
  }

  private static int sizeOf(Message message) {
    WireWriter out = new WireWriter();
    new Letter(Levels.FIRST.floor(), 0, 0, 0, message).write(out);
    return out.size();
  }
}
