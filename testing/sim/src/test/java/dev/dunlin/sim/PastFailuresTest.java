package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.Layout;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * What the simulator has caught. Any change to the engine's timing changes what a seed does, so a
 * case that seeds reach only rarely is also spelled out, here or in {@link FaultCasesTest}.
 */
class PastFailuresTest {

  @Test
  void noWriteReachesAnOwnerThatIsStillRecovering() {
    LongStream.of(4, 6, 7, 8, 11).parallel().forEach(Simulation::run);
  }

  @Test
  void noLateCopyOfARefusedWriteIsSaved() {
    LongStream.of(29, 71, 114, 206).parallel().forEach(Simulation::run);
  }

  @Test
  void aReadThatSpansTwoRostersAsksForNoVersionThatIsGone() {
    LongStream.of(1, 4, 79, 113).parallel().forEach(Simulation::run);
  }

  @Test
  void aNodeThatWasVotedOutDeniesNoVersion() {
    LongStream.of(7, 9, 73, 131).parallel().forEach(Simulation::run);
  }

  @Test
  void newcomersAreNotTakenForWipedDisks() {
    Simulation.run(3450);
  }

  @Test
  void aWriteThatADropCutInTwoGetsAnAnswer() {
    Simulation.run(1699);
  }

  @Test
  void aTrialThatAVotedOutOwnerPassedIsHeldAgain() {
    Simulation.run(703151);
  }

  @Test
  void waitingInputOfTwoPlansIsNotMixed() {
    Simulation.run(9451114);
  }

  @Test
  void aSubscriptionWithNoSnapshotDoesNotStartPastItsViewsEnd() {
    Simulation.run(9400212);
  }

  @Test
  void aLoneOwnerThatWasVotedOutConfirmsNoCatalog() {
    Simulation.run(9070245);
  }

  @Test
  void aJoinOutlastsAPowerCut() {
    Simulation.run(10008928);
  }

  @Test
  void aWriteThatFailedItsTrialStaysRefusedOnceTheConflictIsGone() {
    SplittableRandom random = new SplittableRandom(1);
    Console console = new Console(Layout.draw(random), random);
    Database database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, v INT)");
    String overManyShards =
        IntStream.range(0, 50)
            .mapToObj(key -> "(" + key + ", 2)")
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", ""));

    console.write(database, 1, "INSERT INTO t VALUES (7, 1)");
    assertThatThrownBy(() -> console.write(database, 2, overManyShards))
        .hasMessageContaining("duplicate key");
    console.write(database, 3, "DELETE FROM t WHERE k = 7");

    Database other = console.cluster.processes().getLast().database();
    assertThatThrownBy(() -> console.write(other, 2, overManyShards))
        .hasMessageContaining("duplicate key");
    assertThat(console.countRows(other, "SELECT * FROM t")).isZero();
  }
}
