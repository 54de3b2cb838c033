package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Rosters;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Faults in each phase of a split, under load and under every invariant, and what a split does to
 * repeats.
 */
class SplitCasesTest {
  private static final long SECOND = 1_000_000;

  enum Phase {
    /** The owner has just been told to load the halves. */
    BEGUN,
    /** It has had time to load them, and the next roster may be in its vote. */
    LOADED,
    /** One node knows the roster with the halves, and has synced nothing since. */
    DECIDED,
    /** The halves replay the whole shard's log. */
    REPLAYING,
    /** They serve, and still share its log and checkpoints. */
    SERVING
  }

  @ParameterizedTest
  @EnumSource
  void theOwnerLosesPower(Phase phase) {
    play(phase, (stage, group) -> FaultCasesTest.restart(stage, group.subList(0, 1), () -> {}));
  }

  @ParameterizedTest
  @EnumSource
  void allNodesLosePower(Phase phase) {
    play(phase, (stage, _) -> FaultCasesTest.restart(stage, stage.cluster.machines(), () -> {}));
  }

  /** The one disk that is put back knows only the whole shard. */
  @ParameterizedTest
  @EnumSource
  void aReplicaComesBackWithItsOldDiskOnceAllHaveSplit(Phase phase) {
    play(
        phase,
        (stage, group) -> {
          Machine.Backup old = group.getLast().backUp();
          stage.awaitCalm();
          FaultCasesTest.restart(
              stage,
              stage.cluster.machines(),
              () -> group.getLast().restore(old, group.getLast().drives()));
        });
  }

  /** Each shard gets several pieces, and the halves' pieces end elsewhere than the whole's. */
  @Test
  void aLargeWriteCountsOnceAcrossSplitsAndItsRepeatGetsTheSameAnswer() {
    Console console = console(Settings.DEFAULT);
    Database database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, n INT, v TEXT)");
    console.write(database, 1, "INSERT INTO t VALUES " + rows(3));
    String upsert =
        "INSERT INTO t VALUES "
            + rows(1)
            + " ON CONFLICT (k) DO UPDATE SET n = t.n + 1 WHERE t.k % 2 = 0 RETURNING k";
    Database.Saved before = await(console, console.startWrite(database, 2, upsert));

    console.cluster.addMachine();
    Rosters rosters = console.cluster.rosters();
    assertThat(
            console.scheduler.poll(
                () -> rosters.newest().shards().stream().anyMatch(Shard::splitting), 60 * SECOND))
        .isTrue();
    long sequence = 2;
    Database.Saved during;
    do {
      during = await(console, console.startWrite(database, ++sequence, upsert));
      assertThat(during.rowCount()).isEqualTo(300);
    } while (database.status().roster().shards().size() == 3);
    assertThat(
            console.scheduler.poll(
                () -> rosters.newest().shards().size() == 12 && console.cluster.isHealthy(),
                60 * SECOND))
        .isTrue();
    assertThat(before.rowCount()).isEqualTo(500);
    assertSame(await(console, console.startWrite(database, 2, upsert)), before);
    assertSame(await(console, console.startWrite(database, sequence, upsert)), during);
    String counted =
        "SELECT k FROM t WHERE n = CASE WHEN k %% 2 = 1 THEN 0 WHEN k %% 3 = 0 THEN %d ELSE %d END"
            .formatted(sequence - 1, sequence - 2);
    assertThat(console.countRows(database, counted)).isEqualTo(600);
  }

  @Test
  void aForgottenWriteIsRefusedAfterSplitsAndAColdStartToo() {
    Console console =
        console(
            Settings.DEFAULT.withLifetimes(
                new Lifetimes(Duration.ofMinutes(5), Duration.ofMinutes(5))));
    List<Machine> founders = console.cluster.machines();
    founders.forEach(machine -> machine.setHeapBytes(16 << 20));
    Runnable coldStart =
        () -> {
          console
              .cluster
              .machines()
              .forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
          console.cluster.machines().forEach(console.cluster::start);
          assertThat(console.scheduler.poll(console.cluster::isHealthy, 60 * SECOND)).isTrue();
        };
    coldStart.run();
    Database database = console.cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, n INT)");
    String count =
        "INSERT INTO t VALUES (1, 1), (2, 1), (3, 1), (4, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1";
    int writes = 4_000;
    for (int sequence = 1; sequence <= writes; sequence++) {
      console.write(database, sequence, count);
      if (sequence == writes / 2) {
        console.scheduler.runFor(6 * 60 * SECOND);
      }
    }
    console.cluster.addMachine();
    assertThat(
            console.scheduler.poll(
                () -> console.cluster.rosters().newest().shards().size() > 3, 60 * SECOND))
        .isTrue();
    coldStart.run();

    Database restarted = console.cluster.processes().getFirst().database();
    assertThatThrownBy(() -> console.write(restarted, 1, count))
        .cause()
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.state()).isEqualTo(SqlState.VERSION_TOO_OLD));
    console.write(restarted, writes, count);
    console.write(restarted, writes + 1, count);
    assertThat(console.countRows(restarted, "SELECT * FROM t WHERE n = " + (writes + 1)))
        .isEqualTo(4);
  }

  private static void assertSame(Database.Saved repeat, Database.Saved first) {
    assertThat(repeat.positions().values()).isEqualTo(first.positions().values());
    assertThat(repeat.rowCount()).isEqualTo(first.rowCount());
    assertThat(
            Folding.consolidate(Batch.concat(List.of(repeat.returned(), first.returned().negate())))
                .size())
        .isZero();
  }

  private static String rows(int step) {
    return IntStream.iterate(0, key -> key < 600, key -> key + step)
        .mapToObj(key -> "(%s, 0, '%s')".formatted(key, "x".repeat(12_000)))
        .collect(Collectors.joining(", "));
  }

  private static <T> T await(Console console, CompletableFuture<T> answer) {
    assertThat(console.scheduler.runUntil(answer::isDone, 60 * SECOND)).isTrue();
    return answer.join();
  }

  private static Console console(Settings settings) {
    Delay quick = new Delay(500, 1000, 10_000);
    return new Console(
        new Layout(3, 32, 1, 1, false, settings, quick, quick, quick, 100),
        new SplittableRandom(1));
  }

  /** Grows a cluster of three, and plays a script in a phase of its first split. */
  private static void play(Phase phase, BiConsumer<Stage, List<Machine>> script) {
    FaultCasesTest.play(
        3,
        stage -> {
          Rosters rosters = stage.cluster.rosters();
          stage.cluster.addMachine();
          stage.cluster.addMachine();
          runUntil(stage, () -> rosters.newest().shards().stream().anyMatch(Shard::splitting));
          Roster roster = rosters.newest();
          Shard whole = roster.shards().stream().filter(Shard::splitting).findFirst().orElseThrow();
          if (phase.compareTo(Phase.DECIDED) >= 0) {
            runUntil(stage, () -> !new Ring(rosters.newest()).has(whole.id()));
          }
          switch (phase) {
            case BEGUN, DECIDED -> {}
            case LOADED -> stage.scheduler.runFor(SECOND / 2);
            case REPLAYING -> stage.scheduler.runFor(SECOND / 50);
            case SERVING -> runUntil(stage, stage.cluster::isServing);
          }
          script.accept(
              stage,
              whole.group().stream().map(node -> stage.cluster.machine(roster, node)).toList());
          runUntil(stage, () -> !new Ring(rosters.newest()).has(whole.id()));
        });
  }

  private static void runUntil(Stage stage, BooleanSupplier done) {
    assertThat(stage.scheduler.runUntil(done, 60 * SECOND)).isTrue();
  }
}
