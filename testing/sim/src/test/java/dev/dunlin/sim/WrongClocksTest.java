package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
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
  @ValueSource(longs = {-365 * 86_400, -43_200, -300, 300, 43_200, 365 * 86_400})
  void viewsWhoseTimeIsFarAheadOfMostClocksAreSuspendedUntilItIsNot(long errorSeconds) {
    boolean wereFast = errorSeconds > 0;
    Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
    List<Machine> machines = console.cluster.machines();
    Database database = databaseOf(machines.getFirst());
    String query = " AS SELECT k FROM t WHERE at > now() - INTERVAL '1 hour'";
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    console.define(database, "CREATE MATERIALIZED VIEW recent" + query);
    console.define(database, "CREATE MATERIALIZED VIEW other" + query);
    console.define(database, "CREATE MATERIALIZED VIEW above AS SELECT DISTINCT k FROM recent");
    console.write(database, 1, "INSERT INTO t VALUES (1, '" + console.cluster.calendar() + "')");
    for (long seconds : wereFast ? List.of(errorSeconds, 0L) : List.of(errorSeconds)) {
      machines.subList(1, 3).forEach(each -> each.setCalendarError(Duration.ofSeconds(seconds)));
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

  @Test
  void viewsWhoseTimeIsALittleAheadGiveNoFreshRowsUntilTheClocksHaveCaughtUp() {
    Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
    List<Machine> machines = console.cluster.machines();
    Database database = databaseOf(machines.getFirst());
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW recent AS SELECT k FROM t WHERE at > now() - INTERVAL '20 seconds'");
    for (int seconds : List.of(45, 0)) {
      machines.forEach(machine -> machine.setCalendarError(Duration.ofSeconds(seconds)));
      console.scheduler.runFor(5 * SECOND);
    }
    console.write(database, 1, "INSERT INTO t VALUES (1, '" + console.cluster.calendar() + "')");
    assertThat(console.outcome(console.startRead(database, "TABLE recent", 0))).isEqualTo("57P03");

    console.scheduler.runFor(40 * SECOND);
    console.write(database, 2, "INSERT INTO t VALUES (2, '" + console.cluster.calendar() + "')");
    assertThat(console.countRows(database, "TABLE recent")).isOne();
  }

  /**
   * Two nodes lose their votes, and the others start cold. A slow clock is then past the logged
   * time, as a right one would be.
   */
  @ParameterizedTest
  @ValueSource(longs = {-30, -90, 86_400})
  void viewsAreNotFreshWhileNoNodeCanTellWhichClockIsWrong(long errorSeconds) {
    Console console = Console.quick(6, Settings.DEFAULT, 1L << 30);
    List<Machine> machines = console.cluster.machines();
    Database database = databaseOf(machines.getFirst());
    String query = " AS SELECT k FROM t WHERE at < now()";
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    console.define(database, "CREATE MATERIALIZED VIEW past" + query);
    console.define(database, "CREATE MATERIALIZED VIEW above AS SELECT DISTINCT k FROM past");
    Relation above = database.catalog().find("above").orElseThrow();
    long version = console.await(subscribe(database, above, OptionalLong.empty()).next()).version();
    machines.subList(4, 6).forEach(each -> console.cluster.stop(each, Cluster.Ending.POWER_OFF));
    console.scheduler.runFor(200 * SECOND);
    machines.subList(0, 4).forEach(each -> console.cluster.stop(each, Cluster.Ending.POWER_OFF));
    machines.getFirst().setCalendarError(Duration.ofSeconds(errorSeconds));
    console.scheduler.runFor(120 * SECOND);
    machines.subList(0, 4).forEach(console.cluster::start);
    console.scheduler.runFor(20 * SECOND);
    database = databaseOf(machines.get(1));
    String at = console.cluster.calendar().minusSeconds(20).toString();
    console.write(database, 1, "INSERT INTO t VALUES (1, '" + at + "')");

    assertThat(console.outcome(console.startRead(database, "TABLE above", 0))).isEqualTo("57P03");
    assertThat(console.read(database, "SELECT _version FROM above", false).stale()).isTrue();
    assertThat(console.countRows(database, "TABLE t")).isOne();
    assertThat(console.outcome(console.startDefine(database, "CREATE MATERIALIZED VIEW v" + query)))
        .isEqualTo("57P03");
    Subscription waiting = subscribe(database, above, OptionalLong.of(version));
    assertThatThrownBy(() -> firstRowsOf(console, waiting)).hasMessageContaining("stand still");

    console.cluster.start(machines.getLast());
    console.scheduler.runFor(10 * SECOND);
    assertThat(console.countRows(database, "TABLE above")).isOne();
    assertThat(firstRowsOf(console, subscribe(database, above, OptionalLong.of(version)))).isOne();
  }

  private static Subscription subscribe(Database database, Relation view, OptionalLong after) {
    return database.subscribe(view, after, after.isEmpty(), 0);
  }

  private static int firstRowsOf(Console console, Subscription subscription) {
    int count = 0;
    while (count == 0) {
      count = console.await(subscription.next()).rows().size();
    }
    return count;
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
