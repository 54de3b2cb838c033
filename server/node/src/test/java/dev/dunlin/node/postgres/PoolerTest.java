package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two clients share connections through a real PgBouncer in transaction mode. */
@Timeout(120)
class PoolerTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private final String producer = "order-" + UUID.randomUUID();
  private PgBouncer pooler;
  private Connection ann;
  private Connection bob;

  @BeforeEach
  void connect() throws Exception {
    pooler = PgBouncer.before(CLUSTER.port(0));
    ann = pooler.connect();
    bob = pooler.connect();
    run(ann, "DROP TABLE IF EXISTS accounts CASCADE");
    run(ann, "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)");
    run(ann, "INSERT INTO accounts VALUES (1, 100), (2, 100)");
  }

  @AfterEach
  void disconnect() throws Exception {
    ann.close();
    bob.close();
    pooler.close();
  }

  private static String name(String producer) {
    return "SET write_id = '" + producer + ":1'";
  }

  private static String charge(int account) {
    return "UPDATE accounts SET balance = balance - 5 WHERE id = " + account;
  }

  private List<String> balances() throws SQLException {
    return rows(ann, "SELECT balance FROM accounts ORDER BY id");
  }

  @Test
  void aNameSkipsTheClientThatHasItsConnectionMeanwhile() throws SQLException {
    for (int tries = 0; tries < 2; tries++) {
      // The longest that is reported whole.
      run(ann, name(producer + "x".repeat(26)));
      run(bob, charge(2));
      run(ann, charge(1));
    }
    assertThat(balances()).containsExactly("95", "90");
  }

  @Test
  void aNameFollowsItsClientToAnotherConnection() throws SQLException {
    for (int tries = 0; tries < 2; tries++) {
      run(ann, name(producer + " it''s Zoë"));
      run(bob, "BEGIN; " + charge(2));
      run(ann, "BEGIN");
      run(ann, charge(1));
      run(ann, "COMMIT");
      run(bob, "COMMIT");
    }
    run(ann, charge(1));
    assertThat(balances()).containsExactly("90", "90");
  }

  @Test
  void namesThatDifferOnlyInCaseStayApart() throws SQLException {
    for (int tries = 0; tries < 2; tries++) {
      run(ann, name(producer + "a"));
      run(bob, name(producer + "A"));
      run(ann, charge(1));
      run(bob, charge(2));
    }
    assertThat(balances()).containsExactly("95", "95");
  }

  @Test
  void definitionsUnderOneNameAreStillToldApart() throws SQLException {
    for (int tries = 0; tries < 2; tries++) {
      run(ann, name(producer));
      run(ann, "CREATE VIEW one AS TABLE accounts");
      run(bob, charge(2));
      run(ann, "CREATE VIEW two AS TABLE accounts");
      run(ann, charge(1));
    }
    assertThat(rows(bob, "SELECT balance FROM two ORDER BY id")).containsExactly("95", "90");
  }

  @Test
  void aNameThatIsTooLongToFollowRefusesItsWrite() throws SQLException {
    String name = name(producer + "x".repeat(150));
    run(ann, name);
    run(bob, charge(2));
    assertThat(stateOf(ann, charge(1))).isEqualTo("0A000");
    for (int tries = 0; tries < 2; tries++) {
      run(ann, name + "; " + charge(1));
    }
    assertThat(balances()).containsExactly("95", "95");
  }

  @Test
  void aDirectClientIsWarnedIfItClearsItsNameLikeAPooler() throws SQLException {
    try (Connection direct = CLUSTER.connect(0);
        Statement statement = direct.createStatement()) {
      run(direct, name(producer) + "; SET DateStyle = 'ISO'");
      assertThat(rows(direct, "SHOW DateStyle")).containsExactly("ISO, MDY");
      assertThat(rows(direct, "SHOW write_id")).containsExactly(producer + ":1");
      statement.execute("SET DateStyle = 'ISO'");
      assertThat((Throwable) statement.getWarnings()).hasMessageContaining("cleared write_id");
    }
  }
}
