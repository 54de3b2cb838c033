package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.testkit.PostgresServer;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Sessions in other zones than UTC, beside PostgreSQL. */
@Timeout(120)
class TimeZonesTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  /** Hours that clocks skip or repeat in the zones below, and one from before there were zones. */
  private static final List<String> TIMES =
      List.of(
          "2026-03-07 02:30",
          "2026-03-08 02:30",
          "2026-03-29 02:30",
          "2026-04-05 01:45",
          "2026-10-04 02:15",
          "2026-10-25 02:30",
          "2026-10-31 01:30",
          "2026-11-01 01:30",
          "2026-11-01 05:30Z",
          "2026-12-31 23:59:59.5",
          "1800-01-01");

  private static final List<String> EXPRESSIONS =
"""
z
z::timestamp, z::date, z::text, z::varchar(13), w::timestamptz, d::timestamptz, t::timestamptz
w = z, d < z, w IN (z, z + interval '1 hour'), nullif(w, z), nullif(z, d), greatest(w, z), coalesce(d, z)
z + interval '1 day', z - interval '1 month 1 day 1 hour', interval '24 hours' + z, z + (z - d), z - w
date_trunc('day', z), date_trunc('hour', z), date_trunc('month', z), date_trunc('week', d), date_trunc('day', z, 'UTC')
extract(hour FROM z), extract(epoch FROM z), extract(dow FROM z), date_part('day', z)
extract(timezone FROM z), extract(timezone_hour FROM z), extract(timezone_minute FROM z)
to_char(z, 'YYYY-MM-DD HH24:MI'), concat(z, '!'), 'at ' || z, date(z), z AT TIME ZONE 'Asia/Tokyo', w AT TIME ZONE 'UTC'
date_bin('1 day', z, '1700-01-01'), z > '2026-11-01 01:00', timestamp '2026-07-01' = timestamptz '2026-07-01'
(SELECT count(*) FROM times other WHERE other.w = times.z), w IN (SELECT z FROM times)
timestamptz '2026-03-08 03:15' < ANY (SELECT w FROM (VALUES (timestamp '2026-03-08 02:30'), ('2026-03-08 03:00')) v (w))
age(z, timestamptz '2026-03-01 12:00'), make_timestamptz(2026, 11, 1, 1, 30, 0), to_timestamp(t, 'YYYY-MM-DD HH24:MI'), format('%s', z)
count(*) OVER (ORDER BY z RANGE '1 day' PRECEDING), count(*) OVER (ORDER BY z DESC RANGE BETWEEN '1 month' PRECEDING AND '25 hours' FOLLOWING)
(SELECT count(*) FROM times other WHERE other.z BETWEEN times.z - interval '1 day' AND times.z + interval '1 month')
(SELECT max(day) FROM times other, generate_series(z - interval '2 days', z + interval '2 days', '1 day') day WHERE other.t = times.t)
current_setting('TimeZone'), current_date = now()::date, localtimestamp = now()::timestamp
"""
          .lines()
          .toList();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'america/new_york'",
        "'Australia/Lord_Howe'",
        "'Europe/Berlin'",
        "'Asia/Kolkata'",
        "-8",
        "5.5",
        "0",
        "'+03:30'",
        "INTERVAL '+05:30' HOUR TO MINUTE",
        "INTERVAL '-04:10' HOUR TO MINUTE",
        "INTERVAL '+04:06' HOUR TO MINUTE",
        "'GMT-2'"
      })
  void giveWhatPostgresGives(String zone) throws Exception {
    try (Connection ours = CLUSTER.connect(0);
        Connection theirs = PostgresServer.shared().connect()) {
      for (Connection db : List.of(ours, theirs)) {
        run(db, "SET TIME ZONE " + zone);
        run(db, "DROP TABLE IF EXISTS times");
        run(db, "CREATE TABLE times (t TEXT PRIMARY KEY, z TIMESTAMPTZ, w TIMESTAMP, d DATE)");
        run(
            db,
            "INSERT INTO times VALUES "
                + TIMES.stream()
                    .map(time -> "('?', '?', '?', '?')".replace("?", time))
                    .collect(Collectors.joining(",")));
      }
      for (String expressions : EXPRESSIONS) {
        String query = "SELECT t, " + expressions + " FROM times ORDER BY 1";
        assertThat(rows(ours, query)).as(query).isEqualTo(rows(theirs, query));
      }
    }
  }

  @Test
  void aZoneWinsOverAnAbbreviationOfTheSameName() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "SET TIME ZONE CET");
      assertThat(
              rows(
                  db,
                  "SELECT z, z::timestamp FROM (VALUES (timestamptz '2026-07-01 12:00 CET')) v (z)"))
          .containsExactly("2026-07-01 13:00:00+02|2026-07-01 13:00:00");
    }
  }

  @Test
  void aPlainViewComputesInItsReadersZoneAndKeepsItsLiterals() throws Exception {
    try (Connection ours = CLUSTER.connect(0);
        Connection theirs = PostgresServer.shared().connect()) {
      for (Connection link : List.of(ours, theirs)) {
        run(link, "SET TIME ZONE 'America/New_York'");
        run(link, "CREATE TABLE seen (at TIMESTAMPTZ PRIMARY KEY)");
        run(link, "INSERT INTO seen VALUES ('2027-01-04 03:00Z'), ('2027-01-04 16:00Z')");
        run(
            link,
            """
            CREATE VIEW local AS SELECT at::text AS a, at::date AS b, extract(hour FROM at) AS c,
              at >= '2027-01-04' AS d, at >= DATE '2027-01-04' AS e, (TIMESTAMPTZ '2027-01-04')::text AS f,
              '2027-01-04'::text::timestamptz::text AS g, to_char(date_trunc('day', at), 'DD HH24') AS h
            FROM seen\
            """);
        run(link, "CREATE VIEW above AS SELECT * FROM local");
        run(link, "SET TIME ZONE 'Asia/Tokyo'");
        run(link, "CREATE MATERIALIZED VIEW in_tokyo AS SELECT * FROM above");
      }
      for (String zone : List.of("UTC", "Asia/Tokyo", "America/New_York")) {
        for (String view : List.of("local", "above", "in_tokyo")) {
          String query = "SELECT * FROM %s ORDER BY 1".formatted(view);
          run(ours, "SET TIME ZONE '%s'".formatted(zone));
          run(theirs, "SET TIME ZONE '%s'".formatted(zone));
          assertThat(SqlCluster.rows(ours, query))
              .as("%s in %s", view, zone)
              .isEqualTo(SqlCluster.rows(theirs, query));
        }
      }
    }
  }

  @Test
  void timesAroundAChangeOfTheClocksAreAsInPostgres() throws Exception {
    try (Connection ours = CLUSTER.connect(0);
        Connection theirs = PostgresServer.shared().connect()) {
      run(ours, "SET TIME ZONE 'America/New_York'");
      run(theirs, "SET TIME ZONE 'America/New_York'");
      for (String query :
          List.of(
              """
              WITH t AS (SELECT generate_series(TIMESTAMPTZ '2026-11-01 03:45Z', '2026-11-01 08:00Z', '15 min') AS t)
              SELECT age(a.t, b.t)::text FROM t a, t b ORDER BY a.t, b.t\
              """,
              """
              SELECT (t || ' MSK')::timestamptz::text, (t AT TIME ZONE 'MSK')::text
              FROM (VALUES (TIMESTAMP '2011-03-27'), ('2014-10-26')) d (d),
                generate_series(d, d + '4 hours', '30 min') t ORDER BY t\
              """)) {
        assertThat(SqlCluster.rows(ours, query)).isEqualTo(SqlCluster.rows(theirs, query));
      }
    }
  }

  @Test
  void aViewKeepsTheZoneInWhichItWasCreated() throws Exception {
    try (Connection author = CLUSTER.connect(0);
        Connection reader = CLUSTER.connect(1)) {
      run(author, "SET TIME ZONE 'America/New_York'");
      run(reader, "SET TIME ZONE 'Asia/Tokyo'");
      run(author, "CREATE TABLE events (at TIMESTAMPTZ PRIMARY KEY)");
      String query = "SELECT at::date AS d, date_trunc('day', at) AS start FROM events";
      run(author, "CREATE VIEW plain WITH (timezone = 'America/New_York') AS " + query);
      run(author, "CREATE MATERIALIZED VIEW kept AS " + query);
      CopyManager copies = reader.unwrap(PGConnection.class).getCopyAPI();
      copies.copyIn("COPY events FROM STDIN", new StringReader("2027-01-05 10:00"));
      run(reader, "CREATE OR REPLACE VIEW plain AS " + query + " WHERE true");
      run(reader, "CREATE MATERIALIZED VIEW over_plain AS TABLE plain");
      // A view is bound again when one that it reads is replaced.
      run(author, "CREATE MATERIALIZED VIEW copied AS TABLE events");
      run(author, "CREATE MATERIALIZED VIEW over_copied AS " + query.replace("events", "copied"));
      run(reader, "CREATE OR REPLACE MATERIALIZED VIEW copied AS SELECT DISTINCT at FROM events");
      run(reader, "CREATE OR REPLACE MATERIALIZED VIEW kept AS " + query + " WHERE true");
      for (String view : List.of("plain", "kept", "over_plain", "over_copied")) {
        StringWriter text = new StringWriter();
        copies.copyOut("COPY (TABLE " + view + ") TO STDOUT CSV", text);
        assertThat(text).hasToString("2027-01-04,2027-01-04 14:00:00+09\n");
      }

      String zone = "SELECT timezone FROM dunlin.queries WHERE name = 'kept'";
      assertThat(SqlCluster.rows(reader, zone)).containsExactly("America/New_York");
      String named = "CREATE OR REPLACE MATERIALIZED VIEW kept WITH (timezone = '%s') AS " + query;
      assertThat(SqlCluster.stateOf(author, named.formatted("+02"))).isEqualTo("22023");
      run(author, named.formatted("europe/paris"));
      assertThat(SqlCluster.rows(author, zone)).containsExactly("Europe/Paris");
      assertThat(SqlCluster.rows(author, "SELECT d FROM kept")).containsExactly("2027-01-05");
    }
  }
}
