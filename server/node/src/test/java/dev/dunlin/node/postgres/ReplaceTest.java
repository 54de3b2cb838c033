package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.row;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Subscriber;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.util.ServerErrorMessage;

/** CREATE OR REPLACE MATERIALIZED VIEW, as clients see it. */
@Timeout(120)
class ReplaceTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();
  private static final String REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW ";

  private Connection author;
  private Connection other;

  @BeforeEach
  void createSales() throws SQLException {
    author = CLUSTER.connect(0);
    other = CLUSTER.connect(1);
    run(author, "CREATE TABLE sales (id INT PRIMARY KEY, shop INT NOT NULL, amount NUMERIC(8, 2))");
    run(author, "INSERT INTO sales VALUES (1, 1, 5), (2, 1, 20), (3, 2, 30), (4, 3, 1)");
    run(author, REPLACE + "spend AS SELECT shop, sum(amount) AS total FROM sales GROUP BY shop");
  }

  @AfterEach
  void dropSales() throws SQLException {
    other.close();
    run(author, "DROP TABLE sales CASCADE");
    author.close();
  }

  @Test
  void subscribersGetTheDifferenceAndResumeAcrossIt() throws SQLException {
    run(author, "CREATE MATERIALIZED VIEW shops AS SELECT count(*) AS n FROM spend");
    try (Connection third = CLUSTER.connect(2)) {
      CopyOut spend = copy(other, "spend");
      CopyOut shops = copy(third, "shops");
      long before = Long.parseLong(nextVersion(spend).getFirst().split("\\|", -1)[0]);
      nextVersion(shops);

      long at =
          define(
              REPLACE
                  + "spend AS SELECT shop, max(amount) AS total FROM sales WHERE amount > 1 GROUP BY shop");
      List<String> difference = List.of(at + "|2|delete|3|1.00", at + "|2|replace|1|20.00");
      assertThat(nextVersion(spend)).isEqualTo(difference);
      assertThat(nextVersion(shops)).containsExactly(at + "|2|replace|2");

      long later = number(author, "INSERT INTO sales VALUES (5, 2, 31) RETURNING _version");
      assertThat(nextVersion(spend)).containsExactly(later + "|2|replace|2|31.00");
      try (Connection resumer = CLUSTER.connect(0)) {
        CopyOut resumed = copy(resumer, "spend AFTER " + before);
        assertThat(nextVersion(resumed)).isEqualTo(difference);
        assertThat(nextVersion(resumed)).containsExactly(later + "|2|replace|2|31.00");
      }
      assertThat(
              rows(
                  author,
                  "SELECT name, first_version FROM dunlin.query_versions WHERE query_version = 2 AND last_version IS NULL ORDER BY 1"))
          .containsExactly("shops|" + at, "spend|" + at);
    }
  }

  @Test
  void everyKindOfSubscriberIsToldOfNewColumns() throws Exception {
    try (Connection third = CLUSTER.connect(2);
        DunlinClient client = DunlinClient.connect(List.of("127.0.0.1:" + CLUSTER.port(2)));
        Subscriber java = client.subscribe("spend")) {
      CopyOut copy = copy(other, "spend");
      nextVersion(copy);
      run(third, "DECLARE feed CURSOR WITH HOLD FOR SUBSCRIBE spend");
      assertThat(rows(third, "FETCH 4 FROM feed")).hasSize(4);
      long before = java.next().version();

      long at =
          define(
              REPLACE
                  + "spend AS SELECT shop, sum(amount) AS total, count(*) FROM sales GROUP BY shop");
      String told = "the columns or the key of \"spend\" changed at version " + at;
      List<String> lines = new ArrayList<>();
      ServerErrorMessage end =
          error(() -> {
            while (true) {
              lines.add(line(copy));
            }
          });
      assertThat(end.getSQLState()).isEqualTo("42804");
      assertThat(end.getMessage()).isEqualTo(told);
      assertThat(lines).allMatch(line -> line.contains("|1|progress|"));
      assertThat(
              error(
                      () -> {
                        while (true) {
                          rows(third, "FETCH 1 FROM feed");
                        }
                      })
                  .getMessage())
          .isEqualTo(told);
      assertThatThrownBy(
              () -> {
                while (true) {
                  assertThat(java.next().version()).isLessThan(at);
                }
              })
          .hasMessage(told);
      ThrowingCallable resumed =
          () -> {
            CopyOut late = copy(third, "spend AFTER " + before);
            while (true) {
              assertThat(line(late)).contains("|1|progress|");
            }
          };
      assertThat(error(resumed).getMessage()).isEqualTo(told);
      try (Subscriber again = client.subscribe("spend")) {
        assertThat(again.relation().fields()).hasSize(3);
        assertThat(again.next().queryVersion()).isEqualTo(2);
      }
    }
  }

  @Test
  void dependentsKeepTheirColumnsAndThoseThatWouldBreakRefuse() throws SQLException {
    run(author, "CREATE MATERIALIZED VIEW big AS SELECT * FROM spend WHERE total > 26");
    run(author, "CREATE VIEW names AS SELECT shop FROM big");
    run(author, "CREATE MATERIALIZED VIEW top AS SELECT max(shop) FROM names");
    run(
        author,
        REPLACE
            + "spend AS SELECT count(*) AS n, 2 * sum(amount) AS total, shop FROM sales GROUP BY shop");
    assertThat(rows(other, "SELECT *, _query_version FROM big ORDER BY 1"))
        .containsExactly("1|50.00|2", "2|60.00|2");
    assertThat(rows(other, "SELECT *, _query_version FROM top")).containsExactly("2|2");

    ServerErrorMessage refusal =
        error(() -> run(author, REPLACE + "spend AS SELECT shop FROM sales"));
    assertThat(refusal.getSQLState()).isEqualTo("2BP01");
    assertThat(refusal.getDetail()).contains("materialized view big", "\"total\" does not exist");
    assertThat(stateOf(author, REPLACE + "spend AS SELECT 'x' AS shop, amount AS total FROM sales"))
        .isEqualTo("2BP01");
    assertThat(stateOf(author, REPLACE + "spend AS SELECT * FROM big")).isEqualTo("42P17");
    assertThat(stateOf(author, REPLACE + "sales AS SELECT 1")).isEqualTo("42809");
    assertThat(rows(other, "SELECT DISTINCT _query_version FROM spend")).containsExactly("2");
  }

  @Test
  void preparedStatementsFollowAReplaceUnlessTheirTypesChange() throws SQLException {
    run(author, REPLACE + "prices AS SELECT id, amount FROM sales");
    run(other, "PREPARE price AS SELECT amount FROM prices WHERE id = 1");
    try (Connection binary = CLUSTER.connect(2, "&prepareThreshold=-1");
        PreparedStatement all = binary.prepareStatement("SELECT * FROM prices WHERE id = 1")) {
      binary.setAutoCommit(false);
      assertThat(rows(all.executeQuery())).containsExactly("1|5.00");
      run(author, REPLACE + "prices AS SELECT id, amount * 3 AS amount FROM sales");
      assertThat(rows(all.executeQuery())).containsExactly("1|15.00");

      run(author, REPLACE + "prices AS SELECT id, amount, shop FROM sales");
      assertThat(error(all::executeQuery).getMessage())
          .isEqualTo("cached plan must not change result type");
      assertThat(rows(other, "EXECUTE price")).containsExactly("5.00");
      run(author, REPLACE + "prices AS SELECT id, amount * 1.5 AS amount FROM sales");
      assertThat(stateOf(other, "EXECUTE price")).isEqualTo("0A000");
    }
  }

  /** Each text holds a number of its own, so a read shows which one it came from. */
  @Test
  void racingChangesAllSucceedAndEachReadHasOneQueryVersion() throws Exception {
    String marked = REPLACE + "marked AS SELECT shop, %d AS mark FROM sales GROUP BY shop";
    run(author, marked.formatted(0));
    Set<String> read = new HashSet<>();
    try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> racers = new ArrayList<>();
      for (int racer : List.of(1, 2, 3, 4, 5, 6)) {
        racers.add(
            pool.submit(() -> {
              try (Connection connection = CLUSTER.connect(racer % 3)) {
                for (int round = 0; round < 5; round++) {
                  run(connection, marked.formatted(100 * racer + round));
                  run(
                      connection,
                      REPLACE + "over" + racer + " AS SELECT DISTINCT mark FROM marked");
                  if (round % 2 == 1) {
                    run(connection, "DROP MATERIALIZED VIEW over" + racer);
                  }
                }
              }
              return null;
            }));
      }
      while (!racers.stream().allMatch(Future::isDone)) {
        List<String> labels =
            rows(other, "SELECT DISTINCT _query_version, mark, _version FROM marked");
        assertThat(labels).hasSize(1);
        read.addAll(labels);
      }
      for (Future<?> racer : racers) {
        racer.get();
      }
    }
    String list = "SELECT * FROM dunlin.query_versions ORDER BY name, query_version";
    assertThat(rows(other, list))
        .isEqualTo(rows(author, list))
        .filteredOn(row -> row.startsWith("marked|"))
        .hasSize(31);
    for (String label : read) {
      assertThat(
              number(
                  author,
                  """
                  SELECT count(*) FROM dunlin.query_versions WHERE name = 'marked' AND query_version = %s
                  AND sql LIKE '%% %s AS mark%%' AND %s BETWEEN first_version AND coalesce(last_version, 1e18)
                  """
                      .formatted((Object[]) label.split("\\|", -1))))
          .as(label)
          .isOne();
    }
    assertThat(rows(other, "SELECT * FROM over1"))
        .isEqualTo(rows(other, "SELECT DISTINCT mark FROM marked"));
  }

  private long define(String sql) throws SQLException {
    run(author, sql);
    return number(author, "SHOW last_version");
  }

  private static CopyOut copy(Connection connection, String source) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (SUBSCRIBE " + source + ") TO STDOUT (DELIMITER '|')");
  }

  private static String line(CopyOut copy) throws SQLException {
    return new String(copy.readFromCopy(), StandardCharsets.UTF_8).strip();
  }

  /** The changes of the next version that has any, sorted. */
  private static List<String> nextVersion(CopyOut copy) throws SQLException {
    List<String> changes = new ArrayList<>();
    for (String line = line(copy);
        changes.isEmpty() || !line.contains("|progress|");
        line = line(copy)) {
      if (!line.contains("|progress|")) {
        changes.add(line);
      }
    }
    return changes.stream().sorted().toList();
  }
}
