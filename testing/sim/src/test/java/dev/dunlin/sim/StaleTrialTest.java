package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Network;
import dev.dunlin.sim.world.NodeProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * An owner that does not know it was voted out judges a trial by its old rows. Its verdict must not
 * reach the client, or let rows be saved. It gives the write up when it returns.
 */
class StaleTrialTest {
  private final SplittableRandom random = new SplittableRandom(0);
  private final Console console = new Console(Layout.draw(5, random), random);
  private final NodeProcess deposed = console.cluster.processes().getFirst();
  private final Database other = console.cluster.processes().getLast().database();

  /** Two keys that the deposed node can try without asking any other. */
  private final long[] keys = keysOf(deposed.database().status());

  @Test
  void aKeyThatWasDeletedMeanwhileIsNoDuplicate() {
    console.define(other, "CREATE TABLE t (k BIGINT PRIMARY KEY, v INT)");
    console.write(other, 1, "INSERT INTO t VALUES (%d, 0)".formatted(keys[0]));

    assertThat(insertBothAfter("DELETE FROM t WHERE k = " + keys[0]))
        .isEqualTo(SqlState.UNAVAILABLE);
    assertThat(console.countRows(other, "SELECT * FROM t")).isZero();
  }

  @Test
  void aKeyThatWasTakenMeanwhileLeavesNoStatementInPart() {
    console.define(other, "CREATE TABLE t (k BIGINT PRIMARY KEY, v INT)");

    assertThat(insertBothAfter("INSERT INTO t VALUES (%d, 0)".formatted(keys[0])))
        .isEqualTo(SqlState.OUTCOME_UNKNOWN);
    assertThat(console.countRows(other, "SELECT * FROM t WHERE v = 1")).isZero();
  }

  /** It cannot tell whether the old owner judged before it was voted out, or after. */
  @Test
  void aGatewayThatStaysInTheClusterKeepsNoVerdictOfTheOldOwner() {
    Cluster cluster = console.cluster;
    NodeProcess gateway = cluster.processes().get(2);
    console.define(other, "CREATE TABLE t (k BIGINT PRIMARY KEY, v INT)");
    console.write(other, 1, "INSERT INTO t VALUES (%d, 0)".formatted(keys[0]));
    console.awaitUntil(() -> gateway.database().catalog().find("t").isPresent());
    List<byte[]> refusals = new ArrayList<>();
    Predicate<byte[]> isHeld =
        message ->
            refusals.isEmpty()
                ? PastFailuresTest.isPiece(message) && refusals.add(message)
                : Arrays.equals(message, refusals.getFirst());
    cluster.network().begin(new Network.Loss(gateway.machine(), isHeld));

    CompletableFuture<Database.Saved> insert = insertBoth(gateway);
    console.awaitUntil(() -> !refusals.isEmpty());
    console.write(other, 2, "DELETE FROM t WHERE k = " + keys[0]);
    assertThat(insert).isNotDone();
    deposed.membershipMail().shut();

    assertThat(console.outcome(insert)).isEqualTo(Console.DONE);
    CompletableFuture<Database.Answer> read =
        console.startRead(other, "SELECT * FROM t WHERE v = 1", insert.join().version());
    assertThat(console.await(read).rows().size()).isEqualTo(2);
  }

  /** Gives the outcome of an insert on the deposed node, which has missed another write. */
  private String insertBothAfter(String missed) {
    console.awaitUntil(() -> deposed.database().catalog().find("t").isPresent());
    deposed.membershipMail().shut();
    console.awaitUntil(
        () -> !console.cluster.isSeated(deposed.machine()) && console.cluster.isServing());
    console.write(other, 2, missed);
    assertThat(deposed.isReady()).isTrue();

    CompletableFuture<Database.Saved> insert = insertBoth(deposed);
    console.scheduler.runFor(200_000);
    deposed.membershipMail().open();
    return console.outcome(insert);
  }

  private CompletableFuture<Database.Saved> insertBoth(NodeProcess gateway) {
    return console.startWrite(
        gateway.database(), 3, "INSERT INTO t VALUES (%d, 1), (%d, 1)".formatted(keys[0], keys[1]));
  }

  private static long[] keysOf(NodeStatus node) {
    Shard shard = new Ring(node.roster()).ownedBy(node.node()).getFirst();
    return LongStream.iterate(0, key -> key + 1)
        .filter(key ->
            shard.holds(Hashing.hash(List.<Column>of(new LongColumn(new long[] {key})), 1)[0]))
        .limit(2)
        .toArray();
  }
}
