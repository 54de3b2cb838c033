package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A primary key lets a row in once, even if the second has the same values. */
@Timeout(120)
class DuplicateKeysTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private Connection db;

  @BeforeEach
  void createTable() throws SQLException {
    db = CLUSTER.connect(0);
    run(db, "DROP TABLE IF EXISTS refunds");
    run(db, "CREATE TABLE refunds (payment INT PRIMARY KEY, amount INT DEFAULT 50)");
    run(db, "INSERT INTO refunds VALUES (8)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    db.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO refunds VALUES (8)",
        "INSERT INTO refunds VALUES (8) RETURNING *",
        "INSERT INTO refunds VALUES (7), (8), (9)",
        "INSERT INTO refunds VALUES (9), (9)",
        "INSERT INTO refunds VALUES (9); INSERT INTO refunds VALUES (9)",
        "INSERT INTO refunds VALUES (8); UPDATE refunds SET amount = amount + 50",
        "INSERT INTO refunds TABLE refunds",
        "INSERT INTO refunds SELECT i / 2 FROM generate_series(0, 1) i",
        "INSERT INTO refunds SELECT generate_series(1, 300000)",
        "SET write_id = 'till:1'; INSERT INTO refunds VALUES (8)",
        "BEGIN; INSERT INTO refunds VALUES (8)",
        "BEGIN; INSERT INTO refunds VALUES (9), (9)",
        "BEGIN; INSERT INTO refunds VALUES (9); SELECT 1; INSERT INTO refunds VALUES (9)"
      })
  void anInsertOfTheSameRowIsRefused(String statements) throws SQLException {
    assertThat(stateOf(db, statements)).isEqualTo("23505");
    run(db, "COMMIT");
    assertThat(rows(db, "TABLE refunds")).containsExactly("8|50");
  }

  @ParameterizedTest
  @ValueSource(strings = {"7\t50\n8\t50\n", "9\t50\n9\t50\n"})
  void soIsACopy(String data) throws SQLException {
    var copies = db.unwrap(PGConnection.class).getCopyAPI();
    assertThatThrownBy(() -> copies.copyIn("COPY refunds FROM STDIN", new StringReader(data)))
        .hasFieldOrPropertyWithValue("SQLState", "23505");
    assertThat(rows(db, "TABLE refunds")).containsExactly("8|50");
  }

  @Test
  void soIsABatch() throws SQLException {
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO refunds VALUES (?)")) {
      for (int payment : List.of(1, 2, 3, 2)) {
        insert.setInt(1, payment);
        insert.addBatch();
      }
      assertThatThrownBy(insert::executeBatch).hasFieldOrPropertyWithValue("SQLState", "23505");
    }
    assertThat(rows(db, "TABLE refunds")).containsExactly("8|50");
  }

  /** A load runs in steps. One that follows a read closely is first judged with no fresh read. */
  @Test
  void aLoadInATransactionNamesTheKeyThatIsTaken() throws SQLException {
    run(db, "INSERT INTO refunds VALUES (9000)");
    run(db, "BEGIN; INSERT INTO refunds VALUES (1), (2)");
    assertThat(
            error(() -> run(db, "INSERT INTO refunds SELECT generate_series(10, 9000)"))
                .getDetail())
        .isEqualTo("Key (payment)=(9000) already exists.");
  }

  @Test
  void aRetryUsesANameOrOnConflict() throws SQLException {
    for (int node = 0; node < 2; node++) {
      try (Connection each = CLUSTER.connect(node)) {
        run(each, "BEGIN; SET write_id = 'retry:1'; INSERT INTO refunds VALUES (1); COMMIT");
        run(each, "SET write_id = 'retry:2'; INSERT INTO refunds VALUES (2), (3)");
        run(each, "INSERT INTO refunds VALUES (4), (4) ON CONFLICT DO NOTHING");
      }
    }
    assertThat(rows(db, "SELECT count(*) FROM refunds")).containsExactly("5");
  }

  @Test
  void aUserWhoMayOnlyInsertCannotTellARightGuessFromAWrongOne() throws SQLException {
    run(db, "CREATE USER feed; GRANT INSERT ON refunds TO feed");
    try (Connection feed = CLUSTER.connect(1, "&user=feed")) {
      assertThat(error(() -> run(feed, "INSERT INTO refunds VALUES (8, 50)")))
          .hasToString(error(() -> run(feed, "INSERT INTO refunds VALUES (8, 51)")).toString());
    }
  }

  @Test
  void aRevisionMayStillComeTwice() throws SQLException {
    run(db, "CREATE TABLE orders (id INT PRIMARY KEY, rev INT) WITH (revision = 'rev')");
    run(db, "INSERT INTO orders VALUES (1, 3), (1, 3)");
    run(db, "INSERT INTO orders VALUES (1, 3)");
    run(db, "BEGIN; INSERT INTO orders VALUES (1, 3), (1, 3); COMMIT");
    assertThat(rows(db, "TABLE orders")).containsExactly("1|3");
  }
}
