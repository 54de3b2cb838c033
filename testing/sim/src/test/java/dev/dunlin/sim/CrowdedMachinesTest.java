package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.sim.CrowdedCluster.Phase;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.SharedCores;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * How long clients wait where nodes share busy machines, and some of those are starved. Times are
 * the simulator's, so they do not depend on the machine that runs the test.
 */
class CrowdedMachinesTest {
  private final CrowdedCluster crowd = new CrowdedCluster(32, 1);

  @Test
  void theUsualNoiseChangesNoRosterAndRestsNoSpare() {
    crowd.load(_ -> false);
    long spareCount = crowd.runningSpareCount();

    Phase quiet = crowd.run("quiet", 5);
    assertThat(crowd.machines).allMatch(cores -> cores.load() > 0.5 && cores.load() < 0.8);
    crowd.finish();

    assertThat(crowd.runningSpareCount()).isEqualTo(spareCount).isPositive();
    require(quiet, 400, 0);
  }

  @Test
  void aMachineWhoseLinkKeepsStallingHoldsUpNoOtherAndGivesItsShardsAway() {
    SharedCores bad = crowd.machines.getLast();
    crowd.load(crowd.nodesOn(bad)::contains);

    crowd.congest(bad, 7 * CrowdedCluster.SECOND / 10);
    Phase stalling = crowd.run("stalling", 16);
    crowd.finish();

    require(stalling, 420, 4);
    assertThat(crowd.nodesOn(bad))
        .allMatch(node -> node.process().orElseThrow().progress().isEmpty());
  }

  @Test
  void aMachineThatStandsStillHoldsUpNoOtherAndNorDoesItsThaw() {
    List<Machine> victims = crowd.nodesOn(crowd.machines.getLast());
    crowd.load(victims::contains);

    victims.forEach(node -> node.process().orElseThrow().pause());
    Phase frozen = crowd.run("frozen", 3);
    victims.forEach(node -> node.process().orElseThrow().resume());
    Phase thawed = crowd.run("thawed", 5);
    crowd.finish();

    require(frozen, 400, 2);
    require(thawed, 330, 3);
  }

  @Test
  void anOverloadOfAllMachinesChangesNoRosterAndEndsWithItsCause() {
    crowd.load(_ -> false);

    crowd.machines.forEach(cores -> cores.steal(0.6));
    Phase starved = crowd.run("starved", 12);
    crowd.machines.forEach(cores -> cores.steal(CrowdedCluster.USUAL_STEAL));
    crowd.run("recovering", 3);
    Phase after = crowd.run("after", 3);
    crowd.finish();

    require(starved, 3_000, 0);
    require(after, 400, 0);
  }

  private void require(Phase phase, long p99MillisMax, int rostersMax) {
    Bystander.Waits waits = crowd.waitsIn(phase);
    Invariant.BYSTANDERS_ARE_NOT_KEPT_WAITING.require(
        waits.p99Millis() <= p99MillisMax, () -> "%s gave %s".formatted(phase, waits));
    assertThat(phase.rosters()).as("rosters in %s", phase).isLessThanOrEqualTo(rostersMax);
    assertThat(phase.routingTerms()).as("routing terms in %s", phase).isZero();
  }
}
