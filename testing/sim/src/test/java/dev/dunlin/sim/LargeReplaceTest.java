package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A view whose two results together are more than one node's small heap may take. */
class LargeReplaceTest {
  private static final int ROWS = 200_000;
  private static final int WIDE_ROWS = 6_000;
  private static final int WRITE_ROWS = 5_000;
  private static final String REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW v AS ";

  private final Console console = Console.quick(5, Settings.DEFAULT, 32 << 20);
  private final Database database = console.cluster.processes().getFirst().database();

  @Test
  void aSubscriberResumesAcrossASmallDifferenceAndOneThatFitsInNoHeap() {
    fillUnder("SELECT k, a, b FROM t");
    Relation view = database.catalog().find("v").orElseThrow();
    long before = startAndLeave(view);

    console.define(database, REPLACE + "SELECT k, a, b FROM t WHERE k >= 3");
    Subscription resumed = database.subscribe(view, OptionalLong.of(before), false, 0);
    Changes difference = console.await(resumed.next());
    assertThat(difference.queryVersion()).isEqualTo(2);
    assertThat(difference.ops()).hasSize(3).containsOnly(ChangeOp.DELETE);

    console.scheduler.runFor(10_000_000);
    console.define(database, REPLACE + "SELECT k, -a AS a, b FROM t");
    console.write(database, ROWS, "DELETE FROM t WHERE k = 5");
    Map<ChangeOp, Integer> counts = new TreeMap<>();
    Changes part;
    do {
      part = console.await(resumed.next());
      part.ops().forEach(op -> counts.merge(op, 1, Integer::sum));
    } while (part.queryVersion() == 2 || !part.complete());
    assertThat(counts).isEqualTo(Map.of(ChangeOp.INSERT, 3, ChangeOp.REPLACE, ROWS - 3));
    Relation replaced = database.catalog().find("v").orElseThrow();
    assertThat(part.version())
        .isEqualTo(database.catalog().queryVersions(replaced).live().firstVersion());
    do {
      part = console.await(resumed.next());
    } while (part.ops().isEmpty());
    assertThat(part.ops()).containsExactly(ChangeOp.DELETE);
    assertThat(console.countRows(database, "SELECT k FROM v WHERE a = -7")).isOne();
  }

  @Test
  void aViewThatLeavesItsAggregateToTheNextGivesTheDifferenceThroughARestart() {
    fillUnder("SELECT a, sum(b) AS b, sum(k) AS k FROM t GROUP BY a");
    Relation view = database.catalog().find("v").orElseThrow();
    long before = startAndLeave(view);

    console.define(database, REPLACE + "SELECT a, -sum(b) - 1 AS b, sum(k) AS k FROM t GROUP BY a");
    console.write(database, ROWS, "DELETE FROM t WHERE k = 5");
    List<Machine> machines = console.cluster.machines();
    machines.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    machines.forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);

    Subscription resumed =
        console
            .cluster
            .processes()
            .getLast()
            .database()
            .subscribe(view, OptionalLong.of(before), false, 0);
    assertThat(nextChanges(resumed)).isEqualTo(Map.of(ChangeOp.REPLACE, ROWS));
    assertThat(nextChanges(resumed)).isEqualTo(Map.of(ChangeOp.DELETE, 1));
  }

  @Test
  void aViewOfFewWideRowsGivesTheDifference() {
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, note TEXT)");
    console.define(database, REPLACE + "SELECT k, note, k + 1 AS n FROM t");
    for (int first = 0; first < WIDE_ROWS; first += 100) {
      console.write(
          database,
          first,
          IntStream.range(first, first + 100)
              .mapToObj(key -> "(%1$d, '%1$02000d')".formatted(key))
              .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
      console.scheduler.runFor(1_000_000);
    }
    Relation view = database.catalog().find("v").orElseThrow();
    long before = startAndLeave(view);

    console.define(database, REPLACE + "SELECT k, note, k + 2 AS n FROM t");

    assertThat(nextChanges(database.subscribe(view, OptionalLong.of(before), false, 0)))
        .isEqualTo(Map.of(ChangeOp.REPLACE, WIDE_ROWS));
  }

  /** The new query takes over the aggregate, and the disks have no room for a copy of its rows. */
  @Test
  void aReplaceWhoseCopyHaltsGivesWayToTheSubscribersAndCanBeMadeLater() {
    fillUnder("SELECT a, sum(b) AS b, sum(k) AS k FROM t GROUP BY a");
    Relation view = database.catalog().find("v").orElseThrow();
    Subscription subscription = database.subscribe(view, OptionalLong.empty(), false, 0);
    console.await(subscription.next());

    List<Machine> machines = console.cluster.machines();
    Machine author = machines.getLast();
    var _ =
        console.startDefine(
            author.process().orElseThrow().database(),
            REPLACE + "SELECT a, -sum(b) AS b, sum(k) AS k FROM t GROUP BY a");
    console.awaitUntil(() -> !database.viewStates().isEmpty());
    // An author that is still there cancels its replace on a full disk.
    console.cluster.stop(author, Cluster.Ending.KILL);
    console.cluster.start(author);
    machines.forEach(machine -> machine.setDiskBytes(machine.usedBytes() + (16 << 20), 64 << 20));
    console.awaitUntil(() -> database.viewStates().isEmpty());
    assertThat(database.catalog().find("v").orElseThrow().queryVersion()).isOne();
    machines.forEach(machine -> machine.setDiskBytes(1L << 40, 64 << 20));
    console.scheduler.runFor(10_000_000);

    console.define(database, REPLACE + "SELECT a, -sum(b) AS b, sum(k) AS k FROM t GROUP BY a");
    assertThat(nextChanges(subscription)).containsOnlyKeys(ChangeOp.REPLACE);
  }

  /** The disks fill just after the switch, and take back the room of the old rows. */
  @Test
  void aDifferenceThatCannotBeWorkedOutEndsTheSubscriptionWithNoPartOfIt() {
    fillUnder("SELECT a, sum(b) AS b, sum(k) AS k FROM t GROUP BY a");
    Relation view = database.catalog().find("v").orElseThrow();
    Subscription subscription = database.subscribe(view, OptionalLong.empty(), false, 0);
    console.await(subscription.next());

    console.define(database, REPLACE + "SELECT a, -sum(b) AS b, sum(k) AS k FROM t GROUP BY a");
    List<Machine> machines = console.cluster.machines();
    machines.forEach(machine -> machine.setDiskBytes(machine.usedBytes() + (16 << 20), 64 << 20));
    console.scheduler.runFor(5_000_000);
    machines.forEach(machine -> machine.setDiskBytes(1L << 40, 64 << 20));
    assertThatThrownBy(
            () -> {
              while (true) {
                assertThat(console.await(subscription.next()).queryVersion()).isEqualTo(1);
              }
            })
        .cause()
        .hasFieldOrPropertyWithValue("state", SqlState.VERSION_TOO_OLD)
        .hasMessageContaining("too large");
    assertThat(console.countRows(database, "SELECT a FROM v WHERE b = -7")).isOne();
  }

  private long startAndLeave(Relation view) {
    try (Subscription first = database.subscribe(view, OptionalLong.empty(), false, 0)) {
      return console.await(first.next()).version();
    }
  }

  /** How many of each kind the next version has that has any. */
  private Map<ChangeOp, Integer> nextChanges(Subscription subscription) {
    Map<ChangeOp, Integer> counts = new TreeMap<>();
    Changes part;
    do {
      part = console.await(subscription.next());
      part.ops().forEach(op -> counts.merge(op, 1, Integer::sum));
    } while (counts.isEmpty() || !part.complete());
    return counts;
  }

  private void fillUnder(String query) {
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, a BIGINT, b BIGINT)");
    console.define(database, REPLACE + query);
    for (int first = 0; first < ROWS; first += WRITE_ROWS) {
      String rows =
          IntStream.range(first, first + WRITE_ROWS)
              .mapToObj(key -> "(%1$s, %1$s, %1$s)".formatted(key))
              .collect(Collectors.joining(", "));
      console.write(database, first, "INSERT INTO t VALUES " + rows);
      console.scheduler.runFor(1_000_000);
    }
  }
}
