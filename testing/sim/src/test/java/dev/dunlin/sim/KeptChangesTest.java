package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The changes that are kept for subscribers, on disks that have a size. */
class KeptChangesTest {
  private static final long SECOND = 1_000_000;
  private static final long DISK_BYTES = 48 << 20;
  private static final int ROWS_AT_ONCE = 40;
  private static final int ROW_BYTES = 5_000;

  private final Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
  private final Cluster cluster = console.cluster;
  private final SplittableRandom random = new SplittableRandom(1);
  private long sequence;
  private int rowCount;

  @BeforeEach
  void createTables() {
    console.define(database(), "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
    console.define(database(), "CREATE TABLE other (k INT PRIMARY KEY)");
  }

  @Test
  void theyOutlastAFullDiskUntilADropFreesTooLittleWithoutThem() {
    limitDisks();
    long early = follow("other");
    console.define(database(), "CREATE TABLE gone (k INT)");
    follow("gone");
    console.define(database(), "DROP TABLE gone");
    console.scheduler.runFor(20 * SECOND);
    follow("t");
    fill(key -> key % ROWS_AT_ONCE);
    console.scheduler.runFor(60 * SECOND);
    assertThat(resume("other", early)).isEqualTo(Console.DONE);

    console.define(database(), "DROP TABLE t");
    long late = follow("other");
    console.scheduler.runFor(60 * SECOND);
    assertThat(write("INSERT INTO other VALUES (1)")).isEqualTo(Console.DONE);
    assertThat(mostUsedBytes()).isLessThan(16 << 20);
    assertThat(resume("other", early)).isEqualTo(SqlState.VERSION_TOO_OLD);
    assertThat(resume("other", late)).isEqualTo(Console.DONE);
  }

  @Test
  void aDropFreesThemThoughANodeRestartsJustAfterIt() {
    limitDisks();
    follow("other");
    follow("t");
    fill(key -> key % ROWS_AT_ONCE);
    console.scheduler.runFor(30 * SECOND);
    console.define(database(), "DROP TABLE t");
    console.scheduler.runFor(5 * SECOND);
    cluster.stop(cluster.machines().getLast(), Cluster.Ending.KILL);
    console.scheduler.runFor(20 * SECOND);
    cluster.start(cluster.machines().getLast());
    console.scheduler.runFor(60 * SECOND);
    assertThat(write("INSERT INTO other VALUES (1)")).isEqualTo(Console.DONE);
    assertThat(mostUsedBytes()).isLessThan(16 << 20);
  }

  @Test
  void aDropFreesThemThoughAllNodesRestartJustAfterIt() {
    limitDisks();
    long early = follow("other");
    console.define(database(), "CREATE TABLE gone (k INT)");
    follow("gone");
    console.define(database(), "DROP TABLE gone");
    console.scheduler.runFor(70 * SECOND);
    follow("t");
    fill(key -> key % ROWS_AT_ONCE);
    restartAll();
    console.scheduler.runFor(30 * SECOND);
    assertThat(resume("other", early)).as("after an old DROP").isEqualTo(Console.DONE);

    console.define(database(), "DROP TABLE t");
    console.scheduler.runFor(8 * SECOND);
    restartAll();
    console.scheduler.runFor(60 * SECOND);
    assertThat(write("INSERT INTO other VALUES (1)")).isEqualTo(Console.DONE);
    assertThat(mostUsedBytes()).isLessThan(16 << 20);
  }

  @Test
  void aDropFreesThoseThatNoOtherSubscriberMayWantThoughTheDiskHasRoom() {
    follow("t");
    for (int round = 0; round < 300; round++) {
      assertThat(upsert(key -> key % ROWS_AT_ONCE)).isEqualTo(Console.DONE);
      console.scheduler.runFor(SECOND / 4);
    }
    long version = follow("other");
    long usedBytes = mostUsedBytes();
    console.define(database(), "DROP TABLE t");
    for (int key = 0; key < 60; key++) {
      assertThat(write("INSERT INTO other VALUES (" + key + ")")).isEqualTo(Console.DONE);
      console.scheduler.runFor(SECOND);
    }
    assertThat(mostUsedBytes()).isLessThan(usedBytes / 2);
    assertThat(resume("other", version)).isEqualTo(Console.DONE);
  }

  @Test
  void aDeleteThatLeavesTheDisksFullTakesThemAlong() {
    limitDisks();
    follow("t");
    fill(key -> key % ROWS_AT_ONCE);
    console.scheduler.runFor(60 * SECOND);
    assertThat(write("INSERT INTO other VALUES (1)")).isEqualTo(SqlState.DISK_FULL);

    var _ = write("DELETE FROM t WHERE k = 1");
    console.scheduler.runFor(60 * SECOND);
    assertThat(write("INSERT INTO other VALUES (1)")).isEqualTo(Console.DONE);
  }

  @Test
  void aDeleteOnAFullDiskLeavesThemIfTheyAreSmall() {
    limitDisks();
    long version = follow("other");
    assertThat(write("INSERT INTO other VALUES (1)")).isEqualTo(Console.DONE);
    cluster.machines().getFirst().setNearlyFull(true);
    console.scheduler.runFor(5 * SECOND);
    assertThat(write("DELETE FROM other WHERE k = 1")).isEqualTo(Console.DONE);
    console.scheduler.runFor(60 * SECOND);
    assertThat(resume("other", version)).isEqualTo(Console.DONE);
  }

  private void limitDisks() {
    cluster.machines().forEach(machine -> machine.setDiskBytes(DISK_BYTES, 8 << 20));
    restartAll();
  }

  private void restartAll() {
    cluster.machines().forEach(machine -> cluster.stop(machine, Cluster.Ending.KILL));
    cluster.machines().forEach(cluster::start);
    console.awaitUntil(cluster::isHealthy);
  }

  private long mostUsedBytes() {
    return cluster.machines().stream().mapToLong(Machine::usedBytes).max().orElseThrow();
  }

  /** Subscribes and leaves, and gives the version that it got. */
  private long follow(String table) {
    try (Subscription subscription = subscribe(table, OptionalLong.empty())) {
      return console.await(subscription.next()).version();
    }
  }

  private String resume(String table, long version) {
    try (Subscription subscription = subscribe(table, OptionalLong.of(version))) {
      return console.outcome(subscription.next());
    }
  }

  private Subscription subscribe(String table, OptionalLong after) {
    return database().subscribe(database().catalog().find(table).orElseThrow(), after, false, 0);
  }

  /** Writes until the refusals last. */
  private void fill(IntUnaryOperator keys) {
    for (int refusals = 0; refusals < 25; ) {
      String outcome = upsert(keys);
      assertThat(outcome)
          .isIn(Console.DONE, SqlState.DISK_FULL, SqlState.OVERLOADED, SqlState.OUTCOME_UNKNOWN);
      refusals = outcome.equals(Console.DONE) ? 0 : refusals + 1;
      console.scheduler.runFor(refusals * SECOND / 10);
    }
  }

  private String upsert(IntUnaryOperator keys) {
    String rows =
        IntStream.range(rowCount, rowCount + ROWS_AT_ONCE)
            .mapToObj(row -> "(%d, '%s')".formatted(keys.applyAsInt(row), text()))
            .collect(Collectors.joining(", "));
    String outcome =
        write("INSERT INTO t VALUES " + rows + " ON CONFLICT (k) DO UPDATE SET v = excluded.v");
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

  private Database database() {
    return cluster.processes().getFirst().database();
  }
}
