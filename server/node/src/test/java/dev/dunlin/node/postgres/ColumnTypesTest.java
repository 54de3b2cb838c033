package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.JavaValues;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Batch;
import dev.dunlin.testkit.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.LocalTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/**
 * {@code char(n)}, {@code time}, {@code json} and {@code bytea} on each interface, against
 * PostgreSQL.
 */
class ColumnTypesTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String WRITES =
      """
      SET TIME ZONE 'Europe/Berlin'
      CREATE TABLE t (code CHAR(3) PRIMARY KEY, at TIME, rough TIME(1), doc JSON, raw BYTEA, flag CHAR DEFAULT 'y')
      CREATE TABLE u (code CHARACTER(5), name VARCHAR(9), words TEXT, loose BPCHAR, tz TIMESTAMPTZ)
      INSERT INTO t VALUES ('a', '10:00:05.25', '23:59:59.96', '{"b": 1,  "a": [1.50, "x"], "b": 2}', '\\x00ff')
      INSERT INTO t VALUES ('bc     ', '4:05 PM', '2027-01-01 01:02:03.04+05', ' [ ] ', 'a\\\\b\\001é'), ('', NULL, NULL, 'null', '')
      INSERT INTO t (code) VALUES ('a ') ON CONFLICT (code) DO UPDATE SET at = t.at + interval '20 hours', raw = t.raw || '\\x01'
      INSERT INTO u VALUES ('a', 'a ', 'a ', 'a ', '2027-07-01 23:30Z'), ('bc', 'bc', 'bc', 'a', '2027-01-01 23:30Z')\
      """;

  private static final String QUERIES =
      """
      SELECT code, at, rough, doc, raw, flag FROM t
      SELECT code || '|' AS a, concat(code, '|') AS b, length(code), octet_length(code), code LIKE 'a' AS c, code ~ ' $' AS d, upper(code) FROM t
      SELECT code FROM t WHERE code = 'a' OR code IN ('bc    ', 'longer')
      SELECT t.code, u.code = t.code AS a, name = t.code AS b, words = t.code AS c, loose < t.code AS d FROM t, u
      SELECT t.code, name FROM t JOIN u ON u.code = t.code
      SELECT count(*) AS n FROM u GROUP BY loose
      SELECT (SELECT count(*) FROM t WHERE length(t.code) < octet_length(loose)) FROM u
      SELECT min(code) AS a, max(code) AS b, min(at) AS c, max(rough) AS d, count(DISTINCT raw) FROM t
      SELECT doc -> 'a' AS a, doc ->> 'b' AS b, doc #>> '{a,-1}' AS c, doc -> 'a' -> 0 AS d, json_typeof(doc), doc::jsonb, json_array_length(doc -> 'a') FROM t
      SELECT at - rough AS a, DATE '2027-01-01' + at AS b, extract(epoch FROM at), at::time(0), at BETWEEN '06:00' AND '12:00' AS c, make_time(1, 2, 3.5) FROM t
      SELECT tz::time FROM u
      SELECT encode(raw, 'base64') AS a, encode(raw, 'escape') AS b, decode(encode(raw, 'hex'), 'hex'), sha256(raw), md5(raw), length(raw), substring(raw FROM 2 FOR 2), position('\\xff'::bytea IN raw) FROM t
      SELECT convert_from(convert_to(words, 'UTF8'), 'UTF8'), encode(convert_to(repeat(words, 57), 'UTF8'), 'base64') FROM u
      SELECT code, rank() OVER (ORDER BY raw) AS a, lag(doc) OVER (ORDER BY at) AS b FROM t\
      """;

  private static final String CATALOG =
      """
      SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0
      SELECT column_name, data_type, udt_name, character_maximum_length, datetime_precision FROM information_schema.columns WHERE table_name = 't'\
      """;

  @Test
  void queriesAndViewsGivePostgresRows() throws Exception {
    try (Connection postgres = PostgresServer.shared().connect();
        Connection dunlin = CLUSTER.connect(0)) {
      fill(postgres);
      fill(dunlin);
      for (String query : (QUERIES + "\n" + CATALOG).lines().toList()) {
        assertThat(rows(dunlin, query))
            .as(query)
            .containsExactlyInAnyOrderElementsOf(rows(postgres, query));
      }
      for (String query : QUERIES.lines().toList()) {
        run(
            dunlin,
            "CREATE OR REPLACE MATERIALIZED VIEW v WITH (timezone = 'Europe/Berlin') AS " + query);
        assertThat(rows(dunlin, "TABLE v"))
            .as(query)
            .containsExactlyInAnyOrderElementsOf(rows(postgres, query));
      }
      assertThatThrownBy(() -> run(dunlin, "INSERT INTO t VALUES ('long')"))
          .hasMessageContaining("too long for type character(3)");
      assertThatThrownBy(() -> run(dunlin, "CREATE TABLE k (doc JSON PRIMARY KEY)"))
          .hasMessageContaining("primary key of type json");
    }
  }

  private static void fill(Connection db) throws Exception {
    for (String sql : WRITES.lines().toList()) {
      run(db, sql);
    }
    // From its sixth run on, the driver sends what it can in binary.
    try (PreparedStatement insert =
        db.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?::json, ?)")) {
      for (int run = 1; run < 9; run++) {
        insert.setString(1, "p" + run);
        insert.setObject(2, LocalTime.of(run, 2, 3, 456_000));
        insert.setObject(3, LocalTime.of(run, 2, 3, 250_000_000));
        insert.setString(4, "{\"a\" :[ %d ]}".formatted(run));
        insert.setBytes(5, new byte[] {0, (byte) -run});
        insert.executeUpdate();
      }
    }
    CopyManager copies = db.unwrap(PGConnection.class).getCopyAPI();
    for (String format : new String[] {"binary", "text", "csv"}) {
      ByteArrayOutputStream all = new ByteArrayOutputStream();
      copies.copyOut("COPY t TO STDOUT (FORMAT %s)".formatted(format), all);
      run(db, "DELETE FROM t");
      copies.copyIn(
          "COPY t FROM STDIN (FORMAT %s)".formatted(format),
          new ByteArrayInputStream(all.toByteArray()));
    }
  }

  @Test
  void theJavaClientAndHttpWriteAndReadThem() throws Exception {
    try (Connection db = CLUSTER.connect(0);
        DunlinClient client = DunlinClient.connect(CLUSTER.nodes().addresses())) {
      run(db, "CREATE TABLE j (code CHAR(3) PRIMARY KEY, at TIME, doc JSON, raw BYTEA)");
      client.table("j").upsert("a", LocalTime.NOON, "{\"a\":\n1}", new byte[] {0, -1}).get();
      assertThatThrownBy(() -> client.table("j").upsert("x", null, "{", null).get())
          .hasMessageContaining("type json");
      try (Subscriber subscriber = client.subscribe("j")) {
        Batch snapshot = subscriber.next().rows();
        assertThat(JavaValues.row(client.describe("j"), snapshot, 0))
            .containsExactly("a  ", LocalTime.NOON, "{\"a\":\n1}", new byte[] {0, -1});
      }
      post(
          "tables/j/rows",
          "application/x-ndjson",
          "{\"code\":\"b\",\"at\":\"01:02:03\",\"doc\":\"x\",\"raw\":\"\\\\x01\"}");
      assertThat(post("sql", "application/json", "{\"sql\":\"SELECT * FROM j ORDER BY code\"}"))
          .containsSubsequence(
              "\"a  \"",
              "\"12:00:00\"",
              "{\"a\": 1}",
              "\"\\\\x00ff\"",
              "\"b  \"",
              "\"01:02:03\"",
              "\"x\"",
              "\"\\\\x01\"");
    }
  }

  private static String post(String path, String type, String body) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:%d/v1/%s".formatted(CLUSTER.port(0), path)))
              .header("Content-Type", type)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
