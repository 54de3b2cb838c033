package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WrongClocksTest {
  private static final long SECOND = 1_000_000;

  @Test
  void aViewThatReadsTheTimeWaitsUntilMostClocksAgree() {
    Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
    List<Machine> machines = console.cluster.machines();
    Database database = machines.getFirst().process().orElseThrow().database();
    machines.subList(0, 2).forEach(machine -> machine.setCalendarError(Duration.ofDays(-365)));
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    console.write(database, 1, "INSERT INTO t VALUES (1, '" + console.cluster.calendar() + "')");

    CompletableFuture<?> creation =
        console.startDefine(
            database, "CREATE MATERIALIZED VIEW past AS SELECT k FROM t WHERE at < now()");
    console.scheduler.runFor(5 * SECOND);
    assertThat(creation).isNotDone();

    machines.getFirst().setCalendarError(Duration.ZERO);
    console.await(creation);
    assertThat(console.countRows(database, "TABLE past")).isOne();
  }

  @Test
  void twoOfFiveMoveNoTimeWhileTwoOthersAreDown() {
    Console console = Console.quick(5, Settings.DEFAULT, 1L << 30);
    List<Machine> machines = console.cluster.machines();
    Database database = machines.getFirst().process().orElseThrow().database();
    console.define(
        database,
        "CREATE TABLE t (k INT PRIMARY KEY, rev INT, at TIMESTAMPTZ) "
            + "WITH (revision = 'rev', event_time = 'at', retention = '30 days')");
    String insert = "INSERT INTO t VALUES (%d, 1, '" + console.cluster.calendar() + "')";
    console.write(database, 1, insert.formatted(1));
    console.write(database, 2, "DELETE FROM t WHERE k = 2 AND rev <= 5");
    machines.subList(0, 2).forEach(machine -> machine.setCalendarError(Duration.ofDays(365)));

    machines.subList(3, 5).forEach(each -> console.cluster.stop(each, Cluster.Ending.POWER_OFF));
    console.scheduler.runFor(30 * SECOND);
    console.write(database, 3, insert.formatted(3));
    machines.subList(3, 5).forEach(console.cluster::start);
    console.scheduler.runFor(30 * SECOND);
    console.write(database, 4, insert.formatted(2));

    assertThat(console.countRows(database, "SELECT * FROM t")).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"-3600, false", "-3600, true", "86400, false", "86400, true"})
  void oneWrongClockDatesNoRowAndStopsNoView(long errorSeconds, boolean isAnotherDown) {
    Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
    List<Machine> machines = console.cluster.machines();
    Database database = machines.getFirst().process().orElseThrow().database();
    machines.getFirst().setCalendarError(Duration.ofSeconds(errorSeconds));
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    console.define(database, "CREATE MATERIALIZED VIEW past AS SELECT k FROM t WHERE at < now()");
    if (isAnotherDown) {
      console.cluster.stop(machines.getLast(), Cluster.Ending.POWER_OFF);
    }
    console.scheduler.runFor(20 * SECOND);
    console.write(
        database,
        1,
        "INSERT INTO t VALUES (1, '%s'), (2, '%s')"
            .formatted(console.cluster.calendar(), console.cluster.calendar().plusSeconds(15)));
    console.scheduler.runFor(10 * SECOND);

    long trueMicros = console.cluster.calendar().toEpochMilli() * 1000;
    for (Machine machine : machines.subList(0, 3)) {
      assertThat(machine.process().orElseThrow().database().nowMicros())
          .isBetween(trueMicros - 2 * SECOND, trueMicros + 2 * SECOND);
    }
    assertThat(console.countRows(database, "TABLE past")).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneNodeThatHasSeenTheClocksAgreeKeepsTheTimeOfViews(int survivor) {
    Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
    List<Machine> machines = console.cluster.machines();
    Database database = machines.get(survivor).process().orElseThrow().database();
    machines.getFirst().setCalendarError(Duration.ofMinutes(-30));
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    console.define(database, "CREATE MATERIALIZED VIEW past AS SELECT k FROM t WHERE at < now()");
    console.cluster.stop(machines.getLast(), Cluster.Ending.POWER_OFF);
    for (int node = 0; node < 3; node++) {
      console.scheduler.runFor(20 * SECOND);
      if (node != survivor) {
        console.cluster.stop(machines.get(node), Cluster.Ending.POWER_OFF);
        console.cluster.start(machines.get(node));
      }
    }
    console.scheduler.runFor(20 * SECOND);

    console.write(database, 1, "INSERT INTO t VALUES (1, '" + console.cluster.calendar() + "')");
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.countRows(database, "TABLE past")).isOne();
  }

  @Test
  void theLoggedTimeOfViewsExposesASlowClockAfterAllNodesHaveRestarted() {
    Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
    List<Machine> machines = console.cluster.machines();
    Database database = databaseOf(machines.get(1));
    machines.getFirst().setCalendarError(Duration.ofMinutes(-30));
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    console.define(database, "CREATE MATERIALIZED VIEW past AS SELECT k FROM t WHERE at < now()");
    console.cluster.stop(machines.getLast(), Cluster.Ending.POWER_OFF);
    console.scheduler.runFor(20 * SECOND);
    for (Machine machine : machines.subList(0, 3)) {
      database = restart(console, List.of(machine));
    }

    console.write(database, 1, "INSERT INTO t VALUES (1, '" + console.cluster.calendar() + "')");
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.countRows(database, "TABLE past")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void viewsWhoseTimeIsFarAheadOfMostClocksAreSuspendedUntilItIsNot(boolean wereFast) {
    Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
    List<Machine> machines = console.cluster.machines();
    Database database = databaseOf(machines.getFirst());
    String query = " AS SELECT k FROM t WHERE at > now() - INTERVAL '1 hour'";
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    console.define(database, "CREATE MATERIALIZED VIEW recent" + query);
    console.define(database, "CREATE MATERIALIZED VIEW other" + query);
    console.define(database, "CREATE MATERIALIZED VIEW above AS SELECT DISTINCT k FROM recent");
    console.write(database, 1, "INSERT INTO t VALUES (1, '" + console.cluster.calendar() + "')");
    for (int days : wereFast ? List.of(365, 0) : List.of(-365)) {
      machines.subList(1, 3).forEach(machine -> machine.setCalendarError(Duration.ofDays(days)));
      console.scheduler.runFor(10 * SECOND);
    }
    assertThat(console.outcome(console.startRead(database, "TABLE recent", 0))).isEqualTo("55000");
    database = restart(console, machines);
    assertThat(console.outcome(console.startRead(database, "TABLE above", 0))).isEqualTo("55000");

    if (wereFast) {
      console.define(database, "CREATE OR REPLACE MATERIALIZED VIEW other" + query);
    } else {
      machines.forEach(machine -> machine.setCalendarError(Duration.ZERO));
    }
    console.scheduler.runFor(10 * SECOND);
    assertThat(console.countRows(database, "TABLE above UNION ALL TABLE other")).isEqualTo(2);
    assertThat(console.countRows(restart(console, machines), "TABLE above")).isOne();
  }

  private static Database restart(Console console, List<Machine> machines) {
    machines.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    machines.forEach(console.cluster::start);
    console.scheduler.runFor(20 * SECOND);
    return databaseOf(machines.getLast());
  }

  private static Database databaseOf(Machine machine) {
    return machine.process().orElseThrow().database();
  }

  @Test
  void aNodeThatHasNeverSeenMostClocksAgreeDatesNoRow() {
    Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
    List<Machine> machines = console.cluster.machines();
    Machine slow = machines.getFirst();
    slow.setCalendarError(Duration.ofHours(-1));
    console.cluster.stop(machines.getLast(), Cluster.Ending.POWER_OFF);
    console.scheduler.runFor(20 * SECOND);
    console.cluster.stop(slow, Cluster.Ending.POWER_OFF);
    console.cluster.start(slow);
    console.scheduler.runFor(20 * SECOND);

    assertThatThrownBy(slow.process().orElseThrow().database()::nowMicros)
        .hasMessageContaining("clocks disagree");
  }
}
