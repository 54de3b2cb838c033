package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A right is checked through each schema, view and function, and for the time of the rows. */
@Timeout(120)
class RightsOnTheWayTest extends ThreeUsers {
  @Override
  void define() throws SQLException {
    run(
        admin,
        """
        CREATE USER ann; CREATE USER bob; CREATE SCHEMA risk; CREATE SCHEMA lab;
        GRANT ALL ON SCHEMA lab TO PUBLIC; GRANT USAGE ON SCHEMA risk TO bob;
        CREATE TABLE risk.cards (n INT); CREATE TABLE lab.pay (n INT);
        GRANT SELECT ON lab.pay TO ann, bob\
        """);
    run(admin, "INSERT INTO risk.cards VALUES (1); INSERT INTO lab.pay VALUES (1)");
  }

  @Override
  void drop() throws SQLException {
    run(admin, "DROP SCHEMA risk, lab CASCADE");
    run(admin, "DROP USER IF EXISTS ann, bob, eve");
  }

  @ParameterizedTest
  @CsvSource({
    "ann, GRANT USAGE ON SCHEMA risk TO ann, risk.cards",
    "PUBLIC, GRANT USAGE ON SCHEMA risk TO ann, risk.cards",
    "PUBLIC, GRANT USAGE ON SCHEMA risk TO PUBLIC, risk.cards",
    "ann, GRANT pg_write_all_data TO ann, risk.cards",
    "ann, ALTER TABLE risk.cards SET SCHEMA lab, lab.cards"
  })
  void theUseOfASchemaDoesNotReachBack(String grantee, String opening, String table)
      throws SQLException {
    run(admin, "GRANT SELECT ON risk.cards TO bob, " + grantee);
    run(bob, FOLLOW.formatted("risk.cards"));
    String before = change("risk.cards");
    change("risk.cards");
    run(admin, opening);
    String after = change(table);
    change(table);
    assertThat(stateOf(ann, FOLLOW.formatted(table + " AFTER " + before)))
        .isEqualTo(SqlState.VERSION_TOO_OLD);
    run(ann, FOLLOW.formatted(table.equals("risk.cards") ? table + " AFTER " + after : table));
  }

  @Test
  void theSearchPathSkipsASchemaThatSheMayNotUse() throws SQLException {
    run(admin, "CREATE TABLE risk.pay (n INT); GRANT SELECT ON risk.pay TO ann");
    run(ann, "SET search_path = risk, lab");
    String read = "SELECT current_schema() || count(*) FROM pay";
    assertThat(rows(ann, read)).containsExactly("lab1");
    run(admin, "GRANT USAGE ON SCHEMA risk TO ann");
    assertThat(rows(ann, read)).containsExactly("risk0");
    run(admin, "REVOKE USAGE ON SCHEMA risk FROM ann");
    assertThat(rows(ann, read)).containsExactly("lab1");
  }

  @Test
  void aLaterUserLooksBackNoFurtherThanPublicCould() throws SQLException {
    run(admin, "GRANT SELECT ON risk.cards TO PUBLIC");
    run(bob, FOLLOW.formatted("risk.cards"));
    String resume = FOLLOW.formatted("risk.cards AFTER " + change("risk.cards"));
    change("risk.cards");
    run(admin, "GRANT USAGE ON SCHEMA risk TO PUBLIC");
    run(admin, "CREATE USER eve");
    try (Connection eve = CLUSTER.connect(2, "&user=eve")) {
      assertThat(stateOf(eve, resume)).isEqualTo(SqlState.VERSION_TOO_OLD);
    }
    run(bob, "FETCH 1 c; CLOSE c; " + resume);
  }

  @Test
  void aRevokeOfUsageEndsOnlyHerSubscriptionThoughItIsUndone() throws SQLException {
    run(admin, "GRANT SELECT ON risk.cards TO PUBLIC; GRANT USAGE ON SCHEMA risk TO ann");
    run(ann, FOLLOW.formatted("risk.cards"));
    run(bob, FOLLOW.formatted("risk.cards"));
    run(admin, "REVOKE USAGE ON SCHEMA risk FROM ann");
    change("risk.cards");
    run(admin, "GRANT USAGE ON SCHEMA risk TO ann");
    assertThat(stateOf(ann, "FETCH 1 c")).isEqualTo(DENIED);
    assertThat(rows(bob, "FETCH 1 c")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "FUNCTION lab.hers() RETURNS INT RETURN (SELECT max(n) FROM lab.pay), SELECT lab.hers() AS n",
    "VIEW lab.hers AS TABLE lab.pay, TABLE lab.hers",
    "MATERIALIZED VIEW lab.hers AS TABLE lab.pay, TABLE lab.hers"
  })
  void anAdministratorsViewLendsNoRightToHerText(String hers, String query) throws SQLException {
    run(ann, "CREATE " + hers);
    run(admin, "CREATE VIEW lab.plain AS " + query);
    run(admin, "CREATE MATERIALIZED VIEW lab.kept AS " + query);
    run(admin, "GRANT SELECT ON lab.plain, lab.kept TO ann");
    assertThat(rows(ann, "TABLE lab.plain")).containsExactly("1");
    run(ann, FOLLOW.formatted("lab.kept"));
    run(admin, "REVOKE SELECT ON lab.pay FROM ann");
    change("lab.pay");
    for (String read : List.of("TABLE lab.plain", "TABLE lab.kept")) {
      assertThat(stateOf(ann, read)).isEqualTo(DENIED);
      assertThat(rows(admin, read)).containsExactly("2");
    }
    run(admin, "GRANT SELECT ON lab.pay TO ann");
    assertThat(stateOf(ann, "FETCH 1 c")).isEqualTo(DENIED);
    assertThat(rows(ann, "TABLE lab.kept")).containsExactly("2");
  }

  @Test
  void aCallerWithRightsOfHisOwnNeedsNoneOfTheFunctionsOwner() throws SQLException {
    run(ann, "CREATE FUNCTION lab.hers() RETURNS INT RETURN (SELECT max(n) FROM lab.pay)");
    run(bob, "CREATE VIEW lab.his AS SELECT lab.hers() AS n");
    run(admin, "REVOKE SELECT ON lab.pay FROM ann");
    assertThat(rows(bob, "SELECT n, lab.hers() FROM lab.his")).containsExactly("1|1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; CREATE OR REPLACE VIEW lab.mine AS SELECT n FROM lab.pay WHERE n > 0; %s",
        "BEGIN; CREATE OR REPLACE VIEW lab.mine AS SELECT n FROM lab.pay WHERE n > 0; %s; COMMIT",
        "%s; CREATE OR REPLACE VIEW lab.mine AS SELECT 0 AS n"
      })
  void aRevokeEndsACursorOverAReplacedView(String steps) throws SQLException {
    run(admin, "INSERT INTO lab.pay VALUES (1)");
    run(ann, "CREATE VIEW lab.mine AS TABLE lab.pay");
    for (String step :
        steps.formatted("DECLARE c CURSOR WITH HOLD FOR TABLE lab.mine").split(";", -1)) {
      run(ann, step);
    }
    assertThat(rows(ann, "FETCH 1 c")).containsExactly("1");
    run(admin, "REVOKE SELECT ON lab.pay FROM ann");
    assertThat(stateOf(ann, "FETCH 1 c")).isEqualTo(DENIED);
  }

  @Test
  void anOwnerNeedsHerRightsOnTheSchema() throws SQLException {
    run(admin, "GRANT ALL ON SCHEMA risk TO ann");
    run(ann, "CREATE VIEW lab.low AS SELECT 1 AS n; CREATE VIEW risk.mine AS TABLE lab.low");
    run(admin, "REVOKE CREATE ON SCHEMA risk FROM ann");
    assertThat(stateOf(ann, "ALTER VIEW risk.mine RENAME TO other")).isEqualTo(DENIED);
    run(ann, "COMMENT ON VIEW risk.mine IS 'mine'");
    run(admin, "REVOKE USAGE ON SCHEMA risk FROM ann");
    for (String sql :
        List.of(
            "COMMENT ON VIEW risk.mine IS 'hers'",
            "ALTER VIEW risk.mine SET SCHEMA lab",
            "DROP VIEW risk.mine")) {
      assertThat(stateOf(ann, sql)).as(sql).isEqualTo(DENIED);
    }
    run(ann, "DROP VIEW lab.low CASCADE");
  }

  @Test
  void thePrivilegeFunctionsTellWhatIsGranted() throws SQLException {
    run(admin, "GRANT pg_write_all_data TO bob");
    for (String call :
        List.of(
            "has_table_privilege('lab.pay', 'select')",
            "has_table_privilege('lab.pay'::regclass, 'DELETE, SELECT')",
            "NOT has_table_privilege('lab.pay', 'DELETE')",
            "NOT has_table_privilege('lab.pay', 'SELECT WITH GRANT OPTION')",
            "NOT has_table_privilege('public', 'lab.pay', 'SELECT')",
            "has_table_privilege('bob', 'lab.pay', 'DELETE')",
            "has_table_privilege('pg_class', 'SELECT')",
            "has_column_privilege('lab.pay', 'n', 'SELECT')",
            "NOT has_any_column_privilege(current_user, 'lab.pay', 'UPDATE')",
            "NOT has_schema_privilege('risk', 'USAGE')",
            "has_schema_privilege('bob', 'risk', 'USAGE')",
            "has_schema_privilege('lab', 'CREATE')",
            "NOT has_schema_privilege('public', 'CREATE')",
            "has_database_privilege(current_database(), 'CONNECT')",
            "NOT has_database_privilege(current_database(), 'CREATE')",
            "pg_has_role('ann', 'MEMBER')",
            "NOT pg_has_role('bob', 'pg_read_all_data', 'MEMBER')",
            "pg_has_role('bob', 'pg_write_all_data', 'USAGE')")) {
      assertThat(rows(ann, "SELECT 1 WHERE " + call)).as(call).containsExactly("1");
    }
    String ask = "SELECT has_table_privilege(%s)";
    assertThat(stateOf(ann, ask.formatted("'risk.cards', 'SELECT'"))).isEqualTo(DENIED);
    assertThat(rows(bob, "SELECT 1 WHERE NOT has_table_privilege('risk.cards', 'SELECT')"))
        .containsExactly("1");
    assertThat(stateOf(ann, ask.formatted("'eve', 'lab.pay', 'SELECT'"))).isEqualTo("42704");
    assertThat(stateOf(ann, ask.formatted("'lab.none', 'SELECT'"))).isEqualTo("42P01");
    assertThat(stateOf(ann, ask.formatted("'lab.pay', 'FLY'"))).isEqualTo("22023");
  }

  /** Gives the version of the change. */
  private String change(String table) throws SQLException {
    run(admin, "UPDATE " + table + " SET n = n + 1");
    return rows(admin, "SELECT _version FROM " + table).getFirst();
  }
}
