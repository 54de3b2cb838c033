package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each case pushes one queue past its share of a small heap, and checks what clients are told. */
class BoundsTest {
  private static final long SECOND = 1_000_000;
  private static final int HEAP_BYTES = 16 << 20;
  private static final int ROW_BYTES = 10_000;

  private Console console;
  private Database database;
  private long sequence;

  /** With three nodes the stuck one cannot be evicted, so the stall lasts. */
  @Test
  void aStuckDiskGetsNoMoreWritesHoweverManyAreGivenUp() {
    start(3, Settings.DEFAULT);
    Machine stuck = console.cluster.machines().getLast();
    long before = stuck.log().totalBytes();
    stuck.log().gate().shut();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int second = 0; second < 200; second++) {
      writes.add(insert("t", second, 10));
      console.scheduler.runFor(SECOND);
    }
    assertThat(stuck.log().totalBytes() - before).isLessThan(HEAP_BYTES / 128 + 20 * ROW_BYTES);
    stuck.log().gate().open();
    List<String> outcomes = console.outcomes(writes);
    assertThat(outcomes).contains(SqlState.OUTCOME_UNKNOWN);
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.outcome(insert("t", 200, 10))).isEqualTo(Console.DONE);
    for (int write = 0; write < writes.size(); write++) {
      if (outcomes.get(write).startsWith("5")) {
        assertThat(console.countRows(database, "SELECT k FROM t WHERE k / 1000 = " + write))
            .isZero();
      }
    }
    assertThat(Collections.frequency(outcomes, SqlState.OVERLOADED)).isGreaterThan(150);
  }

  @Test
  void aBurstOfWritesIsRefusedPastWhatAGatewayMayHold() {
    start(3, Settings.DEFAULT);
    List<String> outcomes =
        console.outcomes(IntStream.range(0, 50).mapToObj(write -> insert("t", write, 10)).toList());
    int saved = Collections.frequency(outcomes, Console.DONE);
    assertThat(outcomes).containsOnly(Console.DONE, SqlState.OVERLOADED);
    assertThat(saved * 10 * ROW_BYTES).isBetween(HEAP_BYTES / 20, HEAP_BYTES / 14);
    assertThat(console.countRows(database, "SELECT k FROM t")).isEqualTo(10 * saved);
  }

  @Test
  void whileNoCutGetsSafeWritesStopAtWhatCanBeKeptToSendAgain() {
    start(3, Settings.DEFAULT);
    console.define(database, "CREATE MATERIALIZED VIEW c AS SELECT v, count(*) FROM t GROUP BY v");
    Machine stuck = console.cluster.machines().getLast();
    stuck.checkpoints().gate().shut();
    long startMicros = console.scheduler.nowMicros();
    int saved = 0;
    while (console.outcome(insert("t", 0, 10)).equals(Console.DONE)) {
      saved++;
      console.scheduler.runFor(SECOND / 10);
    }
    assertThat(console.scheduler.nowMicros() - startMicros)
        .as("not the limit in time")
        .isLessThan(20 * SECOND);
    // Each write sends a row and takes one back, and three nodes share that.
    assertThat(2 * saved * 10 * ROW_BYTES / 3).isBetween(HEAP_BYTES / 100, HEAP_BYTES / 8);
    console.scheduler.runFor(10 * SECOND);
    assertThat(console.outcome(insert("t", 0, 10))).isEqualTo(SqlState.OVERLOADED);
    stuck.checkpoints().gate().open();
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.outcome(insert("t", 0, 10))).isEqualTo(Console.DONE);
  }

  @Test
  void groupsLargerThanTheHeapAreKeptAndOnlyAViewThatNeedsThemWholeIsSuspended() {
    start(3, Settings.DEFAULT);
    console.define(
        database,
        "CREATE MATERIALIZED VIEW m AS SELECT k % 12, length(max(v || k)) FROM t GROUP BY 1");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW w AS SELECT max(n) FROM (SELECT row_number() OVER (PARTITION BY k % 12 ORDER BY k, v) AS n FROM t)");
    assertThat(console.outcome(insert("t", 0, 4_000))).isEqualTo(Console.DONE);

    assertThat(console.countRows(database, "SELECT k FROM t")).isEqualTo(4_000);
    assertThat(console.countRows(database, "SELECT * FROM m")).isEqualTo(12);
    assertThat(console.outcome(console.startRead(database, "SELECT * FROM w", 0)))
        .isEqualTo(SqlState.SUSPENDED);
    assertThat(console.outcome(insert("t", 9, 1))).isEqualTo(Console.DONE);
  }

  @Test
  void whileOneHeapIsNearlyFullOnlyGrowthIsRefused() {
    start(4, Settings.DEFAULT);
    console.define(
        database, "CREATE MATERIALIZED VIEW c AS SELECT k % 2, count(*) FROM t GROUP BY 1");
    Machine full = console.cluster.machines().get(1);
    CompletableFuture<?> large = insert("t", 0, 2_000);
    console.awaitUntil(() -> console.countRows(database, "SELECT k FROM t") > 0);
    full.setHeapNearlyFull(true);
    assertThat(console.outcome(large)).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    int saved = console.countRows(database, "SELECT k FROM t");
    assertThat(saved).isBetween(1, 1_999);
    assertThat(console.outcome(insert("t", 9, 1))).isEqualTo(SqlState.OUT_OF_MEMORY);
    assertThat(
            console.outcome(
                console.startDefine(database, "CREATE MATERIALIZED VIEW d AS SELECT k FROM t")))
        .isEqualTo(SqlState.OUT_OF_MEMORY);

    console.cluster.stop(console.cluster.machines().getLast(), Cluster.Ending.KILL);
    console.scheduler.runFor(10 * SECOND);
    assertThat(console.outcome(insert("t", 9, 1))).isEqualTo(SqlState.OUT_OF_MEMORY);
    Subscription counts = subscribe("c");
    String keys =
        IntStream.range(0, 100).mapToObj(Integer::toString).collect(Collectors.joining(", "));
    long deleted =
        console
            .await(
                console.startWrite(database, ++sequence, "DELETE FROM t WHERE k IN (" + keys + ")"))
            .rowCount();
    assertThat(deleted).isPositive();
    assertThat(console.countRows(database, "SELECT k FROM t")).isEqualTo(saved - deleted);
    while (console.await(counts.next()).rows().isEmpty()) {
      // Only progress so far.
    }
    console.define(database, "DROP MATERIALIZED VIEW c");

    full.setHeapNearlyFull(false);
    console.scheduler.runFor(5 * SECOND);
    assertThat(console.outcome(insert("t", 9, 1))).isEqualTo(Console.DONE);
  }

  @Test
  void manySmallReadsWaitTheirTurnAndLargeOnesShareTheMemory() {
    start(3, Settings.DEFAULT);
    console.outcome(insert("t", 0, 200));
    assertThat(readAtOnce(2_000, "SELECT k FROM t WHERE k < 5")).containsOnly(Console.DONE);
    assertThat(readAtOnce(1, "SELECT * FROM t")).containsOnly(SqlState.LIMIT_EXCEEDED);
    String large = "SELECT * FROM t WHERE k < 50";
    assertThat(readAtOnce(20, large)).containsOnly(Console.DONE, SqlState.OUT_OF_MEMORY);
    assertThat(readAtOnce(2, large)).containsOnly(Console.DONE);

    setLinkBacklogs(HEAP_BYTES / 4);
    assertThat(readAtOnce(1, large)).containsOnly(SqlState.OUT_OF_MEMORY);
    assertThat(readAtOnce(1, "SELECT k FROM t")).containsOnly(Console.DONE);
  }

  @Test
  void oneSubscriberMayFallBehindByNoMoreThanAllTogether() {
    start(3, Settings.DEFAULT);
    Subscription slow = subscribe("t");
    for (int write = 0; write < 14; write++) {
      assertThat(console.outcome(insert("t", 0, 10))).isEqualTo(Console.DONE);
      console.scheduler.runFor(SECOND);
    }
    assertThat(console.outcome(slow.next())).isEqualTo(SqlState.OVERLOADED);
  }

  @Test
  void theSlowestSubscribersAreCutOffWhenTogetherTheyHoldTooMuch() {
    start(3, Settings.DEFAULT);
    console.define(database, "CREATE TABLE u (k INT PRIMARY KEY, v TEXT)");
    Subscription slowest = subscribe("t");
    Subscription slow = subscribe("u");
    for (int write = 0; write < 8; write++) {
      console.outcome(insert("t", 0, 10));
      console.outcome(insert("u", 0, 7));
      console.scheduler.runFor(SECOND);
    }
    assertThat(console.outcome(slowest.next())).isEqualTo(SqlState.OVERLOADED);
    int changes = 0;
    while (changes < 8 * 7) {
      CompletableFuture<Changes> next = slow.next();
      assertThat(console.outcome(next)).isEqualTo(Console.DONE);
      changes += next.join().rows().size();
    }
  }

  /** Each roster lets some 500 exchange messages go before it looks at the links. */
  @Test
  void whatIsSentAgainAfterAFailoverWaitsForRoomOnTheLinks() {
    start(5, Settings.DEFAULT.withEpochMillis(1).withCheckpointMillis(600_000));
    console.define(
        database, "CREATE MATERIALIZED VIEW c AS SELECT k % 7, count(*) FROM t GROUP BY 1");
    console.scheduler.runFor(SECOND);
    for (int key = 0; key < 2_800; key++) {
      console.write(database, ++sequence, "INSERT INTO t VALUES (%d, '')".formatted(key));
      console.scheduler.runFor(SECOND / 100);
    }
    setLinkBacklogs(HEAP_BYTES / 8);
    console.cluster.stop(console.cluster.machines().getLast(), Cluster.Ending.KILL);
    console.scheduler.runFor(8 * SECOND);
    assertThat(console.cluster.rosters().newest().isActive()).isTrue();
    CompletableFuture<Database.Answer> read = console.startRead(database, "SELECT * FROM c", 0);
    console.scheduler.runFor(8 * SECOND);
    assertThat(read).isNotDone();
    setLinkBacklogs(0);
    assertThat(console.countRows(database, "SELECT * FROM c WHERE count = 400")).isEqualTo(7);
  }

  @Test
  void aSubscriberResumesOverMoreChangesThanOneAnswerMayHold() {
    startWithCopies(20);
    long version =
        console
            .await(database.subscribe(copies(), OptionalLong.empty(), false, 0).next())
            .version();
    for (int block = 0; block < 40; block++) {
      console.await(insertKeys(block, 250));
      console.scheduler.runFor(SECOND / 2);
    }
    assertThat(console.outcome(console.startRead(database, "SELECT * FROM copies", 0)))
        .isEqualTo(SqlState.LIMIT_EXCEEDED);

    Subscription resumed = database.subscribe(copies(), OptionalLong.of(version), false, 0);
    Set<List<?>> rows = new HashSet<>();
    while (rows.size() < 40 * 250 * 20) {
      Changes changes = console.await(resumed.next());
      for (int row = 0; row < changes.rows().size(); row++) {
        assertThat(rows.add(changes.rows().row(row))).isTrue();
      }
    }
  }

  @Test
  void fewerRowsAreLetInAtOnceIfAViewMultipliesThem() {
    startWithCopies(50);
    // The node has to see first what a row causes.
    for (int block = 100; block < 105; block++) {
      console.await(insertKeys(block, 1000));
      console.scheduler.runFor(3 * SECOND);
    }
    List<CompletableFuture<Database.Saved>> burst =
        IntStream.range(1, 21).mapToObj(block -> insertKeys(block, 250)).toList();
    assertThat(console.outcomes(burst)).isSubsetOf(Console.DONE, SqlState.OVERLOADED);
    Map<Long, Long> rowsByPosition =
        burst.stream()
            .filter(write -> !write.isCompletedExceptionally())
            .flatMap(write -> Arrays.stream(write.join().positions().values()).boxed())
            .collect(Collectors.groupingBy(position -> position, Collectors.counting()));
    assertThat(rowsByPosition.values()).isNotEmpty().allMatch(rows -> rows <= 2_000 + 250);
  }

  private void startWithCopies(int count) {
    start(3, Settings.DEFAULT);
    console.define(
        database,
        "CREATE MATERIALIZED VIEW copies AS SELECT k, n FROM t, generate_series(1, %d + 0 * k) AS n"
            .formatted(count));
    var _ = subscribe("copies");
  }

  private Relation copies() {
    return database.catalog().find("copies").orElseThrow();
  }

  private CompletableFuture<Database.Saved> insertKeys(int block, int rows) {
    return console.startWrite(
        database,
        ++sequence,
        IntStream.range(1000 * block, 1000 * block + rows)
            .mapToObj("(%d)"::formatted)
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
  }

  private void start(int nodes, Settings settings) {
    console = Console.quick(nodes, settings, HEAP_BYTES);
    database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
  }

  /** Puts long rows, each different, at the keys from {@code 1000 * block} on. */
  private CompletableFuture<?> insert(String table, int block, int rows) {
    sequence++;
    String values =
        IntStream.range(1000 * block, 1000 * block + rows)
            .mapToObj(
                key -> "(%d, repeat('x', %d) || '%d %d')".formatted(key, ROW_BYTES, key, sequence))
            .collect(Collectors.joining(", "));
    return console.startWrite(
        database,
        sequence,
        "INSERT INTO %s VALUES %s ON CONFLICT (k) DO UPDATE SET v = excluded.v"
            .formatted(table, values));
  }

  private List<String> readAtOnce(int count, String sql) {
    return console.outcomes(
        IntStream.range(0, count).mapToObj(_ -> console.startRead(database, sql, 0)).toList());
  }

  private Subscription subscribe(String name) {
    Subscription subscription =
        database.subscribe(
            database.catalog().find(name).orElseThrow(), OptionalLong.empty(), false, 0);
    console.outcome(subscription.next());
    return subscription;
  }

  private void setLinkBacklogs(long bytes) {
    console.cluster.processes().forEach(process -> process.setLinkBacklog(bytes));
  }
}
