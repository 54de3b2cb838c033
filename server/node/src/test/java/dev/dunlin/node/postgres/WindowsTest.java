package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Views of windows, as corrections move rows and as errors come and go. */
@Timeout(120)
class WindowsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private Connection db;

  @BeforeEach
  void createTable() throws SQLException {
    db = CLUSTER.connect(0);
    run(db, "CREATE TABLE t (id INT PRIMARY KEY, k INT, x INT, at TIMESTAMPTZ)");
  }

  @AfterEach
  void dropTable() throws SQLException {
    run(db, "DROP TABLE t CASCADE");
    db.close();
  }

  @Test
  void daysInTheZoneOfTheirAuthorHave23And25Hours() throws SQLException {
    run(db, "SET TIME ZONE 'America/New_York'");
    view(
        "SELECT window_start, window_end - window_start AS length, count(*) FROM TUMBLE(t, at, '1 day') GROUP BY 1, 2");
    run(db, "SET TIME ZONE 'UTC'");
    run(
        db,
        "INSERT INTO t (id, at) SELECT i, TIMESTAMPTZ '2026-01-01 05:00Z' + i * INTERVAL '1 hour' FROM generate_series(0, 8759) i");
    String odd = "SELECT * FROM v WHERE count <> 24 ORDER BY 1";
    assertThat(rows(db, odd))
        .containsExactly(
            "2026-03-08 05:00:00+00|23:00:00|23", "2026-11-01 04:00:00+00|1 day 01:00:00|25");

    run(db, "UPDATE t SET at = '2026-03-09 03:59Z' WHERE at = '2026-11-02 04:00Z'");

    assertThat(rows(db, odd)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/Berlin, 1 day, 150 minutes",
    "America/New_York, 45 minutes, 0",
    "America/New_York, 90 minutes, 0",
    "America/Santiago, 40 minutes, 0",
    "Australia/Lord_Howe, 1 hour, 0"
  })
  void windowsTileTheTimeWhenTheClocksChange(String zone, String size, String offset)
      throws SQLException {
    run(db, "SET TIME ZONE '" + zone + "'");
    run(
        db,
        "INSERT INTO t (id, at) SELECT i, TIMESTAMPTZ '2026-03-01 00:00Z' + i * INTERVAL '10 minutes' FROM generate_series(0, 36000) i");
    String windows = "TUMBLE(t, at, '%s', INTERVAL '%s')".formatted(size, offset);
    assertThat(
            rows(db, "SELECT at FROM " + windows + " WHERE at < window_start OR at >= window_end"))
        .isEmpty();
    assertThat(
            rows(
                db,
                """
                SELECT * FROM (
                  SELECT window_start, lag(window_end) OVER (ORDER BY window_start) AS last_end
                  FROM %s GROUP BY window_start, window_end) w
                WHERE window_start <> last_end\
                """
                    .formatted(windows)))
        .isEmpty();
  }

  @Test
  void aSubscriberSeesSessionsMergeAndSplit() throws Exception {
    run(db, "INSERT INTO t VALUES (1, 1, 0, '2027-01-04 10:00Z'), (2, 1, 0, '2027-01-04 10:08Z')");
    view(
        "SELECT to_char(window_start, 'MI') AS s, to_char(window_end, 'MI') AS e, count(*) FROM SESSION(t, at, '5 minutes') GROUP BY window_start, window_end");
    try (Follower follower = new Follower(CLUSTER.connect(1), "v")) {
      assertThat(changes(follower)).containsExactlyInAnyOrder("insert 00|05|1", "insert 08|13|1");

      run(db, "INSERT INTO t VALUES (3, 1, 0, '2027-01-04 10:04Z')");
      assertThat(changes(follower))
          .containsExactlyInAnyOrder("delete 00|05|1", "delete 08|13|1", "insert 00|13|3");

      run(db, "UPDATE t SET at = '2027-01-04 10:03Z' WHERE id = 3");
      assertThat(changes(follower))
          .containsExactlyInAnyOrder("delete 00|13|3", "insert 00|08|2", "insert 08|13|1");
    }
  }

  @Test
  void anErrorInAnArgumentSpoilsOnlyTheFramesThatHoldIt() throws SQLException {
    view("SELECT id, sum(6 / x) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t");
    run(db, "INSERT INTO t VALUES (1, 1, 1), (2, 1, 0), (3, 1, 2), (4, 1, 3)");

    assertThat(rows(db, "SELECT sum FROM v WHERE id = 1")).containsExactly("6");
    assertThat(rows(db, "SELECT sum FROM v WHERE id = 4")).containsExactly("5");
    assertFails("SELECT sum FROM v WHERE id = 3");

    run(db, "UPDATE t SET x = 6 WHERE id = 2");
    assertThat(rows(db, "SELECT sum FROM v ORDER BY id")).containsExactly("6", "7", "4", "5");
  }

  @Test
  void anErrorInASortKeySpoilsOnlyItsPartition() throws SQLException {
    view("SELECT id, lag(id) OVER (PARTITION BY k ORDER BY 6 / x) FROM t");
    run(db, "INSERT INTO t VALUES (1, 1, 1), (2, 1, 0), (3, 2, 2), (4, 2, 3)");

    assertThat(rows(db, "SELECT lag FROM v WHERE id = 3")).containsExactly("4");
    assertFails("SELECT lag FROM v WHERE id = 1");

    run(db, "DELETE FROM t WHERE id = 2");
    assertThat(rows(db, "SELECT lag FROM v ORDER BY id")).containsExactly("null", "4", "null");
  }

  private void view(String query) throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW v AS " + query);
  }

  private void assertFails(String query) {
    assertThatThrownBy(() -> rows(db, query)).hasMessageContaining("division by zero");
  }

  private List<String> changes(Follower follower) throws Exception {
    return follower.through(number(db, "SHOW last_version")).stream()
        .flatMap(List::stream)
        .map(Object::toString)
        .toList();
  }
}
