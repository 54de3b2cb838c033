package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cluster needs a node whose disk cannot hold its copies. A write past that disk fails. */
class SmallDiskTest {
  private static final long SECOND = 1_000_000;
  private static final long RESERVE_BYTES = 32 << 20;
  private static final int ROWS_AT_ONCE = 10;
  private static final int ROW_BYTES = 25_000;

  @Test
  void aFullNodeThatIsTakenBackLeavesRoomForDeletes() {
    Scene scene = new Scene(4);
    scene.voteOutWith(RESERVE_BYTES);
    scene.insertMegabytes(40);
    scene.cluster.stop(scene.first, Cluster.Ending.KILL);
    scene.console.scheduler.runFor(40 * SECOND);
    assertThat(scene.write("DELETE FROM t WHERE k = 1")).isEqualTo(Console.DONE);
  }

  @Test
  void aNodeWithNoRoomAtAllLendsOnlyItsVoteUntilItHasSome() {
    Scene scene = new Scene(4);
    scene.loseAnotherBesideASpentDisk();
    scene.leaveFree(RESERVE_BYTES);
    scene.console.scheduler.runFor(10 * SECOND);
    assertThat(scene.write("DELETE FROM t WHERE k = 1")).isEqualTo(Console.DONE);
  }

  @Test
  void aNodeWithNoRoomAtAllLeavesAgainOnceTheOtherIsBack() {
    Scene scene = new Scene(4);
    scene.loseAnotherBesideASpentDisk();
    scene.cluster.start(scene.first);
    scene.console.awaitUntil(() -> !scene.cluster.isSeated(scene.small));
    scene.console.scheduler.runFor(10 * SECOND);
    scene.insertMegabytes(1);
    scene.assertReadsAll();
  }

  @Test
  void aNodeWhoseRoomRunsOutAsItCatchesUpGoesOnVoting() {
    Scene scene = new Scene(4);
    scene.voteOutWith(RESERVE_BYTES * 3 / 8);
    scene.insertMegabytes(15);
    scene.cluster.stop(scene.first, Cluster.Ending.KILL);
    scene.console.scheduler.runFor(30 * SECOND);
    scene.assertReadsAll();
  }

  @Test
  void aWipedOwnerWithNoRoomGivesWayAtAColdStart() {
    Scene scene = new Scene(3);
    for (int round = 0; round < 16; round++) {
      scene.insertMegabytes(1);
      scene.console.scheduler.runFor(3 * SECOND);
    }
    scene.killAll();
    scene.small.restore(Machine.Backup.EMPTY, scene.small.drives());
    scene.leaveFree(10 << 20);
    scene.cluster.machines().forEach(scene.cluster::start);
    scene.console.scheduler.runFor(30 * SECOND);
    scene.assertReadsAll();
  }

  private static final class Scene {
    final Console console;
    final Cluster cluster;
    final Machine first;
    final Machine small;
    private final SplittableRandom random = new SplittableRandom(1);
    private long sequence;
    private int rowCount;

    Scene(int nodes) {
      console = Console.quick(nodes, Settings.DEFAULT, 1L << 30);
      cluster = console.cluster;
      first = cluster.machines().getFirst();
      small = cluster.machines().getLast();
      leaveFree(1L << 40);
      killAll();
      cluster.machines().forEach(cluster::start);
      console.awaitUntil(cluster::isHealthy);
      console.define(database(), "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
    }

    void killAll() {
      cluster.machines().forEach(machine -> cluster.stop(machine, Cluster.Ending.KILL));
    }

    void leaveFree(long bytes) {
      small.setDiskBytes(small.usedBytes() + bytes, RESERVE_BYTES);
    }

    void voteOutWith(long freeBytes) {
      leaveFree(freeBytes);
      console.awaitUntil(() -> !cluster.isSeated(small));
      console.scheduler.runFor(10 * SECOND);
    }

    void loseAnotherBesideASpentDisk() {
      voteOutWith(1 << 20);
      insertMegabytes(3);
      cluster.stop(first, Cluster.Ending.KILL);
      console.scheduler.runFor(30 * SECOND);
      assertReadsAll();
      assertThat(write("DELETE FROM t WHERE k = 1")).isEqualTo(SqlState.UNAVAILABLE);
    }

    void insertMegabytes(int count) {
      for (int write = 0; write < count * 1_000_000 / ROW_BYTES / ROWS_AT_ONCE; write++) {
        String rows =
            IntStream.range(rowCount, rowCount + ROWS_AT_ONCE)
                .mapToObj(key -> "(%d, '%s')".formatted(key, text()))
                .collect(Collectors.joining(", "));
        assertThat(write("INSERT INTO t VALUES " + rows)).isEqualTo(Console.DONE);
        rowCount += ROWS_AT_ONCE;
      }
      // A cluster that stands still shows its last version.
      console.scheduler.runFor(SECOND / 5);
    }

    void assertReadsAll() {
      assertThat(console.countRows(database(), "SELECT k FROM t")).isEqualTo(rowCount);
    }

    String write(String sql) {
      return console.outcome(console.startWrite(database(), ++sequence, sql));
    }

    private String text() {
      byte[] bytes = new byte[ROW_BYTES / 2];
      random.nextBytes(bytes);
      return HexFormat.of().formatHex(bytes);
    }

    private Database database() {
      return cluster.machines().get(1).process().orElseThrow().database();
    }
  }
}
