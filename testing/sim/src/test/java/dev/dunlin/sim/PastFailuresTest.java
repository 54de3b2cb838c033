package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What seeds have caught, as scripts. Any change of timing changes what a seed does, so a seed
 * cannot guard a fix. Each case asserts that it has reached the situation that it is there for.
 */
class PastFailuresTest {
  private static final byte ROUTED_TAG = 5;
  private static final long MILLI = 1_000;
  private static final long SECOND = 1_000_000;
  private static final int KEYS = 50;
  private static final String ALL_KEYS =
      IntStream.range(0, KEYS)
          .mapToObj(key -> "(" + key + ", 2)")
          .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", ""));

  private Console console;
  private Cluster cluster;

  /** With no views, a node's epochs need nothing from the others, so they prove nothing. */
  @Test
  void noWriteReachesAnOwnerThatIsStillRecovering() {
    start(7);
    Database.Write write = write(1, ALL_KEYS);
    cluster.machines().forEach(machine -> cluster.stop(machine, Cluster.Ending.KILL));
    cluster.machines().forEach(cluster::start);
    runUntil(() -> cluster.machines().stream().allMatch(cluster::isSeated));
    Machine slow = machine(6);
    slow.log().gate().shut();
    console.scheduler.runFor(200 * MILLI);

    List<CompletableFuture<Database.Saved>> copies =
        cluster.processes().stream().map(process -> process.database().write(write)).toList();
    console.scheduler.runFor(200 * MILLI);
    assertThat(owners()).contains(slow);
    assertThat(cluster.processes()).noneMatch(NodeProcess::isReady);
    slow.log().gate().open();
    assertThat(console.outcomes(copies)).containsOnly(Console.DONE);
    assertThat(console.countRows(node(0), "TABLE t")).isEqualTo(KEYS);
  }

  @Test
  void noLateCopyOfARefusedWriteIsSaved() {
    start(5);
    console.write(node(0), 1, "INSERT INTO t VALUES (7, 1)");
    assertThatThrownBy(() -> console.write(node(0), 2, ALL_KEYS))
        .hasMessageContaining("duplicate key");
    console.write(node(0), 3, "DELETE FROM t WHERE k = 7");

    assertThatThrownBy(() -> console.write(node(4), 2, ALL_KEYS))
        .hasMessageContaining("duplicate key");
    assertThat(console.countRows(node(4), "TABLE t")).isZero();
  }

  @Test
  void aReadThatSpansTwoRostersAsksForNoVersionThatIsGone() {
    start(5);
    console.write(node(0), 1, ALL_KEYS);
    List<Runnable> held = console.holdQueries(cluster.processes().getLast());
    CompletableFuture<Database.Answer> read =
        console.startRead(node(0), "SELECT md5(k::text) FROM t", 0);
    runUntil(() -> !held.isEmpty());
    long asked = node(0).status().version();
    console.scheduler.runFor(40 * SECOND);
    assertThat(read).isNotDone();

    cluster.stop(machine(4), Cluster.Ending.KILL);
    assertThat(console.await(read).rows().size()).isEqualTo(KEYS);
    assertThat(read.join().version()).as("the new owners lack the first").isGreaterThan(asked);
  }

  @Test
  void aNodeThatWasVotedOutDeniesNoVersion() {
    start(5);
    NodeProcess deposed = depose(0);
    long seen = 0;
    for (int key = 1; key <= 10; key++) {
      seen = console.await(node(4).write(write(key, insertOf(key)))).version();
      console.read(node(4), "TABLE t", false);
    }
    assertThat(deposed.isReady()).isTrue();
    assertThat(deposed.database().status().version()).isLessThan(seen - 5);

    CompletableFuture<Database.Answer> read = console.startRead(node(0), "TABLE t", seen);
    console.scheduler.runFor(200 * MILLI);
    assertThat(read).isNotDone();
    deposed.membershipMail().open();
    assertThat(console.await(read).rows().size()).isEqualTo(10);
  }

  /** A write of which only some shards have their rows can be neither saved nor refused. */
  @Test
  void aWriteThatADropCutInTwoGetsAnAnswer() {
    for (long offset = 0; offset < 6 * MILLI; offset += MILLI / 2) {
      start(5);
      var _ = repeatsAfterDropIfCutInTwo(offset);
    }
    // A kill alone cuts the write only if the network happens to lose some of its pieces.
    start(5);
    cluster.network().begin(new Network.Loss(machine(2), this::isPieceWhileGatewayRuns));
    assertThat(repeatsAfterDropIfCutInTwo(50 * MILLI)).isTrue();
  }

  private boolean isPieceWhileGatewayRuns(byte[] message) {
    return owners().contains(machine(4)) && isPiece(message);
  }

  static boolean isPiece(byte[] message) {
    WireReader in = new WireReader(message);
    return in.readByte() == ROUTED_TAG
        && in.readLong() > 0
        && in.readInt() >= 0
        && Message.read(in) instanceof Message.Append;
  }

  private boolean repeatsAfterDropIfCutInTwo(long killAfter) {
    Database.Write write = write(1, ALL_KEYS);
    var _ = node(4).write(write);
    console.scheduler.runFor(killAfter);
    cluster.stop(machine(4), Cluster.Ending.KILL);
    runUntil(() -> !owners().contains(machine(4)) && cluster.isServing());
    int saved = console.countRows(node(0), "TABLE t");
    boolean isCutInTwo = saved > 0 && saved < KEYS;
    if (isCutInTwo) {
      console.define(node(0), "DROP TABLE t");
      assertThat(console.outcome(node(1).write(write))).isEqualTo(SqlState.UNDEFINED_TABLE);
    }
    return isCutInTwo;
  }

  @Test
  void aSubscriptionWithNoSnapshotDoesNotStartPastItsViewsEnd() {
    start(3);
    cluster.processes().get(1).setWorkerLag(3 * MILLI);
    Set<Boolean> starts = new HashSet<>();
    for (int offset = 0; offset < 300; offset += 5) {
      String name = "v" + offset;
      String define = "CREATE OR REPLACE MATERIALIZED VIEW %s AS SELECT %s FROM t GROUP BY v";
      console.define(node(0), define.formatted(name, "v"));
      runUntil(() -> node(2).catalog().find(name).isPresent());
      Relation view = node(2).catalog().find(name).orElseThrow();
      // The node's feed of the view is then open, so a second subscriber starts at once.
      console.await(node(2).subscribe(view, OptionalLong.empty(), false, 0).next());
      CompletableFuture<CompletableFuture<Database.Defined>> replace = new CompletableFuture<>();
      console.scheduler.after(
          50 * MILLI,
          () ->
              replace.complete(console.startDefine(node(0), define.formatted(name, "v, sum(k)"))));
      console.scheduler.runFor(offset * MILLI);
      CompletableFuture<Changes> first =
          node(2).subscribe(view, OptionalLong.empty(), false, 0).next();
      long switched = console.await(console.await(replace)).version();

      boolean hasStarted = console.outcome(first).equals(Console.DONE);
      starts.add(hasStarted);
      if (hasStarted) {
        assertThat(first.join().version()).isLessThan(switched);
      }
      console.define(node(0), "DROP MATERIALIZED VIEW " + name);
    }
    assertThat(starts).as("some come before the switch, and some after").hasSize(2);
  }

  /** It asks only itself, so nothing but a new version shows that it has not been voted out. */
  @Test
  void aLoneOwnerThatIsCutOffConfirmsNoCatalog() {
    start(3);
    for (Machine other : List.of(machine(1), machine(2))) {
      cluster.stop(other, Cluster.Ending.KILL);
      cluster.start(other);
    }
    runUntil(() -> owners().size() == 1 && cluster.isServing());
    assertThat(console.outcome(node(0).confirmCatalog())).isEqualTo(Console.DONE);
    assertThat(owners()).containsExactly(machine(0));

    cluster.network().block(new Network.Split(Set.of(machine(0))));
    console.scheduler.runFor(50 * MILLI);
    assertThat(machine(0).process().orElseThrow().isReady()).isTrue();
    assertThat(console.outcome(node(0).confirmCatalog())).isEqualTo(SqlState.UNAVAILABLE);
  }

  /** Whoever is told of a new voter counts on it for a majority. */
  @Test
  void aJoinOutlastsAPowerCut() {
    start(5);
    List<Machine> founders = cluster.machines();
    founders.forEach(machine -> machine.roster().addLag(20 * MILLI));
    Map<Machine, Roster> told = new HashMap<>();
    cluster
        .rosters()
        .watch((machine, roster) -> {
          if (founders.contains(machine)
              && roster.voters().size() > founders.size()
              && told.putIfAbsent(machine, roster) == null) {
            console.scheduler.after(0, () -> cluster.stop(machine, Cluster.Ending.POWER_OFF));
          }
        });
    cluster.addMachine();
    runUntil(() -> !told.isEmpty());
    console.scheduler.runFor(SECOND);
    cluster.machines().forEach(machine -> cluster.stop(machine, Cluster.Ending.POWER_OFF));

    for (Machine alone : founders.stream().filter(told::containsKey).toList()) {
      cluster.start(alone);
      console.scheduler.runFor(SECOND);
      assertThat(alone.process().orElseThrow().roster().voters()).hasSize(founders.size() + 1);
      cluster.stop(alone, Cluster.Ending.KILL);
    }
    cluster.machines().forEach(cluster::start);
    console.awaitUntil(cluster::isHealthy);
  }

  private void start(int nodes) {
    console = Console.quick(nodes, Settings.DEFAULT, 1L << 30);
    cluster = console.cluster;
    console.define(node(0), "CREATE TABLE t (k INT PRIMARY KEY, v INT)");
    runUntil(() ->
        cluster.processes().stream()
            .allMatch(process -> process.database().catalog().find("t").isPresent()));
  }

  /** Has a node voted out, and keeps the news from it. */
  private NodeProcess depose(int number) {
    NodeProcess deposed = machine(number).process().orElseThrow();
    deposed.membershipMail().shut();
    runUntil(() -> !cluster.isSeated(deposed.machine()) && cluster.isServing());
    return deposed;
  }

  private void runUntil(BooleanSupplier isReached) {
    assertThat(console.scheduler.runUntil(isReached, 60 * SECOND)).isTrue();
  }

  private Machine machine(int number) {
    return cluster.machines().get(number);
  }

  private Database node(int number) {
    return machine(number).process().orElseThrow().database();
  }

  private Set<Machine> owners() {
    return cluster.rosters().newest().shards().stream()
        .map(Shard::owner)
        .map(owner -> cluster.machine(cluster.rosters().newest(), owner))
        .collect(Collectors.toSet());
  }

  private static String insertOf(int key) {
    return "INSERT INTO t VALUES (%d, 1)".formatted(key);
  }

  private Database.Write write(long sequence, String sql) {
    Statement.Write bound = (Statement.Write) Console.bind(node(0), sql);
    Optional<WriteId> name = Optional.of(new WriteId("producer", sequence));
    return new Database.Write(name, bound.table(), bound.mutation(), false);
  }
}
