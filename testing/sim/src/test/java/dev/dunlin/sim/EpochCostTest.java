package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Checker;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Counts what an epoch costs each node of a large cluster in which every node takes writes. With
 * three nodes for a shard, all three get each message. A grid that is six wide has three hops, and
 * fifteen links for a node. The usual width gives those clusters two hops, and relays.
 */
@ParameterizedClass
@CsvSource({"1, 6, 60", "3, 6, 65", "3, 32, 34"})
class EpochCostTest {
  private static final int NODES = Integer.getInteger("nodes", 216);

  private static final int WRITE_ROWS = 19;
  private static final long WRITE_PAUSE_MICROS = 40_000;
  private static final int EPOCHS = 6;

  /**
   * Three exchanges deep. With {@code -Dview=true} the counts are printed, and exceed the bounds.
   */
  private static final String VIEW =
      """
      CREATE MATERIALIZED VIEW v AS SELECT m % 50 AS c, count(*) FROM (SELECT n % 500 AS b, sum(a) AS m
      FROM (SELECT id % 5000 AS a, max(id) AS n FROM t GROUP BY 1) x GROUP BY 1) y GROUP BY 1\
      """;

  private final Delay wire = new Delay(2_000, 1000, 10_000);
  private final List<CompletableFuture<Database.Saved>> answers = new ArrayList<>();
  private final Console console;
  private final Cluster cluster;
  private final Database first;
  private final int nodesPerShard;
  private final int messagesMax;

  EpochCostTest(int nodesPerShard, int gridWidth, int messagesMax) {
    this.nodesPerShard = nodesPerShard;
    this.messagesMax = messagesMax;
    Layout layout =
        new Layout(
            NODES,
            gridWidth,
            1,
            1,
            false,
            Settings.DEFAULT.withEpochMillis(150),
            new Delay(50, 1000, 1_000),
            wire,
            wire,
            Integer.MAX_VALUE,
            nodesPerShard);
    console = new Console(layout, new SplittableRandom(1));
    cluster = console.cluster;
    first = cluster.processes().getFirst().database();
  }

  @Test
  void messagesRecordsAndSyncsDoNotGrowWithTheWrites() {
    Checker checker = new Checker(cluster);
    console.define(first, "CREATE TABLE t (id BIGINT PRIMARY KEY)");
    if (Boolean.getBoolean("view")) {
      console.define(first, VIEW);
    }
    writeFor(3);

    Traffic traffic = cluster.network().startCounting();
    long recordsBefore = checker.inputRecordCount();
    long syncsBefore = syncCount();
    long writesBefore = answers.size();
    double nodeEpochs = (double) NODES * (double) writeFor(EPOCHS);
    double rows = (double) (WRITE_ROWS * (answers.size() - writesBefore)) / nodeEpochs;
    double messages = traffic.mean().messages() / 2 * NODES / nodeEpochs;
    double frames = (double) traffic.frameCount() / nodeEpochs;
    int copies = cluster.rosters().newest().shards().getFirst().keepers().size();
    double records = (double) (checker.inputRecordCount() - recordsBefore) / copies / nodeEpochs;
    double syncs = (double) (syncCount() - syncsBefore) / nodeEpochs;
    System.out.printf(
        Locale.ROOT,
        "for each node and epoch: %.0f rows, %.1f messages sent in %.1f frames, %.2f records, %.1f syncs%n",
        rows,
        messages,
        frames,
        records,
        syncs);

    assertThat(rows).isGreaterThan(50);
    assertThat(messages).isLessThan(messagesMax);
    assertThat(records).isLessThan(1.5 / nodesPerShard);
    assertThat(syncs).isLessThan(4);
    assertThat(console.outcomes(answers)).containsOnly(Console.DONE);
    assertThat(console.read(first, "SELECT count(*) FROM t", false).rows().column(0).cell(0))
        .isEqualTo((long) WRITE_ROWS * answers.size());
  }

  /** Says how many epochs it has written for. */
  private long writeFor(int epochs) {
    Relation.Table table = (Relation.Table) first.catalog().find("t").orElseThrow();
    long start = first.status().version();
    while (first.status().version() < start + epochs) {
      for (NodeProcess process : cluster.processes()) {
        long key = (long) WRITE_ROWS * answers.size();
        Batch rows =
            Batch.inserts(
                List.of(new LongColumn(LongStream.range(key, key + WRITE_ROWS).toArray())),
                WRITE_ROWS);
        answers.add(
            process
                .database()
                .write(new Database.Write(Optional.empty(), table, new Mutation.Put(rows), false)));
        console.scheduler.runFor(WRITE_PAUSE_MICROS / NODES);
      }
    }
    return first.status().version() - start;
  }

  private long syncCount() {
    return cluster.machines().stream().mapToLong(machine -> machine.log().syncCount()).sum();
  }
}
