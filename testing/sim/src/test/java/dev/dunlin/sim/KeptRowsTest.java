package dev.dunlin.sim;

import static dev.dunlin.sim.Payments.JOINED;
import static dev.dunlin.sim.Payments.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.CutAudit;
import dev.dunlin.sim.check.TinyLimits;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No count or limit of one process decides what a view holds, whoever has run its epochs. */
class KeptRowsTest {
  private static final Map<String, String> VIEWS =
      new TreeMap<>(
          Map.of(
              "kept",
              "SELECT id, amount FROM pay WHERE amount > 0",
              "keyless",
              "SELECT id % 50 AS a, amount AS b FROM pay",
              "converted",
              "SELECT id, amount * rate AS usd" + JOINED,
              "above",
              "SELECT usd, count(*) AS n FROM converted GROUP BY 1",
              "grouped",
              "SELECT id / 3 AS k, max(amount * rate) AS m" + JOINED + " GROUP BY 1",
              "totals",
              "SELECT cur, sum(amount * rate) AS usd" + JOINED + " GROUP BY 1"));

  private static final Settings SMALL_STEPS =
      Settings.DEFAULT.withBuilds(new BuildSettings(50, 1, 200, 100));

  private final CutAudit audit = new CutAudit();

  static LongStream fewerSeeds() {
    return seeds().filter(seed -> seed % 3 == 0);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @Test
  void aBulkLoadWhileShardsSplitLeavesEveryRowInEveryView() {
    Payments shop = new Payments(Settings.DEFAULT, 1L << 30);
    Cluster cluster = shop.console.cluster;
    cluster.watchCuts(audit::add);
    List<String> views = IntStream.range(0, 16).mapToObj(view -> "v" + view).toList();
    for (int view = 0; view < views.size(); view++) {
      shop.view(views.get(view), "SELECT id, amount FROM pay WHERE amount > " + -view);
    }
    int shardCount = cluster.rosters().newest().shards().size();
    cluster.addMachine();
    cluster.addMachine();
    shop.console.awaitUntil(
        () -> cluster.rosters().newest().shards().stream().anyMatch(Shard::splitting));
    int rows = 0;
    while (cluster.rosters().newest().shards().size() == shardCount) {
      shop.load(rows, rows + 10_000);
      rows += 10_000;
    }
    shop.console.awaitUntil(cluster::isHealthy);

    for (String view : views) {
      assertThat(shop.count("SELECT id FROM " + view)).as(view).isEqualTo(rows);
    }
    audit.compare();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsEqualTheirQueriesThroughFloodsAndFaults(long seed) {
    floodAndDisturb(new Payments(SMALL_STEPS, 1L << 30), new SplittableRandom(seed));
  }

  /** Each runner has limits of its own, so an owner may halt and its spares not, or the reverse. */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void theyDoSoWithThreeRunnersToo(long seed) {
    floodAndDisturb(
        new Payments(Console.withSpares(9, 32, SMALL_STEPS.withCheckpointMillis(100))),
        new SplittableRandom(seed));
    assertThat(audit.mostCopies()).isGreaterThanOrEqualTo(3);
  }

  /** If a spare's changes won the race, the subscriber would be past the rows that are kept. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSubscriberGoesOnThroughAFloodOfOwnersThatHaveLessRoomThanTheirSpares(boolean isOfDisk) {
    Payments shop =
        new Payments(Console.withSpares(9, 32, Settings.DEFAULT.withCheckpointMillis(100)));
    Cluster cluster = shop.console.cluster;
    shop.load(0, 1_000);
    Map<String, Replica> replicas = new TreeMap<>();
    for (int number = 0; number < 20; number++) {
      String name = "v" + number;
      shop.view(name, "SELECT id, amount * rate AS usd, '%s' AS own".formatted(name) + JOINED);
      Relation view = shop.find(name);
      replicas.put(
          name, new Replica(view, shop.database().subscribe(view, OptionalLong.empty(), true, 0)));
    }
    shop.console.awaitUntil(() ->
        cluster.processes().stream().filter(node -> node.spareLagMillis().isPresent()).count()
            == 6);
    for (NodeProcess node : cluster.processes()) {
      boolean isSpare = node.spareLagMillis().isPresent();
      if (!isOfDisk) {
        node.limitViewBytes(isSpare ? 3_000_000 : 1_000_000);
      } else if (!isSpare) {
        // A pass may take a twelfth of the room beyond the reserve.
        node.machine().setDiskBytes(node.machine().usedBytes() + ((64 + 14) << 20), 64 << 20);
      }
      node.setWorkerLag(isSpare ? 0 : 2_000);
    }

    shop.console.scheduler.runFor(4 * SECOND);
    shop.write("UPDATE fx SET rate = 3 WHERE cur = 0");
    replicas.forEach((name, replica) -> {
      assertThat(shop.count("SELECT id FROM " + name + " WHERE usd = 6")).isEqualTo(1_000);
      Database.Answer answer = shop.console.read(shop.database(), "TABLE " + name, false);
      shop.console.awaitUntil(() -> replica.hasEnded || replica.version >= answer.version());
      assertThat(replica.hasEnded).as(name).isFalse();
      assertThat(replica.counts()).as(name).isEqualTo(Replica.countsOf(answer.rows()));
    });
    assertThat(replicas.values()).anyMatch(replica -> replica.queryVersion > 1);
  }

  private void floodAndDisturb(Payments shop, SplittableRandom random) {
    Cluster cluster = shop.console.cluster;
    cluster.watchCuts(audit::add);
    shop.write("INSERT INTO fx VALUES (1, 1, 'one')");
    List.of("kept", "keyless", "converted", "above", "grouped", "totals")
        .forEach(view -> shop.view(view, VIEWS.get(view)));
    Map<String, Replica> replicas = new TreeMap<>();
    int rows = 0;
    for (int round = 0; round < 8; round++) {
      for (String view : VIEWS.keySet()) {
        if (!replicas.containsKey(view) || replicas.get(view).hasEnded) {
          Relation relation = shop.find(view);
          replicas.put(
              view,
              new Replica(
                  relation, shop.database().subscribe(relation, OptionalLong.empty(), true, 0)));
        }
      }
      cluster.processes().forEach(process -> process.setMeters(TinyLimits.flooding(random)));
      shop.load(rows, rows + 400, id -> "(%d, %d, %d, '')".formatted(id, id % 7 / 6, id % 9));
      rows += 400;
      shop.write("UPDATE fx SET rate = %d WHERE cur = %d".formatted(round + 2, random.nextInt(2)));
      shop.console.scheduler.runFor(random.nextLong(random.nextBoolean() ? 50_000 : SECOND));
      Database before = shop.database();
      disturb(shop, random);
      if (!shop.database().equals(before)) {
        replicas.clear();
      }
      cluster.processes().forEach(process -> process.setMeters(TinyLimits.flooding(random)));
      shop.console.awaitUntil(cluster::isServing);
      if (random.nextBoolean()) {
        compare(shop, replicas);
      }
    }
    shop.console.awaitUntil(cluster::isHealthy);
    compare(shop, replicas);
    audit.compare();
    assertThat(shop.find("converted").queryVersion()).isGreaterThan(1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsThatReadTheTimeEqualTheirQueriesThroughFloodsAndFaults(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Payments shop = new Payments(SMALL_STEPS, 1L << 30);
    Cluster cluster = shop.console.cluster;
    cluster.watchCuts(audit::add);
    List<String> queries =
        List.of(
            "SELECT id, memo FROM pay WHERE amount > extract(epoch FROM now())",
            "SELECT id, memo FROM pay WHERE amount < extract(epoch FROM now()) - 1",
            "SELECT id, rate" + JOINED + " WHERE amount < extract(epoch FROM now()) - 2");
    for (int round = 0; round < 5; round++) {
      if (round < queries.size()) {
        cluster.processes().forEach(process -> process.setMeters(TinyLimits.unseen(random)));
        shop.view("v" + round, queries.get(round));
      }
      cluster.processes().forEach(process -> process.setMeters(TinyLimits.flooding(random)));
      long soon = cluster.calendar().getEpochSecond() + 1;
      shop.load(
          1_000 * round,
          1_000 * (round + 1),
          id -> "(%d, 0, %d, '%0200d')".formatted(id, soon + id % 2, id));
      shop.console.scheduler.runFor(random.nextLong(4 * SECOND));
      disturb(shop, random);
      shop.console.awaitUntil(() -> cluster.isServing() && shop.database().viewStates().isEmpty());
      for (int view = 0; view <= Math.min(round, queries.size() - 1); view++) {
        String differences =
            "(TABLE v%1$d EXCEPT ALL %2$s) UNION ALL (%2$s EXCEPT ALL TABLE v%1$d)"
                .formatted(view, queries.get(view).replace("now()", "version_time()"));
        assertThat(shop.count(differences)).as(queries.get(view)).isZero();
      }
    }
    audit.compare();
    assertThat(IntStream.range(0, queries.size()))
        .anyMatch(view -> shop.find("v" + view).queryVersion() > 1);
  }

  private static void disturb(Payments shop, SplittableRandom random) {
    Cluster cluster = shop.console.cluster;
    Machine machine = cluster.machines().get(random.nextInt(1, 3));
    switch (random.nextInt(4)) {
      case 0 -> shop.restartAll();
      case 1 -> cluster.addMachine();
      default -> {
        cluster.stop(machine, Cluster.Ending.KILL);
        shop.console.scheduler.runFor(random.nextLong(3 * SECOND));
        cluster.start(machine);
      }
    }
  }

  private static void compare(Payments shop, Map<String, Replica> replicas) {
    shop.console.awaitUntil(() -> shop.database().viewStates().isEmpty());
    VIEWS.forEach((view, query) -> {
      String differences =
          "(SELECT * FROM %1$s EXCEPT ALL %2$s) UNION ALL (%2$s EXCEPT ALL SELECT * FROM %1$s)"
              .formatted(view, query);
      assertThat(shop.count(differences)).as(view).isZero();
    });
    replicas.forEach((view, replica) -> {
      Database.Answer answer = shop.console.read(shop.database(), VIEWS.get(view), false);
      shop.console.awaitUntil(() -> replica.hasEnded || replica.version >= answer.version());
      if (!replica.hasEnded) {
        assertThat(replica.counts()).as(view).isEqualTo(Replica.countsOf(answer.rows()));
      }
    });
  }
}
