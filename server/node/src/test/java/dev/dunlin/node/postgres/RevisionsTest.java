package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.postgres.Follower.Change;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TimeZone;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Revisions that streaming engines have been known to get wrong. Lists are joined by commas. */
@Timeout(120)
class RevisionsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String CARDS_JOIN =
      "SELECT t.id, u.id AS card, u.x FROM t %s JOIN u ON u.id = t.k";

  private Connection writer;
  private Connection reader;
  private Follower follower;

  @BeforeEach
  void createTables() throws SQLException {
    writer = CLUSTER.connect(0);
    reader = CLUSTER.connect(1);
    run(
        writer,
        "CREATE TABLE t (id INT PRIMARY KEY, k INT, x INT, n NUMERIC(18, 0), f FLOAT8, at TIMESTAMPTZ)");
    run(writer, "CREATE TABLE u (id INT PRIMARY KEY, k INT, x INT)");
  }

  @AfterEach
  void dropTables() throws SQLException {
    follower.close();
    run(writer, "DROP TABLE t, u CASCADE");
    writer.close();
    reader.close();
  }

  @Test
  void aPaymentThatMovesToAnotherCardIsNeverOnBothOrNeither() throws Exception {
    run(writer, "INSERT INTO u VALUES (1, 0, 10), (2, 0, 20); INSERT INTO t VALUES (7, 1)");
    view(CARDS_JOIN.formatted("INNER"), "7|1|10");
    step("UPDATE t SET k = 2", "replace 7|2|20", "7|2|20");
  }

  @Test
  void maxFallsOnlyWhenItsLastCopyGoes() throws Exception {
    view("SELECT max(x) FROM t", "null");
    step("INSERT INTO t VALUES (1, 0, 5)", "replace 5", "5");
    step("INSERT INTO t VALUES (2, 0, 9), (3, 0, 9)", "replace 9", "9");
    step("DELETE FROM t WHERE id = 2", "", "9");
    step("DELETE FROM t WHERE id = 3", "replace 5", "5");
  }

  @Test
  void theNullPaddedRowComesBack() throws Exception {
    run(writer, "INSERT INTO t VALUES (7, 1)");
    view(CARDS_JOIN.formatted("LEFT"), "7|null|null");
    step("INSERT INTO u VALUES (1, 0, 10)", "replace 7|1|10", "7|1|10");
    step("UPDATE u SET x = 11", "replace 7|1|11", "7|1|11");
    step("DELETE FROM u", "replace 7|null|null", "7|null|null");
  }

  @Test
  void aFullJoinForgetsADeletedRightRow() throws Exception {
    view("SELECT t.id, u.id AS other FROM t FULL JOIN u ON u.id = t.id", "");
    step("INSERT INTO u VALUES (3)", "insert null|3", "null|3");
    step("DELETE FROM u", "delete null|3", "");
    step("INSERT INTO t VALUES (3)", "insert 3|null", "3|null");
  }

  @Test
  void emptyGroupsVanish() throws Exception {
    run(writer, "INSERT INTO t VALUES (1, 1, 5), (2, 1, 6), (3, 2, 7)");
    view("SELECT k, count(*), sum(x) FROM t GROUP BY k", "1|2|11, 2|1|7");
    step("DELETE FROM t WHERE id = 1", "replace 1|1|6", "1|1|6, 2|1|7");
    step("DELETE FROM t", "delete 1|1|6, delete 2|1|7", "");
  }

  @Test
  void anAggregateWithNoGroupsKeepsItsRow() throws Exception {
    run(writer, "INSERT INTO t VALUES (1, 1, 5)");
    view("SELECT count(*), sum(x) FROM t", "1|5");
    step("DELETE FROM t", "replace 0|null", "0|null");
  }

  @Test
  void aGroupPassesHavingAndFailsItAgain() throws Exception {
    view("SELECT k, sum(x) FROM t GROUP BY k HAVING sum(x) > 10", "");
    step("INSERT INTO t VALUES (1, 1, 4)", "", "");
    step("INSERT INTO t VALUES (2, 1, 8)", "insert 1|12", "1|12");
    step("UPDATE t SET x = 3 WHERE id = 2", "delete 1|12", "");
  }

  @Test
  void nullKeysAreOneGroup() throws Exception {
    view("SELECT k, count(*) FROM t GROUP BY k", "");
    step("INSERT INTO t VALUES (1)", "insert null|1", "null|1");
    step("INSERT INTO t VALUES (2)", "replace null|2", "null|2");
  }

  @Test
  void nullKeysMatchOnlyWhenNotDistinct() throws Exception {
    String join = "SELECT '%1$s' AS test, t.id FROM t JOIN u ON t.k %1$s u.k";
    view(join.formatted("=") + " UNION ALL " + join.formatted("IS NOT DISTINCT FROM"), "");
    step("INSERT INTO t VALUES (1)", "", "");
    step("INSERT INTO u VALUES (2)", "insert IS NOT DISTINCT FROM|1", "IS NOT DISTINCT FROM|1");
  }

  @Test
  void aSumOfTheLargestDecimalsIsExact() throws Exception {
    String largest = "9".repeat(18);
    String twice = "1" + "9".repeat(17) + "8";
    view("SELECT sum(n) FROM t", "null");
    step("INSERT INTO t (id, n) VALUES (1, " + largest + ")", "replace " + largest, largest);
    step("INSERT INTO t (id, n) VALUES (2, " + largest + ")", "replace " + twice, twice);
    step("DELETE FROM t WHERE id = 1", "replace " + largest, largest);
  }

  @Test
  void aSumOfTheLargestPlainNumericsIsExact() throws Exception {
    view(
        "SELECT sum(repeat('9', 131072)::numeric * k) = repeat('9', 131072)::numeric FROM t",
        "null");
    step("INSERT INTO t VALUES (1, 1)", "replace t", "t");
    step("INSERT INTO t VALUES (2, 1)", "replace f", "f");
    step("DELETE FROM t WHERE id = 1", "replace t", "t");
  }

  @Test
  void theLargestDecimalsCancelInAnyOrderOfMerging() throws Exception {
    String largest = "9".repeat(18);
    List<String> rows =
        IntStream.rangeClosed(0, 60)
            .mapToObj(id -> "(%d, %s%s)".formatted(id, id > 30 ? "-" : "", largest))
            .toList();
    view("SELECT sum(n) FROM t", "null");
    run(writer, "INSERT INTO t (id, n) VALUES " + String.join(", ", rows));
    assertThat(rows(reader, "TABLE v")).containsExactly(largest);
    assertThat(rows(reader, "SELECT sum(n) FROM t")).containsExactly(largest);
  }

  @Test
  void aSumOfFloatsForgetsAHugeValueAndANaN() throws Exception {
    run(writer, "INSERT INTO t (id, f) VALUES (1, 1e30), (2, 1), (3, 'NaN')");
    view("SELECT sum(f) FROM t", "NaN");
    step("DELETE FROM t WHERE id = 1", "", "NaN");
    step("DELETE FROM t WHERE id = 3", "replace 1", "1");
  }

  @Test
  void aRatioWithNoSalesIsAnErrorForThatKeyUntilItsFirstSale() throws Exception {
    run(writer, "INSERT INTO t VALUES (1, 1, 5)");
    view("SELECT k, 100 / count(x) AS ratio FROM t GROUP BY k", "1|100");
    run(writer, "INSERT INTO t VALUES (2, 2, NULL)");
    assertThat(changes()).isEqualTo("error 2|null");
    assertThat(stateOf(reader, "TABLE v")).isEqualTo("22012");
    assertThat(rows(reader, "SELECT ratio FROM v WHERE k = 1")).containsExactly("100");
    step("INSERT INTO t VALUES (3, 2, 5)", "replace 2|100", "1|100, 2|100");
  }

  @Test
  void placesAreErrorsWhileARowOfTheirPartitionCannotBeSorted() throws Exception {
    run(writer, "INSERT INTO t VALUES (1, 1, 2), (2, 2, 2)");
    view("SELECT id, k, rank() OVER (PARTITION BY k ORDER BY 6 / x) FROM t", "1|1|1, 2|2|1");
    run(writer, "INSERT INTO t VALUES (3, 1, 0)");
    assertThat(changes()).isEqualTo("error 1|1|null, error 3|1|null");
    assertThat(stateOf(reader, "SELECT rank FROM v WHERE id = 1")).isEqualTo("22012");
    assertThat(rows(reader, "SELECT rank FROM v WHERE id = 2")).containsExactly("1");
    step("UPDATE t SET x = 3 WHERE id = 3", "replace 1|1|2, replace 3|1|1", "1|1|2, 2|2|1, 3|1|1");
  }

  @Test
  void aRowWhosePartitionFailsIsInNone() throws Exception {
    run(writer, "INSERT INTO t VALUES (2, 1, 2)");
    view("SELECT id, rank() OVER (PARTITION BY 6 / x ORDER BY id) FROM t", "2|1");
    run(writer, "INSERT INTO t VALUES (1, 1, 0)");
    assertThat(changes()).isEqualTo("error null|null");
    assertThat(stateOf(reader, "SELECT rank FROM v WHERE id = 2")).isEqualTo("22012");
    assertThat(stateOf(reader, "SELECT rank FROM v WHERE id = 1")).isEqualTo("22012");
    assertThat(stateOf(reader, "SELECT id FROM v WHERE rank = 1")).isEqualTo("22012");
    step("UPDATE t SET x = 2 WHERE id = 1", "clear null|null, insert 1|1, replace 2|2", "1|1, 2|2");
  }

  @Test
  void aGroupWhoseKeyFailsIsNotTheGroupOfNulls() throws Exception {
    run(writer, "INSERT INTO t VALUES (1, 1, 2), (2, NULL, NULL)");
    view("SELECT 6 / x AS ratio, max(k) FROM t GROUP BY 1", "3|1, null|null");
    run(writer, "INSERT INTO t VALUES (3, 1, 0)");
    assertThat(changes()).isEqualTo("error null|null");
    assertThat(stateOf(reader, "SELECT max FROM v WHERE ratio = 3")).isEqualTo("22012");
    assertThat(stateOf(reader, "SELECT max FROM v WHERE ratio = 2")).isEqualTo("22012");
    step("DELETE FROM t WHERE id = 3", "clear null|null", "3|1, null|null");
    step("DELETE FROM t WHERE id = 2", "delete null|null", "3|1");
  }

  @Test
  void anErrorInAViewWithNoKeyIsNotARowOfNulls() throws Exception {
    run(writer, "INSERT INTO t VALUES (1)");
    view("SELECT 6 / x FROM t", "null");
    run(writer, "INSERT INTO t VALUES (2, 1, 0)");
    assertThat(changes()).isEqualTo("error null");
    step("UPDATE t SET x = 2 WHERE id = 2", "clear null, insert 3", "3, null");
  }

  @Test
  void aKeyThatRestsOnAFailedConditionHasOneRow() throws Exception {
    run(
        writer,
        "INSERT INTO u VALUES (1, 1, 5), (2, 1, 6), (3, 1, 7); INSERT INTO t VALUES (7, 1, 3)");
    view("SELECT t.id, u.x FROM t JOIN u ON u.k = t.k AND u.id = 6 / t.x", "7|6");
    run(writer, "UPDATE t SET x = 0");
    assertThat(changes()).isEqualTo("error 7|null");
    step("UPDATE t SET x = 2", "replace 7|7", "7|7");
  }

  @Test
  void theFirstOfAPartitionIsOneErrorHoweverManyRowsCannotBeSorted() throws Exception {
    run(writer, "INSERT INTO t VALUES (1, 1, 2)");
    view("SELECT DISTINCT ON (k) k, x FROM t ORDER BY k, 6 / x", "1|2");
    run(writer, "INSERT INTO t VALUES (2, 1, 0), (3, 1, 0)");
    assertThat(changes()).endsWith("error 1|null").containsOnlyOnce("error");
    step("DELETE FROM t WHERE x = 0", "replace 1|2", "1|2");
  }

  @Test
  void aConditionOfAnOuterJoinGuardsItsKey() throws Exception {
    run(
        writer,
        "INSERT INTO t VALUES (1, 3, 0), (2, 3, 2); INSERT INTO u VALUES (5, 3, 0), (6, 3, 2)");
    view(
        "SELECT t.id, u.id AS other FROM t LEFT JOIN u ON t.x <> 0 AND u.x <> 0 AND 6 / t.x = 6 / u.x",
        "1|null, 2|6");
  }

  @Test
  void aCaseGuardsItsSubquery() throws Exception {
    run(writer, "INSERT INTO t VALUES (1, 3, 0), (2, 3, 2); INSERT INTO u VALUES (3, 3, 7)");
    view(
        "SELECT id, CASE WHEN x <> 0 THEN (SELECT x FROM u WHERE id = 6 / t.x) END FROM t",
        "1|null, 2|7");
  }

  @Test
  void explainNamesTheTablesThatAViewReads() throws Exception {
    view(CARDS_JOIN.formatted("INNER"), "");
    assertThat(String.join("\n", rows(reader, "EXPLAIN v"))).contains("Table t [", "Table u [");
  }

  @Test
  void joinsThatGiveMoreRowsThanCanBeCountedAreAnErrorUntilTheyShrink() throws Exception {
    String query = "SELECT count(*) FROM (SELECT k FROM u WHERE coalesce(1 / x, 1) > 0) first";
    for (int join = 0; join < 7; join++) {
      query += " JOIN (SELECT k FROM u) next" + join + " USING (k)";
    }
    run(writer, "INSERT INTO u VALUES (0, 1), (1, 1)");
    view(query, "256");
    // 256 to the eighth power is 0 in 64 bits.
    List<String> more = IntStream.range(2, 256).mapToObj(id -> "(" + id + ", 1)").toList();
    run(writer, "INSERT INTO u VALUES " + String.join(", ", more));
    assertThat(changes()).endsWith("error null");
    assertThat(stateOf(reader, "TABLE v")).isEqualTo("54000");
    assertThat(stateOf(reader, query)).isEqualTo("54000");
    run(writer, "UPDATE u SET x = 0");
    assertThat(stateOf(reader, "TABLE v")).isEqualTo("54000");
    run(writer, "DELETE FROM u WHERE id >= 10; UPDATE u SET x = 1");
    assertThat(rows(reader, "TABLE v")).containsExactly("100000000");
    assertThat(rows(reader, query)).containsExactly("100000000");
  }

  @Test
  void aLimitOfZeroHasNoRowsToBeInError() throws Exception {
    run(writer, "CREATE MATERIALIZED VIEW ratios AS SELECT id, 6 / x AS ratio FROM t");
    view("SELECT u.id FROM u JOIN ratios ON ratio = u.id ORDER BY ratio LIMIT 0", "");
    step("INSERT INTO t VALUES (1, 1, 0)", "", "");
  }

  @Test
  void daysInNewYorkHave23And25HoursWhateverTheNodesZone() throws Exception {
    TimeZone usual = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Australia/Lord_Howe"));
    try {
      countDaysInNewYork();
    } finally {
      TimeZone.setDefault(usual);
    }
  }

  private void countDaysInNewYork() throws Exception {
    List<String> events = new ArrayList<>();
    for (String start : List.of("2026-03-07 12:00Z", "2026-10-31 12:00Z")) {
      for (int hour = 0; hour < 48; hour++) {
        events.add(
            "(%d, TIMESTAMPTZ '%s' + INTERVAL '%d hours')".formatted(events.size(), start, hour));
      }
    }
    run(writer, "INSERT INTO t (id, at) VALUES " + String.join(", ", events));
    view(
        "SELECT date_trunc('day', at, 'America/New_York') AT TIME ZONE 'UTC', count(*) FROM t GROUP BY 1 HAVING count(*) > 20",
        "2026-03-08 05:00:00|23, 2026-11-01 04:00:00|25");
  }

  @Test
  void anEventFromTheFutureClosesNoWindow() throws Exception {
    view("SELECT at::date, count(*) FROM t GROUP BY 1", "");
    step("INSERT INTO t (id, at) VALUES (1, '2099-01-01')", "insert 2099-01-01|1", "2099-01-01|1");
    step(
        "INSERT INTO t (id, at) VALUES (2, '2027-01-05')",
        "insert 2027-01-05|1",
        "2027-01-05|1, 2099-01-01|1");
  }

  @Test
  void aWindowHasAResultFromItsFirstEvent() throws Exception {
    view(
        "SELECT date_bin('20 minutes', at::timestamp, TIMESTAMP '2000-01-01'), count(*) FROM t GROUP BY 1",
        "");
    step(
        "INSERT INTO t (id, at) VALUES (1, '2027-01-05 10:21Z')",
        "insert 2027-01-05 10:20:00|1",
        "2027-01-05 10:20:00|1");
  }

  @Test
  void aViewMadeWhileCorrectionsFlowRetractsOnlyWhatItSent() throws Exception {
    run(writer, "INSERT INTO u VALUES (0, 0, 5), (1, 0, 6), (2, 0, 7)");
    Replica replica = new Replica(Optional.of(List.of(0)));
    amidTransfers(
        "SELECT u.id, u.x, s.total FROM u JOIN (SELECT k, sum(n) AS total FROM t GROUP BY k) s ON s.k = u.id",
        replica::apply);
    assertThat(replica.rows().stream().map(row -> String.join("|", row)))
        .containsExactlyInAnyOrderElementsOf(rows(reader, "TABLE v"));
  }

  @Test
  void balancesTotalZeroAtEveryVersion() throws Exception {
    List<Change> totals = new ArrayList<>();
    amidTransfers(
        """
        SELECT coalesce(sum(coalesce(credits, 0) - coalesce(debits, 0)), 0) AS total, sum(credits) AS moved
        FROM (SELECT k AS account, sum(n) AS credits FROM t GROUP BY 1) c
        FULL JOIN (SELECT x AS account, sum(n) AS debits FROM t GROUP BY 1) d USING (account)
        """,
        totals::add);
    assertThat(totals)
        .hasSizeGreaterThan(10)
        .allMatch(total -> total.cells().getFirst().equals("0"));
    assertThat(rows(reader, "SELECT total FROM v")).containsExactly("0");
  }

  /** Makes a view while transfers from account x to account k are made, corrected and deleted. */
  private void amidTransfers(String query, Consumer<Change> subscriber) throws Exception {
    AtomicBoolean following = new AtomicBoolean();
    FutureTask<Long> transfers =
        new FutureTask<>(() -> {
          Random random = new Random(1);
          for (int left = 60; left > 0; left -= following.get() ? 1 : 0) {
            int id = random.nextInt(20);
            run(
                writer,
                random.nextInt(5) == 0
                    ? "DELETE FROM t WHERE id = " + id
                    : "INSERT INTO t VALUES (%d, %d, %d, %d) ON CONFLICT (id) DO UPDATE SET k = EXCLUDED.k, x = EXCLUDED.x, n = EXCLUDED.n"
                        .formatted(
                            id, random.nextInt(10), random.nextInt(10), random.nextInt(1000)));
          }
          return number(writer, "SHOW last_version");
        });
    Thread.ofVirtual().start(transfers);
    try {
      while (number(reader, "SELECT count(*) FROM t") < 5) {
        assertThat(transfers.isDone()).isFalse();
      }
      follow(query);
    } finally {
      following.set(true);
    }
    follower.through(transfers.get()).forEach(changes -> changes.forEach(subscriber));
  }

  private void follow(String query) throws SQLException {
    run(reader, "CREATE MATERIALIZED VIEW v AS " + query);
    follower = new Follower(CLUSTER.connect(2), "v");
  }

  private void view(String query, String rows) throws Exception {
    follow(query);
    expect(rows.isEmpty() ? "" : "insert " + rows.replace(", ", ", insert "), rows);
  }

  private void step(String write, String changes, String rows) throws Exception {
    run(writer, write);
    expect(changes, rows);
  }

  private void expect(String changes, String rows) throws Exception {
    assertThat(changes()).isEqualTo(changes);
    assertThat(String.join(", ", rows(reader, "TABLE v").stream().sorted().toList()))
        .isEqualTo(rows);
  }

  /** What the subscriber was told, since the last call, of all the writes so far. */
  private String changes() throws Exception {
    List<List<Change>> versions = follower.through(number(writer, "SHOW last_version"));
    return String.join(
        ", ", versions.stream().flatMap(List::stream).map(Change::toString).sorted().toList());
  }
}
