package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.testkit.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** PostgreSQL's catalog as tools read it, beside the real one with the same relations. */
@Timeout(120)
class CatalogTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static Connection ours;
  private static Connection theirs;

  private interface Listing {
    ResultSet of(DatabaseMetaData metadata) throws SQLException;
  }

  @BeforeAll
  static void define() throws Exception {
    ours = CLUSTER.connect(0);
    theirs = PostgresServer.shared().connect();
    for (Connection db : List.of(ours, theirs)) {
      run(
          db,
"""
CREATE TABLE cards (id BIGINT PRIMARY KEY, fee NUMERIC(12, 2) NOT NULL, "Owner" VARCHAR(20), tries INT DEFAULT 3);
CREATE TABLE pairs (a SMALLINT, "order" TEXT, at TIMESTAMPTZ, extra JSONB, PRIMARY KEY ("order", a));
CREATE MATERIALIZED VIEW fees AS SELECT sum(fee) AS total FROM cards;
CREATE VIEW cheap AS SELECT id, fee FROM cards WHERE fee < 2\
""");
    }
  }

  @AfterAll
  static void disconnect() throws Exception {
    ours.close();
    theirs.close();
  }

  @Test
  void jdbcMetadataIsPostgresOwn() throws Exception {
    // Each listing is compared from its second column on: the first is the database's name.
    List<Listing> listings =
        List.of(
            it -> it.getTables(null, "public", "%", null),
            it -> it.getTables(null, null, "c%", new String[] {"TABLE", "VIEW"}),
            it -> it.getTables(null, null, null, new String[] {"MATERIALIZED VIEW"}),
            it -> it.getColumns(null, "public", "%", "%"),
            it -> it.getColumns(null, "public", "pairs", "a%"),
            it -> it.getPrimaryKeys(null, "public", "pairs"),
            it -> it.getBestRowIdentifier(null, "public", "pairs", 0, true),
            it -> it.getImportedKeys(null, "public", "pairs"),
            it -> it.getExportedKeys(null, "public", "pairs"),
            it -> it.getProcedures(null, "public", "%"),
            it -> it.getFunctions(null, "public", "%"),
            it -> it.getFunctionColumns(null, "public", "%", "%"),
            it -> it.getUDTs(null, "public", "none", null),
            it -> it.getTablePrivileges(null, "public", "pairs"),
            it -> it.getColumnPrivileges(null, "public", "pairs", "a"));
    for (Listing listing : listings) {
      assertThat(withoutFirst(listing.of(ours.getMetaData())))
          .isEqualTo(withoutFirst(listing.of(theirs.getMetaData())));
    }
    DatabaseMetaData metadata = ours.getMetaData();
    assertThat(rows(metadata.getIndexInfo(null, "public", "pairs", false, true)))
        .hasSize(2)
        .allMatch(row -> row.contains("pairs_pkey"));
    assertThat(rows(metadata.getSchemas())).anyMatch(row -> row.startsWith("public|"));
    assertThat(rows(metadata.getTypeInfo())).anyMatch(row -> row.startsWith("timestamptz|93|"));
    assertThat(metadata.getMaxColumnNameLength()).isEqualTo(63);
    assertThat(metadata.getSQLKeywords()).isNotEmpty();
  }

  @ParameterizedTest
  @MethodSource
  void givesWhatPostgresGives(String query) throws Exception {
    assertThat(rows(ours, query)).isNotEmpty().isEqualTo(rows(theirs, query));
  }

  static Stream<String> givesWhatPostgresGives() throws IOException {
    return CatalogQueries.all().stream();
  }

  @Test
  void arraysSurviveTheSwitchToBinary() throws Exception {
    PreparedStatement key =
        ours.prepareStatement("SELECT conkey::int[] FROM pg_constraint WHERE conname = ANY (?)");
    key.setArray(1, ours.createArrayOf("text", new String[] {"pairs_pkey", "absent"}));
    for (int round = 0; round < 7; round++) {
      ResultSet found = key.executeQuery();
      found.next();
      assertThat((Object[]) found.getArray(1).getArray()).containsExactly(2, 1);
    }
  }

  @Test
  void refusesWhatItCannotAnswer() {
    assertThat(stateOf(ours, "SELECT pg_sleep(1)")).isEqualTo("0A000");
    assertThat(stateOf(ours, "SELECT * FROM pg_class, cards")).isEqualTo("0A000");
    assertThat(stateOf(ours, "SELECT * FROM pg_class, absent")).isEqualTo("42P01");
    assertThat(stateOf(ours, "SELECT absent FROM pg_class")).isEqualTo("42703");
    assertThat(stateOf(ours, "SELECT 'absent'::regclass")).isEqualTo("42P01");
    assertThat(
            stateOf(
                ours,
                "SELECT 1 FROM pg_type, generate_series(1, 99999) a, generate_series(1, 99999) b"))
        .isEqualTo("54000");
  }

  private static List<String> withoutFirst(ResultSet results) throws SQLException {
    return rows(results).stream().map(row -> row.substring(row.indexOf('|'))).toList();
  }
}
