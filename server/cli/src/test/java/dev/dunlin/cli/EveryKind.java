package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * A database with one of each thing that a backup must carry, and the checks of its restored copy.
 * The stored backup {@code backup-format-1} was made from this, so only add to a copy of it.
 */
final class EveryKind {
  private static final String DEFINITIONS =
      """
      CREATE TABLE gone (id INT PRIMARY KEY);
      DROP TABLE gone;
      CREATE TABLE typed (id UUID PRIMARY KEY, n NUMERIC, t TEXT, j JSONB, i INTERVAL, f FLOAT8,
        b BOOLEAN DEFAULT true, d DATE CHECK (d > '2000-01-01'));
      INSERT INTO typed VALUES ('00000000-0000-0000-0000-000000000001', 1.50, 'é😀', '{"a": 1}',
        '1 mon 2 days', 'NaN', NULL, '2026-01-02');
      CREATE TABLE accounts (id INT PRIMARY KEY, balance BIGINT);
      INSERT INTO accounts SELECT g, 100 FROM generate_series(1, 200) g;
      ALTER TABLE accounts ADD COLUMN tier TEXT DEFAULT 'basic';
      UPDATE accounts SET tier = 'gold' WHERE id <= 10;
      CREATE TABLE clicks (page TEXT);
      INSERT INTO clicks VALUES ('home'), ('home'), ('cart');
      CREATE TABLE orders (id INT PRIMARY KEY, rev BIGINT, at TIMESTAMPTZ)
        WITH (revision = 'rev', event_time = 'at', retention = '36500 days');
      INSERT INTO orders SELECT g, 5, '2026-01-01Z' FROM generate_series(1, 40) g;
      DELETE FROM orders WHERE id > 10;
      CREATE MATERIALIZED VIEW by_tier AS SELECT tier, count(*) AS n FROM accounts GROUP BY 1;
      CREATE OR REPLACE MATERIALIZED VIEW by_tier AS
        SELECT tier, sum(balance) AS total FROM accounts GROUP BY 1;
      CREATE MATERIALIZED VIEW everything AS SELECT sum(total) AS total FROM by_tier;
      CREATE VIEW gold AS SELECT total FROM by_tier WHERE tier = 'gold';
      CREATE USER ann PASSWORD 'long and random';
      GRANT SELECT ON gold, accounts TO ann
      """;

  /** Each is sent under a name of its own, and again after the restore. */
  private static final List<String> NAMED_WRITES =
      List.of(
          "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
          "UPDATE accounts SET balance = balance + 2 WHERE id % 2 = 0",
          "UPDATE accounts SET balance = balance + 3 WHERE id > 190 RETURNING id, balance",
          "INSERT INTO clicks SELECT 'ad' FROM generate_series(1, 50)",
          "INSERT INTO clicks VALUES ('buy'), ('buy'), ('pay')",
          "INSERT INTO accounts VALUES (1, 0), (2, 0), (201, 4), (202, 4) ON CONFLICT DO NOTHING",
          "BEGIN; UPDATE accounts SET balance = balance - 7 WHERE id = 3;"
              + " UPDATE accounts SET balance = balance + 7 WHERE id = 100; COMMIT",
          "DELETE FROM clicks WHERE page = 'cart'");

  private static final List<String> ANSWERS =
      List.of(
          "1",
          "100",
          "191|103 192|105 193|103 194|105 195|103 196|105 197|103 198|105 199|103 200|105",
          "50",
          "3",
          "2",
          "0 1 1 0",
          "1");

  private EveryKind() {}

  static void create(LocalCluster cluster) throws SQLException {
    for (String statement : DEFINITIONS.split(";", -1)) {
      sql(cluster, statement);
    }
    sendNamedWrites(cluster, false);
  }

  /** It writes too, so it can run only once on a cluster. */
  static void check(LocalCluster cluster, long savedVersion) throws SQLException {
    check(cluster, savedVersion, false);
  }

  /** Before format 8, too little was kept to give a repeat its {@code RETURNING}. */
  static void check(LocalCluster cluster, long savedVersion, boolean isBeforeFormat8)
      throws SQLException {
    checkRows(cluster);
    assertThat(Long.parseLong(sql(cluster, "SELECT _version FROM everything").getFirst()))
        .isGreaterThan(savedVersion);

    // A repeat gets its first answer and changes nothing, and no other write may take its name.
    sql(cluster, "INSERT INTO clicks VALUES ('cart')");
    sendNamedWrites(cluster, isBeforeFormat8);
    assertThat(sql(cluster, "DELETE FROM clicks WHERE page = 'cart'")).containsExactly("1");
    checkRows(cluster);
    assertFails(cluster, "admin", "SET write_id = 'till:0'; DELETE FROM accounts", "22023");

    // Tombstones still beat lower revisions.
    sql(
        cluster,
        "INSERT INTO orders SELECT g, 4 + g / 40 * 2, now() FROM generate_series(11, 40) g");
    assertThat(sql(cluster, "SELECT id FROM orders WHERE id > 10")).containsExactly("40");
    assertFails(cluster, "admin", "INSERT INTO orders VALUES (99, 1, '1900-01-01Z')", "23514");
    assertFails(
        cluster,
        "admin",
        "INSERT INTO typed (id, d) VALUES (gen_random_uuid(), '1999-01-01')",
        "23514");

    sql(cluster, "INSERT INTO accounts (id, balance) VALUES (300, 1)");
    sql(cluster, "DELETE FROM accounts WHERE id = 5");
    assertThat(sql(cluster, "SELECT * FROM by_tier")).containsExactly("basic|19236", "gold|904");
    assertThat(sqlAs(cluster, "ann", "SELECT * FROM gold")).containsExactly("904");
    assertFails(cluster, "ann", "SELECT * FROM orders", "42501");
    sql(cluster, "CREATE TABLE gone (id INT PRIMARY KEY)");
    assertThat(sql(cluster, "SELECT count(*) FROM gone")).containsExactly("0");
  }

  private static void checkRows(LocalCluster cluster) throws SQLException {
    assertThat(sql(cluster, "SELECT n, t, j, i, f, b, d FROM typed"))
        .containsExactly("1.50|é😀|{\"a\": 1}|1 mon 2 days|NaN|null|2026-01-02");
    assertThat(sql(cluster, "SELECT tier, count(*), sum(balance) FROM accounts GROUP BY 1"))
        .containsExactly("basic|192|19235", "gold|10|1004");
    assertThat(sql(cluster, "SELECT page, count(*) FROM clicks GROUP BY 1"))
        .containsExactly("ad|50", "buy|2", "home|2", "pay|1");
    assertThat(sql(cluster, "SELECT count(*), max(id) FROM orders")).containsExactly("10|10");
    assertThat(sql(cluster, "SELECT * FROM everything")).containsExactly("20239");
  }

  private static void sendNamedWrites(LocalCluster cluster, boolean isBeforeFormat8)
      throws SQLException {
    for (int index = 0; index < NAMED_WRITES.size(); index++) {
      try (Connection connection = connect(cluster, "admin")) {
        run(connection, "SET write_id = 'till:%d'".formatted(index));
        String write = NAMED_WRITES.get(index);
        if (isBeforeFormat8 && write.contains("RETURNING")) {
          assertThatThrownBy(() -> run(connection, write))
              .hasMessageContaining("the write is saved")
              .hasFieldOrPropertyWithValue("SQLState", "40003");
        } else {
          assertThat(String.join(" ", run(connection, write)))
              .as(write)
              .isEqualTo(ANSWERS.get(index));
        }
      }
    }
  }

  static void assertFails(LocalCluster cluster, String user, String text, String state) {
    assertThatThrownBy(() -> sqlAs(cluster, user, text))
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).as("%s", error).isEqualTo(state));
  }

  static List<String> sql(LocalCluster cluster, String text) throws SQLException {
    return sqlAs(cluster, "admin", text);
  }

  private static List<String> sqlAs(LocalCluster cluster, String user, String text)
      throws SQLException {
    try (Connection connection = connect(cluster, user)) {
      return run(connection, text);
    }
  }

  static Connection connect(LocalCluster cluster, String user) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s/dunlin?user=%s".formatted(cluster.addresses().getFirst(), user));
  }

  /** For each statement of the text, its sorted rows or else its count. */
  static List<String> run(Connection connection, String text) throws SQLException {
    List<String> answers = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      for (boolean hasRows = statement.execute(text);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        answers.addAll(
            hasRows ? rows(statement.getResultSet()) : List.of("" + statement.getUpdateCount()));
      }
    }
    return answers;
  }

  private static List<String> rows(ResultSet results) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (results.next()) {
      StringJoiner cells = new StringJoiner("|");
      for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
        cells.add(results.getString(column));
      }
      rows.add(cells.toString());
    }
    return rows.stream().sorted().toList();
  }
}
