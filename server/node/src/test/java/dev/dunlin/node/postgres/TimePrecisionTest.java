package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.testkit.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.LocalDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Columns and casts of {@code timestamp(p)}, against PostgreSQL. */
class TimePrecisionTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final LocalDateTime FINE = LocalDateTime.parse("2027-03-28T01:59:59.999600");
  private static final String WRITES =
      """
      DROP TABLE IF EXISTS t, fine CASCADE
      CREATE TABLE t (at TIMESTAMP(3) PRIMARY KEY, tz TIMESTAMP(0) WITH TIME ZONE, made TIMESTAMP(1) DEFAULT now())
      CREATE TABLE fine (at TIMESTAMP, tz TIMESTAMPTZ)
      INSERT INTO fine VALUES ('2027-07-01 23:59:59.123456', '2027-07-01 23:59:59.5')
      INSERT INTO t (at, tz) VALUES ('2027-01-01 00:00:00.0005', '2027-01-01 23:59:59.5'), ('1999-01-01 00:00:00.0015', '1960-01-01 00:00:00.5')
      INSERT INTO t (at, tz) SELECT at + interval '1 day', at FROM fine
      INSERT INTO t (at, tz) VALUES ('2027-01-01 00:00:00.0014', NULL) ON CONFLICT (at) DO UPDATE SET tz = t.tz - interval '0.7 s'
      UPDATE t SET tz = tz + interval '0.4 s'
      ALTER TABLE t ADD late TIMESTAMP(2) DEFAULT '2027-01-01 00:00:00.126'\
      """;
  private static final String READS =
      """
      SELECT at::text, tz::text, late::text, extract(microseconds FROM made) % 100000 FROM t ORDER BY 1
      SELECT count(*) FROM t WHERE at = '2027-01-01 00:00:00.0005'
      SELECT count(*) FROM t WHERE at IN ('2027-01-01 00:00:00.001', '1999-01-01 00:00:00.0011')
      SELECT (at + interval '1 microsecond')::text, date_trunc('day', tz)::text, tz::date, coalesce(tz, '2027-01-01 00:00:00.25')::text FROM t ORDER BY 1
      SELECT at::timestamp(2)::text, at::timestamptz(0)::text, tz::timestamp(0)::text, NULL::timestamp(1) FROM fine
      SELECT x::text FROM (SELECT at FROM t UNION SELECT at FROM fine) u (x) ORDER BY 1
      SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 ORDER BY attnum
      SELECT datetime_precision FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position\
      """;

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Europe/Berlin"})
  void everyWayInRoundsAsPostgresDoes(String zone) throws Exception {
    try (Connection postgres = PostgresServer.shared().connect();
        Connection dunlin = CLUSTER.connect(0)) {
      fill(postgres, zone);
      fill(dunlin, zone);
      for (String query : READS.lines().toList()) {
        assertThat(rows(dunlin, query)).as(query).isEqualTo(rows(postgres, query));
      }
    }
  }

  private static void fill(Connection db, String zone) throws Exception {
    run(db, "SET TIME ZONE '%s'".formatted(zone));
    for (String sql : WRITES.lines().toList()) {
      run(db, sql);
    }
    try (PreparedStatement insert =
        db.prepareStatement("INSERT INTO t (at, tz, made) VALUES (?, ?, ?)")) {
      for (int year = 1; year < 9; year++) {
        for (int place = 1; place <= 3; place++) {
          insert.setObject(place, FINE.plusYears(year));
        }
        insert.executeUpdate();
      }
    }
    CopyManager copies = db.unwrap(PGConnection.class).getCopyAPI();
    ByteArrayOutputStream binary = new ByteArrayOutputStream();
    copies.copyOut("COPY fine TO STDOUT (FORMAT binary)", binary);
    copies.copyIn(
        "COPY t (at, tz) FROM STDIN (FORMAT binary)",
        new ByteArrayInputStream(binary.toByteArray()));
    copies.copyIn(
        "COPY t (at, tz) FROM STDIN CSV",
        new StringReader(
            "2040-01-01 00:00:00.1239,2040-01-01 00:00:00.6Z\n2041-01-01 00:00:00.12,\n"));
  }

  @Test
  void theJavaClientsTimesAreRoundedUntilTheColumnIsWidenedAndAPostsAreRefused() throws Exception {
    try (Connection db = CLUSTER.connect(0);
        HttpClient http = HttpClient.newHttpClient();
        DunlinClient client = DunlinClient.connect(CLUSTER.nodes().addresses())) {
      run(db, "CREATE TABLE j (id TIMESTAMP(0) PRIMARY KEY, at TIMESTAMP(3))");
      run(db, "CREATE MATERIALIZED VIEW v AS SELECT min(at)::text, max(at)::text FROM j");
      client.table("j").upsert(FINE.withNano(0), FINE).get();
      assertThatThrownBy(() -> client.table("j").upsert(FINE, FINE).get())
          .hasMessageContaining("key column");
      assertThatThrownBy(() -> client.table("j").upsert(FINE.withNano(1), FINE).get())
          .hasMessageContaining("key column");
      HttpRequest post =
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:%d/v1/tables/j/rows".formatted(CLUSTER.port(0))))
              .header("Content-Type", "application/x-ndjson")
              .POST(HttpRequest.BodyPublishers.ofString("{\"at\":\"%s\"}".formatted(FINE)))
              .build();
      assertThat(http.send(post, HttpResponse.BodyHandlers.ofString()).body())
          .contains("the 3 decimals");
      run(db, "ALTER TABLE j ALTER at TYPE timestamp");
      client.table("j").upsert(FINE.withNano(0).plusDays(1), FINE).get();
      assertThat(rows(db, "TABLE v"))
          .containsExactly("2027-03-28 01:59:59.9996|2027-03-28 02:00:00");
    }
  }
}
