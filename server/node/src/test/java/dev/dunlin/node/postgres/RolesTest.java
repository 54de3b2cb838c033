package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.backup.Backup;
import dev.dunlin.backup.Place;
import dev.dunlin.backup.Restore;
import dev.dunlin.core.SqlState;
import dev.dunlin.node.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Roles, default privileges and a role's limits. */
@Timeout(120)
class RolesTest extends ThreeUsers {
  @Override
  void define() throws SQLException {
    run(
        admin,
        """
        CREATE ROLE staff; CREATE ROLE analysts IN ROLE staff; CREATE USER ann IN ROLE analysts;
        CREATE USER bob; CREATE SCHEMA lab; GRANT ALL ON SCHEMA lab TO staff;
        CREATE TABLE lab.pay (n INT PRIMARY KEY); GRANT SELECT ON lab.pay TO staff\
        """);
    run(admin, "INSERT INTO lab.pay VALUES (1)");
  }

  @Override
  void drop() throws SQLException {
    run(admin, "DROP SCHEMA lab CASCADE");
    run(admin, "DROP USER IF EXISTS ann, bob, analysts, staff");
    assertThat(rows(admin, "TABLE dunlin.limits")).isEmpty();
    assertThat(rows(admin, "TABLE dunlin.default_grants")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"REVOKE analysts FROM ann", "REVOKE staff FROM analysts", "DROP ROLE analysts"})
  void leavingARoleEndsHerSubscriptionThoughSheJoinsAgain(String leaving) throws SQLException {
    assertThat(rows(ann, "TABLE lab.pay")).containsExactly("1");
    assertThat(rows(ann, "SELECT pg_has_role('staff', 'MEMBER')")).containsExactly("t");
    assertThat(stateOf(bob, "TABLE lab.pay")).isEqualTo(DENIED);
    run(ann, FOLLOW.formatted("lab.pay"));
    run(admin, leaving);
    assertThat(stateOf(ann, "TABLE lab.pay")).isEqualTo(DENIED);
    run(admin, "INSERT INTO lab.pay VALUES (2)");
    run(admin, "GRANT staff TO ann");
    assertThat(stateOf(ann, "FETCH 1 c")).isEqualTo(DENIED);
    assertThat(rows(ann, "TABLE lab.pay")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT 1 | GRANT analysts TO bob",
        "REVOKE ALL ON SCHEMA lab FROM staff; GRANT staff TO bob | GRANT USAGE ON SCHEMA lab TO staff"
      })
  void aMemberLooksBackNoFurtherThanSheCouldRead(String before, String opening)
      throws SQLException {
    run(admin, before);
    run(admin, FOLLOW.formatted("lab.pay"));
    run(admin, "INSERT INTO lab.pay VALUES (2)");
    long early = number(admin, "SELECT _version FROM lab.pay LIMIT 1");
    run(admin, "DELETE FROM lab.pay WHERE n = 2");
    run(admin, opening);
    run(admin, "INSERT INTO lab.pay VALUES (3)");
    long late = number(admin, "SELECT _version FROM lab.pay LIMIT 1");
    assertThat(stateOf(bob, FOLLOW.formatted("lab.pay AFTER " + early)))
        .isEqualTo(SqlState.VERSION_TOO_OLD);
    run(bob, FOLLOW.formatted("lab.pay AFTER " + late));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          admin | GRANT ann TO staff                                        | 0LP01
          admin | GRANT admin TO ann                                        | 42939
          admin | GRANT nobody TO ann                                       | 42704
          admin | ALTER ROLE staff SET cpu_share = 0                        | 22023
          admin | ALTER ROLE staff SET max_views = 1.5                      | 22023
          admin | ALTER ROLE staff SET statement_timeout = 'soon'           | 22023
          admin | ALTER ROLE staff SET work_mem = 1                         | 0A000
          admin | ALTER ROLE admin CONNECTION LIMIT 0                       | 42939
          admin | ALTER MATERIALIZED VIEW lab.pay SET (protected)           | 42809
          admin | ALTER DEFAULT PRIVILEGES GRANT USAGE ON SEQUENCES TO bob  | 0A000
          ann   | ALTER ROLE ann SET cpu_share = 100                        | 42501
          ann   | ALTER ROLE ann CONNECTION LIMIT -1                        | 42501
          ann   | ALTER ROLE ann IN ROLE bob                                | 42501
          ann   | GRANT staff TO bob                                        | 42501
          ann   | ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bob    | 42501
          ann   | ALTER MATERIALIZED VIEW lab.hers SET (protected = true)   | 42501
          """)
  void refuses(String user, String statement, String state) throws SQLException {
    run(ann, "CREATE MATERIALIZED VIEW lab.hers AS TABLE lab.pay");
    assertThat(stateOf(user.equals("ann") ? ann : admin, statement)).isEqualTo(state);
  }

  @Test
  void aSuperusersMembersAreNoSuperusers() throws SQLException {
    run(admin, "ALTER ROLE staff SUPERUSER");
    assertThat(stateOf(ann, "CREATE TABLE lab.hers (n INT)")).isEqualTo(DENIED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE lab.made (n INT)",
        "CREATE TABLE lab.made AS TABLE lab.pay",
        "CREATE VIEW lab.made AS TABLE lab.pay",
        "CREATE OR REPLACE MATERIALIZED VIEW lab.made AS TABLE lab.pay",
        "BEGIN; CREATE TABLE lab.made (n INT); INSERT INTO lab.made VALUES (1); COMMIT",
        "BEGIN; CREATE TABLE lab.first AS TABLE lab.pay; ALTER TABLE lab.first RENAME TO made; COMMIT",
        "BEGIN; CREATE MATERIALIZED VIEW lab.made AS TABLE lab.pay; COMMIT"
      })
  void aNewRelationGetsTheDefaultPrivilegesOfItsSchema(String creation) throws SQLException {
    run(admin, "GRANT USAGE ON SCHEMA lab TO bob");
    run(admin, "ALTER DEFAULT PRIVILEGES IN SCHEMA lab GRANT SELECT ON TABLES TO bob");
    run(admin, creation);
    run(admin, "CREATE OR REPLACE VIEW elsewhere AS SELECT 1");
    run(admin, "ALTER DEFAULT PRIVILEGES IN SCHEMA lab REVOKE ALL ON TABLES FROM bob");
    run(admin, "CREATE TABLE lab.later (n INT)");
    assertThat(rows(bob, "TABLE dunlin.grants")).containsExactly("lab.made|bob|SELECT");
    run(bob, "TABLE lab.made");
  }

  @Test
  void defaultPrivilegesLetNoAnalystPassOnWhatOnlySheReads() throws SQLException {
    run(
        admin,
        """
        CREATE TABLE lab.secret (n INT); GRANT SELECT ON lab.secret TO ann; GRANT analysts TO bob;
        ALTER DEFAULT PRIVILEGES FOR ROLE analysts GRANT SELECT ON TABLES TO analysts\
        """);
    run(ann, "CREATE MATERIALIZED VIEW lab.shared AS TABLE lab.pay");
    assertThat(rows(bob, "TABLE lab.shared")).containsExactly("1");
    for (String kind : List.of("VIEW", "MATERIALIZED VIEW", "OR REPLACE MATERIALIZED VIEW")) {
      assertThat(stateOf(ann, "CREATE " + kind + " lab.leak AS TABLE lab.secret"))
          .isEqualTo(DENIED);
    }
    assertThat(stateOf(ann, "CREATE OR REPLACE MATERIALIZED VIEW lab.shared AS TABLE lab.secret"))
        .isEqualTo(DENIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "MATERIALIZED VIEW"})
  void aMemberCannotMakeHerRolesViewReadWhatOnlySheMay(String kind) throws SQLException {
    run(admin, "CREATE TABLE lab.secret (n INT PRIMARY KEY); GRANT SELECT ON lab.secret TO ann");
    run(ann, "CREATE " + kind + " lab.ours AS TABLE lab.pay");
    run(admin, "REASSIGN OWNED BY ann TO analysts");

    String replace = "CREATE OR REPLACE " + kind + " lab.ours AS ";
    assertThat(stateOf(ann, replace + "TABLE lab.secret")).isEqualTo(DENIED);
    run(ann, replace + "SELECT n + 1 AS n FROM lab.pay");
    assertThat(rows(ann, "TABLE lab.ours")).containsExactly("2");
  }

  @Test
  void aRolesViewsAreCountedTogether() throws SQLException {
    run(admin, "GRANT analysts TO bob; ALTER ROLE staff SET max_views = 2");
    run(ann, "CREATE MATERIALIZED VIEW lab.first AS TABLE lab.pay");
    run(bob, "CREATE MATERIALIZED VIEW lab.second AS TABLE lab.pay");
    String third = "CREATE MATERIALIZED VIEW lab.third AS TABLE lab.pay";
    assertThat(stateOf(ann, third)).isEqualTo("53400");
    run(ann, "CREATE VIEW lab.plain AS TABLE lab.pay");
    run(ann, "CREATE OR REPLACE MATERIALIZED VIEW lab.first AS SELECT n + 1 AS n FROM lab.pay");
    run(bob, "DROP MATERIALIZED VIEW lab.second");
    run(ann, third);
  }

  @Test
  void aRolesConnectionsAreCountedTogetherOnEachNode() throws SQLException {
    run(admin, "GRANT analysts TO bob; ALTER ROLE staff CONNECTION LIMIT 1");
    assertThat(rows(ann, "TABLE dunlin.limits")).containsExactly("staff|max_connections|1");
    assertThatThrownBy(() -> CLUSTER.connect(1, "&user=bob"))
        .hasMessageContaining("too many connections for role \"staff\"");
    CLUSTER.connect(0, "&user=bob").close();
    run(admin, "ALTER ROLE staff RESET ALL");
    run(ann, "TABLE lab.pay");
    CLUSTER.connect(1, "&user=bob").close();
  }

  @Test
  void aRolesTimeoutCannotBeRaisedAndEndsNoSubscription() throws SQLException {
    run(ann, FOLLOW.formatted("lab.pay") + "; FETCH 1 c; SET statement_timeout = '1h'");
    run(admin, "ALTER ROLE staff SET statement_timeout = '300ms'");
    // A read brings her node's catalog up to date. It may be too slow itself.
    var _ = SqlCluster.outcome(ann, "TABLE lab.pay");
    assertThat(
            stateOf(
                ann,
                "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE a + b < 0"))
        .isEqualTo(SqlState.CANCELED);
    // An idle subscription's progress rows are a second apart.
    for (int fetch = 0; fetch < 3; fetch++) {
      assertThat(rows(ann, "FETCH 1 c")).hasSize(1);
    }
  }

  @Test
  void aRestoreKeepsAllOfThat(@TempDir Path directory) throws Exception {
    run(
        admin,
        """
        ALTER ROLE staff SET max_views = 1;
        ALTER DEFAULT PRIVILEGES IN SCHEMA lab GRANT SELECT ON TABLES TO analysts\
        """);
    run(
        ann,
        "CREATE MATERIALIZED VIEW lab.hers WITH (on_error = 'skip') AS SELECT 1 / (n - 1) FROM lab.pay");
    run(admin, "ALTER MATERIALIZED VIEW lab.hers SET (protected)");
    try (Place place = Place.of(directory.resolve("backup").toString(), Map.of());
        TestCluster next = TestCluster.start(directory.resolve("new"), 3)) {
      var _ = Backup.run(CLUSTER.nodes().addresses(), Optional.empty(), place, _ -> {});
      var _ = Restore.run(next.addresses(), Optional.empty(), place, _ -> {});
      try (Connection restored =
          DriverManager.getConnection(
              "jdbc:postgresql://127.0.0.1:%d/shop?user=ann".formatted(next.port(0)))) {
        assertThat(rows(restored, "TABLE lab.hers")).isEmpty();
        for (String read :
            List.of(
                "TABLE lab.pay",
                "TABLE dunlin.members",
                "TABLE dunlin.limits",
                "TABLE dunlin.default_grants",
                "SELECT name FROM dunlin.queries WHERE protected")) {
          assertThat(rows(restored, read)).isNotEmpty().isEqualTo(rows(ann, read));
        }
      }
    }
  }
}
