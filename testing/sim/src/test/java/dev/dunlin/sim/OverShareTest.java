package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.overlay.Roster;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Speed;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each seed draws a cluster, a load, and how many times over a shard's time one view would take of
 * it. That view must go before a write is refused, and come back exact, whatever happens meanwhile.
 */
class OverShareTest {
  private static final long BATCH_MICROS = 100_000;
  private static final String RULE = "SELECT shop, count(*) FROM pay WHERE shop = 1 GROUP BY 1";
  private static final String COSTLY =
      "SELECT n, count(*) FROM (SELECT id / 2, sum(shop) AS n FROM pay GROUP BY 1) pairs GROUP BY 1";

  /** The table's and the rule's come first. */
  private static final int FIRST_COSTLY_OPERATOR = 2;

  private enum Event {
    MIGRATION,
    REPLACE,
    RETENTION,
    FAILOVER,
    COLD_START
  }

  private Console console;
  private long sequence;
  private int rowCount;
  private int batchRows;
  private long costlyRowNanos;
  private long suspendedAtMicros;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", Event.values().length));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCostlyViewGoesBeforeAnyWriteAndItsWaitDoublesThroughAnyEvent(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int nodes = random.nextInt(3, 6);
    batchRows = random.nextInt(100, 300);
    double overload = random.nextDouble(1.5, 3);
    console = Console.quick(nodes, Settings.DEFAULT, 1L << 30);
    console.cluster.machines().forEach(machine -> machine.setSpeed(Speed.USUAL));
    define("CREATE TABLE pay (id INT PRIMARY KEY, shop INT, at TIMESTAMPTZ NOT NULL)");
    define("CREATE MATERIALIZED VIEW rule AS " + RULE);
    define("ALTER MATERIALIZED VIEW rule SET (protected = true)");
    define("ALTER ROLE admin SET cpu_share = 30");
    define("CREATE MATERIALIZED VIEW costly AS " + COSTLY);
    long rowNanos = (long) (overload * nodes * BATCH_MICROS * 1_000 / batchRows);

    overloadUntilSuspended(rowNanos);
    assertThat(secondsUntilRebuild()).isBetween(9L, 11L);

    overloadUntilSuspended(rowNanos);
    console.scheduler.runFor(random.nextLong(3_000_000));
    cause(Event.values()[(int) (seed % Event.values().length)]);
    assertThat(secondsUntilRebuild()).isBetween(19L, 21L);
    assertThat(rowsOf("TABLE costly")).containsExactlyInAnyOrderElementsOf(rowsOf(COSTLY));
    assertThat(rowsOf("TABLE rule")).isEqualTo(rowsOf(RULE));
    assertThat(console.countRows(database(), "TABLE pay")).isEqualTo(rowCount);
  }

  private void overloadUntilSuspended(long rowNanos) {
    List<CompletableFuture<?>> writes = new ArrayList<>();
    costlyRowNanos = rowNanos;
    console.cluster.processes().forEach(process -> process.meterOperators(this::priceOf));
    while (!isSuspended()) {
      assertThat(writes).as("batches before the suspension").hasSizeLessThan(100);
      writes.add(
          console.startWrite(
              database(),
              ++sequence,
              "INSERT INTO pay VALUES "
                  + String.join(
                      ", ",
                      IntStream.range(rowCount, rowCount += batchRows)
                          .mapToObj(id -> "(%d, %d, '2999-01-01')".formatted(id, id % 7))
                          .toList())));
      console.scheduler.runFor(BATCH_MICROS);
    }
    suspendedAtMicros = console.scheduler.nowMicros();
    assertThat(console.outcomes(writes)).containsOnly(Console.DONE);
    costlyRowNanos = 0;
  }

  /** Only the costly view's own operators take long. */
  private long priceOf(int operator) {
    return operator >= FIRST_COSTLY_OPERATOR ? costlyRowNanos : 0;
  }

  private void cause(Event event) {
    switch (event) {
      case MIGRATION -> define("ALTER TABLE pay ADD note TEXT");
      case REPLACE ->
          define("CREATE OR REPLACE MATERIALIZED VIEW rule AS " + RULE + " HAVING true");
      case RETENTION -> define("ALTER TABLE pay SET (event_time = 'at', retention = '1 day')");
      case FAILOVER -> {
        Roster roster = console.cluster.rosters().newest();
        restart(List.of(console.cluster.machine(roster, roster.shards().getFirst().owner())));
      }
      case COLD_START -> restart(console.cluster.machines());
    }
  }

  private void restart(List<Machine> machines) {
    machines.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.KILL));
    console.scheduler.runFor(3_000_000);
    machines.forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);
  }

  private boolean isSuspended() {
    return !database().viewStates().isEmpty();
  }

  /** It then waits until the view is live too. */
  private long secondsUntilRebuild() {
    console.awaitUntil(() ->
        !isSuspended()
            || database().viewStates().stream().anyMatch(ViewState.Building.class::isInstance));
    long micros = console.scheduler.nowMicros() - suspendedAtMicros;
    console.awaitUntil(() -> !isSuspended());
    return Math.round(micros / 1e6);
  }

  private List<String> rowsOf(String sql) {
    Batch rows = console.read(database(), sql, false).rows();
    return IntStream.range(0, rows.size()).mapToObj(row -> rows.row(row).toString()).toList();
  }

  private void define(String sql) {
    console.define(database(), sql);
  }

  private Database database() {
    return console.cluster.processes().getLast().database();
  }
}
