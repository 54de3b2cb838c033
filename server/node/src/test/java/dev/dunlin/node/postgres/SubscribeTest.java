package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.row;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.util.ServerErrorMessage;

@Timeout(120)
class SubscribeTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void aFetchSizeStreamsEachKindOfChange() throws Exception {
    try (Connection writer = CLUSTER.connect(0);
        Connection reader = CLUSTER.connect(1);
        Statement statement = reader.createStatement()) {
      run(writer, "CREATE TABLE sales (id INT PRIMARY KEY, shop INT, n INT)");
      run(
          writer,
          "CREATE MATERIALIZED VIEW ratio AS SELECT shop, 100 / sum(n) FROM sales GROUP BY shop");
      run(writer, "INSERT INTO sales VALUES (1, 7, 4)");
      reader.setAutoCommit(false);
      statement.setFetchSize(100);
      ResultSet stream = statement.executeQuery("SUBSCRIBE ratio");
      assertThat(nextChange(stream)).endsWith("|1|insert|7|25");

      Map<String, String> steps = new LinkedHashMap<>();
      steps.put("UPDATE sales SET n = 5", "replace|7|20");
      steps.put("UPDATE sales SET n = 0", "error|7|null");
      steps.put("UPDATE sales SET n = 1", "replace|7|100");
      steps.put("DELETE FROM sales", "delete|7|100");
      for (Map.Entry<String, String> step : steps.entrySet()) {
        long version = number(writer, step.getKey() + " RETURNING _version");
        assertThat(nextChange(stream)).isEqualTo(version + "|1|" + step.getValue());
        stream.next();
        assertThat(row(stream)).isEqualTo(version + "|1|progress|null|null");
      }
      long last = stream.getLong(1);
      stream.next();
      assertThat(stream.getString("_op")).isEqualTo("progress");
      assertThat(stream.getLong(1)).isGreaterThan(last);
    }
  }

  @Test
  void aCanceledCopyResumesOnAnotherNode() throws Exception {
    try (Connection first = CLUSTER.connect(0);
        Connection second = CLUSTER.connect(2)) {
      run(second, "CREATE TABLE feed (id INT PRIMARY KEY); INSERT INTO feed VALUES (1)");
      PGConnection postgres = first.unwrap(PGConnection.class);
      CopyOut copy = postgres.getCopyAPI().copyOut("COPY (SUBSCRIBE feed) TO STDOUT");
      assertThat(new String(copy.readFromCopy(), StandardCharsets.UTF_8))
          .endsWith("\t1\tinsert\t1\n");
      assertThat(new String(copy.readFromCopy(), StandardCharsets.UTF_8))
          .endsWith("\t1\tprogress\t\\N\n");
      postgres.cancelQuery();
      ServerErrorMessage canceled =
          error(() -> {
            while (copy.readFromCopy() != null) {}
          });
      assertThat(canceled.getSQLState()).isEqualTo("57014");
      Matcher resume = Pattern.compile("SUBSCRIBE feed AFTER \\d+").matcher(canceled.getDetail());
      assertThat(resume.find()).isTrue();

      run(first, "INSERT INTO feed VALUES (2)");
      long version = number(first, "INSERT INTO feed VALUES (3) RETURNING _version");
      second.setAutoCommit(false);
      run(second, "DECLARE resumed CURSOR FOR " + resume.group());
      List<String> rows = new ArrayList<>();
      while (rows.isEmpty() || Long.parseLong(rows.getLast().replaceAll("\\|.*", "")) < version) {
        rows.addAll(rows(second, "FETCH ALL FROM resumed"));
      }
      assertThat(
              rows.stream()
                  .filter(row -> !row.contains("progress"))
                  .map(row -> row.replaceFirst("\\d+\\|1\\|", "")))
          .containsExactlyInAnyOrder("insert|2", "insert|3");
    }
  }

  @Test
  void aTimeOutOrADropEndsASubscriptionAndNotItsSession() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE brief (id INT PRIMARY KEY)");
      run(db, "SET statement_timeout = '300ms'");
      assertThat(error(() -> run(db, "SUBSCRIBE brief")).getMessage()).contains("timeout");
      run(db, "RESET statement_timeout");

      run(db, "DECLARE doomed CURSOR WITH HOLD FOR SUBSCRIBE brief WITHOUT SNAPSHOT");
      assertThat(rows(db, "FETCH doomed").getFirst()).contains("progress");
      run(db, "DROP TABLE brief");
      ServerErrorMessage dropped =
          error(() -> {
            while (!rows(db, "FETCH ALL FROM doomed").isEmpty()) {}
          });
      assertThat(dropped.getSQLState()).isEqualTo("42P01");
      assertThat(number(db, "SELECT 1")).isEqualTo(1);
    }
  }

  @Test
  void oneWithoutASnapshotGetsEveryChangeAfterItsDeclare() throws Exception {
    try (Connection db = CLUSTER.connect(0);
        Connection writer = CLUSTER.connect(1)) {
      for (String table : List.of("new1", "new2", "new3")) {
        run(db, "CREATE TABLE %s (id INT)".formatted(table));
        run(db, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE %s WITHOUT SNAPSHOT".formatted(table));
        long version =
            number(writer, "INSERT INTO %s VALUES (1) RETURNING _version".formatted(table));
        assertThat(changesThrough(db, version)).containsExactly(version + "|1|insert|1");
        run(db, "CLOSE c");
      }
    }
  }

  @Test
  void aHeldCursorEndsWithAFetchThatFailsAfterSomeRows() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(
          db,
          "DECLARE c CURSOR WITH HOLD FOR SELECT g, 'row ' || g FROM generate_series(1, 1000000) g");
      assertThat(stateOf(db, "SELECT 1 / 0")).isEqualTo("22012");
      assertThat(rows(db, "FETCH c")).hasSize(1);
      run(db, "SET statement_timeout = '20ms'");
      assertThat(stateOf(db, "FETCH ALL FROM c")).isEqualTo("57014");
      run(db, "RESET statement_timeout");
      try {
        // On a busy machine the time may have passed before the first row.
        assertThat(rows(db, "FETCH c")).containsExactly("2|row 2");
      } catch (SQLException ended) {
        assertThat(ended.getSQLState()).isEqualTo("55000");
      }
    }
  }

  @Test
  void versionsWhoseChangesWereNotKeptComeOneByOne() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE alerts (id INT PRIMARY KEY)");
      long before = number(db, "SHOW last_version");
      long came = number(db, "INSERT INTO alerts VALUES (1) RETURNING _version");
      long went = number(db, "DELETE FROM alerts WHERE id = 1 RETURNING _version");
      run(db, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE alerts AFTER " + before);
      try {
        assertThat(changesThrough(db, went))
            .containsExactly(came + "|1|insert|1", went + "|1|delete|1");
      } catch (SQLException tooLate) {
        assertThat(tooLate.getSQLState()).isEqualTo("72000");
      }
    }
  }

  @Test
  void oneThatIsBehindGetsEveryVersionBeforeOtherColumns() throws Exception {
    try (Connection db = CLUSTER.connect(0);
        Connection writer = CLUSTER.connect(1)) {
      run(db, "CREATE TABLE wide (id INT PRIMARY KEY, pad TEXT)");
      run(db, "INSERT INTO wide SELECT g, repeat('x', 1000) || g FROM generate_series(1, 40000) g");
      run(db, "CREATE MATERIALIZED VIEW shown AS TABLE wide");
      run(db, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE shown");
      run(db, "FETCH c");
      long version = number(writer, "INSERT INTO wide VALUES (0, 'late') RETURNING _version");
      run(writer, "CREATE OR REPLACE MATERIALIZED VIEW shown AS SELECT *, 1 AS more FROM wide");
      assertThat(changesThrough(db, version))
          .hasSize(40_000)
          .endsWith(version + "|1|insert|0|late");
      assertThat(error(() -> changesThrough(db, Long.MAX_VALUE)).getSQLState()).isEqualTo("42804");
    }
  }

  /** Fetches from the cursor {@code c}. */
  private static List<String> changesThrough(Connection db, long version) throws SQLException {
    List<String> changes = new ArrayList<>();
    while (true) {
      for (String row : rows(db, "FETCH 5000 FROM c")) {
        if (!row.contains("|progress|")) {
          changes.add(row);
        } else if (Long.parseLong(row.substring(0, row.indexOf('|'))) >= version) {
          return changes;
        }
      }
    }
  }

  private static String nextChange(ResultSet stream) throws SQLException {
    do {
      assertThat(stream.next()).isTrue();
    } while (stream.getString("_op").equals("progress"));
    return row(stream);
  }
}
