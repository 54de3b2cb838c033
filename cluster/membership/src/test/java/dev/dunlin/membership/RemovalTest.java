package dev.dunlin.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovalTest {
  @Test
  void aColdStartDoesNotGoOnWithoutAMemberWhoseRemovalIsNotForced() {
    World world = World.running(1, 5);
    NodeId late = world.id(world.hosts.getLast());
    List<Host> back = world.hosts.subList(0, 4);
    world.hosts.forEach(Host::cutPower);
    back.forEach(Host::start);
    for (int time = 0; time < 20; time++) {
      back.getFirst().membership().remove(late, false);
      world.assertStill(1_000);
    }
    assertThat(back).noneMatch(Host::isSeated);
  }

  @Test
  void aMemberThatHasLongBeenDownBlocksNoRestartAndCanReturn() {
    World world = new World(1, 5);
    world.placement = Placement::next;
    world.reportsReplicas = true;
    world.hosts.forEach(Host::start);
    world.run(10_000);
    Host dead = world.hosts.getLast();
    List<Host> others = world.hosts.subList(0, 4);
    dead.cutPower();
    world.run(Absences.REST_MILLIS + 10_000);

    others.forEach(Host::cutPower);
    others.forEach(Host::start);
    world.await(10_000, () -> others.stream().allMatch(Host::isSeated));
    assertThat(world.newest().isActive()).isTrue();

    dead.start();
    world.await(10_000, world::isWhole);
    assertThat(world.newest().voters()).hasSize(5);
  }

  @Test
  void nodesThatLackAVoterNameTheVotersAndGoOnWhenOneIsBack() {
    World world = new World(1, 5);
    world.placement = Placement::next;
    world.reportsReplicas = true;
    world.hosts.forEach(Host::start);
    world.run(10_000);
    Host absent = world.hosts.getLast();
    absent.cutPower();
    world.run(Absences.REST_MILLIS + 10_000);
    List<Host> failed = world.hosts.subList(2, 4);
    failed.forEach(Host::cutPower);
    absent.start();
    world.run(20_000);
    for (Host host : List.of(world.hosts.getFirst(), absent)) {
      assertThat(host.log.getLast())
          .contains("have lost their votes", failed.getFirst().address, failed.getLast().address);
    }

    failed.getFirst().start();
    world.await(30_000, () -> absent.isSeated() && failed.getFirst().isSeated());
  }

  @Test
  void aMemberThatHasLongBeenDownBlocksNoStartAfterTheOthersWereStoppedInTurn() {
    World world = new World(1, 5);
    world.placement = Placement::next;
    world.reportsReplicas = true;
    world.hosts.forEach(Host::start);
    world.run(10_000);
    List<Host> others = world.hosts.subList(0, 4);
    world.hosts.getLast().cutPower();
    world.run(Absences.REST_MILLIS + 10_000);

    for (Host host : others) {
      host.kill();
      world.run(10_000);
    }
    others.forEach(Host::start);
    world.await(10_000, () -> others.stream().allMatch(Host::isSeated));
  }

  @Test
  void aRemovalThatCameToNothingDoesNotActWhenItsMemberNextGoesDown() {
    World world = World.running(1, 3);
    Host paused = world.hosts.getLast();
    paused.pause(20_000);
    world.hosts.get(1).kill();
    world.hosts.get(1).start();
    world.hosts.getFirst().membership().remove(world.id(paused), true);
    world.assertStill(19_000);
    world.await(10_000, world::isWhole);

    paused.kill();
    world.await(5_000, () -> !world.isUp(paused));
    world.run(5_000);
    assertThat(world.newest().members()).hasSize(3);
  }
}
