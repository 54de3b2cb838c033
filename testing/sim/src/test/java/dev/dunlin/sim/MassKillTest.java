package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.overlay.Roster;
import dev.dunlin.sim.CrowdedCluster.Phase;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.client.Bystander;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Times are the simulator's. {@code -Dseed=N} gives another draw of a {@link MassKill}. */
class MassKillTest {
  @Test
  void neitherTheDeathsNorTheReturnsBeginARoutingTermOrKeepOthersWaiting() {
    MassKill run = new MassKill(57, 3, Long.getLong("seed", 1));

    List<Phase> phases = List.of(run.kill(4), run.restart(7));
    run.crowd.finish();

    for (Phase phase : phases) {
      assertThat(phase.routingTerms()).as("routing terms in %s", phase).isZero();
      Bystander.Waits waits = run.crowd.waitsIn(phase);
      Invariant.BYSTANDERS_ARE_NOT_KEPT_WAITING.require(
          waits.longestMillis() <= 1_000, () -> "%s gave %s".formatted(phase, waits));
    }
    Roster last = run.roster();
    assertThat(last.shards())
        .allMatch(shard -> shard.group().stream().map(last::homeOf).allMatch(shard::equals));
  }
}
