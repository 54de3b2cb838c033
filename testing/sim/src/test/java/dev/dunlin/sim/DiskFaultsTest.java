package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Drive;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskFaultsTest {
  private static final long SECOND = 1_000_000;

  @Test
  void aNodeWhoseCheckpointsCannotBeSyncedIsVotedOut() {
    Console console = Console.quick(5, Settings.DEFAULT, 1L << 30);
    Machine stuck = console.cluster.machines().getLast();
    assertRiddenOut(console, List.of(stuck), List.of(stuck.checkpoints()));
  }

  @Test
  void twoNodesOfFiveWhoseDisksHangAreVotedOut() {
    Console console = Console.quick(5, Settings.DEFAULT, 1L << 30);
    List<Machine> stuck = console.cluster.machines().subList(3, 5);
    assertRiddenOut(
        console, stuck, stuck.stream().flatMap(machine -> machine.drives().stream()).toList());
  }

  /** Load could explain 400 ms, so then only a quarter of the nodes may go. */
  @ParameterizedTest
  @CsvSource({"3, 1500, 4", "3, 400, 6", "7, 1500, 7"})
  void slowDisksGoIfTheyAreAMinorityAndNoLoadExplainsThem(int slow, long lagMillis, int left) {
    Console console = Console.quick(7, Settings.DEFAULT, 1L << 30);
    Cluster cluster = console.cluster;
    Database database = cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");

    cluster.machines().subList(7 - slow, 7).forEach(node -> node.log().addLag(lagMillis * 1_000));
    for (int key = 1; key <= 30; key++) {
      var _ = console.startWrite(database, key, "INSERT INTO t VALUES (" + key + ")");
      console.scheduler.runFor(SECOND);
    }

    assertThat(cluster.machines()).filteredOn(cluster::isSeated).hasSize(left);
  }

  @Test
  void aFullDiskHoldsWritesBackThoughItsNodeOwnsNoShard() {
    Console console = Console.quick(5, Settings.DEFAULT, 1L << 30);
    Cluster cluster = console.cluster;
    Database database = cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    NodeProcess slow = cluster.processes().getLast();
    console.scheduler.runFor(60 * SECOND);
    slow.setWorkerTaskMicros(10_000);
    int key = 0;
    while (!slow.progress().isEmpty()) {
      assertThat(++key).isLessThan(3_000);
      var _ = console.startWrite(database, key, "INSERT INTO t VALUES (" + key + ")");
      console.scheduler.runFor(SECOND / 100);
    }
    console.scheduler.runFor(3 * SECOND);

    slow.machine().setNearlyFull(true);
    console.scheduler.runFor(3 * SECOND);
    assertThat(console.outcome(console.startWrite(database, ++key, "INSERT INTO t VALUES (-1)")))
        .isEqualTo(SqlState.DISK_FULL);
    slow.machine().setNearlyFull(false);
    console.scheduler.runFor(3 * SECOND);
    console.write(database, ++key, "INSERT INTO t VALUES (-1)");
    assertThat(slow.progress()).isEmpty();
  }

  @Test
  void aCheckpointIsSavedThoughTheClockGoesBackWhileItWaitsForItsTurn() {
    Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
    Cluster cluster = console.cluster;
    Database database = cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    int key = 0;
    // The first step back makes the turn a late one, and later ones fall in the wait.
    while (key < 20) {
      console.write(database, ++key, "INSERT INTO t VALUES (" + key + ")");
      console.scheduler.runFor(SECOND / 2);
      cluster.processes().getLast().moveClock(-1_000);
    }
    console.scheduler.runFor(40 * SECOND);
    console.write(database, ++key, "INSERT INTO t VALUES (0)");
  }

  @Test
  void logsThatAreOlderThanTheirCheckpointsAreNotGoneOnWith() {
    Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
    Cluster cluster = console.cluster;
    Database database = cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    console.write(database, 1, "INSERT INTO t VALUES (1)");
    console.scheduler.runFor(10 * SECOND);
    List<Machine.Backup> copies = cluster.machines().stream().map(Machine::backUp).toList();
    console.write(database, 2, "INSERT INTO t VALUES (2)");
    console.scheduler.runFor(10 * SECOND);

    for (Machine machine : cluster.machines()) {
      cluster.stop(machine, Cluster.Ending.KILL);
      machine.restore(copies.get(cluster.machines().indexOf(machine)), List.of(machine.log()));
    }
    cluster.machines().forEach(cluster::start);
    assertThat(console.scheduler.runUntil(cluster::isServing, 30 * SECOND)).isFalse();
  }

  private static void assertRiddenOut(Console console, List<Machine> stuck, List<Drive> drives) {
    Cluster cluster = console.cluster;
    Database database = cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    drives.forEach(drive -> drive.gate().shut());
    var _ = console.startWrite(database, 1, "INSERT INTO t VALUES (1)");
    console.awaitUntil(() -> stuck.stream().noneMatch(cluster::isSeated) && cluster.isServing());
    console.scheduler.runFor(40 * SECOND);
    console.write(database, 2, "INSERT INTO t VALUES (2)");
    assertThat(console.countRows(database, "SELECT * FROM t WHERE k = 2")).isEqualTo(1);

    drives.forEach(drive -> drive.gate().open());
    console.awaitUntil(cluster::isHealthy);
  }
}
