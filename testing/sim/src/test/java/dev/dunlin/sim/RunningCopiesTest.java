package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.LongColumn;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Roster;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sql.Statement;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard's replicas are copied before a statement, and all other nodes after it. */
class RunningCopiesTest {
  private static final long SECOND = 1_000_000;
  private static final int ROWS = 100;

  private final Console console = Console.quick(5, Settings.DEFAULT, 1L << 30);
  private final Cluster cluster = console.cluster;

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, 8, 9})
  void theRestoredClusterHasAllOfTheStatementOrNone(int earlyShard) {
    console.define(any(), "CREATE TABLE t (k INT PRIMARY KEY)");
    console.define(
        any(), "CREATE MATERIALIZED VIEW v AS SELECT k % 23 AS b, count(*) AS n FROM t GROUP BY 1");
    insertFrom(0);
    console.scheduler.runFor(10 * SECOND);
    awaitNewEpoch();
    Roster roster = cluster.rosters().newest();
    Map<Machine, Machine.Backup> copies = new HashMap<>();
    roster.shards().get(earlyShard).group().stream()
        .map(node -> cluster.machine(roster, node))
        .forEach(machine -> copies.put(machine, machine.backUp()));
    insertFrom(ROWS);

    restartAll(copies);
    int kept = agreedCount();
    assertThat(kept).isIn(ROWS, 2 * ROWS);
    insertFrom(2 * ROWS);
    restartAll(Map.of());
    assertThat(agreedCount()).isEqualTo(kept + ROWS);
  }

  /**
   * If an idle epoch closed between the copies too, the early ones would show to be outdated, and
   * the cluster would wait instead of having to decide.
   */
  private void awaitNewEpoch() {
    long version = any().status().version();
    while (any().status().version() == version) {
      console.scheduler.runFor(SECOND / 10);
    }
  }

  private void insertFrom(int first) {
    String sql =
        IntStream.range(first, first + ROWS)
            .mapToObj(key -> "(" + key + ")")
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", ""));
    Statement.Write write = (Statement.Write) Console.bind(any(), sql);
    console.await(
        any()
            .write(
                new Database.Write(
                    Optional.empty(),
                    write.table(),
                    write.mutation(),
                    false,
                    Optional.empty(),
                    /* inOneEpoch= */ true)));
  }

  private int agreedCount() {
    console.awaitUntil(cluster::isHealthy);
    int inTable = console.countRows(any(), "SELECT * FROM t");
    LongColumn counts = (LongColumn) console.read(any(), "SELECT n FROM v", false).rows().column(0);
    assertThat(Arrays.stream(counts.values()).sum()).as("rows in the view").isEqualTo(inTable);
    return inTable;
  }

  private void restartAll(Map<Machine, Machine.Backup> copies) {
    List<Machine> machines = cluster.machines();
    machines.forEach(machine -> cluster.stop(machine, Cluster.Ending.KILL));
    copies.forEach((machine, copy) -> machine.restore(copy, machine.drives()));
    machines.forEach(cluster::start);
  }

  private Database any() {
    return cluster.processes().getFirst().database();
  }
}
