package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.checkpoint.CheckpointSettings;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.log.Limits;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Times are virtual. */
class RetentionTest {
  private static final long SECOND = 1_000_000;
  private static final long OUTCOME_BYTES_MAX = 128;
  private static final String TABLE =
      "CREATE TABLE t (k INT PRIMARY KEY, rev INT, at TIMESTAMPTZ, v TEXT) WITH (revision = 'rev'%s)";
  private static final String RETAINED = ", event_time = 'at', retention = '20 seconds'";

  private final Console console =
      Console.quick(
          3,
          new Settings(
              20,
              200,
              new Limits(20_000, 4_000),
              CheckpointSettings.TINY,
              Settings.DEFAULT.builds(),
              Settings.DEFAULT.catalogSnapshotBytesMin(),
              Lifetimes.DEFAULT),
          1L << 30);
  private final Database database = console.cluster.processes().getFirst().database();
  private long sequence;

  @Test
  void disksLevelOffWhileRowsAndTombstonesKeepComing() {
    console.define(database, TABLE.formatted(RETAINED));
    console.define(database, "CREATE MATERIALIZED VIEW c AS SELECT v, count(*) FROM t GROUP BY v");
    long early = mostCheckpointBytesIn(100);
    mostCheckpointBytesIn(100);
    long late = mostCheckpointBytesIn(100);

    // Only the outcomes of the two writes a second stay. Rows or tombstones would add a megabyte.
    int shardCount = database.status().roster().shards().size();
    assertThat(late - early).isLessThan(200L * 2 * shardCount * OUTCOME_BYTES_MAX);
    assertThat(console.countRows(database, "SELECT * FROM c")).isBetween(1000, 1500);
  }

  @Test
  void aTombstoneFromBeforeTheRetentionLastsOneRetentionMore() {
    console.define(database, TABLE.formatted(""));
    console.write(database, ++sequence, "DELETE FROM t WHERE k = 0 AND rev <= 5");
    console.define(database, "ALTER TABLE t SET (" + RETAINED.substring(1) + ")");
    for (int rowCount : new int[] {0, 1}) {
      console.scheduler.runFor(25 * SECOND);
      insert(0, 1, console.cluster.calendar());
      assertThat(console.countRows(database, "SELECT * FROM t")).isEqualTo(rowCount);
    }
  }

  @Test
  void aPauseKeepsRowsAndTombstonesThroughAlterationsAndAFailover() {
    console.define(database, TABLE.formatted(RETAINED + ", expiry_paused = 'true'"));
    console.define(
        database,
        "CREATE MATERIALIZED VIEW c AS SELECT DISTINCT k, date_trunc('second', at) FROM t");
    insert(1, 100, console.cluster.calendar());
    console.write(database, ++sequence, "DELETE FROM t WHERE k = 0 AND rev <= 5");
    console.define(database, "ALTER TABLE t SET (retention = '10 seconds')");
    console.define(database, "ALTER TABLE t RENAME v TO w");
    List<Machine> others = console.cluster.machines().subList(1, 3);
    others.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    others.forEach(console.cluster::start);
    console.scheduler.runFor(60 * SECOND);
    insert(0, 1, console.cluster.calendar());
    assertThat(console.countRows(database, "TABLE t")).isEqualTo(100);
    assertThat(console.countRows(database, "TABLE c")).isEqualTo(100);

    console.define(database, "ALTER TABLE t RESET (expiry_paused)");
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.countRows(database, "TABLE t")).isZero();
    assertThat(console.countRows(database, "TABLE c")).isZero();
  }

  @Test
  void aPauseStopsABacklogOfOneTimestampWhereItIs() {
    console.define(database, TABLE.formatted(""));
    for (int first = 0; first < 60_000; first += 10_000) {
      insert(first, 10_000, Instant.EPOCH);
    }
    console.define(database, "ALTER TABLE t SET (" + RETAINED.substring(1) + ")");
    while (console.countRows(database, "TABLE t") == 60_000) {
      console.scheduler.runFor(SECOND / 50);
    }
    console.define(database, "ALTER TABLE t SET (expiry_paused = 'true')");
    int left = console.countRows(database, "TABLE t");
    console.scheduler.runFor(20 * SECOND);
    assertThat(console.countRows(database, "TABLE t")).isPositive().isEqualTo(left);

    console.define(database, "ALTER TABLE t SET (expiry_paused = 'false')");
    console.scheduler.runFor(30 * SECOND);
    assertThat(console.countRows(database, "TABLE t")).isZero();
  }

  @Test
  void aBacklogOfOneTimestampLeavesInSlices() {
    console.define(database, TABLE.formatted(""));
    for (int first = 0; first < 60_000; first += 10_000) {
      insert(first, 10_000, Instant.EPOCH);
    }
    console.define(database, "ALTER TABLE t ADD spare INT");
    Subscription changes =
        database.subscribe(
            database.catalog().find("t").orElseThrow(), OptionalLong.empty(), false, 0);
    console.await(changes.next());
    console.define(database, "ALTER TABLE t SET (" + RETAINED.substring(1) + ")");

    Map<Long, Integer> expiredByVersion = new TreeMap<>();
    for (int expired = 0; expired < 60_000; ) {
      Changes part = console.await(changes.next());
      assertThat(part.ops()).allMatch(ChangeOp.EXPIRE::equals);
      expiredByVersion.merge(part.version(), part.ops().size(), Integer::sum);
      expired += part.ops().size();
    }
    int shardCount = database.status().roster().shards().size();
    assertThat(Collections.max(expiredByVersion.values())).isLessThan(1500 * shardCount);
  }

  /** While the rows leave, the retention grows and shards change owners. No row may stay behind. */
  @Test
  void aWindowThatStartsWithVeryManyRowsOfOneTimeLeavesWhole() {
    String windows = "SELECT count(*), date_trunc('second', at) FROM t WHERE %s GROUP BY 2";
    console.define(database, TABLE.formatted(""));
    console.define(database, "CREATE MATERIALIZED VIEW c AS " + windows.formatted("true"));
    console.define(database, "CREATE MATERIALIZED VIEW timed AS SELECT k, at FROM t WHERE k < 500");
    for (int first = 0; first < 30_000; first += 10_000) {
      insert(first, 10_000, Instant.EPOCH);
    }
    insert(-1, 1, Instant.EPOCH.plusMillis(1));
    Subscription changes =
        database.subscribe(
            database.catalog().find("c").orElseThrow(), OptionalLong.empty(), false, 0);
    Changes first = console.await(changes.next());
    console.define(database, "ALTER TABLE t SET (" + RETAINED.substring(1) + ")");

    while (first.ops().isEmpty()) {
      first = console.await(changes.next());
    }
    assertThat(first.ops()).containsExactly(ChangeOp.EXPIRE);
    assertThat(first.rows().column(0).cell(0)).isEqualTo(30_001L);

    console.define(database, "ALTER TABLE t SET (retention = '100 years')");
    assertThat(console.countRows(database, "TABLE t")).isGreaterThan(1);
    List<Machine> others = console.cluster.machines().subList(1, 3);
    others.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    others.forEach(console.cluster::start);
    String recomputed = windows.formatted("date_trunc('second', at) >= retention_horizon('t')");
    for (int round = 0; round < 40; round++) {
      assertThat(console.countRows(database, recomputed + " UNION ALL TABLE c")).isZero();
      assertThat(
              console.countRows(database, "SELECT k, at FROM t WHERE k < 500 EXCEPT TABLE timed"))
          .isZero();
      console.scheduler.runFor(SECOND / 2);
    }
    assertThat(console.countRows(database, "TABLE t")).isOne();
    assertThat(console.countRows(database, "TABLE timed")).isOne();
  }

  /** About as many rows on each shard as may leave in one version, so only some shards sweep. */
  @Test
  void aWindowThatBecomesShortWhileACrowdLeavesEqualsItsQuery() {
    String daily = "SELECT at::date, count(*) FROM t GROUP BY 1";
    console.define(database, TABLE.formatted(""));
    console.define(database, "CREATE MATERIALIZED VIEW c AS " + daily);
    int rowCount = 96 * database.status().roster().shards().size();
    insert(0, rowCount, Instant.EPOCH);
    console.scheduler.runFor(30 * SECOND);
    console.define(database, "ALTER TABLE t SET (" + RETAINED.substring(1) + ")");
    while (console.countRows(database, "TABLE t") == rowCount) {
      console.scheduler.runFor(SECOND / 1000);
    }
    console.define(database, "ALTER TABLE t SET (retention = '100 years')");
    console.scheduler.runFor(20 * SECOND);

    assertThat(console.countRows(database, "TABLE c EXCEPT " + daily)).isZero();
    assertThat(console.countRows(database, "TABLE t")).isBetween(1, rowCount - 1);
  }

  /**
   * The node with the wrong clock is the only one that does not restart, so it owns every shard.
   */
  @Test
  void aLoneOwnerWithAWrongClockExpiresNothing() {
    console.define(database, TABLE.formatted(", event_time = 'at', retention = '1 day'"));
    insert(0, 100, console.cluster.calendar());
    List<Machine> machines = console.cluster.machines();
    machines.getFirst().setCalendarError(Duration.ofDays(20_000));
    console.scheduler.runFor(10 * SECOND);
    machines
        .subList(1, 3)
        .forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    machines.subList(1, 3).forEach(console.cluster::start);
    console.scheduler.runFor(30 * SECOND);

    assertThat(console.countRows(database, "SELECT * FROM t")).isEqualTo(100);
  }

  @Test
  void rowsThatExpireWhileTheirViewIsReplacedAreNotShownAsDeleted() {
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW c AS SELECT k FROM t WHERE k > -%d";
    console.define(database, TABLE.formatted(RETAINED));
    console.define(database, replace.formatted(1));
    int rowCount = 40;
    for (int key = 0; key < rowCount; key++) {
      insert(key, 1, console.cluster.calendar().plusSeconds(key - 10));
    }
    Relation view = database.catalog().find("c").orElseThrow();
    Subscription changes = database.subscribe(view, OptionalLong.empty(), false, 0);
    List<ChangeOp> ops = new ArrayList<>();
    var next = changes.next();
    for (int version = 2; ops.size() < rowCount; version++) {
      console.define(database, replace.formatted(version));
      for (; next.isDone(); next = changes.next()) {
        ops.addAll(next.join().ops());
      }
    }
    assertThat(ops).containsOnly(ChangeOp.EXPIRE);
  }

  @Test
  void whoResumesAfterTheRetentionWasResetStillSeesExpiries() {
    console.define(database, TABLE.formatted(RETAINED));
    Relation table = database.catalog().find("t").orElseThrow();
    insert(0, 5, console.cluster.calendar());
    long version =
        console.await(database.subscribe(table, OptionalLong.empty(), false, 0).next()).version();
    console.scheduler.runFor(30 * SECOND);
    console.define(database, "ALTER TABLE t RESET (retention)");

    Subscription resumed = database.subscribe(table, OptionalLong.of(version), false, 0);
    List<ChangeOp> ops = new ArrayList<>();
    while (ops.size() < 5) {
      ops.addAll(console.await(resumed.next()).ops());
    }
    assertThat(ops).containsOnly(ChangeOp.EXPIRE);
  }

  @Test
  void whoResumesAfterTheTableWasDroppedStillSeesExpiries() {
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW c AS SELECT count(*) FROM ";
    console.define(database, TABLE.formatted(RETAINED));
    console.define(database, "CREATE TABLE other (k INT PRIMARY KEY)");
    console.define(database, replace + "t");
    Relation view = database.catalog().find("c").orElseThrow();
    insert(0, 1, console.cluster.calendar());
    long version =
        console.await(database.subscribe(view, OptionalLong.empty(), false, 0).next()).version();
    console.scheduler.runFor(30 * SECOND);
    console.define(database, replace + "other");
    console.define(database, "DROP TABLE t");

    Subscription resumed = database.subscribe(view, OptionalLong.of(version), false, 0);
    List<ChangeCause> causes = new ArrayList<>();
    while (causes.isEmpty()) {
      causes.addAll(console.await(resumed.next()).causes());
    }
    assertThat(causes).containsExactly(ChangeCause.EXPIRY);
  }

  @Test
  void aLongerRetentionTakesNoWindowAway() {
    console.define(database, TABLE.formatted(RETAINED));
    console.define(
        database,
        "CREATE MATERIALIZED VIEW c AS SELECT date_trunc('year', at), count(*) n FROM t GROUP BY 1");
    insert(0, 1, console.cluster.calendar());
    console.scheduler.runFor(15 * SECOND);

    console.define(database, "ALTER TABLE t SET (retention = '10 years')");
    insert(1, 1, console.cluster.calendar());

    assertThat(console.countRows(database, "SELECT * FROM c WHERE n = 2")).isOne();
  }

  @Test
  void windowsThatAreJoinedToThoseOfAnotherTableLeaveWhole() {
    Instant start = console.cluster.calendar();
    String windows =
        "(SELECT date_bin('25 seconds', at, '"
            + start
            + "') w, count(*) FROM %1$s GROUP BY 1) %1$s";
    console.define(database, TABLE.formatted(""));
    console.define(database, "CREATE TABLE u (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW c AS SELECT w FROM %s JOIN %s USING (w)"
            .formatted(windows.formatted("t"), windows.formatted("u")));
    insert(0, 1, start.plusSeconds(24));
    console.write(database, ++sequence, "INSERT INTO u VALUES (1, '%s')".formatted(start));
    console.define(database, "ALTER TABLE t SET (event_time = 'at', retention = '100 seconds')");

    console.scheduler.runFor(120 * SECOND);
    assertThat(console.countRows(database, "TABLE c")).isOne();
    console.scheduler.runFor(25 * SECOND);
    assertThat(console.countRows(database, "TABLE c")).isZero();
    assertThat(console.countRows(database, "TABLE t")).isOne();
  }

  @Test
  void rowsExpireByTheDefaultOfAnAddedEventTime() {
    console.define(database, TABLE.formatted(""));
    console.define(database, "CREATE MATERIALIZED VIEW c AS SELECT k FROM t");
    insert(0, 5, Instant.EPOCH);
    console.define(
        database,
        "ALTER TABLE t ADD seen TIMESTAMPTZ DEFAULT '%s'".formatted(console.cluster.calendar()));
    console.write(database, ++sequence, "UPDATE t SET seen = '2099-01-01', rev = 2 WHERE k = 0");

    console.define(database, "ALTER TABLE t SET (event_time = 'seen', retention = '20 seconds')");
    console.scheduler.runFor(40 * SECOND);

    assertThat(console.countRows(database, "TABLE t")).isOne();
    assertThat(console.countRows(database, "TABLE c")).isOne();
  }

  /** The switch to the rebuilt view changes no operator, and its stage is far ahead of the last. */
  @Test
  void aRebuiltViewTakesOverWhileDeeperViewsAreBehind() {
    console.define(database, TABLE.formatted(""));
    String deep = "SELECT k FROM t";
    for (int depth = 0; depth < 20; depth++) {
      deep = "SELECT count(*) k FROM (%s) d GROUP BY d.k".formatted(deep);
    }
    console.define(database, "CREATE MATERIALIZED VIEW deep AS " + deep);
    console.define(
        database,
        "CREATE MATERIALIZED VIEW c AS SELECT date_trunc('second', at), count(*) FROM t GROUP BY 1");
    console.await(
        database
            .subscribe(database.catalog().find("c").orElseThrow(), OptionalLong.empty(), true, 0)
            .next());

    for (int round = 1; round <= 3; round++) {
      console.define(database, "ALTER TABLE t SET (event_time = 'at', retention = '1 day')");
      insert(round, 1, console.cluster.calendar());
      console.define(database, "ALTER TABLE t RESET (retention)");
      console.scheduler.runFor(20 * SECOND);

      insert(-round, 1, console.cluster.calendar().minusSeconds(1000));
      assertThat(console.countRows(database, "TABLE c")).isEqualTo(2 * round);
    }
  }

  @Test
  void aWindowLeavesWholeAndAResetBringsItsRestBackToItsSubscriber() {
    Instant start = console.cluster.calendar();
    console.define(database, TABLE.formatted(", event_time = 'at', retention = '100 seconds'"));
    console.define(
        database,
        "CREATE MATERIALIZED VIEW c AS SELECT count(*), date_bin('25 seconds', at, '%s') FROM t GROUP BY 2"
            .formatted(start));
    insert(0, 2, start);
    insert(2, 1, start.plusSeconds(24));
    Subscription changes =
        database.subscribe(
            database.catalog().find("c").orElseThrow(), OptionalLong.empty(), true, 0);
    console.scheduler.runFor(140 * SECOND);
    console.define(database, "ALTER TABLE t RESET (retention)");

    List<String> seen = new ArrayList<>();
    while (!seen.contains("INSERT 1")) {
      Changes part = console.await(changes.next());
      IntStream.range(0, part.ops().size())
          .forEach(row -> seen.add(part.ops().get(row) + " " + part.rows().column(0).cell(row)));
    }
    assertThat(seen).endsWith("EXPIRE 3", "INSERT 1");
  }

  @Test
  void aHorizonThatMostClocksHavePutInTheFutureComesBack() {
    console.define(database, TABLE.formatted(RETAINED));
    for (int days : new int[] {1000, 0}) {
      console
          .cluster
          .machines()
          .forEach(machine -> machine.setCalendarError(Duration.ofDays(days)));
      console.scheduler.runFor(30 * SECOND);
    }

    insert(0, 1, console.cluster.calendar());

    assertThat(console.countRows(database, "SELECT * FROM t")).isOne();
  }

  @Test
  void windowsOfEachFormLeaveWholeAroundAChangeOfTheClocks() {
    String zone = "'America/New_York'";
    List<String> windows =
        List.of(
            "SELECT date_trunc('day', at, %1$s) k, date_trunc('day', at, %1$s) s FROM t",
            "SELECT (at AT TIME ZONE %1$s)::date k, date_trunc('day', at, %1$s) s FROM t",
            "SELECT date_trunc('week', at) + INTERVAL '7 days' k, date_trunc('week', at) s FROM t",
            "SELECT window_end k, window_start s FROM tumble(t, at, INTERVAL '20 minutes', %1$s)",
            "SELECT window_end k, window_start s FROM hop(t, at, INTERVAL '5 hours', INTERVAL '12 hours', %1$s)");
    console.define(database, TABLE.formatted(""));
    Instant change = Instant.parse("2021-11-07T06:00:00Z");
    console.write(
        database,
        ++sequence,
        IntStream.range(-300, 300)
            .mapToObj(k -> "(%d, 1, '%s', '')".formatted(k, change.plusSeconds(420L * k)))
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
    String query = "SELECT k, count(*) FROM (%s) w WHERE %s GROUP BY 1";
    for (int place = 0; place < windows.size(); place++) {
      console.define(
          database,
          "CREATE MATERIALIZED VIEW w"
              + place
              + " AS "
              + query.formatted(windows.get(place).formatted(zone), "true"));
    }

    for (int minutes : new int[] {-1500, -90, -30, 30, 90, 1500}) {
      // The horizon lags by the longest window.
      long seconds =
          Duration.between(change.plusSeconds(60L * minutes), console.cluster.calendar())
              .minusDays(7)
              .toSeconds();
      console.define(
          database,
          "ALTER TABLE t SET (event_time = 'at', retention = '%d seconds')".formatted(seconds));
      console.scheduler.runFor(15 * SECOND);

      assertThat(console.countRows(database, "TABLE t")).isEqualTo(299 - Math.floorDiv(minutes, 7));
      for (int place = 0; place < windows.size(); place++) {
        String expected =
            query.formatted(windows.get(place).formatted(zone), "s >= retention_horizon('t')");
        String differing =
            "(TABLE w%1$d EXCEPT %2$s) UNION ALL (%2$s EXCEPT TABLE w%1$d)"
                .formatted(place, expected);
        assertThat(console.countRows(database, differing))
            .as("%s at %d", expected, minutes)
            .isZero();
      }
    }
  }

  @Test
  void rowsThatWaitToExpireFailNoUpdateOrDelete() {
    console.define(
        database, "CREATE TABLE t (k INT, rev INT, at TIMESTAMPTZ, v TEXT, PRIMARY KEY (k, at))");
    insert(0, 30_000, Instant.EPOCH);
    console.scheduler.runFor(10 * SECOND);
    console.define(database, "ALTER TABLE t SET (" + RETAINED.substring(1) + ")");
    String where =
        IntStream.range(0, 50)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", ", " WHERE at = '1970-01-01' AND k IN (", ")"));
    for (String verb : List.of("UPDATE t SET v = 'new'", "DELETE FROM t")) {
      assertThat(console.await(console.startWrite(database, ++sequence, verb + where)).rowCount())
          .isPositive();
    }
  }

  private long mostCheckpointBytesIn(int seconds) {
    long most = 0;
    for (int second = 0; second < seconds; second++) {
      int first = (int) sequence * 1000;
      insert(first, 60, console.cluster.calendar());
      console.write(
          database,
          ++sequence,
          IntStream.range(first + 100, first + 1000)
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(", ", "DELETE FROM t WHERE rev <= 1 AND k IN (", ")")));
      console.scheduler.runFor(SECOND);
      most = Math.max(most, console.cluster.machines().getFirst().checkpoints().totalBytes());
    }
    return most;
  }

  private void insert(int firstKey, int count, Instant at) {
    console.write(
        database,
        ++sequence,
        IntStream.range(firstKey, firstKey + count)
            .mapToObj(key -> "(%d, 1, '%s', 'value of %d')".formatted(key, at, key))
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
  }
}
