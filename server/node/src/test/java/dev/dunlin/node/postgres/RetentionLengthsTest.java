package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class RetentionLengthsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void aLengthThatCanBeReadInTwoWaysIsRefused() throws Exception {
    String alter = "ALTER TABLE t SET (event_time = 'at', retention = '%s')";
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
      run(db, "INSERT INTO t VALUES (1, now() - interval '1 hour')");
      for (String length : List.of("6m", "6 M", "1y 6m", "24", "1 day 12", "1:30", "1-6")) {
        assertThat(error(() -> run(db, alter.formatted(length))).getMessage())
            .isEqualTo("ambiguous value for option \"retention\": " + length);
      }
      for (String length :
          List.of(
              "6 mon", "600min", "1.5 days", "36h", "1 day 12:00:00", "P6M", "1 day, 2 hours")) {
        run(db, alter.formatted(length));
      }
      assertThat(rows(db, "SELECT k FROM t")).containsExactly("1");
    }
  }

  @Test
  void localTimesOfAWesternZoneDoNotExpireEarly() throws Exception {
    String create =
        "CREATE TABLE %s (k INT, at TIMESTAMP DEFAULT now()) WITH (event_time = 'at', retention = '2 hours')";
    try (Connection utc = CLUSTER.connect(0);
        Connection west = CLUSTER.connect(1)) {
      run(utc, "SET timezone = 'UTC'");
      run(west, "SET timezone = 'Pacific/Honolulu'");
      run(west, create.formatted("made_west"));
      run(west, "INSERT INTO made_west VALUES (1), (2)");
      run(utc, "ALTER TABLE made_west SET (retention = '1 hour')");
      run(west, "INSERT INTO made_west VALUES (3)");
      assertThat(rows(utc, "SELECT count(*) FROM made_west")).containsExactly("3");
      assertThat(
              error(() ->
                      run(west, "INSERT INTO made_west VALUES (4, now() - interval '61 minutes')"))
                  .getMessage())
          .contains("older than its retention");

      run(utc, create.formatted("made_utc"));
      assertThat(error(() -> run(west, "INSERT INTO made_utc VALUES (1)")).getMessage())
          .contains("would expire early");
      run(utc, "ALTER TABLE made_utc SET (timezone = 'Pacific/Honolulu')");
      run(west, "INSERT INTO made_utc VALUES (1)");
      assertThat(rows(utc, "SELECT k FROM made_utc")).containsExactly("1");
    }
  }

  @Test
  void anEasternSessionDoesNotShortenTheRetentionOfTimesInUtc() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "SET timezone = 'Asia/Tokyo'");
      run(db, "CREATE TABLE east (at TIMESTAMP) WITH (event_time = 'at', retention = '1 hour')");
      run(db, "INSERT INTO east VALUES (now() AT TIME ZONE 'UTC')");
      assertThat(rows(db, "SELECT count(*) FROM east")).containsExactly("1");
    }
  }
}
