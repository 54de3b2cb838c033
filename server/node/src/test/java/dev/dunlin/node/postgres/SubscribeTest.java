package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.row;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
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

  private static String nextChange(ResultSet stream) throws SQLException {
    do {
      assertThat(stream.next()).isTrue();
    } while (stream.getString("_op").equals("progress"));
    return row(stream);
  }
}
