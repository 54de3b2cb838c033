package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A definition with a constant that can never work is refused, and what it would replace stays. */
class FailingConstantsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  /** The SQLSTATE, what the message must have, and the value. */
  private static final String REFUSED =
      """
      22023 ; Pariss ; at AT TIME ZONE 'Europe/Pariss'
      22023 ; Pariss ; date_trunc('day', at, 'Europe/' || 'Pariss')
      22023 ; Pariss ; date_trunc(t, at, 'Europe/Pariss')
      22023 ; Pariss ; make_timestamptz(n, 1, 1, 0, 0, 0, 'Europe/Pariss')
      22023 ; Pariss ; at AT TIME ZONE coalesce(t, 'Europe/Pariss')
      22023 ; Pariss ; at AT TIME ZONE CASE n WHEN 1 THEN 'UTC' ELSE 'Europe/Pariss' END
      22023 ; Pariss ; CASE WHEN n = 99 THEN at AT TIME ZONE 'Europe/Pariss' END
      22023 ; 1 day ; at AT TIME ZONE INTERVAL '1 day'
      22023 ; dya ; date_trunc('dya', at)
      22023 ; dya ; date_trunc('dya', at, t)
      22023 ; dya ; extract(dya FROM at)
      22023 ; dya ; date_part('dya', at - at)
      0A000 ; hour ; extract(hour FROM at::date)
      0A000 ; 1 mon ; date_bin('1 month', at, '2000-01-01')
      0A000 ; TZ ; to_char(at, 'HH24:MI TZ')
      0A000 ; S999 ; to_char(n, 'S999')
      0A000 ; TZH ; to_timestamp(t, 'YYYY-MM-DD HH24 TZH')
      0A000 ; %I ; format('%I', t)
      22023 ; %s %s ; format('%s %s', t)
      2201B ; '(' ; t ~ '('
      2201B ; [a ; regexp_replace(t, '[a', 'b')
      0A000 ; (a)\\1 ; t ~* '(a)\\1'
      0A000 ; (a+)* ; substring(t FROM 'x(a+)*')
      0A000 ; (a+)* ; regexp_replace(t, 'x(a+)*', '\\1')
      0A000 ; q ; regexp_replace(t, 'a', 'b', 'q')
      22025 ; a\\ ; t LIKE ANY (ARRAY['b', 'a\\'])
      22025 ; ab ; t ILIKE 'x' ESCAPE 'ab'
      22P02 ; abc ; n + 'abc'::text::int
      22003 ; 99999 ; n + 99999::smallint
      22007 ; soon ; to_date('soon', 'YYYY-MM-DD')
      22012 ; / 0 ; n / 0
      22012 ; % 0 ; n % (1 - 1)
      22011 ; -1 ; substr(t, 1, -1)
      22023 ; 0 ; split_part(t, ',', 0)
      22008 ; 13 ; make_date(n, 13, 1)
      2201G ; 5 ; width_bucket(n, 5, 5, 3)
      """;

  private static final String ACCEPTED =
      """
      at AT TIME ZONE t
      TIMESTAMP '2027-01-01' AT TIME ZONE t
      date_trunc(t, at, 'Europe/Paris')
      to_date(t, 'DD Mon YYYY')
      to_date('04 Jan 2027', t)
      to_char(DATE '2027-01-01', t)
      format(t, 1)
      'abc' ~ t
      regexp_replace(t, 'x(a+)*', '\\\\1')
      t::timestamptz
      make_date(n, 2, 29)
      make_date(2027, n, 31)
      width_bucket(5, n, id, 3)
      6 / n + 2147483647
      log(n, 8) + power(0, n) + ln(n - 5)
      n / coalesce(id, 0)
      n::numeric(2, 2) * 3
      CASE WHEN coalesce(t, 'n/a') <> 'n/a' THEN coalesce(t, 'n/a')::int END
      CASE WHEN 0 = 0 THEN NULL ELSE at AT TIME ZONE 'none' END
      CASE WHEN n < 0 THEN 1 / 0 END
      1 = 0 AND t ~ '('
      generate_series(at, '2040-01-01', '1 second')
      """;

  private static Connection link;

  @BeforeAll
  static void load() throws SQLException {
    link = CLUSTER.connect(0);
    run(link, "CREATE TABLE s (id INT PRIMARY KEY, n INT, t TEXT, at TIMESTAMPTZ)");
    run(link, "INSERT INTO s VALUES (1, 1, 'UTC', '2027-01-04 02:00Z')");
    run(link, "CREATE MATERIALIZED VIEW rule AS SELECT id FROM s");
    run(link, "CREATE VIEW plain AS SELECT id FROM s");
  }

  @AfterAll
  static void close() throws SQLException {
    link.close();
  }

  @Test
  void eachKindOfConstantIsRefusedByNameInAnyZone() throws SQLException {
    for (String zone : List.of("Asia/Tokyo", "UTC")) {
      run(link, "SET TIME ZONE '%s'".formatted(zone));
      for (String line : REFUSED.lines().toList()) {
        String[] parts = line.split(" ; ", -1);
        for (String definition :
            List.of(
                "CREATE MATERIALIZED VIEW fresh AS SELECT %s AS x FROM s",
                "CREATE OR REPLACE MATERIALIZED VIEW rule AS SELECT id FROM s WHERE (%s) IS NULL",
                "CREATE OR REPLACE VIEW plain AS SELECT id FROM s WHERE (%s) IS NULL",
                "CREATE TABLE checked (n INT, t TEXT, at TIMESTAMPTZ, CHECK ((%s) IS NULL))")) {
          String sql = definition.formatted(parts[2]);
          assertThatThrownBy(() -> run(link, sql), "%s", sql)
              .hasMessageContaining(parts[1])
              .hasFieldOrPropertyWithValue("SQLState", parts[0]);
        }
      }
    }
    assertThat(rows(link, "TABLE rule UNION ALL TABLE plain")).containsExactly("1", "1");
  }

  @Test
  void aConstantIsFoundInEveryClause() {
    String bad = "at AT TIME ZONE 'Europe/Pariss'";
    for (String query :
        List.of(
            "SELECT count(*) FROM s GROUP BY %s",
            "SELECT max(%s) FROM s",
            "SELECT count(*) FILTER (WHERE %s IS NULL) FROM s",
            "SELECT id FROM s ORDER BY %s",
            "SELECT rank() OVER (PARTITION BY %s) FROM s",
            "SELECT lag(%s) OVER (ORDER BY id) FROM s",
            "SELECT id FROM s LEFT JOIN (SELECT at::timestamp AS u FROM s) o ON u = %s",
            "SELECT id FROM rule WHERE EXISTS (SELECT FROM s WHERE %s IS NULL)",
            "SELECT NULL AS x UNION SELECT %s FROM s",
            "WITH p AS (SELECT 'Europe/Pariss' AS z) SELECT at AT TIME ZONE z FROM s, p",
            "SELECT generate_series(1, n, 0) FROM s",
            "SELECT id FROM TUMBLE(s, at, INTERVAL '1 day', 'Europe/Pariss')")) {
      assertThat(stateOf(link, "CREATE MATERIALIZED VIEW fresh AS " + query.formatted(bad)))
          .as(query)
          .isEqualTo("22023");
    }
  }

  @Test
  void aReplaceThatWouldTurnAWorkingViewIntoErrorsIsRefused() throws SQLException {
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT id, n FROM u WHERE ";
    run(link, "CREATE TABLE u (id INT PRIMARY KEY, n INT, at TIMESTAMP)");
    run(link, "INSERT INTO u VALUES (1, 1, '2027-01-04'), (2, 2, '2027-01-04')");
    run(link, replace + "n > 0");
    Map.of(
            "at AT TIME ZONE (SELECT 'Europe/Pariss') IS NOT NULL",
            "22023",
            "log(1, id) > 0",
            "22012",
            "repeat(n::text, 2000000000) <> ''",
            "54000",
            "n = 1 OR log(1, id) > 0",
            "22012")
        .forEach((condition, state) ->
            assertThatThrownBy(() -> run(link, replace + condition), "%s", condition)
                .hasMessageContaining("The replace was refused")
                .hasFieldOrPropertyWithValue("SQLState", state));
    assertThat(rows(link, "SELECT id FROM alerts ORDER BY 1")).containsExactly("1", "2");

    // The errors may be in a view over the replaced one.
    run(link, "CREATE MATERIALIZED VIEW shares AS SELECT id, 10 / n AS share FROM alerts");
    assertThatThrownBy(() ->
            run(link, "CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT id, 0 AS n FROM u"))
        .hasMessageContaining("\"shares\" would have an error in 2 of its 2 rows");

    // Bad input does not bar an edit, unless that leaves no good row.
    run(link, "INSERT INTO u VALUES (3, 3, '2027-01-04')");
    String ratios =
        "CREATE OR REPLACE MATERIALIZED VIEW ratios AS SELECT id, (%s)::int AS x FROM u";
    run(link, ratios.formatted("6 / (n - 3)"));
    run(link, ratios.formatted("12 / (n - 3)"));
    assertThat(stateOf(link, ratios.formatted("log(1, id)"))).isEqualTo("22012");
    assertThat(rows(link, "SELECT x FROM ratios WHERE id = 1")).containsExactly("-6");
  }

  @Test
  void whatSomeRowCanPassIsAccepted() throws SQLException {
    for (String value : ACCEPTED.lines().toList()) {
      assertThat(
              rows(
                  link,
                  "EXPLAIN CREATE MATERIALIZED VIEW fresh AS SELECT %s AS x FROM s"
                      .formatted(value)))
          .isNotEmpty();
    }
    run(link, "CREATE VIEW mine AS SELECT id FROM s WHERE id = current_user::int");
  }
}
