package dev.dunlin.sim;

import static dev.dunlin.sim.Payments.JOINED;
import static dev.dunlin.sim.Payments.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.plan.Relation;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever brings a stage more rows than it may hold, views end up right with no operator. */
class FloodTest {
  private static final int ROWS = 20_000;
  private static final long PASS_BYTES = 100_000;
  private static final String CONVERTED = "SELECT id, amount * rate AS usd" + JOINED;

  private final Payments shop =
      new Payments(
          Settings.DEFAULT.withBuilds(new BuildSettings(1000, 1, Long.MAX_VALUE, 100)), 1L << 30);
  private final Console console = shop.console;

  @Test
  void manyViewsThatEachHoldLittleAreBuiltAgain() {
    shop.load(0, 1_000);
    List<String> views = IntStream.range(0, 40).mapToObj(view -> "v" + view).toList();
    views.forEach(view ->
        shop.view(view, "SELECT id, amount * rate AS usd, '%s' AS own".formatted(view) + JOINED));
    shop.limitPasses(400_000);
    shop.write("UPDATE fx SET rate = 3 WHERE cur = 0");

    assertThat(views)
        .allMatch(view -> shop.count("SELECT id FROM " + view + " WHERE usd = 6") == 1_000);
    assertThat(views).anyMatch(view -> shop.find(view).queryVersion() == 2);
  }

  @Test
  void aBuildOverOneHotKeyGetsAJoinOfItsOwnAndTheOtherViewsGoOn() {
    shop.load(0, ROWS);
    shop.view("total", "SELECT sum(amount * rate) AS usd" + JOINED);
    shop.limitPasses(PASS_BYTES);
    shop.view("converted", CONVERTED);

    assertThat(shop.count("SELECT id FROM converted WHERE usd = 2")).isEqualTo(ROWS);
    assertThat(shop.find("total").queryVersion()).isOne();
    assertThat(joinOf("converted")).isNotEqualTo(joinOf("total"));
  }

  @Test
  void aViewIsBuiltAgainIfTooManyRowsCrossItsBoundAtOnce() {
    loadOneDay();
    shop.view("past", "SELECT id, memo FROM days WHERE day < current_date");
    shop.view("recent", "SELECT id, memo FROM days WHERE day >= current_date - 7");
    shop.limitPasses(PASS_BYTES);

    console.cluster.machines().forEach(machine -> machine.setCalendarError(Duration.ofDays(1)));
    console.scheduler.runFor(3 * SECOND);

    assertThat(shop.count("SELECT id FROM past")).isEqualTo(ROWS);
    assertThat(shop.find("past").queryVersion()).isEqualTo(2);
    assertThat(shop.find("recent").queryVersion()).isOne();
  }

  @Test
  void aBuildOverOneCrowdedDayGetsATimeIndexOfItsOwn() {
    loadOneDay();
    shop.view("today", "SELECT id, memo FROM days WHERE day >= current_date");
    shop.limitPasses(PASS_BYTES);

    shop.view("recent", "SELECT id, memo FROM days WHERE day >= current_date - 7");

    assertThat(shop.count("SELECT id FROM recent")).isEqualTo(ROWS);
    assertThat(shop.find("today").queryVersion()).isOne();
  }

  private void loadOneDay() {
    shop.define("CREATE TABLE days (id INT PRIMARY KEY, day DATE, memo TEXT)");
    String day = LocalDate.ofInstant(console.cluster.calendar(), ZoneOffset.UTC).toString();
    for (int first = 0; first < ROWS; first += 1_000) {
      shop.write(
          IntStream.range(first, first + 1_000)
              .mapToObj(id -> "(%d, '%s', '%0100d')".formatted(id, day, id))
              .collect(Collectors.joining(", ", "INSERT INTO days VALUES ", "")));
    }
  }

  @Test
  void aCorrectionIsBoundedWhileAnotherViewIsBuilt() {
    shop.load(0, ROWS);
    shop.view("converted", CONVERTED);
    shop.limitPasses(PASS_BYTES);
    CompletableFuture<?> build = shop.startView("other", "SELECT id, amount + rate AS n" + JOINED);
    console.scheduler.runUntil(() -> !shop.database().viewStates().isEmpty(), SECOND);
    shop.write("UPDATE fx SET rate = 3 WHERE cur = 0");
    console.await(build);

    assertThat(shop.count("SELECT id FROM other WHERE n = 5")).isEqualTo(ROWS);
    assertThat(shop.count("SELECT id FROM converted WHERE usd = 6")).isEqualTo(ROWS);
    assertThat(shop.find("converted").queryVersion()).isGreaterThan(1);
  }

  @Test
  void aSmallTableOfWideRowsIsTakenInSlices() {
    shop.load(0, 600, id -> "(%d, 0, 2, '%s')".formatted(id, "x".repeat(5_000)));
    shop.limitPasses(PASS_BYTES);
    shop.view("memos", "SELECT id, memo FROM pay WHERE amount > 0");

    assertThat(shop.count("SELECT id FROM memos")).isEqualTo(600);
    assertThat(shop.find("memos").queryVersion()).as("its first try has flooded").isEqualTo(2);
  }

  @Test
  void aTableIsLargeByItsBytesToo() {
    Payments wide = new Payments(Settings.DEFAULT, 32 << 20);
    for (int first = 0; first < 3_000; first += 100) {
      wide.load(first, first + 100, id -> "(%d, 0, 2, '%01000d')".formatted(id, id));
    }
    wide.limitPasses(PASS_BYTES);
    wide.view("memos", "SELECT id, memo FROM pay WHERE amount > 0");

    assertThat(wide.count("SELECT id FROM memos")).isEqualTo(3_000);
    assertThat(wide.find("memos").queryVersion()).as("its first try went in slices").isOne();
  }

  @Test
  void aRebuildEndsThoughItsCoordinatorHasFarMoreMemory() {
    shop.load(0, ROWS);
    shop.view("converted", CONVERTED);
    NodeId coordinator = shop.database().status().roster().shards().getFirst().owner();
    console.cluster.processes().stream()
        .filter(process -> !process.database().status().node().equals(coordinator))
        .forEach(process -> process.limitViewBytes(20_000));
    shop.write("UPDATE fx SET rate = 3 WHERE cur = 0");
    console.scheduler.runFor(5 * SECOND);
    console.scheduler.poll(() -> shop.database().viewStates().isEmpty(), 300 * SECOND);

    assertThat(shop.database().viewStates()).isEmpty();
    assertThat(shop.count("SELECT id FROM converted WHERE usd = 6")).isEqualTo(ROWS);
  }

  @Test
  void aBuildThatNoSliceMakesSmallFailsItsStatement() {
    shop.load(0, ROWS);
    shop.limitPasses(PASS_BYTES);
    CompletableFuture<?> build =
        shop.startView(
            "v",
            "SELECT n, max(id) FROM (SELECT id, row_number() OVER (ORDER BY id) AS n FROM pay) s GROUP BY 1");

    assertThat(console.outcome(build)).isEqualTo(SqlState.LIMIT_EXCEEDED);
    assertThat(shop.count("SELECT id FROM pay")).isEqualTo(ROWS);
  }

  @Test
  void aBuildStopsReadingAPartitionThatOutgrowsItsMemory() {
    shop.load(0, ROWS);
    limitPartitions();
    String select = "SELECT max(n) FROM (SELECT sum(amount) OVER (ORDER BY id) AS n FROM pay) s";

    assertThat(console.outcome(shop.startView("one", select))).isEqualTo(SqlState.LIMIT_EXCEEDED);
  }

  /** The rows fit many times over. The first row's frames need every tally. */
  @Test
  void theTalliesOfManyFramesCountTowardsAPartition() {
    limitPartitions();
    String calls =
        IntStream.range(0, 100)
            .mapToObj(
                "sum(amount) OVER (ORDER BY id ROWS BETWEEN %d PRECEDING AND UNBOUNDED FOLLOWING)"
                    ::formatted)
            .collect(Collectors.joining(", "));
    String select =
        "SELECT max(n) AS n FROM (SELECT greatest(%s) AS n FROM few) s".formatted(calls);
    shop.define("CREATE TABLE few (id INT PRIMARY KEY, amount INT)");
    shop.view("live", select);
    shop.view(
        "one", "SELECT max(n) AS n FROM (SELECT sum(amount) OVER (ORDER BY id) n FROM few) s");
    shop.write(
        IntStream.range(0, 400)
            .mapToObj("(%d, 0)"::formatted)
            .collect(Collectors.joining(", ", "INSERT INTO few VALUES ", "")));

    console.awaitUntil(() -> !shop.database().viewStates().isEmpty());
    assertThat(shop.count("SELECT n FROM one")).isOne();
  }

  private void limitPartitions() {
    MeterHost meters =
        new MeterHost(MeterHost.current().statementMemory()) {
          @Override
          public long partitionBytesMax() {
            return PASS_BYTES;
          }
        };
    console.cluster.processes().forEach(process -> process.setMeters(meters));
  }

  @Test
  void aViewIsSuspendedBeforeItTakesApartMoreJsonThanFits() {
    shop.define("CREATE TABLE docs (id INT PRIMARY KEY, doc JSONB)");
    shop.view("parts", "SELECT id, jsonb_array_length(doc) AS n FROM docs");
    shop.view("equal", "SELECT count(*) AS n FROM docs GROUP BY doc");
    shop.limitPasses(2_000_000);
    shop.write("INSERT INTO docs VALUES (1, '[%s{}]')".formatted("{}, ".repeat(100_000)));
    assertThat(shop.count("SELECT id FROM parts WHERE n = 100001")).isOne();

    shop.write("INSERT INTO docs VALUES (2, '[%s{}]')".formatted("{}, ".repeat(200_000)));
    console.awaitUntil(() -> !shop.database().viewStates().isEmpty());

    assertThat(shop.database().viewStates())
        .singleElement()
        .isInstanceOfSatisfying(
            ViewState.Suspended.class, state -> assertThat(state.reason()).contains("JSON"));
    assertThat(shop.count("SELECT n FROM equal")).isEqualTo(2);
  }

  @Test
  void rowsThatEveryShardSendsToOneAreBoundedTogether() {
    Payments many = new Payments(Settings.DEFAULT, 16 << 20, 8);
    many.write(
        IntStream.range(1, 200)
            .mapToObj("(%d, 1, '')"::formatted)
            .collect(Collectors.joining(", ", "INSERT INTO fx VALUES ", "")));
    many.view("v", "SELECT rate, max(memo) AS last, count(*) AS n" + JOINED + " GROUP BY 1");
    for (int first = 0; first < 16_000; first += 500) {
      many.load(first, first + 500, id -> "(%d, %d, 2, '%0200d')".formatted(id, id % 200, id));
      many.console.scheduler.runFor(SECOND);
    }
    many.limitPasses(1L << 30);
    many.write(
        IntStream.range(0, 200)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(", ", "UPDATE fx SET rate = 3 WHERE cur IN (", ")")));

    assertThat(many.count("SELECT last FROM v WHERE rate = 3 AND n = 16000")).isOne();
    assertThat(many.find("v").queryVersion()).isEqualTo(2);
  }

  @Test
  void aHotKeyMovesInSlicesThoughItsTableIsSmallOnEveryShard() {
    Payments hot =
        new Payments(
            Settings.DEFAULT.withBuilds(new BuildSettings(2_000, 1, 2_000, 100)), 1L << 30);
    hot.view("v", "SELECT id, amount * rate AS usd, memo" + JOINED);
    hot.limitPasses(PASS_BYTES);
    for (int first = 0; first < 4_000; first += 100) {
      hot.load(first, first + 100, id -> "(%d, 0, 2, '%0100d')".formatted(id, id));
    }
    hot.console.scheduler.runFor(20 * SECOND);

    assertThat(hot.find("v").queryVersion()).as("it was never built again").isOne();
    assertThat(hot.database().explain(hot.find("v").id()))
        .anyMatch(line -> line.contains("spread"));
    assertThat(hot.count("SELECT id FROM v")).isEqualTo(4_000);
  }

  @Test
  void aSplitThatOneKeyOfAJoinHasFloodedIsNotTriedAgain() {
    Payments hot =
        new Payments(
            Settings.DEFAULT.withBuilds(new BuildSettings(2_000, 1, 2_000, 100)), 1L << 30);
    String query = "SELECT rate, count(*) AS n, max(memo) AS last" + JOINED + " GROUP BY 1";
    hot.view("v", query);
    Relation view = hot.find("v");
    Replica replica =
        new Replica(view, hot.database().subscribe(view, OptionalLong.empty(), true, 0));
    hot.limitPasses(PASS_BYTES);

    for (int first = 0; first < 6_000; first += 100) {
      hot.load(first, first + 100, id -> "(%d, 0, 2, '%0300d')".formatted(id, id));
    }
    hot.console.scheduler.runFor(90 * SECOND);

    assertThat(hot.database().viewStates()).isEmpty();
    assertThat(hot.find("v").queryVersion()).isEqualTo(2);
    assertThat(replica.counts())
        .isEqualTo(Replica.countsOf(hot.console.read(hot.database(), query, false).rows()));
  }

  @Test
  void aDropOfOneViewDoesNotEndTheRebuildOfTheOthers() {
    shop.load(0, ROWS);
    shop.view("kept", CONVERTED);
    shop.view("dropped", "SELECT id, amount + rate AS n" + JOINED);
    shop.limitPasses(PASS_BYTES);
    shop.write("UPDATE fx SET rate = 3 WHERE cur = 0");
    console.awaitUntil(() ->
        shop.database().viewStates().stream().filter(ViewState.Building.class::isInstance).count()
            == 2);
    shop.define("DROP MATERIALIZED VIEW dropped");

    assertThat(shop.count("SELECT id FROM kept WHERE usd = 6")).isEqualTo(ROWS);
  }

  @Test
  void aReaderThatHasRunAwayDoesNotKeepItsInputFromComingBack() {
    shop.load(0, ROWS);
    shop.view("converted", CONVERTED);
    CompletableFuture<?> runaway =
        shop.startView(
            "pairs", "SELECT a.id + b.id AS n FROM converted a JOIN converted b USING (usd)");
    assertThat(console.outcome(runaway)).isEqualTo(SqlState.LIMIT_EXCEEDED);
    shop.limitPasses(PASS_BYTES);
    shop.write("UPDATE fx SET rate = 3 WHERE cur = 0");

    assertThat(shop.count("SELECT id FROM converted WHERE usd = 6")).isEqualTo(ROWS);
    assertThat(console.outcome(console.startRead(shop.database(), "SELECT * FROM pairs", 0)))
        .isEqualTo(SqlState.SUSPENDED);
  }

  @Test
  void oneNodeThatReplaysOnlyItsTablesLosesNoRowAndHasTheViewsBuiltAgain() {
    shop.view("converted", CONVERTED);
    shop.view("above", "SELECT usd, count(*) AS n FROM converted GROUP BY 1");
    shop.load(0, 5_000);
    shop.write("UPDATE fx SET rate = 3 WHERE cur = 0");
    shop.restartAll();
    console
        .cluster
        .processes()
        .getLast()
        .setMeters(
            new MeterHost(MeterHost.current().statementMemory()) {
              @Override
              public boolean replaysTablesOnly() {
                return true;
              }
            });
    console.awaitUntil(console.cluster::isHealthy);

    assertThat(shop.count("SELECT id FROM pay")).isEqualTo(5_000);
    assertThat(shop.count("SELECT * FROM above WHERE usd = 6 AND n = 5000")).isOne();
    assertThat(shop.find("above").queryVersion()).isEqualTo(2);
  }

  @Test
  void definitionsThatWouldFillTheHeapAreRefused() {
    Payments small = new Payments(Settings.DEFAULT, 16 << 20);
    List<String> outcomes =
        IntStream.range(0, 8)
            .mapToObj(view -> {
              String list =
                  IntStream.range(0, 5_000)
                      .mapToObj(n -> "" + (8 * n + view))
                      .collect(Collectors.joining(","));
              return small.console.outcome(
                  small.startView("v" + view, "SELECT id FROM pay WHERE amount IN (" + list + ")"));
            })
            .toList();

    assertThat(outcomes).startsWith(Console.DONE).endsWith(SqlState.LIMIT_EXCEEDED);
    small.define("DROP MATERIALIZED VIEW v0");
    small.view("short", "SELECT id FROM pay WHERE amount IN (1, 2)");
  }

  private String joinOf(String view) {
    return shop.database().explain(shop.find(view).id()).stream()
        .filter(line -> line.contains("Join"))
        .findFirst()
        .orElseThrow()
        .strip();
  }
}
