package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node usually learns within a round trip that it is out, so seeds seldom lean on the fence. */
class FencingTest {
  private static final int WRITES = 40;

  @Test
  void anOwnerThatDoesNotKnowItWasVotedOutSavesNothing() {
    for (long seed = 0; seed < 4; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Console console = new Console(Layout.draw(5, random), random);
      NodeProcess deposed = console.cluster.processes().getFirst();
      console.define(deposed.database(), "CREATE TABLE t (k INT PRIMARY KEY)");
      deposed.membershipMail().shut();
      assertThat(
              console.scheduler.poll(
                  () -> !console.cluster.isSeated(deposed.machine()) && console.cluster.isServing(),
                  5_000_000))
          .isTrue();
      assertThat(deposed.isReady()).as("seed " + seed).isTrue();

      List<CompletableFuture<Database.Saved>> answers = new ArrayList<>();
      for (int key = 1; key <= WRITES; key++) {
        answers.add(
            console.startWrite(deposed.database(), key, "INSERT INTO t VALUES (" + key + ")"));
      }
      console.scheduler.runFor(15_000_000);

      assertThat(answers).as("seed " + seed).allMatch(CompletableFuture::isCompletedExceptionally);
      Database other = console.cluster.processes().getLast().database();
      assertThat(console.countRows(other, "SELECT * FROM t")).as("seed " + seed).isZero();
    }
  }

  /** A narrow grid has several hops. */
  @ParameterizedTest
  @CsvSource({"32, 0", "32, 10", "32, 150", "32, 700", "2, 0", "2, 10", "2, 150", "2, 700"})
  void threeOfSevenThatHoldAShardAcknowledgeNothingOnceCutOff(int gridWidth, int afterMillis) {
    Delay quick = new Delay(500, 1000, 10_000);
    Console console =
        new Console(
            new Layout(7, gridWidth, 2, 2, false, Settings.DEFAULT, quick, quick, quick, 100),
            new SplittableRandom(1));
    Cluster cluster = console.cluster;
    Roster roster = cluster.rosters().newest();
    List<Machine> minority =
        roster.shards().getFirst().group().stream().map(id -> cluster.machine(roster, id)).toList();
    Database database = minority.getFirst().process().orElseThrow().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    console.scheduler.runFor(10_000_000);
    console.write(database, 1, "INSERT INTO t VALUES (0)");
    assertThat(console.countRows(database, "SELECT * FROM t")).isOne();

    cluster.network().block(new Network.Split(Set.copyOf(minority)));
    console.scheduler.runFor(afterMillis * 1_000L);
    List<CompletableFuture<Database.Saved>> answers = new ArrayList<>();
    for (int key = 1; key <= WRITES; key++) {
      answers.add(console.startWrite(database, key + 1, "INSERT INTO t VALUES (" + key + ")"));
    }
    assertThat(console.outcomes(answers)).doesNotContain(Console.DONE);
  }

  /** Barriers do not pass through such a node, so they could not show that it is in touch. */
  @Test
  void aGatewayWithNoShardAcknowledgesNothingOnAGridOfSeveralHops() {
    Console console = onNarrowGrid();
    Cluster cluster = console.cluster;
    Database founder = cluster.processes().getFirst().database();
    console.define(founder, "CREATE TABLE t (k INT PRIMARY KEY)");
    Machine newcomer = cluster.addMachine();
    console.awaitUntil(() -> cluster.isSeated(newcomer));
    Roster roster = cluster.rosters().newest();
    assertThat(roster.shards())
        .noneMatch(shard -> cluster.machine(roster, shard.owner()).equals(newcomer));

    Set<Machine> minority = new HashSet<>(Set.of(newcomer));
    roster.shards().getFirst().group().forEach(id -> minority.add(cluster.machine(roster, id)));
    cluster.network().block(new Network.Split(minority));
    Database database = newcomer.process().orElseThrow().database();
    List<CompletableFuture<Database.Saved>> answers = new ArrayList<>();
    for (int key = 1; key <= WRITES; key++) {
      answers.add(database.write(insert(founder, key)));
    }
    assertThat(console.outcomes(answers)).containsOnly(SqlState.UNAVAILABLE);
  }

  @Test
  void aMinorityAcknowledgesNoRepeatOfACommit() {
    Console console = onNarrowGrid();
    Cluster cluster = console.cluster;
    Roster roster = cluster.rosters().newest();
    WriteId name = new WriteId("till", 1);
    Shard home = roster.shards().get(new Ring(roster).indexOf(name.hash()));
    Database database = cluster.machine(roster, home.owner()).process().orElseThrow().database();
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY)");
    Database.Naming naming =
        new Database.Naming(name, OptionalLong.empty(), new Bytes(new byte[1]));
    console.await(
        database.commit(
            new Database.Commit(List.of(insert(database, 1)), Optional.of(naming), false),
            database.caller()));
    assertThat(console.await(database.claim(name, 1))).isPresent();

    cluster
        .network()
        .block(
            new Network.Split(
                home.group().stream()
                    .map(id -> cluster.machine(roster, id))
                    .collect(Collectors.toSet())));
    assertThat(console.outcome(database.claim(name, 2))).isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  private static Database.Write insert(Database binder, int key) {
    Statement.Write write =
        (Statement.Write) Console.bind(binder, "INSERT INTO t VALUES (" + key + ")");
    return new Database.Write(Optional.empty(), write.table(), write.mutation(), false);
  }

  private static Console onNarrowGrid() {
    Delay quick = new Delay(500, 1000, 10_000);
    return new Console(
        new Layout(7, 2, 2, 2, false, Settings.DEFAULT, quick, quick, quick, 100),
        new SplittableRandom(1));
  }
}
