package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.overlay.Roster;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two replicas of a shard forget a write, and the operator gives up the third. That loses rows, but
 * other shards' checkpoints, which have the effects of those rows, must not keep them.
 */
class GivenUpHolderTest {
  private static final long SECOND = 1_000_000;
  private static final int ROWS = 100;

  /** So that a checkpoint is written before the next epoch can close. */
  private static final Settings LONG_EPOCHS =
      new Settings(
          900,
          100,
          Settings.DEFAULT.log(),
          Settings.DEFAULT.checkpoints(),
          Settings.DEFAULT.builds(),
          Settings.DEFAULT.catalogSnapshotBytesMin(),
          Lifetimes.DEFAULT);

  private final Console console = Console.quick(7, LONG_EPOCHS, 1L << 30);
  private final Cluster cluster = console.cluster;
  private int writeCount;

  /** Each write takes an epoch, so the lost one is a checkpoint's last in some of these. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aViewAgreesWithItsTableAfterwards(int earlierWriteCount) {
    console.define(any(), "CREATE TABLE t (k INT PRIMARY KEY)");
    console.define(
        any(), "CREATE MATERIALIZED VIEW v AS SELECT k % 23 AS b, count(*) AS n FROM t GROUP BY 1");
    for (int i = 0; i < earlierWriteCount; i++) {
      writeAnEpoch();
    }
    Roster roster = cluster.rosters().newest();
    List<NodeId> group = roster.shards().getLast().group();
    List<Machine> stale =
        group.subList(0, 2).stream().map(node -> cluster.machine(roster, node)).toList();
    List<Machine.Backup> copies = stale.stream().map(Machine::backUp).toList();
    writeAnEpoch();

    cluster.retire(cluster.machine(roster, group.getLast()), Cluster.Ending.KILL);
    Machine witness =
        cluster.machines().stream()
            .filter(machine -> !stale.contains(machine))
            .findFirst()
            .orElseThrow();
    Machine.Backup ofLostHistory = witness.backUp();
    Machine.Backup withLostWrite = stale.getFirst().backUp();
    restartAll(() ->
        IntStream.range(0, 2)
            .forEach(i -> stale.get(i).restore(copies.get(i), stale.get(i).drives())));
    console.scheduler.runFor(30 * SECOND);
    assertThat(cluster.isServing()).isFalse();
    cluster.processes().forEach(process -> process.database().remove(group.getLast(), true));
    // Before any log is trimmed, a replica returns that knows the lost write to be committed.
    assertThat(
            console.scheduler.runUntil(
                () -> cluster.rosters().newest().histories().current() == 1, 60 * SECOND))
        .isTrue();
    restartAll(() -> stale.getFirst().restore(withLostWrite, stale.getFirst().drives()));
    int kept = agreedCount();
    assertThat(kept).isBetween(ROWS * earlierWriteCount, ROWS * writeCount - 1);

    for (int i = 0; i < 4; i++) {
      writeAnEpoch();
    }
    restartAll(() -> {});
    assertThat(agreedCount()).isEqualTo(kept + 4 * ROWS);
    restartAll(() -> witness.restore(ofLostHistory, witness.drives()));
    assertThat(agreedCount()).isEqualTo(kept + 4 * ROWS);
  }

  private void writeAnEpoch() {
    int first = ROWS * writeCount++;
    console.write(
        any(),
        writeCount,
        IntStream.range(first, first + ROWS)
            .mapToObj(key -> "(" + key + ")")
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
    console.countRows(any(), "SELECT * FROM v");
    // Time for the deltas to reach the disks, if that epoch ended a checkpoint.
    console.scheduler.runFor(SECOND / 2);
  }

  private int agreedCount() {
    console.awaitUntil(cluster::isHealthy);
    int inTable = console.countRows(any(), "SELECT * FROM t");
    LongColumn counts = (LongColumn) console.read(any(), "SELECT n FROM v", false).rows().column(0);
    assertThat(Arrays.stream(counts.values()).sum()).as("rows in the view").isEqualTo(inTable);
    return inTable;
  }

  private void restartAll(Runnable meanwhile) {
    cluster.machines().forEach(machine -> cluster.stop(machine, Cluster.Ending.KILL));
    meanwhile.run();
    cluster.machines().forEach(cluster::start);
  }

  private Database any() {
    return cluster.processes().getFirst().database();
  }
}
