package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.sim.world.NodeProcess;
import org.junit.jupiter.api.Test;

/** A busy node keeps its place, and a stuck one loses it. Times are the simulator's. */
class BusyNodeTest {
  private static final long SECOND = 1_000_000;

  @Test
  void longTasksOnTheEventLoopChangeNoRoster() {
    assertNoNewRosterAfter(3, 3 * SECOND);
  }

  /** Each sync's answer then waits for the event loop, as long as it would for a slow disk. */
  @Test
  void aBusyEventLoopIsNotTakenForASlowDisk() {
    assertNoNewRosterAfter(30, SECOND * 4 / 10);
  }

  @Test
  void aStuckEventLoopIsVotedOutAndComesBack() {
    FaultCasesTest.play(
        5,
        stage -> {
          NodeProcess stuck = stage.cluster.processes().getFirst();
          stuck.stallEventLoop(9 * SECOND);
          assertThat(
                  stage.scheduler.runUntil(
                      () -> !stuck.isNamedIn(stage.cluster.rosters().newest()), 8 * SECOND))
              .isTrue();
          stage.awaitHealth();
          assertThat(stuck.isNamedIn(stage.cluster.rosters().newest())).isTrue();
        });
  }

  private static void assertNoNewRosterAfter(int tasks, long taskMicros) {
    FaultCasesTest.play(
        5,
        stage -> {
          stage.awaitCalm();
          long roster = stage.cluster.rosters().newest().number();
          NodeProcess busy = stage.cluster.processes().getFirst();
          for (int task = 0; task < tasks; task++) {
            busy.stallEventLoop(taskMicros);
            stage.scheduler.runFor(taskMicros);
          }
          stage.scheduler.runFor(2 * SECOND);
          assertThat(stage.cluster.rosters().newest().number()).isEqualTo(roster);
        });
  }
}
