package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.assertFails;
import static dev.dunlin.node.ReleasedFolders.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Checks what {@code each-schema.sql} and {@code fixtures.py} have left, from format 7 on. */
final class ScriptedFolders {
  /** The first is in the checkpoints, and the second only in the logs. */
  static final List<String> SCHEMAS = List.of("saved", "logged");

  private ScriptedFolders() {}

  static void checkNothingIsLeftUnfinished(Statement sql) throws SQLException {
    for (String table : List.of("viewed", "replaced", "widened", "indexed")) {
      assertThat(rows(sql, "SELECT count(*), sum(k) FROM " + table))
          .containsExactly("6000|2997000");
    }
    assertFails(sql, "TABLE unseen", "42P01");
    assertFails(sql, "TABLE uncommitted", "42P01");
    assertFails(sql, "INSERT INTO widened VALUES (0, 5000000000)", "22003");
    assertThat(rows(sql, "TABLE highest")).containsExactly("999");
    assertThat(rows(sql, "SELECT id FROM indexed WHERE k = 7")).hasSize(6);

    sql.execute("CREATE TABLE unseen (note TEXT)");
    sql.execute("CREATE MATERIALIZED VIEW uncommitted AS SELECT count(*) FROM viewed");
    sql.execute("ALTER TABLE widened ALTER k TYPE BIGINT");
    sql.execute("INSERT INTO widened VALUES (0, 5000000000)");
    assertThat(rows(sql, "TABLE highest")).containsExactly("5000000000");
    assertThat(rows(sql, "TABLE total")).containsExactly("2997000");
  }

  static void repeatNamedWrites(Statement sql, String schema, boolean keepsReturning)
      throws SQLException {
    sql.execute("SET write_id = '%s:1'".formatted(schema));
    String insert = "INSERT INTO %s.cases (note) VALUES ('named') RETURNING id".formatted(schema);
    if (keepsReturning) {
      assertThat(rows(sql, insert)).containsExactly("103");
    } else {
      assertFails(sql, insert, "40003");
    }
    assertThat(rows(sql, "SELECT id FROM %s.cases WHERE note = 'named'".formatted(schema)))
        .containsExactly("103");
    sql.execute("BEGIN");
    sql.execute("SET write_id = '%s:2'".formatted(schema));
    assertThat(sql.executeUpdate("UPDATE %s.wide SET n = n + 1".formatted(schema))).isEqualTo(2);
    sql.execute("INSERT INTO %s.archive VALUES (9, 9)".formatted(schema));
    sql.execute("COMMIT");
  }

  static void checkRulesStillHold(Statement sql) throws SQLException {
    assertThat(rows(sql, "INSERT INTO cases (note) VALUES ('new') RETURNING id > 103, step > 51"))
        .containsExactly("t|t");
    assertThat(sql.executeUpdate("INSERT INTO orders VALUES (3, 7, '2027-01-04')")).isZero();
    assertFails(sql, "INSERT INTO orders VALUES (11, 1, '1950-01-01')", "23514");
    // Only the checks of formats before 7 know no other letters than ASCII's.
    assertFails(sql, "INSERT INTO people VALUES (2, 'mÜller', 0.5, '{0.5}')", "23514");
    // This row passed its checks when it was saved, so it must stay open to corrections.
    assertThat(sql.executeUpdate("UPDATE people SET name = 'meier' WHERE id = 1")).isOne();
    assertThat(rows(sql, "SELECT euros(NULL), euros(250), last_rate('SEK')"))
        .containsExactly("|2.50|11.00");
  }

  static void checkViewsAndIndexesFollow(Statement sql) throws SQLException {
    sql.execute("DELETE FROM payments WHERE id > 2");
    sql.execute("UPDATE payments SET card_id = 9, cents = 60 WHERE id = 2");
    assertThat(rows(sql, "SELECT n, cents FROM daily")).containsExactly("2|97");
    assertThat(rows(sql, "TABLE converted")).containsExactlyInAnyOrder("1|", "2|10.00");
    assertThat(rows(sql, "TABLE recent")).containsExactly("2");
    String lookup = "SELECT id FROM payments WHERE card_id = 9";
    assertThat(rows(sql, lookup)).containsExactly("2");
    assertThat(String.join("\n", rows(sql, "EXPLAIN " + lookup))).contains("pay_by_card");
  }

  static void checkRights(TestCluster cluster, String schema) throws SQLException {
    try (Connection connection =
            DriverManager.getConnection(cluster.jdbcUrl(2).replace("user=admin", "user=ann"));
        Statement ann = connection.createStatement()) {
      assertThat(rows(ann, "TABLE %s.daily".formatted(schema))).hasSize(1);
      assertFails(ann, "TABLE %s.payments".formatted(schema), "42501");
    }
  }
}
