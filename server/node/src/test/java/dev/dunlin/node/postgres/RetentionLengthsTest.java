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
  void aRetentionOnLocalTimesMustNameTheirZone() throws Exception {
    String create =
        "CREATE TABLE local (k INT, at TIMESTAMP DEFAULT now(), other TIMESTAMP) WITH (event_time = 'at', retention = '2 hours'%s)";
    try (Connection utc = CLUSTER.connect(0);
        Connection west = CLUSTER.connect(1)) {
      run(utc, "SET timezone = 'UTC'");
      run(west, "SET timezone = 'Pacific/Honolulu'");
      for (Connection db : List.of(utc, west)) {
        assertThat(error(() -> run(db, create.formatted(""))).getMessage())
            .contains("needs the option \"timezone\"");
      }
      run(utc, create.formatted(", timezone = 'Pacific/Honolulu'"));
      run(west, "INSERT INTO local VALUES (1), (2)");
      run(utc, "ALTER TABLE local SET (retention = '1 hour')");
      run(west, "INSERT INTO local VALUES (3)");
      assertThat(rows(utc, "SELECT count(*) FROM local")).containsExactly("3");
      assertThat(
              error(() -> run(west, "INSERT INTO local VALUES (4, now() - interval '61 minutes')"))
                  .getMessage())
          .contains("older than its retention");

      // The zone belongs to the column, and goes with the retention.
      assertThat(error(() -> run(utc, "ALTER TABLE local SET (event_time = 'other')")).getMessage())
          .contains("needs the option \"timezone\"");
      run(utc, "ALTER TABLE local RESET (retention)");
      String again = "ALTER TABLE local SET (event_time = 'at', retention = '1 hour')";
      assertThat(error(() -> run(utc, again)).getMessage())
          .contains("needs the option \"timezone\"");
    }
  }

  @Test
  void theSessionsZoneDoesNotShortenTheRetentionOfTimesInUtc() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "SET timezone = 'Asia/Tokyo'");
      run(
          db,
          "CREATE TABLE east (at TIMESTAMP) WITH (event_time = 'at', retention = '1 hour', timezone = 'UTC')");
      run(db, "INSERT INTO east VALUES (now() AT TIME ZONE 'UTC')");
      assertThat(rows(db, "SELECT count(*) FROM east")).containsExactly("1");
    }
  }
}
