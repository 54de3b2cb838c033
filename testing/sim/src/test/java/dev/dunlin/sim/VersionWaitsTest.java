package dev.dunlin.sim;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.api.VersionWaits.Step;
import dev.dunlin.engine.api.VersionWaits.Version;
import dev.dunlin.overlay.Grid;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.NodeProcess;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Slows one step of one node, which all nodes must then name. Their clocks differ by minutes. */
@ParameterizedClass
@CsvSource({"5, 32, 1", "9, 3, 2", "12, 3, 3"})
class VersionWaitsTest {
  private static final long MILLI = 1_000;
  private static final int ROUNDS = 8;
  private static final int ROWS_PER_WRITE = 40;

  /** Well above any step of a healthy node here. */
  private static final long LATE_MILLIS = 40;

  private record Cause(NodeId node, Step step) {}

  private final Console console;
  private final Database database;
  private final NodeProcess victim;
  private int written;

  VersionWaitsTest(int nodes, int gridWidth, int hops) {
    Delay quick = new Delay(200, 1000, 2_000);
    console =
        new Console(
            new Layout(nodes, gridWidth, 2, 2, false, Settings.DEFAULT, quick, quick, quick, 100),
            new SplittableRandom(1));
    database = console.cluster.processes().getFirst().database();
    victim = console.cluster.processes().get(nodes - 2);
    assertThat(new Grid(victim.roster()).hops()).isEqualTo(hops);
    console.define(database, "CREATE TABLE sales (id INT PRIMARY KEY, shop INT)");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW sizes AS SELECT n, count(*) FROM (SELECT count(*) n FROM sales GROUP BY shop) s GROUP BY n");
    console.scheduler.runFor(3_000 * MILLI);
  }

  @Test
  void aSlowDiskIsNamedAndNotTheOwnersThatItFollows() {
    victim.machine().log().addLag(80 * MILLI);
    assertNamed(Step.LOG_SYNC, () -> {});
  }

  @Test
  void slowWorkersAreNamedAndNotTheStagesThatWaitForThem() {
    victim.setWorkerTaskMicros(10 * MILLI);
    assertNamed(Step.WORKERS, () -> {});
  }

  @Test
  void aPausedNodeIsNamedAndNotThoseWhoseMessagesItReadLate() {
    assertNamed(
        Step.PAUSE,
        () -> {
          victim.pause();
          console.scheduler.after(400 * MILLI, victim::resume);
        });
  }

  @Test
  void aCollectionBetweenTwoTicksIsNamedToo() {
    assertNamed(Step.PAUSE, () -> victim.collectGarbage(70));
  }

  @Test
  void aHealthyClusterHasEveryVersionAndNoLongStep() {
    assertThat(lateVersions(() -> {})).isEmpty();
    List<Version> all = database.versionWaits().recent();
    assertThat(all).hasSizeGreaterThan(ROUNDS);
    assertThat(all.getLast().number() - all.getFirst().number() + 1).isEqualTo(all.size());
  }

  private void assertNamed(Step step, Runnable beforeWrite) {
    NodeId slow = victim.database().status().node();
    List<Version> late = lateVersions(beforeWrite);
    Map<Cause, Long> causes =
        late.stream()
            .collect(
                groupingBy(
                    one -> new Cause(one.longest().node(), one.longest().step()), counting()));
    assertThat(causes).as("%s", late).containsOnlyKeys(new Cause(slow, step));
    assertThat(late).hasSizeGreaterThanOrEqualTo(ROUNDS);
    for (NodeProcess process : console.cluster.processes()) {
      VersionWaits waits = process.database().versionWaits();
      assertThat(waits.recent().stream().map(one -> Map.entry(one.number(), one.longest())))
          .containsAll(late.stream().map(one -> Map.entry(one.number(), one.longest())).toList());
    }
    assertThat(victim.database().versionWaits().ownMillis(step))
        .isGreaterThanOrEqualTo(late.stream().mapToLong(one -> one.longest().millis()).sum());
  }

  /** Makes some writes, and gives the versions with a long step. */
  private List<Version> lateVersions(Runnable beforeWrite) {
    long roster = victim.roster().number();
    long first = database.status().version() + 1;
    for (int round = 0; round < ROUNDS; round++) {
      beforeWrite.run();
      String rows =
          IntStream.range(0, ROWS_PER_WRITE)
              .mapToObj(_ -> "(%d, %d)".formatted(++written, written % 17))
              .collect(joining(", "));
      console.write(database, round + 1, "INSERT INTO sales VALUES " + rows);
      console.read(database, "SELECT * FROM sizes", true);
      console.scheduler.runFor(300 * MILLI);
    }
    long last = database.status().version();
    console.scheduler.runFor(5_000 * MILLI);
    assertThat(victim.roster().number()).isEqualTo(roster);
    return database.versionWaits().recent().stream()
        .filter(one -> one.number() >= first && one.number() <= last)
        .filter(one -> one.longest().millis() >= LATE_MILLIS)
        .toList();
  }
}
