package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexReadsTest {
  /** So many of one value are read in several steps. */
  private static final int ROWS = 30_000;

  private final Delay uneven = new Delay(500, 10, 20_000);
  private final Console console =
      new Console(
          new Layout(4, 2, 2, 2, false, Settings.DEFAULT, uneven, uneven, uneven, 100, 1),
          new SplittableRandom(1));
  private final Database database = console.cluster.processes().getFirst().database();

  @Test
  void longListsArePlannedInTheBackground() {
    console.define(database, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)");
    console.define(database, "CREATE INDEX by_both ON t (a, b)");
    console.await(console.startWrite(database, 1, "INSERT INTO t VALUES (1, 5, 6), (2, 5, 600)"));
    String list =
        LongStream.range(0, 90).mapToObj(String::valueOf).collect(Collectors.joining(","));
    String select = "SELECT id FROM t WHERE a IN (%s) AND b IN (%s)".formatted(list, list);
    assertThat(console.read(database, select, false).rows().size()).isOne();

    // With no rows to find, planning is all that this read has to do.
    console.define(database, "CREATE TABLE pairs (a INT, b INT, id INT, PRIMARY KEY (a, b))");
    List<Runnable> held = new ArrayList<>();
    CompletableFuture<Database.Answer> read =
        console.startRead(database, select.replace("FROM t", "FROM pairs"), 0);
    holdingIn(held).during(() -> console.scheduler.runFor(3_000_000));
    assertThat(console.read(database, "SELECT id FROM t WHERE a = 5", false).rows().size())
        .isEqualTo(2);
    assertThat(read).isNotDone();

    release(held, read);
    assertThat(read.join().rows().size()).isZero();
  }

  @Test
  void aReadWhosePlanningOutlivesItsVersionIsAnswered() {
    console.define(database, "CREATE TABLE t (a INT, b INT, PRIMARY KEY (a, b))");
    console.define(database, "CREATE TABLE other (n INT)");
    console.await(console.startWrite(database, 1, "INSERT INTO t VALUES (5, 6), (5, 600)"));
    String list =
        LongStream.range(0, 90).mapToObj(String::valueOf).collect(Collectors.joining(","));
    CompletableFuture<Database.Answer> read =
        console.startRead(
            database, "SELECT a FROM t WHERE a IN (%s) AND b IN (%s)".formatted(list, list), 0);
    List<Runnable> held = new ArrayList<>();
    MeterHost slowAtPlanning =
        new MeterHost(MeterHost.current().statementMemory()) {
          @Override
          public void runInBackground(long turnsHad, Runnable task) {
            if (StackWalker.getInstance()
                .walk(calls ->
                    calls.anyMatch(call -> call.getClassName().endsWith("PlanningThread")))) {
              held.add(task);
            } else {
              task.run();
            }
          }
        };
    slowAtPlanning.during(() -> {
      // Each step of planning takes 8 s.
      for (int second = 2; second < 80 && !read.isDone(); second++) {
        console.await(console.startWrite(database, second, "INSERT INTO other VALUES (1)"));
        console.scheduler.runFor(1_000_000);
        if (second % 8 == 1 && !held.isEmpty()) {
          held.removeFirst().run();
        }
      }
    });
    assertThat(read).isCompletedWithValueMatching(answer -> answer.rows().size() == 1);
  }

  @Test
  void shardsListTheKeysOfOnlySomeOfManyCostlyScans() {
    console.define(database, "CREATE TABLE t (a INT, b INT, PRIMARY KEY (a, b))");
    console.await(console.startWrite(database, 1, "INSERT INTO t VALUES (5, 6), (5, 600)"));
    assertThat(conditionsListed(12)).isLessThan(conditionsListed(6) * 3 / 2);
  }

  /** Listing keys asks the meter for each condition. All other work of a read has its own. */
  private int conditionsListed(int scanCount) {
    String list =
        LongStream.range(0, 200).mapToObj(String::valueOf).collect(Collectors.joining(","));
    String select =
        LongStream.range(0, scanCount)
            .mapToObj(at ->
                "SELECT a FROM t WHERE a IN (%s) AND b IN (%s, -1 - %d)".formatted(list, list, at))
            .collect(Collectors.joining(" UNION ALL "));
    CompletableFuture<Database.Answer> read = console.startRead(database, select, 0);
    int[] steps = {0};
    Meter counting =
        new Meter() {
          @Override
          public void check() {
            steps[0]++;
          }
        };
    assertThat(counting.during(() -> console.await(read)).rows().size()).isEqualTo(scanCount);
    return steps[0];
  }

  @Test
  void aReadWhoseProbeIsTooLargeScans() {
    Payments shop = new Payments(Settings.DEFAULT, 16 << 20);
    shop.define("CREATE INDEX by_memo ON pay (memo)");
    for (int first = 0; first < 2_000; first += 50) {
      shop.load(first, first + 50, id -> "(%d, 0, 2, 'https://%02000d')".formatted(id, id));
    }
    assertThat(shop.count("SELECT id FROM pay WHERE memo > 'h'")).isEqualTo(2_000);
  }

  @Test
  void aReadWhoseIndexIsDroppedUnderItDoesWithout() {
    console.define(database, "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT)");
    Relation.Table table = (Relation.Table) database.catalog().find("t").orElseThrow();
    LongColumn numbers = new LongColumn(LongStream.range(0, ROWS).toArray());
    Mutation put =
        new Mutation.Put(Batch.inserts(List.of(numbers, new LongColumn(new long[ROWS])), ROWS));
    console.await(database.write(new Database.Write(Optional.empty(), table, put, false)));
    List<CompletableFuture<Database.Answer>> reads = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      console.define(database, "CREATE INDEX by_n ON t (n)");
      console.scheduler.runFor(3_000_000);
      CompletableFuture<?> dropped = console.startDefine(database, "DROP INDEX by_n");
      while (!dropped.isDone()) {
        reads.add(console.startRead(database, "SELECT * FROM t WHERE n = 0 AND id % 10000 = 0", 0));
        console.scheduler.runFor(2_000);
      }
    }
    assertThat(console.outcomes(reads)).containsOnly(Console.DONE);
    assertThat(reads).allMatch(read -> read.join().rows().size() == 3);
  }

  /** The read is held at each of its turns in the background, until the shards have no index. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReadWhoseIndexIsDroppedWhileItIsPlannedDoesWithout(int turnsBefore) {
    console.define(database, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)");
    console.define(database, "CREATE INDEX by_both ON t (a, b)");
    console.await(console.startWrite(database, 1, "INSERT INTO t VALUES (1, 5, 6), (2, 5, 600)"));
    String list =
        LongStream.range(0, 90).mapToObj(String::valueOf).collect(Collectors.joining(","));
    CompletableFuture<Database.Answer> read =
        console.startRead(
            database, "SELECT * FROM t WHERE a IN (%s) AND b IN (%s)".formatted(list, list), 0);
    List<Runnable> held = new ArrayList<>();
    holdingIn(held)
        .during(() -> {
          for (int turn = 0; turn < turnsBefore; turn++) {
            console.awaitUntil(() -> !held.isEmpty());
            held.removeFirst().run();
          }
          console.awaitUntil(() -> !held.isEmpty());
          console.define(database, "DROP INDEX by_both");
          console.scheduler.runFor(1_000_000);
          assertThat(read).isNotDone();
          release(held, read);
        });
    assertThat(read.join().rows().size()).isOne();
  }

  private static MeterHost holdingIn(List<Runnable> held) {
    return new MeterHost(MeterHost.current().statementMemory()) {
      @Override
      public void runInBackground(long turnsHad, Runnable task) {
        held.add(task);
      }
    };
  }

  private void release(List<Runnable> held, CompletableFuture<?> until) {
    console.awaitUntil(() -> {
      while (!held.isEmpty()) {
        held.removeFirst().run();
      }
      return until.isDone();
    });
  }
}
