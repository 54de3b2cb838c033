package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * TUMBLE and HOP around changes of the clocks, against the bounds that PostgreSQL's clocks give.
 */
class TimeWindowsTest {
  private static final String EVENTS =
      """
      (SELECT day + step * INTERVAL '25 minutes' AS t
       FROM (VALUES (TIMESTAMPTZ '2026-03-07 12:00Z'), ('2026-03-28 12:00Z'), ('2026-10-24 12:00Z'),
                    ('2026-10-31 12:00Z')) days (day), generate_series(0, 120) step)
      """;

  private final TestDatabase dunlin = TestDatabase.loaded();

  @ParameterizedTest
  @ValueSource(
      strings = {"America/New_York", "Europe/Paris", "America/Havana", "Asia/Kolkata", "UTC"})
  void longSlidesFollowTheClocks(String zone) throws SQLException {
    // A bound is the first quarter of an hour at which the clocks have reached its reading.
    String instant =
        "SELECT min(q) FROM generate_series((s AT TIME ZONE 'UTC') - INTERVAL '1 day',"
            + " (s AT TIME ZONE 'UTC') + INTERVAL '8 days', '15 minutes') q WHERE q AT TIME ZONE '%s'"
                .formatted(zone);
    for (String shape :
        List.of(
            "1 day,1 day,0",
            "2 hours,2 hours,0",
            "6 hours,1 day,0",
            "1 day,36 hours,6 hours",
            "1 week,1 week,0")) {
      String[] parts = shape.split(",", -1);
      compare(
          "HOP(%s, t, '%s', '%s', INTERVAL '%s', '%s')"
              .formatted(EVENTS, parts[0], parts[1], parts[2], zone),
          """
          SELECT (%1$s >= s), (%1$s >= s + INTERVAL '%5$s'), count(*)
          FROM (SELECT s, t FROM %2$s e, generate_series(
                  date_bin('%4$s', (t AT TIME ZONE '%3$s') - INTERVAL '%5$s', TIMESTAMP '2001-01-01' + INTERVAL '%6$s') + INTERVAL '%4$s',
                  t AT TIME ZONE '%3$s', INTERVAL '%4$s') s) w
          GROUP BY s
          """
              .formatted(instant, EVENTS, zone, parts[0], parts[1], parts[2]));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"America/New_York", "Asia/Kathmandu"})
  void hoursMonthsAndQuartersAreThoseOfDateTrunc(String zone) throws SQLException {
    String query =
        "SELECT s, %s, count(*) FROM (SELECT date_trunc('%s', t, '%s') s FROM %s e) w GROUP BY s";
    String later = "((s AT TIME ZONE '" + zone + "') + INTERVAL '%s') AT TIME ZONE '" + zone + "'";
    compare(
        "TUMBLE(%s, t, INTERVAL '1 hour', '%s')".formatted(EVENTS, zone),
        query.formatted("s + INTERVAL '1 hour'", "hour", zone, EVENTS));
    compare(
        "TUMBLE(%s, t, INTERVAL '1 month', '%s')".formatted(EVENTS, zone),
        query.formatted(later.formatted("1 month"), "month", zone, EVENTS));
    compare(
        "TUMBLE(%s, t, INTERVAL '3 months', '%s')".formatted(EVENTS, zone),
        query.formatted(later.formatted("3 months"), "quarter", zone, EVENTS));
  }

  @Test
  void monthsSlide() throws SQLException {
    compare(
        "HOP(%s, t, '3 months', '1 year', INTERVAL '1 month')".formatted(EVENTS),
        "SELECT s, s + INTERVAL '1 year', count(*) FROM %s e, generate_series(TIMESTAMPTZ '2025-02-01', t, '3 months') s"
                .formatted(EVENTS)
            + " WHERE t < s + INTERVAL '1 year' GROUP BY s");
  }

  @Test
  void flinksSpellingMeansTheSame() {
    String query = "SELECT id, window_start, window_end FROM ";
    assertThat(
            dunlin.run(
                query
                    + "TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '10' MINUTE)) w"))
        .isEqualTo(dunlin.run(query + "HOP(a, ts, '5 minutes', '10 minutes')"));
    assertThat(
            dunlin.run(
                query
                    + "TABLE(SESSION(TABLE a PARTITION BY (x, y), DESCRIPTOR(ts), INTERVAL '5' MINUTE))"))
        .isEqualTo(dunlin.run(query + "SESSION((TABLE a) PARTITION BY (y, x), ts, '5 minutes')"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          TUMBLE(a)                                   | 42883
          TUMBLE(a, ts)                               | 42883
          TUMBLE(1, ts, '1 hour')                     | 42883
          TUMBLE(missing, ts, '1 hour')               | 42P01
          TUMBLE(a, x, '1 hour')                      | 42804
          TUMBLE(a, ts, 5)                            | 42804
          TUMBLE(a, ts, '0')                          | 22023
          TUMBLE(a, ts, NULL)                         | 22023
          TUMBLE(a, ts, x * INTERVAL '1 hour')        | 0A000
          TUMBLE(a, ts, '1 month 1 day')              | 0A000
          TUMBLE(a, ts, '1 day', 'Europe/Paris')      | 42804
          TUMBLE(a, ts::timestamptz, '1 day', 'Mars') | 22023
          TUMBLE(a, ts, '999999999 days')             | 22008
          HOP(a, ts, '1 second', '1 day')             | 54000
          SESSION(a, ts, '-1 second')                 | 22023
          SESSION(a, ts, '1 hour', x)                 | 42883
          generate_series(1, 1000000000000)           | 54000
          """)
  void mistakesAreRefused(String item, String state) {
    SqlException error =
        Assertions.catchThrowableOfType(
            SqlException.class, () -> dunlin.run("SELECT * FROM " + item));
    assertThat(error.state()).isEqualTo(state);
  }

  private void compare(String windows, String equivalent) throws SQLException {
    try (Connection postgres = PostgresServer.shared().connect()) {
      assertThat(
              dunlin
                  .run(
                      "SELECT window_start, window_end, count(*) FROM "
                          + windows
                          + " GROUP BY 1, 2")
                  .unordered()
                  .rows())
          .as(windows)
          .isNotEmpty()
          .isEqualTo(Outcome.of(postgres, equivalent).unordered().rows());
    }
  }
}
