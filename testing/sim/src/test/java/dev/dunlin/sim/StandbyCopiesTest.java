package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Speed;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes whose rows are costly lose one, late in a checkpoint's span. */
class StandbyCopiesTest {
  private static final long SECOND = 1_000_000;

  @ParameterizedTest
  @ValueSource(longs = {400_000, 800_000, 1_200_000})
  void copiesShortenAFailoverWhileThereIsCpuToSpare(long rowNanos) {
    Bystander.Waits warm = waitsThroughAKill(rowNanos, 0.7);
    Bystander.Waits running = waitsThroughAKill(rowNanos, 0);
    System.out.println("WAITS " + rowNanos + " warm " + warm + " running " + running);
    assertThat(running.longestMillis()).isLessThanOrEqualTo(warm.longestMillis());
  }

  private static Bystander.Waits waitsThroughAKill(long rowNanos, double machineLoad) {
    Console console = Console.quick(5, Settings.DEFAULT, 1L << 30);
    Cluster cluster = console.cluster;
    cluster.machines().forEach(machine -> machine.setSpeed(Speed.USUAL.withRowNanos(rowNanos)));
    cluster.machines().forEach(machine -> machine.setLoad(machineLoad));
    NodeProcess home = cluster.processes().getFirst();
    Bystander.DEFINITIONS.forEach(sql -> console.define(home.database(), sql));
    Bystander bystander = new Bystander(console.scheduler, home.database());
    console.scheduler.runFor(20 * SECOND);
    long[] cuts = {0};
    cluster.watchCuts((_, _) -> cuts[0]++);
    console.awaitUntil(() -> cuts[0] > 0);
    console.scheduler.runFor(SECOND * 18 / 10);

    long startMicros = console.scheduler.nowMicros();
    cluster.stop(cluster.machines().getLast(), Cluster.Ending.KILL);
    console.scheduler.runFor(6 * SECOND);
    bystander.stopWriting();
    console.awaitUntil(bystander::hasAllResults);
    bystander.requireRightResults();
    return bystander.waitsSince(startMicros);
  }
}
