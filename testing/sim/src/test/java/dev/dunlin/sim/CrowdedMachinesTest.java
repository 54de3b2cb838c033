package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.sim.CrowdedCluster.Phase;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.client.Bystander;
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

  private void require(Phase phase, long p99MillisMax, int rostersMax) {
    Bystander.Waits waits = crowd.waitsIn(phase);
    Invariant.BYSTANDERS_ARE_NOT_KEPT_WAITING.require(
        waits.p99Millis() <= p99MillisMax, () -> "%s gave %s".formatted(phase, waits));
    assertThat(phase.rosters()).as("rosters in %s", phase).isLessThanOrEqualTo(rostersMax);
    assertThat(phase.routingTerms()).as("routing terms in %s", phase).isZero();
  }
}
