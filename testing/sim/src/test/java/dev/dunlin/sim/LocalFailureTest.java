package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What goes on while one node of five is in trouble. Times are virtual, so they are exact. */
class LocalFailureTest {
  private static final long SECOND = 1_000_000;

  private final Console console = Console.quick(5, Settings.DEFAULT, 1L << 30);
  private final Cluster cluster = console.cluster;
  private final Machine troubled = cluster.machines().getLast();
  private final Database database = cluster.processes().getFirst().database();
  private final List<CompletableFuture<Database.Saved>> writes = new ArrayList<>();
  private long longestWaitMicros;

  @BeforeEach
  void createView() {
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    console.define(
        database, "CREATE MATERIALIZED VIEW c AS SELECT k % 7, count(*) FROM t GROUP BY 1");
    writeFor(3);
  }

  @Test
  void otherShardsSaveWritesWhileANewOwnerCannotOpenItsState() {
    Roster before = roster();
    cluster.stop(troubled, Cluster.Ending.KILL);
    console.scheduler.runUntil(() -> !member().isUp(), SECOND);
    Ring earlier = new Ring(before);
    List<NodeProcess> standbys =
        roster().shards().stream()
            .filter(shard -> !shard.owner().equals(earlier.shard(shard.id()).owner()))
            .map(shard -> cluster.machine(roster(), shard.owner()).process().orElseThrow())
            .toList();
    standbys.forEach(standby -> standby.stallWorkers(5 * SECOND));
    int earlierCount = writes.size();
    writeFor(2);
    List<CompletableFuture<Database.Saved>> meanwhile = writes.subList(earlierCount, writes.size());
    assertThat(
            meanwhile.stream()
                .filter(CompletableFuture::isDone)
                .map(saved -> saved.join().version())
                .distinct())
        .hasSizeGreaterThan(10);
    assertThat(meanwhile).anyMatch(write -> !write.isDone());
    // This question reaches the new owners before their state is open.
    assertThat(console.read(database, "SELECT * FROM c", true).rows().size()).isEqualTo(7);
    requireAllSaved();
  }

  @Test
  void aKillIsABlipAndTheReturnIsNotNoticed() {
    cluster.stop(troubled, Cluster.Ending.KILL);
    writeFor(10);
    assertThat(longestWaitMicros).isLessThan(SECOND);
    longestWaitMicros = 0;
    cluster.start(troubled);
    writeFor(15);
    assertThat(ownedCount()).isEqualTo(2);
    assertThat(longestWaitMicros).isLessThan(SECOND / 10);
    requireAllSaved();
  }

  @Test
  void aStopAReturnAndSplitsReplayNothing() {
    troubled.process().orElseThrow().handOver(() -> cluster.stop(troubled, Cluster.Ending.KILL));
    assertThat(writeAndCountTakeovers(6)).isEqualTo(2);
    assertThat(member().isUp()).isFalse();
    cluster.start(troubled);
    assertThat(writeAndCountTakeovers(10)).isEqualTo(2);

    cluster.addMachine();
    cluster.addMachine();
    assertThat(writeAndCountTakeovers(25)).isGreaterThanOrEqualTo(20);
    assertThat(roster().shards()).hasSize(20);
    assertThat(longestWaitMicros).isLessThan(SECOND / 10);
    requireAllSaved();
  }

  /** Only the shards that have yet to answer are asked again, as lookups, which pass the queue. */
  @Test
  void aLongReadOnABusyNodeOutlivesAChangeOfOwners() {
    console.write(
        database,
        1_000_000,
        IntStream.range(0, 60_000)
            .mapToObj(key -> "(" + -key + ")")
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
    writeFor(1);
    cluster.processes().get(1).stallWorkers(3 * SECOND);
    Statement.Select select = (Statement.Select) Console.bind(database, "SELECT count(*) FROM t");
    CompletableFuture<Database.Answer> read = database.read(select.query(), 0, true);
    console.scheduler.runFor(SECOND / 2);
    cluster.stop(troubled, Cluster.Ending.KILL);
    console.scheduler.runFor(10 * SECOND);
    assertThat(read).isCompleted();
  }

  @Test
  void aNodeGetsNoShardUntilItKeepsUpWithIt() {
    cluster.stop(troubled, Cluster.Ending.KILL);
    writeFor(3);
    cluster.start(troubled);
    NodeProcess process = troubled.process().orElseThrow();
    process.setWorkerTaskMicros(20_000);
    writeFor(5);
    // Its shadow lags further than the ledger remembers.
    console.define(
        database, "CREATE MATERIALIZED VIEW d AS SELECT k % 5, max(k) FROM t GROUP BY 1");
    writeFor(10);
    assertThat(ownedCount()).isZero();

    process.setWorkerTaskMicros(0);
    assertThat(writeAndCountTakeovers(8)).isEqualTo(2);
    assertThat(console.countRows(database, "SELECT * FROM d")).isEqualTo(5);
    requireAllSaved();
  }

  @Test
  void aReturnedNodeRelievesOwnersThatAreBehind() {
    cluster.stop(troubled, Cluster.Ending.KILL);
    List<NodeProcess> others = cluster.processes();
    writeFor(8);
    cluster.start(troubled);
    NodeProcess returned = troubled.process().orElseThrow();
    returned.setWorkerTaskMicros(20_000);
    writeFor(3);
    assertThat(ownedCount()).isZero();

    others.forEach(process -> process.stallWorkers(6 * SECOND));
    returned.setWorkerTaskMicros(0);
    writeFor(5);

    assertThat(ownedCount()).isEqualTo(2);
    requireAllSaved();
  }

  @Test
  void aSlowNodeShedsItsShardsAndGetsThemBackWhenItIsQuick() {
    NodeProcess process = troubled.process().orElseThrow();
    console.scheduler.runFor(60 * SECOND);
    process.setWorkerTaskMicros(10_000);
    writeFor(20);
    assertThat(member().slow()).isTrue();
    assertThat(ownedCount()).isZero();
    process.setWorkerTaskMicros(0);
    console.scheduler.runFor(60 * SECOND);
    writeFor(10);
    assertThat(member().slow()).isFalse();
    assertThat(ownedCount()).isEqualTo(2);
    requireAllSaved();
  }

  /** It is quick whenever it has nothing to write, as when its node has been voted out. */
  @Test
  void aDiskWithTooLittleBandwidthKeepsItsNodeOut() {
    troubled.log().setMicrosPerByte(250);
    writeFor(12);
    longestWaitMicros = 0;
    for (int second = 0; second < 8; second++) {
      assertThat(member().isUp()).isFalse();
      writeFor(1);
    }
    assertThat(longestWaitMicros).isLessThan(SECOND / 10);
    troubled.log().setMicrosPerByte(0);
    console.awaitUntil(cluster::isHealthy);
    requireAllSaved();
  }

  /**
   * Counts the shards that get a new owner, each of which must be level with all others at once.
   */
  private int writeAndCountTakeovers(int seconds) {
    Set<Map.Entry<NodeProcess, ShardId>> owned = new HashSet<>(progress().keySet());
    int before = owned.size();
    writeFor(
        seconds,
        () -> {
          Map<Map.Entry<NodeProcess, ShardId>, Long> progress = progress();
          owned.addAll(progress.keySet());
          assertThat(Collections.max(progress.values()) - Collections.min(progress.values()))
              .isLessThanOrEqualTo(3);
        });
    return owned.size() - before;
  }

  private Map<Map.Entry<NodeProcess, ShardId>, Long> progress() {
    Map<Map.Entry<NodeProcess, ShardId>, Long> all = new HashMap<>();
    for (NodeProcess process : cluster.processes()) {
      process.progress().forEach((shard, finished) -> all.put(Map.entry(process, shard), finished));
    }
    return all;
  }

  private void writeFor(int seconds) {
    writeFor(seconds, () -> {});
  }

  /** {@code look} runs every 2 ms. */
  private void writeFor(int seconds, Runnable look) {
    for (int count = 0; count < seconds * 50; count++) {
      long sentMicros = console.scheduler.nowMicros();
      int key = writes.size() + 1;
      writes.add(
          console
              .startWrite(database, key, "INSERT INTO t VALUES (" + key + ")")
              .whenComplete((_, _) ->
                  longestWaitMicros =
                      Math.max(longestWaitMicros, console.scheduler.nowMicros() - sentMicros)));
      for (int step = 0; step < 10; step++) {
        console.scheduler.runFor(SECOND / 500);
        look.run();
      }
    }
  }

  private void requireAllSaved() {
    assertThat(console.outcomes(writes)).containsOnly(Console.DONE);
    assertThat(console.countRows(database, "SELECT * FROM t")).isEqualTo(writes.size());
  }

  private int ownedCount() {
    return new Ring(roster()).ownedBy(member().id()).size();
  }

  private Member member() {
    return roster().memberAt(troubled.address()).orElseThrow();
  }

  private Roster roster() {
    return cluster.rosters().newest();
  }
}
