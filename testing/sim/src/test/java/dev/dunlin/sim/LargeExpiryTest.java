package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Changes;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Subscription;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More rows of a subscribed view expire in one step than a pass may hold. */
class LargeExpiryTest {
  private static final int OLD_ROWS = 6_000;
  private static final String DAILY = "SELECT id, at::date, max(memo) FROM events GROUP BY 1, 2";

  private static final String TIMELESS = "SELECT id, max(memo) FROM events GROUP BY 1";

  private static final String PLACES = "SELECT at::date, id, memo, sum(count(*)) OVER (";

  private final Payments shop = new Payments(Settings.DEFAULT, 1L << 30);
  private final Instant now = shop.console.cluster.calendar();

  LargeExpiryTest() {
    shop.define("CREATE TABLE events (id INT PRIMARY KEY, cur INT, at TIMESTAMPTZ, memo TEXT)");
    for (int first = 0; first < OLD_ROWS; first += 500) {
      insert(first, 500, now.minus(Duration.ofDays(40)));
    }
    insert(-2, 2, now);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DAILY,
        TIMELESS,
        "SELECT id, memo, rate FROM events JOIN fx USING (cur)",
        "SELECT * FROM events WHERE cur = 0",
        "SELECT id, at, memo, rate FROM events JOIN fx USING (cur)"
      })
  void aSubscriberGetsThemAsExpiredAndCanResume(String query) {
    shop.view("v", query);
    Subscription live = subscribe(OptionalLong.empty());
    long start = shop.console.await(live.next()).version();

    expire();

    Map<String, Integer> expected = Map.of("EXPIRE EXPIRY", OLD_ROWS, "DELETE WRITE", 1);
    assertThat(changesOf(live)).isEqualTo(expected);
    assertThat(changesOf(subscribe(OptionalLong.of(start)))).isEqualTo(expected);
  }

  @Test
  void aFewRowsThatAJoinHasMadeWideComeAsExpired() {
    shop.write("UPDATE fx SET name = '%s' WHERE cur = 0".formatted("x".repeat(40_000)));
    shop.view("v", "SELECT id, at, name || id FROM events JOIN fx USING (cur) WHERE id < 90");
    Subscription live = subscribe(OptionalLong.empty());
    shop.console.await(live.next());
    shop.console.scheduler.runFor(15_000_000);

    expire();

    assertThat(changesOf(live)).containsEntry("EXPIRE EXPIRY", 90);
  }

  @ParameterizedTest
  @ValueSource(strings = {"at::date", "at::date, id / 10"})
  void theRowsOfAWindowFunctionComeAsExpired(String partition) {
    shop.view("v", PLACES + "PARTITION BY " + partition + ") FROM events GROUP BY 1, 2, 3");
    Subscription live = subscribe(OptionalLong.empty());
    shop.console.await(live.next());
    shop.console.scheduler.runFor(15_000_000);

    expire();

    assertThat(changesOf(live))
        .isEqualTo(Map.of("EXPIRE EXPIRY", OLD_ROWS, "DELETE WRITE", 1, "REPLACE WRITE", 1));
  }

  @Test
  void aFewWideRowsAmongManyNarrowOnesComeAsExpired() {
    for (int first = OLD_ROWS; first < 60_000; first += 2_000) {
      insert(first, 2_000, now, "''");
    }
    for (int id = -70; id < -10; id++) {
      insert(id, 1, now.minus(Duration.ofDays(40)), "repeat('%d', 100000)".formatted(id));
    }
    shop.view("v", DAILY);
    Subscription live = subscribe(OptionalLong.empty());
    shop.console.await(live.next());
    shop.console.scheduler.runFor(15_000_000);

    expire(1_000_000);

    assertThat(changesOf(live)).containsEntry("EXPIRE EXPIRY", OLD_ROWS + 60);
  }

  /** Only the first step is sure to be sampled. */
  @Test
  void aLargeWindowAfterASmallOneComesAsExpired() {
    insert(-4, 2, now.minus(Duration.ofDays(60)));
    shop.view("v", DAILY);
    Subscription live = subscribe(OptionalLong.empty());
    shop.console.await(live.next());
    shop.define("ALTER TABLE events SET (event_time = 'at', retention = '50 days')");
    shop.console.scheduler.runFor(15_000_000);

    expire();

    assertThat(changesOf(live)).isEqualTo(Map.of("EXPIRE EXPIRY", OLD_ROWS + 2, "DELETE WRITE", 1));
  }

  @Test
  void aViewThatShowsFewOfThemGoesOn() {
    expectOnlyTenToExpire(DAILY + " HAVING min(id) < 10", 0);
  }

  @Test
  void soDoesAWindowFunctionAfterACheckpoint() {
    String places = PLACES + "PARTITION BY at::date ORDER BY id) FROM events GROUP BY 1, 2, 3";
    expectOnlyTenToExpire("SELECT * FROM (" + places + ") s WHERE sum <= 10", 15_000_000);
  }

  private void expectOnlyTenToExpire(String query, long quietMicros) {
    shop.view("v", query);
    Subscription live = subscribe(OptionalLong.empty());
    shop.console.await(live.next());
    shop.console.scheduler.runFor(quietMicros);

    expire();

    assertThat(changesOf(live)).containsEntry("EXPIRE EXPIRY", 10);
    assertThat(shop.find("v").queryVersion()).isOne();
  }

  @Test
  void aLateResumeCallsNoDeleteOfTheRebuildAnExpiry() {
    insert(-3, 1, now.minus(Duration.ofDays(20)));
    shop.view("v", DAILY);
    Subscription live = subscribe(OptionalLong.empty());
    long start = shop.console.await(live.next()).version();
    shop.limitPasses(60_000);
    shop.define("ALTER TABLE events SET (event_time = 'at', retention = '30 days')");
    shop.console.awaitUntil(() -> !shop.database().viewStates().isEmpty());
    shop.write("DELETE FROM events WHERE id = -3");
    shop.console.scheduler.runFor(15_000_000);
    shop.write("DELETE FROM events WHERE id = -1");
    Map<String, Integer> got = changesOf(live);
    assertThat(got).containsEntry("EXPIRE EXPIRY", OLD_ROWS).containsEntry("DELETE QUERY", 1);

    for (String change : List.of("SET (retention = '10 days')", "RESET (retention)")) {
      shop.define("ALTER TABLE events " + change);
      shop.console.scheduler.runFor(5_000_000);
      assertThat(changesOf(subscribe(OptionalLong.of(start)))).as(change).isEqualTo(got);
    }
  }

  @Test
  void aViewOverTheFloodedOneGetsThemAsExpired() {
    shop.view("below", TIMELESS);
    shop.view("v", "SELECT id, max || 'x' FROM below");
    Subscription live = subscribe(OptionalLong.empty());
    shop.console.await(live.next());

    expire();

    assertThat(changesOf(live)).isEqualTo(Map.of("EXPIRE EXPIRY", OLD_ROWS, "DELETE WRITE", 1));
  }

  @Test
  void aTablesFirstWriteAfterTheRebuildLeavesThemExpired() {
    shop.define("CREATE TABLE barred (id INT PRIMARY KEY)");
    shop.view("v", "SELECT id, memo FROM events LEFT JOIN barred b USING (id) WHERE b.id IS NULL");
    Subscription live = subscribe(OptionalLong.empty());
    long start = shop.console.await(live.next()).version();
    expire();
    Map<String, Integer> expected = Map.of("EXPIRE EXPIRY", OLD_ROWS, "DELETE WRITE", 1);
    assertThat(changesOf(live)).isEqualTo(expected);

    shop.write("INSERT INTO barred VALUES (-9)");

    assertThat(changesOf(subscribe(OptionalLong.of(start)))).isEqualTo(expected);
  }

  @Test
  void aDeleteThatAViewWithNoTimeHasMissedIsNoExpiry() {
    assertThat(changesWithMissed(() -> shop.write("DELETE FROM events WHERE id = -2")))
        .doesNotContainKey("EXPIRE EXPIRY");
  }

  @Test
  void aReplaceOfTheFloodedViewIsNoExpiry() {
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW v AS " + TIMELESS + " HAVING id > -2";
    assertThat(changesWithMissed(() -> shop.define(replace))).doesNotContainKey("EXPIRE EXPIRY");
  }

  @Test
  void aWriteOfAnotherTableLeavesThemExpired() {
    assertThat(changesWithMissed(() -> shop.write("UPDATE fx SET name = 'other'")))
        .containsEntry("EXPIRE EXPIRY", OLD_ROWS);
  }

  private Map<String, Integer> changesWithMissed(Runnable change) {
    shop.view("v", TIMELESS);
    Subscription live = subscribe(OptionalLong.empty());
    shop.console.await(live.next());
    shop.limitPasses(60_000);
    shop.define("ALTER TABLE events SET (event_time = 'at', retention = '30 days')");
    // At once, so that the change comes before the order to rebuild.
    assertThat(
            shop.console.scheduler.runUntil(
                () -> !shop.database().viewStates().isEmpty(), 60_000_000))
        .isTrue();
    change.run();
    shop.console.scheduler.runFor(15_000_000);
    shop.write("DELETE FROM events WHERE id = -1");
    return changesOf(live);
  }

  private void expire() {
    expire(60_000);
  }

  private void expire(long passBytes) {
    shop.limitPasses(passBytes);
    shop.define("ALTER TABLE events SET (event_time = 'at', retention = '30 days')");
    shop.console.scheduler.runFor(15_000_000);
    shop.write("DELETE FROM events WHERE id = -1");
  }

  /** Their counts by kind, up to the delete. */
  private Map<String, Integer> changesOf(Subscription changes) {
    Map<String, Integer> counts = new TreeMap<>();
    while (!counts.containsKey("DELETE WRITE")) {
      Changes part = shop.console.await(changes.next());
      for (int row = 0; row < part.ops().size(); row++) {
        counts.merge(part.ops().get(row) + " " + part.causes().get(row), 1, Integer::sum);
      }
    }
    return counts;
  }

  private Subscription subscribe(OptionalLong after) {
    return shop.database().subscribe(shop.find("v"), after, false, 0);
  }

  private void insert(int first, int count, Instant at) {
    insert(first, count, at, "'%1$0300d'");
  }

  /** {@code memo} is a format, which is given the row's id. */
  private void insert(int first, int count, Instant at, String memo) {
    shop.write(
        IntStream.range(first, first + count)
            .mapToObj(
                id -> "(%d, 0, '%s', %s)".formatted(id, at.plusMillis(id), memo.formatted(id)))
            .collect(Collectors.joining(", ", "INSERT INTO events VALUES ", "")));
  }
}
