package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.sql.query.SystemNames;
import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** No user's object answers to the name of one of the system's. */
class SystemNamesTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String FUNCTIONS =
      """
      WITH known AS (
        SELECT oid, typarray, typname FROM pg_type
        WHERE typname ~ '^(any(compatible)?(element|array|nonarray)?|bool|int[248]|float[48]|numeric|text|varchar|bpchar|name|oid|regclass|bytea|uuid|jsonb?|date|time|timestamp|timestamptz|interval|inet|cidr)$'
      )
      SELECT proname FROM pg_proc
      WHERE pronamespace = 'pg_catalog'::regnamespace
        AND proargtypes::oid[] <@ ARRAY(SELECT oid FROM known UNION SELECT typarray FROM known)
        AND prorettype::regtype::text NOT IN ('cstring', 'internal', 'trigger')
      UNION SELECT typname FROM known WHERE typname !~ '^any'
      """;

  private static final String RELATIONS =
      """
      SELECT relname FROM pg_class
      WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind IN ('r', 'v')
      """;

  @Test
  void theListsHaveAllOfPostgresNames() throws SQLException {
    try (Connection postgres = PostgresServer.shared().connect()) {
      assertThat(rows(postgres, FUNCTIONS)).isNotEmpty().allMatch(SystemNames::isFunction);
      assertThat(rows(postgres, RELATIONS)).isNotEmpty().allMatch(SystemNames::isRelation);
    }
  }

  @Test
  void sizesAreWrittenAsInPostgres() throws SQLException {
    try (Connection sql = CLUSTER.connect(0);
        Connection postgres = PostgresServer.shared().connect()) {
      for (String size :
          "0 10239 10240 -10751 10752 10485247 10485248 9223372036854775807 12.5".split(" ", -1)) {
        String query = "SELECT pg_size_pretty((%s)::numeric)".formatted(size);
        assertThat(rows(sql, query)).isEqualTo(rows(postgres, query));
      }
    }
  }

  @Test
  void noViewOfAnySchemaPassesForOneOfTheCatalog() throws SQLException {
    try (Connection sql = CLUSTER.connect(0)) {
      run(sql, "CREATE SCHEMA risk; SET search_path = risk, public");
      run(sql, "CREATE VIEW pg_type AS SELECT 23 AS oid, 'forged' AS typname");
      run(sql, "CREATE VIEW pg_views AS SELECT 'forged' AS viewname");
      run(sql, "CREATE VIEW pg_stat_wal AS SELECT 'forged' AS wal_bytes");
      assertThat(rows(sql, "SELECT typname FROM pg_type WHERE oid = 23")).containsExactly("int4");
      assertThat(rows(sql, "SELECT viewname FROM pg_views")).contains("pg_type");
      assertThat(stateOf(sql, "TABLE pg_stat_wal")).isEqualTo("0A000");
      assertThat(rows(sql, "TABLE risk.pg_stat_wal")).containsExactly("forged");
      assertThat(rows(sql, "SELECT 'risk.pg_type'::regclass")).containsExactly("risk.pg_type");
      run(sql, "CREATE FUNCTION one() RETURNS int RETURN 1");
      assertThat(stateOf(sql, "SELECT one() FROM pg_type")).isEqualTo("0A000");
    }
  }

  @Test
  void noRelationPassesForASequence() throws SQLException {
    try (Connection sql = CLUSTER.connect(0)) {
      run(sql, "CREATE SCHEMA later; SET search_path = public, later");
      run(sql, "CREATE TABLE orders (id SERIAL PRIMARY KEY)");
      run(sql, "CREATE VIEW later.orders_id_seq AS SELECT 777 AS last_value");
      run(sql, "CREATE VIEW bills_id_seq AS SELECT 777 AS last_value");
      run(sql, "CREATE VIEW orders_no_seq AS SELECT 777 AS last_value");
      assertThat(stateOf(sql, "CREATE VIEW orders_id_seq AS SELECT 1")).isEqualTo("42P07");
      assertThat(stateOf(sql, "ALTER VIEW bills_id_seq RENAME TO orders_id_seq"))
          .isEqualTo("42P07");
      assertThat(stateOf(sql, "ALTER VIEW later.orders_id_seq SET SCHEMA public"))
          .isEqualTo("42P07");
      assertThat(stateOf(sql, "CREATE TABLE bills (id SERIAL)")).isEqualTo("0A000");
      assertThat(stateOf(sql, "ALTER TABLE orders RENAME TO bills")).isEqualTo("0A000");
      assertThat(stateOf(sql, "ALTER TABLE orders RENAME id TO no")).isEqualTo("0A000");
      assertThat(rows(sql, "SELECT last_value FROM orders_id_seq")).containsExactly("1");
      assertThat(stateOf(sql, "CREATE VIEW taken AS TABLE orders_id_seq")).isEqualTo("0A000");
      run(sql, "SET search_path = later, public");
      assertThat(rows(sql, "SELECT last_value FROM orders_id_seq")).containsExactly("777");
    }
  }
}
