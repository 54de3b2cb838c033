package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Builds and runaways, with a fault in the middle of each. */
class BuildCasesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 6);
  private static final String SPEND =
      "SELECT u.k, count(*) AS n, max(t.id) AS top FROM t JOIN u ON u.id = t.k GROUP BY 1";

  private SplittableRandom random;
  private Console console;
  private long sequence;

  @Test
  void othersFinishABuildWhoseAuthorHasGone() {
    forEachSeed(() -> {
      fill("t", 0, 200, 20);
      fill("u", 0, 20, 3);
      Machine author = console.cluster.machines().get(random.nextInt(4));
      var _ = console.startDefine(database(author), "CREATE MATERIALIZED VIEW v AS " + SPEND);
      double progress = random.nextDouble(0.7);
      console.awaitUntil(() -> hasBuilt(database(author), progress));
      assertThat(database(author).catalog().find("v")).isEmpty();
      console.cluster.stop(author, Cluster.Ending.KILL);
      console.awaitUntil(console.cluster::isServing);
      fill("t", 200, 50, 20);
      console.cluster.start(author);
      upset();
      console.awaitUntil(() -> any().catalog().find("v").isPresent());
      assertThat(rows("SELECT * FROM v", false)).hasSize(3).isEqualTo(rows(SPEND, false));
    });
  }

  @Test
  void aHotJoinSpreadsAndComesBackThroughAnyFault() {
    forEachSeed(() -> {
      fill("u", 0, 20, 3);
      console.define(any(), "CREATE MATERIALIZED VIEW v AS " + SPEND);
      fill("t", 0, 200, 2);
      fill("t", 200, 200, 1);
      int nextId = 400;
      for (String goal : List.of("spread", "by key")) {
        while (!layout().equals(goal)) {
          assertThat(nextId).as("the join is %s, not %s", layout(), goal).isLessThan(20_000);
          fill("t", nextId, 20, 2);
          nextId += 20;
          if (random.nextInt(15) == 0) {
            upset();
            assertThat(rows("SELECT * FROM v", false)).isEqualTo(rows(SPEND, false));
          }
        }
        upset();
        fill("u", nextId, 1_000, 7);
        nextId += 1_000;
        assertThat(rows("SELECT * FROM v", false)).hasSize(2).isEqualTo(rows(SPEND, false));
      }
    });
  }

  @Test
  void aHotGroupIsSplitByValueThroughAnyFault() {
    String select = "SELECT k, count(DISTINCT id / 3) AS n, min(id), max(id) FROM t GROUP BY 1";
    forEachSeed(() -> {
      console.define(any(), "CREATE MATERIALIZED VIEW v AS " + select);
      // Both steps of the split take some 40 slices each.
      for (int round = 0; round < 60 || !plan().contains("split by value"); round++) {
        assertThat(round).as("it is never split").isLessThan(1_000);
        fill("t", 20 * round, 20, 2);
        console.write(any(), ++sequence, "DELETE FROM t WHERE id = " + round);
        if (random.nextInt(15) == 0) {
          upset();
        }
        assertThat(rows("SELECT * FROM v", false)).isEqualTo(rows(select, false));
      }
    });
  }

  @Test
  void aCancelEndsTheBuildEverywhereOrComesTooLate() {
    forEachSeed(() -> {
      fill("t", 0, 50, 5);
      Database author = any();
      CompletableFuture<Database.Defined> defined =
          console.startDefine(author, "CREATE MATERIALIZED VIEW v AS " + SPEND);
      console.scheduler.runFor(random.nextLong(1L << random.nextInt(1, 23)));
      author.cancel(defined);
      console.awaitUntil(defined::isDone);
      upset();
      for (NodeProcess process : console.cluster.processes()) {
        assertThat(console.await(process.database().confirmCatalog()).find("v").isEmpty())
            .isEqualTo(defined.isCompletedExceptionally());
        assertThat(process.database().viewStates()).isEmpty();
      }
    });
  }

  @Test
  void aRunawayKeepsItsLastVersionThroughAnyFault() {
    forEachSeed(() -> {
      fill("t", 0, 3_000, 1);
      console.define(
          any(), "CREATE MATERIALIZED VIEW calm AS SELECT k, count(*) FROM u GROUP BY k");
      console.define(
          any(),
          "CREATE MATERIALIZED VIEW pairs AS SELECT u.id, count(*) FROM t JOIN u ON u.k = t.k GROUP BY 1");
      console.define(any(), "CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM pairs");
      fill("u", 0, 2, 1);
      List<String> before = rows("SELECT * FROM pairs", false);

      // Each shard's piece of this write is enough, even if the pieces fall in different epochs.
      fill("u", 2, 30_000, 1);
      console.scheduler.runFor(random.nextLong(1L << random.nextInt(10, 19)));
      upset();
      console.awaitUntil(() -> any().viewStates().size() == 2);
      upset();

      assertThat(rows("SELECT * FROM calm", false)).containsExactly("[0, 30002]");
      assertThat(rows("SELECT * FROM pairs", true)).hasSize(2).isEqualTo(before);
      assertThat(rows("SELECT * FROM above", true)).containsExactly("[2]");
      assertThatThrownBy(() -> rows("SELECT * FROM above", false))
          .hasMessageContaining("\"above\" is suspended at version");
    });
  }

  /** A meter's halt is not logged before it is sent, so a replay may halt elsewhere or nowhere. */
  @Test
  void aHaltThatNoReplayRepeatsGivesAnErrorOrTheRightRows() {
    forEachSeed(() -> {
      fill("u", 0, 20, 3);
      console.define(any(), "CREATE MATERIALIZED VIEW v AS " + SPEND);
      console.define(any(), "CREATE MATERIALIZED VIEW calm AS SELECT count(*) FROM u");
      List<Integer> operators = console.await(any().workings()).operatorsByView().get("v");
      int operator = operators.get(random.nextInt(2));
      Machine victim = console.cluster.machines().get(random.nextInt(4));
      for (int round = 0; round < 8; round++) {
        fill("t", 50 * round, 50, 20);
        console.cluster.stop(victim, Cluster.Ending.KILL);
        console.cluster.start(victim);
        if (round == 0) {
          // The standbys halt while they replay, when they log no suspension yet.
          console.cluster.processes().forEach(process -> process.bar(operator));
          console.scheduler.runFor(random.nextLong(1L << random.nextInt(14, 21)));
          List<Machine> all = List.copyOf(console.cluster.machines());
          all.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.KILL));
          all.forEach(console.cluster::start);
        }
        console.awaitUntil(console.cluster::isHealthy);
        if (!console
            .outcome(console.startRead(any(), "SELECT * FROM v", 0))
            .equals(SqlState.SUSPENDED)) {
          assertThat(rows("SELECT * FROM v", false)).isEqualTo(rows(SPEND, false));
        }
        assertThat(rows("SELECT * FROM calm", false)).containsExactly("[20]");
      }
    });
  }

  private void defineUnderOtherZoneRules() {
    console = Console.quick(3, Settings.DEFAULT, 1L << 30);
    console.define(any(), "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ)");
    String days =
        "CREATE MATERIALIZED VIEW %s WITH (timezone = '%s') AS SELECT at::date, count(*) FROM t GROUP BY 1";
    console.define(any(), days.formatted("same", "Asia/Tokyo"));
    Relation.View paris =
        (Relation.View)
            ((Definition.Create) bound(days.formatted("changed", "Europe/Paris"))).relation();
    Relation.View london =
        (Relation.View)
            ((Definition.Create) bound(days.formatted("changed", "Europe/London"))).relation();
    // As if Paris had had London's rules when the view was defined.
    console.await(
        any()
            .define(
                new Definition.Create(
                    new Relation.View(
                        paris.id(),
                        paris.name(),
                        paris.fields(),
                        paris.key(),
                        paris.text().withZoneRulesOf(london.query()),
                        paris.query()),
                    false)));
  }

  @Test
  void aClusterThatStandsStillServesNoViewOfOtherZoneRules() {
    defineUnderOtherZoneRules();
    console.define(any(), "CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM changed");
    console.scheduler.runFor(1_000_000);
    Database reader = console.cluster.processes().getFirst().database();
    console.cluster.stop(List.copyOf(console.cluster.machines()).getLast(), Cluster.Ending.KILL);
    console.awaitUntil(() -> !reader.status().roster().isActive());
    assertThat(console.read(reader, "SELECT * FROM same", true).rows().size()).isZero();
    for (String view : List.of("changed", "above")) {
      assertThatThrownBy(() -> console.read(reader, "SELECT * FROM " + view, true))
          .hasMessageContaining("other time zone rules");
    }
  }

  @Test
  void aViewThatWasBuiltUnderOtherZoneRulesIsSuspendedAtTheNextStart() {
    defineUnderOtherZoneRules();
    List<Machine> all = List.copyOf(console.cluster.machines());
    all.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.KILL));
    all.forEach(console.cluster::start);
    assertThatThrownBy(() -> rows("SELECT * FROM changed", false))
        .hasMessageContaining("other time zone rules");
    assertThat(rows("SELECT * FROM same", false)).isEmpty();
  }

  @Test
  void aBuildThatDoesNotFitGivesWayToWrites() {
    console = Console.quick(3, Settings.DEFAULT.withBuilds(BuildSettings.slow(200)), 16L << 20);
    console.define(any(), "CREATE TABLE t (id INT PRIMARY KEY, k INT)");
    fill("t", 0, 3_000, 1);
    console.scheduler.runFor(3_000_000);
    CompletableFuture<Database.Defined> defined =
        console.startDefine(
            any(),
            "CREATE MATERIALIZED VIEW v AS SELECT max(n) FROM (SELECT lag(id) OVER (PARTITION BY id % 12 ORDER BY part || part || part) AS n FROM (SELECT id, repeat(id::text, 1000) AS part FROM t))");
    for (int id = 3_000; !defined.isDone(); id++) {
      fill("t", id, 1, 1);
    }
    assertThat(console.outcome(defined)).isEqualTo(SqlState.OUT_OF_MEMORY);
    fill("t", -1, 1, 1);
    console.scheduler.runFor(200_000);
    console.define(any(), "CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM t GROUP BY k");
  }

  @Test
  void ofAPlainViewAndAReplaceThatWouldBreakItOnlyTheFirstHolds() {
    forEachSeed(() -> {
      fill("t", 0, 200, 20);
      String narrow =
          "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k, max(id) FROM t GROUP BY k";
      String wide = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, k FROM t";
      console.define(any(), wide);
      Definition replace = bound(narrow);
      Definition plain = bound("CREATE VIEW p AS SELECT id FROM v");
      assertThat(console.outcome(any().define(plain))).isEqualTo(Console.DONE);
      assertThat(console.outcome(any().define(replace))).isEqualTo(SqlState.OUTDATED_PLAN);

      console.define(any(), "DROP VIEW p");
      Database author = any();
      CompletableFuture<Database.Defined> replaced = author.define(replace);
      console.awaitUntil(() -> hasBuilt(author, 0));
      assertThat(console.outcome(any().define(plain))).isEqualTo(SqlState.OUTDATED_PLAN);
      assertThat(console.outcome(replaced)).isEqualTo(Console.DONE);
      assertThat(console.outcome(any().define(plain))).isEqualTo(SqlState.OUTDATED_PLAN);
    });
  }

  private Definition bound(String sql) {
    return ((Statement.Define) Console.bind(any(), sql)).definition();
  }

  private void forEachSeed(Runnable run) {
    for (long seed = 0; seed < SEEDS; seed++) {
      random = new SplittableRandom(seed);
      Delay quick = new Delay(500, 1000, 10_000);
      Settings settings =
          Settings.DEFAULT
              .withCheckpointMillis(random.nextLong(10, 200))
              .withBuilds(BuildSettings.slow(40));
      try {
        console =
            new Console(
                new Layout(4, 4, 1, 1, random.nextBoolean(), settings, quick, quick, quick, 100),
                random.split());
        console.define(any(), "CREATE TABLE t (id INT PRIMARY KEY, k INT)");
        console.define(any(), "CREATE TABLE u (id INT PRIMARY KEY, k INT)");
        console.scheduler.runFor(3_000_000);
        run.run();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
  }

  /** Cuts the power of one machine or of all, or adds machines so that shards split. */
  private void upset() {
    List<Machine> all = List.copyOf(console.cluster.machines());
    int fault = random.nextInt(3);
    if (fault == 0 && all.size() < 8) {
      IntStream.range(0, 4).forEach(_ -> console.cluster.start(console.cluster.addMachine()));
    } else {
      console.awaitUntil(() -> fault > 1 || console.cluster.isHealthy());
      List<Machine> hit = fault == 1 ? all : List.of(all.get(random.nextInt(all.size())));
      hit.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
      hit.forEach(console.cluster::start);
    }
    console.awaitUntil(console.cluster::isHealthy);
  }

  private String layout() {
    return Stream.of("spread", "copied").filter(plan()::contains).findFirst().orElse("by key");
  }

  private String plan() {
    Database database = any();
    return String.join("\n", database.explain(database.catalog().find("v").orElseThrow().id()));
  }

  private static boolean hasBuilt(Database database, double progress) {
    return database.viewStates().stream()
        .anyMatch(state ->
            state instanceof ViewState.Building building && building.progress() > progress);
  }

  private void fill(String table, int firstId, int count, int keyCount) {
    String values =
        IntStream.range(firstId, firstId + count)
            .mapToObj(id -> "(%s, %s)".formatted(id, id % keyCount))
            .collect(Collectors.joining(", "));
    console.write(any(), ++sequence, "INSERT INTO " + table + " VALUES " + values);
  }

  private List<String> rows(String select, boolean latest) {
    Batch rows = console.read(any(), select, latest).rows();
    return IntStream.range(0, rows.size())
        .mapToObj(row -> rows.row(row).toString())
        .sorted()
        .toList();
  }

  private Database any() {
    console.awaitUntil(() -> console.cluster.processes().stream().anyMatch(NodeProcess::isReady));
    return console.cluster.processes().stream()
        .filter(NodeProcess::isReady)
        .findFirst()
        .orElseThrow()
        .database();
  }

  private static Database database(Machine machine) {
    return machine.process().orElseThrow().database();
  }
}
