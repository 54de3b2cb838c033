package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Roster;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Reads while the cluster cannot advance. Times are virtual. */
class StaleReadsTest {
  private static final long SECOND = 1_000_000;
  private static final int ROWS = 140;
  private static final String WHOLE_GROUPS = "SELECT * FROM c WHERE n = " + ROWS / 7;

  @Test
  void withOneNodeOfThreeDownTheOthersAnswerFromTheLastVersion() {
    Console console = loaded(3);
    Machine down = console.cluster.machines().getLast();
    console.cluster.stop(down, Cluster.Ending.POWER_OFF);
    for (int round = 0; round < 2; round++) {
      for (Machine machine : console.cluster.machines().subList(0, 2)) {
        Database.Answer answer = readPromptly(console, machine, 0).join();
        assertThat(answer.stale()).isTrue();
        assertThat(answer.rows().size()).isEqualTo(7);
        assertFailsPromptly(console, machine, answer.version() + 1);
      }
      console.scheduler.runFor(600 * SECOND);
    }
    console.cluster.start(down);
    assertThat(console.scheduler.poll(console.cluster::isHealthy, 60 * SECOND)).isTrue();
    assertThat(readPromptly(console, down, 0).join().stale()).isFalse();
  }

  @Test
  void theMajoritySideAnswersAndTheOtherFails() {
    for (int nodes : new int[] {3, 5}) {
      Console console = loaded(nodes);
      Machine alone = console.cluster.machines().getLast();
      console.cluster.network().block(new Network.Split(Set.of(alone)));
      assertFailsPromptly(console, alone, 0);
      Database.Answer answer =
          readPromptly(console, console.cluster.machines().getFirst(), 0).join();
      assertThat(answer.stale()).isEqualTo(nodes == 3);
      assertThat(answer.rows().size()).isEqualTo(7);
    }
  }

  @Test
  void withAWholeGroupDownNoPartOfAnAnswerIsGiven() {
    Console console = loaded(7);
    Roster roster = console.cluster.rosters().newest();
    List<Machine> group =
        roster.shards().getFirst().group().stream()
            .map(node -> console.cluster.machine(roster, node))
            .toList();
    group.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    assertFailsPromptly(console, console.cluster.processes().getFirst().machine(), 0);
  }

  /** The last rows are in no checkpoint, so a new owner has them only from its log. */
  private static Console loaded(int nodes) {
    Console console = Console.quick(nodes, Settings.DEFAULT, 1L << 30);
    Database database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    console.define(
        database, "CREATE MATERIALIZED VIEW c AS SELECT k % 7, count(*) AS n FROM t GROUP BY 1");
    for (int key = 0; key < ROWS; key++) {
      console.write(database, key, "INSERT INTO t VALUES (%d)".formatted(key));
      console.scheduler.runFor(SECOND / 20);
    }
    return console;
  }

  private static void assertFailsPromptly(Console console, Machine machine, long versionMin) {
    assertThat(console.outcome(readPromptly(console, machine, versionMin)))
        .isEqualTo(SqlState.UNAVAILABLE);
  }

  private static CompletableFuture<Database.Answer> readPromptly(
      Console console, Machine machine, long versionMin) {
    long startMicros = console.scheduler.nowMicros();
    CompletableFuture<Database.Answer> answer =
        console.startRead(machine.process().orElseThrow().database(), WHOLE_GROUPS, versionMin);
    console.outcome(answer);
    assertThat(console.scheduler.nowMicros() - startMicros).isLessThan(3 * SECOND);
    return answer;
  }
}
