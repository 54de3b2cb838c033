package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One full node among others that have room does not stop the writers. */
class EvacuationTest {
  private static final long SECOND = 1_000_000;
  private static final long RESERVE_BYTES = 64 << 20;

  private final Console console = Console.quick(5, Settings.DEFAULT, 1L << 30);
  private final Cluster cluster = console.cluster;
  private final Database database = cluster.processes().getFirst().database();
  private final Machine full = cluster.machines().getLast();
  private int sequence;
  private int savedCount;

  @BeforeEach
  void load() {
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    console.define(database, "CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM t GROUP BY k");
    assertTakesWritesFor(2);
  }

  @Test
  void aDiskThatFillsSlowlyLeavesBeforeAnyWriteIsRefusedAndReturnsWithRoom() {
    setFreeBytes(full, RESERVE_BYTES * 9 / 8);
    assertTakesWritesFor(10);
    assertThat(cluster.isSeated(full)).isFalse();
    setFreeBytes(full, RESERVE_BYTES / 2);
    assertTakesWritesFor(30);
    assertThat(cluster.isSeated(full)).isFalse();

    setFreeBytes(full, 1L << 40);
    console.awaitUntil(() -> cluster.isHealthy() && ownsShards(full));
    assertTakesWritesFor(2);
  }

  @Test
  void aNodeThatRestartsOnItsFullDiskLeavesAgain() {
    full.setNearlyFull(true);
    console.awaitUntil(() -> !cluster.isSeated(full));
    console.scheduler.runFor(10 * SECOND);
    cluster.stop(full, Cluster.Ending.KILL);
    cluster.start(full);
    console.awaitUntil(() -> cluster.isSeated(full));
    console.awaitUntil(() -> !cluster.isSeated(full));
    console.scheduler.runFor(5 * SECOND);
    assertTakesWritesFor(5);
  }

  @Test
  void nobodyLeavesIfTheOthersHaveLittleRoomToo() {
    cluster.machines().forEach(machine -> setFreeBytes(machine, RESERVE_BYTES * 3 / 2));
    full.setNearlyFull(true);
    console.scheduler.runFor(30 * SECOND);
    assertThat(cluster.machines()).allMatch(cluster::isSeated);
    assertThat(insert()).isEqualTo(SqlState.DISK_FULL);
  }

  @Test
  void aFullHeapGivesUpItsShardsUntilItHasRoom() {
    full.setHeapNearlyFull(true);
    console.awaitUntil(() -> !ownsShards(full));
    console.scheduler.runFor(3 * SECOND);
    assertTakesWritesFor(80);
    assertThat(ownsShards(full)).isFalse();

    full.setHeapNearlyFull(false);
    console.awaitUntil(() -> ownsShards(full));
    assertTakesWritesFor(2);
  }

  @Test
  void shardsStayIfMostHeapsAreFull() {
    cluster.machines().stream().skip(2).forEach(machine -> machine.setHeapNearlyFull(true));
    console.scheduler.runFor(30 * SECOND);
    assertThat(cluster.machines()).allMatch(this::ownsShards);
    assertThat(insert()).isEqualTo(SqlState.OUT_OF_MEMORY);
  }

  private void assertTakesWritesFor(int seconds) {
    for (int write = 0; write < 4 * seconds; write++) {
      assertThat(insert()).isEqualTo(Console.DONE);
      savedCount++;
      console.scheduler.runFor(SECOND / 4);
    }
    assertThat(console.countRows(database, "SELECT * FROM v")).isEqualTo(savedCount);
  }

  private String insert() {
    sequence++;
    return console.outcome(
        console.startWrite(database, sequence, "INSERT INTO t VALUES (" + sequence + ")"));
  }

  private boolean ownsShards(Machine machine) {
    return cluster.processes().stream()
        .anyMatch(process -> process.machine().equals(machine) && !process.progress().isEmpty());
  }

  private static void setFreeBytes(Machine machine, long bytes) {
    machine.setDiskBytes(machine.usedBytes() + bytes, RESERVE_BYTES);
  }
}
