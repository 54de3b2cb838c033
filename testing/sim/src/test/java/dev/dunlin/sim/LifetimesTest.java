package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.sim.world.Cluster;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Outcomes and changes last for their set times, whatever the heap and through restarts. Times are
 * virtual.
 */
class LifetimesTest {
  private static final long MINUTE = 60_000_000;
  private static final long HEAP_BYTES = 16L << 20;
  private static final int WRITES = 2500;

  private final Console console =
      Console.quick(
          3,
          Settings.DEFAULT.withLifetimes(
              new Lifetimes(Duration.ofMinutes(20), Duration.ofMinutes(10))),
          HEAP_BYTES);

  @Test
  void theyOutlastAHeapFullOfOthersAndARestartAndThenGo() {
    console.define(database(), "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
    long start = console.await(subscribe(OptionalLong.empty()).next()).version();
    long firstVersion = console.await(write(1)).version();
    for (int sequence = 2; sequence <= WRITES; sequence++) {
      console.await(write(sequence));
    }
    long writtenMicros = console.scheduler.nowMicros();

    console.scheduler.runFor(4 * MINUTE);
    console
        .cluster
        .machines()
        .forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    console.cluster.machines().forEach(console.cluster::start);
    console.scheduler.runFor(4 * MINUTE);
    Subscription resumed = subscribe(OptionalLong.of(start));
    for (int changed = 0; changed < WRITES; ) {
      changed += console.await(resumed.next()).ops().size();
    }

    console.scheduler.runFor(writtenMicros + 11 * MINUTE - console.scheduler.nowMicros());
    assertThat(console.outcome(subscribe(OptionalLong.of(start)).next()))
        .isEqualTo(SqlState.VERSION_TOO_OLD);
    assertThat(console.await(write(1)).version()).isEqualTo(firstVersion);

    console.scheduler.runFor(11 * MINUTE);
    assertThat(console.outcome(write(1))).isEqualTo(SqlState.VERSION_TOO_OLD);
    assertThat(console.outcome(write(WRITES + 1))).isEqualTo(Console.DONE);
    assertThat(console.countRows(database(), "SELECT FROM t")).isEqualTo(WRITES + 1);
  }

  /** Together the rows take a fifth of the three heaps. */
  private CompletableFuture<Database.Saved> write(int sequence) {
    return console.startWrite(
        database(),
        sequence,
        "INSERT INTO t VALUES (%d, '%s')".formatted(sequence, "x".repeat(4000)));
  }

  private Subscription subscribe(OptionalLong after) {
    return database().subscribe(database().catalog().find("t").orElseThrow(), after, false, 0);
  }

  private Database database() {
    return console.cluster.processes().getFirst().database();
  }
}
