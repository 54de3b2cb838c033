package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.checkpoint.CheckpointSettings;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.log.Limits;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Drive;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskGrowthTest {
  private static final int WRITES_PER_MINUTE = 12;

  /** Of a write of 8,000 bytes. */
  private static final long OUTCOME_BYTES_MAX = 128;

  private final Delay quick = new Delay(500, 1000, 10_000);
  private final Settings settings =
      new Settings(
          20,
          200,
          new Limits(20_000, 4_000),
          CheckpointSettings.TINY,
          BuildSettings.DEFAULT,
          2_000,
          new Lifetimes(Duration.ofMinutes(6), Duration.ofMinutes(6)));
  private final Console console =
      new Console(
          new Layout(3, 3, 1, 1, true, settings, quick, quick, quick, 100),
          new SplittableRandom(1));
  private final Database database = console.cluster.processes().getFirst().database();
  private long sequence;

  /** Subscribers' history takes some minutes to fill. After that, as much must go as comes. */
  @Test
  void disksLevelOffWhileTheSameRowsAreReplaced() {
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
    console.define(database, "CREATE MATERIALIZED VIEW c AS SELECT v, count(*) FROM t GROUP BY v");

    bytesIn(8);
    LongSummaryStatistics early = bytesIn(16);
    bytesIn(24);
    LongSummaryStatistics late = bytesIn(16);

    // Outcomes go too. This is room for a tenth of them, since merges come at uneven times.
    assertThat(late.getAverage() - early.getAverage())
        .isLessThan((double) OUTCOME_BYTES_MAX * WRITES_PER_MINUTE * 4);
    // A peak depends on which merges happen to coincide.
    assertThat(late.getMax()).isLessThan(2 * early.getMax());
    assertThat(console.countRows(database, "SELECT * FROM c")).isEqualTo(40);
  }

  /** No write leaves an outcome here, so even a few bytes for each notice or cut would show. */
  @Test
  void disksStayLevelWhileSubscribersComeAndGo() {
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
    subscribeFor(8);
    long early = subscribeFor(4);
    subscribeFor(12);
    long late = subscribeFor(4);
    assertThat(late - early).isLessThan(16 * 60);
  }

  /**
   * A definition takes over 500 bytes in each of nine replicas. Only its ticket may stay, for a
   * while.
   */
  @Test
  void disksStayLevelWhileViewsComeAndGo() {
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
    long early = defineAndDrop(200);
    defineAndDrop(600);
    long late = defineAndDrop(200);
    assertThat(late - early).isLessThan(800 * 9 * 100);
  }

  /** Returns the least size of all checkpoints in the second half. */
  private long defineAndDrop(int count) {
    long least = Long.MAX_VALUE;
    for (int view = 0; view < count; view++) {
      console.define(
          database,
          "CREATE MATERIALIZED VIEW c AS SELECT v, count(*) FROM t WHERE v <> '%s' GROUP BY v"
              .formatted("x".repeat(200) + ++sequence));
      console.define(database, "DROP MATERIALIZED VIEW c");
      if (2 * view > count) {
        least =
            Math.min(
                least,
                console.cluster.machines().stream()
                    .mapToLong(machine -> machine.checkpoints().totalBytes())
                    .sum());
      }
    }
    return least;
  }

  /** Returns the mean size of the nodes' checkpoints meanwhile. */
  private long subscribeFor(int minutes) {
    Relation table = database.catalog().find("t").orElseThrow();
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    for (int second = 0; second < minutes * 60; second++) {
      Subscription subscription = database.subscribe(table, OptionalLong.empty(), false, 0);
      console.scheduler.runFor(500_000);
      subscription.close();
      console.scheduler.runFor(500_000);
      console
          .cluster
          .machines()
          .forEach(machine -> sizes.accept(machine.checkpoints().totalBytes()));
    }
    return (long) sizes.getAverage();
  }

  private LongSummaryStatistics bytesIn(int minutes) {
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    for (int write = 0; write < minutes * WRITES_PER_MINUTE; write++) {
      String value = "x".repeat(200) + ++sequence;
      String rows =
          IntStream.range(0, 40)
              .mapToObj(key -> "(%s, '%s %s')".formatted(key, key, value))
              .collect(Collectors.joining(", "));
      console.write(
          database,
          sequence,
          "INSERT INTO t VALUES " + rows + " ON CONFLICT (k) DO UPDATE SET v = excluded.v");
      console.scheduler.runFor(60_000_000 / WRITES_PER_MINUTE);
      for (Machine machine : console.cluster.machines()) {
        sizes.accept(machine.drives().stream().mapToLong(Drive::totalBytes).sum());
      }
    }
    return sizes;
  }
}
