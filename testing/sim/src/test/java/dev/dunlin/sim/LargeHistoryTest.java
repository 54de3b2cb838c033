package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.checkpoint.CheckpointSettings;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.NodeProcess;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What reads and expiry take from the files of a table that is large for its heaps. */
class LargeHistoryTest {
  /** One a second, up to the start. */
  private static final int ROWS = 90_000;

  private static final int WRITE_ROWS = 2_000;

  private final Payments shop = new Payments(withoutPacks(), 32 << 20);
  private final Console console = shop.console;
  private final Instant start = console.cluster.calendar();

  @Test
  void aLimitAndABoundOnTheTimeReadLittle() {
    create("at TIMESTAMPTZ, seen TIMESTAMPTZ");
    load(0, ROWS);
    // Corrections of old rows widen the times of new runs.
    shop.write("UPDATE events SET memo = 'late' WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9)");
    console.scheduler.runFor(10 * Payments.SECOND);
    long whole = bytesFor("SELECT id FROM events WHERE memo = 'late'", 9);

    assertThat(bytesFor("SELECT * FROM events LIMIT 2", 2)).isLessThan(whole / 2);
    assertThat(bytesFor("SELECT id FROM events WHERE at >= '%s'".formatted(timeOf(ROWS - 60)), 60))
        .isLessThan(whole / 4);
    assertThat(shop.count("SELECT id FROM events WHERE memo = 'late' LIMIT 20")).isEqualTo(9);
    assertThat(shop.count("SELECT id FROM events LIMIT 40000")).isEqualTo(40_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TIMESTAMPTZ", "TIMESTAMP"})
  void aViewOfTheLastMinutesReadsLittle(String type) {
    create("at " + type + ", seen TIMESTAMPTZ");
    load(0, ROWS);
    console.scheduler.runFor(10 * Payments.SECOND);
    long whole = bytesFor("SELECT id FROM events WHERE memo = ''", 0);
    String recent = "SELECT id FROM events WHERE at > now() - INTERVAL '10 minutes'";

    assertThat(bytesToBuild("ten", recent)).isLessThan(whole / 4);
    assertThat(shop.count("SELECT * FROM ten")).isBetween(400, 600);
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "kept"})
  void aLongReadFinishesAndHoldsBackNoWrite(String relation) {
    create("at TIMESTAMPTZ, seen TIMESTAMPTZ");
    shop.view("kept", "SELECT id, memo FROM events");
    load(0, 20_000);
    List<Runnable> waiting = console.holdQueries(console.cluster.processes().getLast());
    CompletableFuture<Database.Answer> answer =
        console.startRead(shop.database(), "SELECT count(md5(memo)) FROM " + relation, 0);
    console.awaitUntil(() -> !waiting.isEmpty());

    // These are several times what a node may hold of recent rows.
    load(20_000, ROWS);
    assertThat(answer).isNotDone();
    console.awaitUntil(() -> {
      if (!waiting.isEmpty()) {
        waiting.removeFirst().run();
      }
      return answer.isDone();
    });
    assertThat(answer.join().rows().row(0)).containsExactly(20_000L);
  }

  /** Steps of 16 times the first would need over a hundred epochs. */
  @Test
  void aSelectiveBuildTakesFewEpochsAndNeedsNoShardToReadAhead() {
    Payments slow = withLongEpochs();

    long before = slow.database().status().version();
    slow.view("few", "SELECT id FROM pay WHERE amount < 20");
    assertThat(slow.database().status().version() - before).isLessThan(30);
    assertThat(slow.count("SELECT * FROM few")).isEqualTo(20);

    List<Runnable> waiting = slow.console.cluster.processes().getLast().holdSpareTime();
    CompletableFuture<?> others = slow.startView("others", "SELECT id FROM pay WHERE amount < 30");
    assertThat(slow.console.scheduler.runUntil(others::isDone, 600 * Payments.SECOND)).isTrue();
    assertThat(others).isCompleted();
    assertThat(waiting).isNotEmpty();
  }

  @Test
  void aCheapBuildGoesAheadOfACostlyOneAndOutlastsARestart() {
    Payments slow = withLongEpochs();
    CompletableFuture<?> costly =
        slow.startView("sums", "SELECT id % 20000 AS k, sum(amount) FROM pay GROUP BY 1");
    slow.view("few", "SELECT id FROM pay WHERE amount < 20");
    assertThat(costly).isNotDone();
    assertThat(((ViewState.Building) slow.database().viewStates().getFirst()).progress())
        .isLessThan(0.5);

    var _ = slow.startView("several", "SELECT id FROM pay WHERE amount < 900");
    slow.console.awaitUntil(() ->
        slow.database().viewStates().stream()
            .anyMatch(state ->
                state.view().name().equals("several")
                    && ((ViewState.Building) state).progress() > 0.1));
    slow.restartAll();
    assertThat(
            slow.console.scheduler.poll(
                () -> slow.console.cluster.isHealthy() && slow.database().viewStates().isEmpty(),
                900 * Payments.SECOND))
        .isTrue();
    assertThat(slow.count("SELECT * FROM few")).isEqualTo(20);
    assertThat(slow.count("SELECT * FROM several")).isEqualTo(900);
    assertThat(slow.count("SELECT * FROM sums")).isEqualTo(20_000);
  }

  @Test
  void scansLetGoOfTheirFiles() {
    create("at TIMESTAMPTZ, seen TIMESTAMPTZ");
    shop.view("kept", "SELECT id, memo FROM events WHERE id < 100");
    load(0, 20_000);
    Relation kept = shop.find("kept");
    console.await(shop.database().subscribe(kept, OptionalLong.empty(), false, 0).next());
    shop.define(
        "CREATE OR REPLACE MATERIALIZED VIEW kept AS SELECT id, memo FROM events WHERE id < 200");
    assertThat(shop.count("SELECT * FROM kept")).isEqualTo(200);
    assertThat(shop.count("SELECT * FROM events LIMIT 2")).isEqualTo(2);
    assertThat(console.outcome(console.startRead(shop.database(), "SELECT 1 / cur FROM events", 0)))
        .isEqualTo(SqlState.DIVISION_BY_ZERO);
    String first = console.cluster.machines().getFirst().checkpoints().list().getFirst();

    // Enough checkpoints follow for a merge of the first ones.
    for (int id = 20_000;
        console.cluster.machines().getFirst().checkpoints().list().contains(first);
        id += WRITE_ROWS) {
      assertThat(id).isLessThan(4 * ROWS);
      load(id, id + WRITE_ROWS);
    }

    console.awaitUntil(() ->
        console.cluster.machines().stream()
            .allMatch(machine -> machine.checkpoints().deletedOpenFiles().isEmpty()));
  }

  /** The table's runs have bounds of the wrong column, and the join's have none. */
  @Test
  void noStepOfALateRetentionReadsTheHistoryOnAWorker() {
    create("seen TIMESTAMPTZ, at TIMESTAMPTZ");
    shop.view("joined", "SELECT id, at, memo, rate FROM events JOIN fx USING (cur)");
    shop.view("total", "SELECT rate, count(*) AS n FROM events JOIN fx USING (cur) GROUP BY 1");
    shop.view("by_memo", "SELECT memo < 'm' AS low, count(*) AS n FROM events GROUP BY 1");
    load(0, ROWS);
    console.scheduler.runFor(10 * Payments.SECOND);
    long whole = bytesFor("SELECT id FROM events WHERE memo = ''", 0);

    long before = sum(NodeProcess::workerReadBytes);
    shop.define("ALTER TABLE events SET (event_time = 'at', retention = '20 hours')");
    // The first 18,000 are overdue, which takes dozens of steps.
    console.awaitUntil(() -> shop.count("SELECT 1 FROM total WHERE n <= 72000") == 1);
    assertThat(sum(NodeProcess::workerReadBytes) - before).isLessThan(2 * whole);
    assertThat(shop.count("SELECT 1 FROM by_memo WHERE n BETWEEN 71000 AND 72000")).isOne();
  }

  /** Steps take at most 4,096 wanted rows of a shard's 15,000. */
  private static Payments withLongEpochs() {
    Payments slow =
        new Payments(
            Settings.DEFAULT
                .withEpochMillis(500)
                .withBuilds(new BuildSettings(8, 1, 16_384, 100_000)),
            32 << 20);
    slow.load(0, ROWS, id -> "(%d, 0, %d, '')".formatted(id, id));
    slow.console.scheduler.runFor(5 * Payments.SECOND);
    return slow;
  }

  /** Each delta gets a file of its own, which goes once it is merged. */
  private static Settings withoutPacks() {
    CheckpointSettings files = CheckpointSettings.DEFAULT;
    return Settings.DEFAULT.withCheckpoints(
        new CheckpointSettings(
            files.pieceBytes(),
            0,
            files.packBytes(),
            files.historyBytesPerSecond(),
            files.cutsKept(),
            files.merges(),
            files.segments()));
  }

  private void create(String times) {
    shop.define(
        "CREATE TABLE events (id INT PRIMARY KEY, cur INT, %s, memo TEXT)".formatted(times));
  }

  private void load(int from, int to) {
    for (int first = from; first < to; first += WRITE_ROWS) {
      shop.write(
          IntStream.range(first, first + WRITE_ROWS)
              .mapToObj(id -> "(%d, 0, '%s', '%2$s', '%040d')".formatted(id, timeOf(id), id))
              .collect(Collectors.joining(", ", "INSERT INTO events VALUES ", "")));
      console.scheduler.runFor(Payments.SECOND / 2);
    }
  }

  private Instant timeOf(int id) {
    return start.minusSeconds(ROWS - id);
  }

  /** The simulator's workers also run the queries. */
  private long bytesFor(String query, int rowCount) {
    long before = sum(NodeProcess::workerReadBytes);
    assertThat(shop.count(query)).isEqualTo(rowCount);
    return sum(NodeProcess::workerReadBytes) - before;
  }

  private long bytesToBuild(String view, String query) {
    long before = sum(NodeProcess::workerReadBytes);
    shop.view(view, query);
    return sum(NodeProcess::workerReadBytes) - before;
  }

  private long sum(ToLongFunction<NodeProcess> count) {
    return console.cluster.processes().stream().mapToLong(count).sum();
  }
}
