package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.List;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;

/** A writer in UTC, and a table whose retention reads its TIMESTAMP column as Tokyo's time. */
@Timeout(120)
class EventTimeZonesTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String NEAR_NOW =
      "SELECT count(*) FROM t WHERE abs(extract(epoch FROM (at AT TIME ZONE 'Asia/Tokyo') - now())) < 600";

  private Connection db;

  @BeforeEach
  void createTable() throws SQLException {
    db = CLUSTER.connect(0);
    run(db, "SET TIME ZONE 'UTC'");
    run(
        db,
        "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP DEFAULT now()) "
            + "WITH (event_time = 'at', retention = '30 days', timezone = 'Asia/Tokyo')");
  }

  @AfterEach
  void dropTable() throws SQLException {
    run(db, "DROP TABLE t");
    db.close();
  }

  @Test
  void aResetDoesNotMakeWesternTimesOlder() throws SQLException {
    run(db, "ALTER TABLE t SET (timezone = 'America/New_York')");
    run(db, "ALTER TABLE t RESET (retention)");
    run(db, "ALTER TABLE t ADD COLUMN note TEXT, RESET (retention)");
    run(db, "ALTER TABLE t RENAME note TO memo");
    run(db, "ALTER TABLE t SET (event_time = 'at', retention = '1 hour')");
    run(db, "INSERT INTO t VALUES (1, now() AT TIME ZONE 'America/New_York')");

    assertThat(number(db, "SELECT count(*) FROM t")).isOne();
  }

  @Test
  void aPrecisionMakesNoDifference() throws SQLException {
    run(db, "DROP TABLE t");
    run(
        db,
        "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP(3) DEFAULT now()) "
            + "WITH (event_time = 'at', retention = '30 days', timezone = 'Asia/Tokyo')");
    run(db, "INSERT INTO t VALUES (1, DEFAULT), (2, now()), (3, localtimestamp)");

    assertThat(number(db, NEAR_NOW)).isEqualTo(3);
  }

  @Test
  void anInstantIsStoredAsTheTablesZoneReadsIt() throws Exception {
    for (String write :
        List.of(
            "INSERT INTO t VALUES (1)",
            "INSERT INTO t VALUES (2, now()), (3, localtimestamp), (4, date_trunc('second', now())::timestamp)",
            "INSERT INTO t SELECT g, now() FROM generate_series(5, 6) g",
            "INSERT INTO t SELECT g, localtimestamp FROM generate_series(7, 8) g",
            "INSERT INTO t VALUES (9, NULL), (10, NULL), (11, NULL)",
            "UPDATE t SET at = now() WHERE id = 9",
            "UPDATE t SET at = DEFAULT WHERE id = 10",
            "INSERT INTO t VALUES (11, NULL) ON CONFLICT (id) DO UPDATE SET at = localtimestamp",
            "PREPARE p AS INSERT INTO t VALUES (12, $1)",
            "EXECUTE p (now())")) {
      run(db, write);
    }
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO t VALUES (?, ?)")) {
      for (int id = 13; id <= 15; id++) {
        insert.setInt(1, id);
        insert.setObject(
            2,
            id < 15
                ? OffsetDateTime.now(ZoneOffset.UTC)
                : LocalDateTime.now(ZoneId.of("Asia/Tokyo")));
        insert.execute();
      }
    }
    copy("t (id)", "16\n");
    assertThat(post("{\"id\": 17}", "")).isEqualTo(200);
    assertThat(number(db, NEAR_NOW)).isEqualTo(17);
  }

  @Test
  void aTextFromFurtherWestIsRefused() throws Exception {
    String west = "2099-01-01T00:00:00-08:00";
    assertThat(stateOf(db, "INSERT INTO t VALUES (1, '" + west + "')")).isEqualTo("22023");
    assertThat(
            stateOf(
                db, "INSERT INTO t VALUES (1, NULL), (2, NULL), (3, NULL), (4, '" + west + "')"))
        .isEqualTo("22023");
    assertThat(stateOf(db, "UPDATE t SET at = '2099-01-01 00:00Z'")).isEqualTo("22023");
    assertThat(error(() -> copy("t", "1\t" + west + "\n")).getSQLState()).isEqualTo("22023");
    assertThat(post("{\"id\": 1, \"at\": \"" + west + "\"}", "")).isEqualTo(422);
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO t VALUES (1, ?)")) {
      Timestamp now = Timestamp.from(Instant.now());
      insert.setTimestamp(1, now, Calendar.getInstance(TimeZone.getTimeZone("UTC")));
      assertThat(error(insert::execute).getSQLState()).isEqualTo("22023");
      insert.setTimestamp(1, now, Calendar.getInstance(TimeZone.getTimeZone("Asia/Tokyo")));
      insert.execute();
    }
    assertThat(number(db, NEAR_NOW)).isEqualTo(1);
    run(db, "UPDATE t SET at = '2099-01-01 00:00+10'");
    assertThat(rows(db, "TABLE t")).containsExactly("1|2099-01-01 00:00:00");
  }

  @Test
  void anOldRowThatLeavesOutAColumnIsABadRow() throws Exception {
    run(db, "ALTER TABLE t ADD COLUMN note TEXT");
    run(db, "INSERT INTO t VALUES (1)");
    assertThat(post("{\"id\": 2, \"at\": \"2001-01-01\"}", "?partial=merge")).isEqualTo(400);
  }

  private void copy(String target, String lines) throws SQLException, IOException {
    db.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + target + " FROM STDIN", new StringReader(lines));
  }

  private static int post(String line, String options) throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:" + CLUSTER.port(0) + "/v1/tables/t/rows" + options);
      return client
          .send(
              HttpRequest.newBuilder(uri)
                  .header("Content-Type", "application/x-ndjson")
                  .POST(HttpRequest.BodyPublishers.ofString(line))
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
