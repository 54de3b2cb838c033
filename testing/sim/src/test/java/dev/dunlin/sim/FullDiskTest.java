package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.expr.Ops;
import dev.dunlin.overlay.Ring;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sql.Statement;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The disks have a size, and a write past it fails the test. */
class FullDiskTest {
  private static final long SECOND = 1_000_000;
  private static final int ROWS_AT_ONCE = 40;
  private static final int ROW_BYTES = 5_000;
  private static final String GROUPING =
      "CREATE OR REPLACE MATERIALIZED VIEW g AS SELECT v, count(*) AS n FROM t GROUP BY v HAVING count(*) > ";

  private final Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
  private final SplittableRandom random = new SplittableRandom(1);
  private long sequence;
  private int rowCount;

  @Test
  void deletesOfAllRowsBringWritesBack() {
    fill();
    for (int from = 0; from < rowCount; from += ROWS_AT_ONCE) {
      String keys =
          IntStream.range(from, from + ROWS_AT_ONCE)
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(", "));
      String outcome = SqlState.OVERLOADED;
      for (int tries = 0; tries < 100 && outcome.equals(SqlState.OVERLOADED); tries++) {
        outcome = write("DELETE FROM t WHERE k IN (" + keys + ")");
      }
      assertThat(outcome).isEqualTo(Console.DONE);
    }
    console.scheduler.runFor(30 * SECOND);
    assertThat(console.countRows(database(), "SELECT k FROM t")).isZero();
    assertThat(insert("")).isEqualTo(Console.DONE);
  }

  @Test
  void aDeleteWhoseKeysDoNotFitIsRefusedWholeAndGoesOnByItsConditionThroughAKill() {
    fill("(k INT, v TEXT PRIMARY KEY)", "");
    Statement.Write delete = (Statement.Write) Console.bind(database(), "TRUNCATE t");
    Batch keys = console.await(database().read(delete.rows().orElseThrow(), 0, false)).rows();
    Database.Write write =
        new Database.Write(
            Optional.empty(),
            delete.table(),
            delete.mutation().withRows(keys),
            false,
            Optional.empty(),
            true);
    assertThat(console.outcome(database().write(write))).isEqualTo(SqlState.DISK_FULL);
    assertThat(console.countRows(database(), "SELECT k FROM t")).isEqualTo(rowCount);

    Database.Staging staging =
        console.await(
            database()
                .stageDelete(delete.table().id(), Ops.TRUE, Optional.empty(), database().caller()));
    assertThat(console.await(database().write(write.into(staging))).rowCount()).isEqualTo(rowCount);
    Database.Commit seal = Database.Commit.of(staging, Optional.empty(), Optional.empty());
    var _ = database().commit(seal, database().caller());
    for (int reads = 0;
        Moves.countRows(console, database(), "SELECT k FROM t") == rowCount;
        reads++) {
      assertThat(reads).isLessThan(1000);
      console.scheduler.runFor(SECOND / 100);
    }
    assertThat(Moves.countRows(console, database(), "SELECT k FROM t")).isPositive();
    restart();
    console.scheduler.runFor(120 * SECOND);
    assertThat(console.countRows(database(), "SELECT k FROM t")).isZero();
    assertThat(insert("")).isEqualTo(Console.DONE);
  }

  /** A merge writes all of a shard's other rows again, however few it drops. */
  @Test
  void aTruncateAtTheReserveEmptiesOneShardAfterAnother() {
    fill();
    Statement.Write delete = (Statement.Write) Console.bind(database(), "TRUNCATE t");
    Database.Staging staging =
        console.await(
            database()
                .stageDelete(delete.table().id(), Ops.TRUE, Optional.empty(), database().caller()));
    Supplier<Batch> keys =
        () ->
            console
                .await(
                    database().read(delete.rows().orElseThrow().takingPartialVersions(), 0, false))
                .rows();
    Batch all = keys.get();
    Database.Write write =
        new Database.Write(
            Optional.empty(),
            delete.table(),
            delete.mutation().withRows(all),
            false,
            Optional.empty(),
            true);
    long versionBefore = database().status().version();
    console.await(database().write(write.into(staging)));
    // Staged keys take next to no room, so they need not wait for one version after another.
    assertThat(database().status().version() - versionBefore).isLessThan(15);
    Database.Commit seal = Database.Commit.of(staging, Optional.empty(), Optional.empty());
    var _ = database().commit(seal, database().caller());
    Batch left = all;
    for (int reads = 0; left.size() > all.size() / 2; reads++) {
      assertThat(reads).isLessThan(600);
      console.scheduler.runFor(SECOND / 5);
      left = keys.get();
    }
    Ring ring = new Ring(console.cluster.rosters().newest());
    long[] points = Hashing.hash(left.columns(delete.table().primaryKey()), left.size());
    assertThat(Arrays.stream(points).map(ring::indexOf).distinct().count())
        .isBetween(1L, ring.roster().shards().size() / 2 + 1L);
    console.scheduler.runFor(60 * SECOND);
    assertThat(keys.get().size()).isZero();
  }

  @Test
  void aStartKeepsTheRoomOfMergesFromDeletes() {
    fill();
    restart();
    // The rows take over 24 MiB, so the largest shard has at least its even part of that.
    long shardBytes = (24L << 20) / console.cluster.rosters().newest().shards().size();
    for (NodeProcess process : console.cluster.processes()) {
      long freeBytes = (48L << 20) - process.machine().usedBytes();
      long marginBytes = 2L << 20;
      assertThat(process.room().spareBytes()).isLessThan(freeBytes - marginBytes - shardBytes);
    }
  }

  @Test
  void aFullClusterStartsAgainAndADropBringsWritesBack() {
    fill();
    restart();
    assertThat(console.countRows(database(), "SELECT k FROM t")).isEqualTo(rowCount);
    console.define(database(), "DROP TABLE t");
    console.scheduler.runFor(30 * SECOND);
    console.define(database(), "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
    assertThat(insert("")).isEqualTo(Console.DONE);
  }

  @Test
  void expiryOfAllRowsAtOnceBringsWritesBack() {
    fill(
        "(k INT PRIMARY KEY, v TEXT, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '2 minutes')",
        ", '" + console.cluster.calendar() + "'");
    console.scheduler.runFor(240 * SECOND);
    assertThat(console.countRows(database(), "SELECT k FROM t")).isZero();
    console.define(database(), "CREATE TABLE u (k INT)");
    assertThat(write("INSERT INTO u VALUES (1)")).isEqualTo(Console.DONE);
  }

  @Test
  void aSmallWriteUnderALargeJoinDoesNotFillTheDisks() {
    limitDisks();
    console.define(database(), "CREATE TABLE t (k INT PRIMARY KEY, v TEXT, card INT)");
    console.define(database(), "CREATE TABLE cards (id INT PRIMARY KEY, name TEXT)");
    console.define(
        database(),
        "CREATE MATERIALIZED VIEW j AS SELECT t.k, t.v, c.name FROM t JOIN cards c ON c.id = t.card");
    assertThat(write("INSERT INTO cards VALUES (0, 'a'), (1, 'a'), (2, 'a'), (3, 'a')"))
        .isEqualTo(Console.DONE);
    // In rounds, since merges give some room back.
    for (int round = 0; round < 3; round++) {
      while (console.cluster.machines().getFirst().usedBytes() < 32 << 20) {
        var _ = insert(", " + rowCount / ROWS_AT_ONCE % 4);
        console.scheduler.runFor(SECOND / 2);
      }
      console.scheduler.runFor(10 * SECOND);
    }
    String name = "b".repeat(ROW_BYTES);
    assertThat(write("UPDATE cards SET name = '" + name + "' WHERE id IN (0, 1, 2, 3)"))
        .isEqualTo(Console.DONE);
    console.scheduler.runFor(60 * SECOND);
    assertThat(console.countRows(database(), "SELECT k FROM t")).isEqualTo(rowCount);
  }

  @Test
  void aViewThatADeleteFloodsAtTheReserveIsBuiltAgain() {
    joinWithCards();
    insertUntilRefused(() -> ", " + rowCount / ROWS_AT_ONCE % 8);

    assertThat(write("DELETE FROM cards WHERE id = 0")).isEqualTo(Console.DONE);
    console.scheduler.runFor(120 * SECOND);

    assertThat(database().viewStates()).isEmpty();
    assertThat(database().catalog().find("j").orElseThrow().queryVersion()).isGreaterThan(1);
    assertThat(console.countRows(database(), "SELECT k FROM j"))
        .isEqualTo(console.countRows(database(), "SELECT k FROM t WHERE card > 0"));
  }

  @Test
  void aRebuildThatCannotFitLeavesTheRoomToDeletes() {
    joinWithCards();
    while (rowCount < 1_200) {
      var _ = insert(", " + rowCount / ROWS_AT_ONCE % 8);
    }
    String name = IntStream.range(0, 10).mapToObj(_ -> text()).collect(Collectors.joining());
    assertThat(write("UPDATE cards SET name = '" + name + "' WHERE id IN (0, 1, 2, 3, 4, 5, 6)"))
        .isEqualTo(Console.DONE);

    console.scheduler.runFor(120 * SECOND);
    // Each try of the rebuild takes the room for a while.
    String delete = "DELETE FROM cards WHERE id IN (0, 1, 2, 3, 4, 5, 6)";
    for (int tries = 0; !write(delete).equals(Console.DONE); tries++) {
      assertThat(tries).isLessThan(30);
      console.scheduler.runFor(SECOND);
    }
    console.scheduler.runFor(120 * SECOND);

    assertThat(console.countRows(database(), "SELECT k FROM j"))
        .isEqualTo(console.countRows(database(), "SELECT k FROM t WHERE card = 7"));
  }

  /** With its author gone, nothing cancels the replace at the reserve. */
  @Test
  void aReplaceWhoseCopyCannotFitIsGivenUp() {
    fillUnderAGrouping();
    Relation view = database().catalog().find("g").orElseThrow();
    Subscription subscription = database().subscribe(view, OptionalLong.empty(), false, 0);
    console.await(subscription.next());

    replaceAndLeave();

    assertThat(database().catalog().find("g").orElseThrow().queryVersion()).isEqualTo(1);
    assertThat(write("DELETE FROM t WHERE k = 0")).isEqualTo(Console.DONE);
    assertThat(console.countRows(database(), "SELECT v FROM g")).isEqualTo(rowCount - 1);
    Changes changes;
    do {
      changes = console.await(subscription.next());
      assertThat(changes.queryVersion()).isOne();
    } while (changes.ops().isEmpty());
    assertThat(changes.ops()).containsExactly(ChangeOp.DELETE);
  }

  /** So it is the copy that does not fit in the test above, and nothing else of the replace. */
  @Test
  void theSameReplaceIsMadeIfNobodySubscribes() {
    fillUnderAGrouping();

    replaceAndLeave();

    assertThat(database().catalog().find("g").orElseThrow().queryVersion()).isEqualTo(2);
    assertThat(write("DELETE FROM t WHERE k = 0")).isEqualTo(Console.DONE);
  }

  private void fillUnderAGrouping() {
    limitDisks();
    console.define(database(), "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
    console.define(database(), GROUPING + 0);
    while (rowCount < 3_200) {
      var _ = insert("");
    }
  }

  private void replaceAndLeave() {
    Machine author = console.cluster.machines().getLast();
    var _ = console.startDefine(author.process().orElseThrow().database(), GROUPING + -1);
    console.awaitUntil(() -> !database().viewStates().isEmpty());
    console.cluster.stop(author, Cluster.Ending.KILL);
    console.cluster.start(author);
    console.scheduler.runFor(180 * SECOND);
    assertThat(database().viewStates()).isEmpty();
  }

  private void joinWithCards() {
    limitDisks();
    console.define(database(), "CREATE TABLE t (k INT PRIMARY KEY, v TEXT, card INT)");
    console.define(database(), "CREATE TABLE cards (id INT PRIMARY KEY, name TEXT)");
    console.define(
        database(),
        "CREATE MATERIALIZED VIEW j AS SELECT t.k, t.v, c.name FROM t JOIN cards c ON c.id = t.card");
    for (int card = 0; card < 8; card++) {
      assertThat(write("INSERT INTO cards VALUES (%d, 'a')".formatted(card)))
          .isEqualTo(Console.DONE);
    }
  }

  private void limitDisks() {
    console.cluster.machines().forEach(machine -> machine.setDiskBytes(48 << 20, 8 << 20));
    restart();
  }

  private void fill() {
    fill("(k INT PRIMARY KEY, v TEXT)", "");
  }

  private void fill(String shape, String moreValues) {
    limitDisks();
    console.define(database(), "CREATE TABLE t " + shape);
    insertUntilRefused(() -> moreValues);
    assertThat((long) rowCount * ROW_BYTES).isGreaterThan(24 << 20);
  }

  /** Inserts until the refusals last. */
  private void insertUntilRefused(Supplier<String> moreValues) {
    for (int refusals = 0; refusals < 15; ) {
      String outcome = insert(moreValues.get());
      assertThat(outcome).isIn(Console.DONE, SqlState.DISK_FULL, SqlState.OVERLOADED);
      refusals = outcome.equals(Console.DONE) ? 0 : refusals + 1;
      console.scheduler.runFor(refusals * SECOND / 10);
    }
  }

  private String insert(String moreValues) {
    String rows =
        IntStream.range(rowCount, rowCount + ROWS_AT_ONCE)
            .mapToObj(key -> "(%d, '%s'%s)".formatted(key, text(), moreValues))
            .collect(Collectors.joining(", "));
    String outcome = write("INSERT INTO t VALUES " + rows);
    rowCount += outcome.equals(Console.DONE) ? ROWS_AT_ONCE : 0;
    return outcome;
  }

  private String text() {
    byte[] bytes = new byte[ROW_BYTES / 2];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private String write(String sql) {
    return console.outcome(console.startWrite(database(), ++sequence, sql));
  }

  private void restart() {
    Cluster cluster = console.cluster;
    cluster.machines().forEach(machine -> cluster.stop(machine, Cluster.Ending.KILL));
    cluster.machines().forEach(cluster::start);
    console.awaitUntil(cluster::isHealthy);
  }

  private Database database() {
    return console.cluster.processes().getFirst().database();
  }
}
