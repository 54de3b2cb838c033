package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Changes;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Traffic;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Counts what a node sends and receives, as the cluster grows. */
class GrowthTest {
  private static final int EPOCHS = 5;
  private static final int ROWS_FOR_EACH_NODE = 4;
  private static final int GROUPS = 50;
  private static final String IDLE = "idle second";
  private static final String EPOCH = "epoch with a write";
  private static final String READ = "read of a view";
  private static final String ROSTER = "roster after a kill";

  private record Counts(Traffic.Load mean, Traffic.Load most) {}

  /** A full mesh would give each node four times as much, and any square sixteen times. */
  @Test
  void fourTimesTheNodesGiveEachAboutTwiceTheLinksAndMessages() {
    Map<String, Counts> small = count(36, 32);
    Map<String, Counts> large = count(144, 32);
    small.forEach((what, before) -> {
      Counts after = large.getOrDefault(what, before);
      assertThat(after.most().links()).as(what).isLessThan(2.5 * before.most().links());
      assertThat(after.mean().messages()).as(what).isLessThan(3 * before.mean().messages());
      assertThat(after.mean().bytes()).as(what).isLessThan(4.5 * before.mean().bytes());
      // A gateway hears from every shard, and a proposer from every member.
      assertThat(after.most().messages()).as(what).isLessThan(4.5 * before.most().messages());
    });
  }

  @Test
  @EnabledIfSystemProperty(named = "growth.nodes", matches = "[0-9]+")
  void printsTheCountsOfOneSize() {
    int nodes = Integer.getInteger("growth.nodes");
    count(nodes, Integer.getInteger("growth.width", 32))
        .forEach((what, counts) ->
            System.out.printf(
                Locale.ROOT,
                "| %,d | %s | %.0f, %.0f | %,.0f, %,.0f | %,.1f, %,.1f |%n",
                nodes,
                what,
                counts.mean().links(),
                counts.most().links(),
                counts.mean().messages(),
                counts.most().messages(),
                counts.mean().bytes() / 1000,
                counts.most().bytes() / 1000));
  }

  private static Map<String, Counts> count(int nodes, int gridWidth) {
    Delay task = new Delay(50, 1000, 1_000);
    Delay wire = new Delay(2_000, 1000, 10_000);
    Console console =
        new Console(
            new Layout(
                nodes,
                gridWidth,
                1,
                1,
                false,
                Settings.DEFAULT,
                task,
                wire,
                wire,
                Integer.MAX_VALUE),
            new SplittableRandom(1));
    Cluster cluster = console.cluster;
    Database database = cluster.processes().getFirst().database();
    console.define(database, "CREATE TABLE t (id INT PRIMARY KEY, n INT)");
    console.define(database, "CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM t GROUP BY n");
    Subscription subscription =
        database.subscribe(
            database.catalog().find("v").orElseThrow(), OptionalLong.empty(), true, 0);
    console.await(subscription.next());
    console.awaitUntil(() -> cluster.rosters().stillForMicros() > 3_000_000 && cluster.isHealthy());

    Map<String, Counts> counts = new LinkedHashMap<>();
    Traffic traffic = cluster.network().startCounting();
    console.scheduler.runFor(3_000_000);
    counts.put(IDLE, each(traffic, 3));

    traffic = cluster.network().startCounting();
    long first = database.status().version();
    int rows = ROWS_FOR_EACH_NODE * nodes;
    long saved = 0;
    for (int write = 0; write < EPOCHS; write++) {
      String insert =
          IntStream.range(write * rows, (write + 1) * rows)
              .mapToObj(key -> "(%d, %d)".formatted(key, key % GROUPS))
              .collect(
                  Collectors.joining(", ", "INSERT INTO t VALUES ", " ON CONFLICT DO NOTHING"));
      saved = console.await(console.startWrite(database, write + 1, insert)).version();
      awaitVersion(console, subscription, saved);
    }
    counts.put(EPOCH, each(traffic, saved - first));

    traffic = cluster.network().startCounting();
    assertThat(console.read(database, "SELECT * FROM v", true).rows().size()).isEqualTo(GROUPS);
    counts.put(READ, each(traffic, 1));

    traffic = cluster.network().startCounting();
    long before = cluster.rosters().newest().number();
    cluster.stop(cluster.machines().get(nodes / 2), Cluster.Ending.KILL);
    console.awaitUntil(() -> cluster.rosters().newest().number() > before && cluster.isServing());
    counts.put(ROSTER, each(traffic, cluster.rosters().newest().number() - before));
    assertThat(console.read(database, "SELECT count(*) FROM t", false).rows().column(0).cell(0))
        .isEqualTo((long) EPOCHS * rows);
    return counts;
  }

  private static void awaitVersion(Console console, Subscription subscription, long version) {
    Changes changes;
    do {
      changes = console.await(subscription.next());
    } while (changes.version() < version);
  }

  private static Counts each(Traffic traffic, long times) {
    return new Counts(
        traffic.mean().dividedBy((double) times), traffic.most().dividedBy((double) times));
  }
}
