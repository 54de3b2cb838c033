package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.TimeZone;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.util.PGobject;

/** What the JDBC driver needs beyond plain statements. */
class JdbcTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void aJsonParameterKeepsItsTextWhereItBecomesText() throws Exception {
    String text = "{\"b\":1e0,  \"a\":2, \"a\":3}";
    String asJsonb = "{\"a\": 3, \"b\": 1}";
    PGobject json = new PGobject();
    json.setType("json");
    json.setValue(text);
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE bodies (id INT PRIMARY KEY, body TEXT, doc JSONB)");
      run(db, "INSERT INTO bodies VALUES (0)");
      for (String sql :
          List.of(
              "UPDATE bodies SET body = ?, doc = ?",
              "INSERT INTO bodies VALUES (1, ?, ?)",
              "INSERT INTO bodies SELECT 2, ?, ?",
              "INSERT INTO bodies VALUES (3, ?::text, jsonb_build_object('k', ?) -> 'k')")) {
        PreparedStatement write = db.prepareStatement(sql);
        write.setObject(1, json);
        write.setObject(2, json);
        assertThat(write.executeUpdate()).isEqualTo(1);
      }
      assertThat(SqlCluster.rows(db, "SELECT body, doc FROM bodies"))
          .hasSize(4)
          .containsOnly(text + "|" + asJsonb);

      PreparedStatement cast =
          db.prepareStatement(
              "UPDATE bodies SET body = ?::jsonb WHERE id = 1 RETURNING body, ?::jsonb::text");
      cast.setObject(1, json);
      cast.setObject(2, json);
      ResultSet normalised = cast.executeQuery();
      assertThat(normalised.next()).isTrue();
      assertThat(List.of(normalised.getString(1), normalised.getString(2))).containsOnly(asJsonb);

      PreparedStatement computed =
          db.prepareStatement("UPDATE bodies SET body = CASE WHEN id = 1 THEN ? END");
      computed.setObject(1, json);
      computed.executeUpdate();
      assertThat(SqlCluster.rows(db, "SELECT body FROM bodies WHERE id = 1")).containsExactly(text);
    }
  }

  @Test
  void everyTypeSurvivesTheSwitchFromTextToBinary() throws Exception {
    List<Object> values =
        List.of(
            true,
            (short) -3,
            70000,
            1L << 40,
            new BigDecimal("-12.50"),
            new BigDecimal("123456789012345678901234.000001"),
            1.5f,
            -2.25e100,
            "naïve 🐦",
            "short",
            UUID.fromString("123e4567-e89b-12d3-a456-426614174000"),
            LocalDate.of(1999, 12, 31),
            LocalDateTime.parse("2027-01-04T10:00:05.000123"),
            OffsetDateTime.parse("2026-11-01T05:30:00Z"));
    try (Connection db = CLUSTER.connect(0)) {
      run(
          db,
          "CREATE TABLE typed (a BOOLEAN, b SMALLINT, c INT, d BIGINT, e NUMERIC(12, 2), f NUMERIC, g REAL, h DOUBLE PRECISION, i TEXT, j VARCHAR(5), k UUID, l DATE, m TIMESTAMP, n TIMESTAMPTZ, id INT PRIMARY KEY)");
      PreparedStatement insert =
          db.prepareStatement("INSERT INTO typed VALUES (" + "?, ".repeat(values.size()) + "?)");
      PreparedStatement select = db.prepareStatement("SELECT * FROM typed WHERE id = ?");
      for (int id = 0; id < 8; id++) {
        for (int c = 0; c < values.size(); c++) {
          insert.setObject(c + 1, values.get(c));
        }
        insert.setInt(values.size() + 1, id);
        assertThat(insert.executeUpdate()).isEqualTo(1);
        select.setInt(1, id);
        ResultSet row = select.executeQuery();
        assertThat(row.next()).isTrue();
        for (int c = 0; c < values.size(); c++) {
          Object read =
              values.get(c) instanceof String
                  ? row.getString(c + 1)
                  : row.getObject(c + 1, values.get(c).getClass());
          assertThat(read).as("run %d", id).isEqualTo(values.get(c));
        }
      }
    }
  }

  @Test
  void parameterTypesAreInferred() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE inferred (id INT PRIMARY KEY, amount NUMERIC(12, 2))");
      var parameters =
          db.prepareStatement("SELECT id FROM inferred WHERE amount > ? LIMIT ?")
              .getParameterMetaData();
      assertThat(parameters.getParameterType(1)).isEqualTo(Types.NUMERIC);
      assertThat(parameters.getParameterType(2)).isEqualTo(Types.BIGINT);
      var columns =
          db.prepareStatement("SELECT amount, INTERVAL '1 day' FROM inferred").getMetaData();
      assertThat(List.of(columns.getPrecision(1), columns.getScale(1))).containsExactly(12, 2);
      assertThat(columns.getColumnTypeName(2)).isEqualTo("interval");
    }
  }

  @Test
  void aClientInAnotherZoneReadsWhatItWrote() throws Exception {
    TimeZone usual = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
    try (Connection db = CLUSTER.connect(0)) {
      assertThat(rows(db, "SHOW TIME ZONE")).containsExactly("America/New_York");
      run(
          db,
          "CREATE TABLE zoned (id INT PRIMARY KEY, wall TIMESTAMP, moment TIMESTAMPTZ, day DATE)");
      Timestamp time = Timestamp.from(Instant.parse("2027-01-05T03:00:00Z"));
      PreparedStatement insert = db.prepareStatement("INSERT INTO zoned VALUES (1, ?, ?, ?)");
      insert.setTimestamp(1, time);
      insert.setTimestamp(2, time);
      insert.setDate(3, java.sql.Date.valueOf("2027-01-04"));
      insert.execute();
      assertThat(rows(db, "SELECT wall, moment, day FROM zoned"))
          .containsExactly("2027-01-04 22:00:00|2027-01-04 22:00:00-05|2027-01-04");
      ResultSet row = db.createStatement().executeQuery("SELECT wall, moment FROM zoned");
      row.next();
      assertThat(List.of(row.getTimestamp(1), row.getTimestamp(2))).containsExactly(time, time);

      PreparedStatement find = db.prepareStatement("SELECT id FROM zoned WHERE moment = ?");
      find.setObject(1, LocalDateTime.parse("2027-01-05T03:00"));
      assertThat(rows(find.executeQuery())).isEmpty();
      run(db, "SET TIME ZONE 'UTC'");
      assertThat(rows(find.executeQuery())).containsExactly("1");
    } finally {
      TimeZone.setDefault(usual);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void aBatchNamesItsFirstBadRowAndSavesNothing(String together) throws Exception {
    String table = "batched_" + together;
    try (Connection db = CLUSTER.connect(1, "&options=-c%20batch_inserts=" + together)) {
      run(db, "CREATE TABLE " + table + " (id INT PRIMARY KEY, n INT)");
      PreparedStatement insert = db.prepareStatement("INSERT INTO " + table + " VALUES (?, ?)");
      addRows(insert, 100, 400, 0);
      assertThat(insert.executeBatch()).hasSize(300).containsOnly(1);

      addRows(insert, 80, 120, 1);
      addRows(insert, 0, 20, 1);
      assertThatThrownBy(insert::executeBatch)
          .isInstanceOf(BatchUpdateException.class)
          .hasMessageContaining("Batch entry 20 ")
          .hasMessageContaining("duplicate key");
      assertThat(rows(db, "SELECT count(*), min(id), sum(n) FROM " + table))
          .containsExactly("300|100|0");
    }
  }

  @Test
  void noVersionHoldsAStatementOfABatchWithoutThoseBeforeIt() throws Exception {
    try (Connection db = CLUSTER.connect(1);
        Connection other = CLUSTER.connect(2)) {
      run(db, "CREATE TABLE in_order (id INT PRIMARY KEY, n INT)");
      CopyOut changes =
          other
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (SUBSCRIBE in_order) TO STDOUT");
      changes.readFromCopy();
      int count = 30_000;
      PreparedStatement insert = db.prepareStatement("INSERT INTO in_order VALUES (?, ?)");
      addRows(insert, 0, count, 0);
      insert.executeBatch();

      long[] versions = new long[count];
      for (int left = count; left > 0; ) {
        List<String> change = List.of(new String(changes.readFromCopy(), UTF_8).split("\t", -1));
        if (change.get(2).equals("insert")) {
          versions[Integer.parseInt(change.get(3))] = Long.parseLong(change.get(0));
          left--;
        }
      }
      other.abort(Runnable::run);
      assertThat(versions).isSorted();
    }
  }

  @Test
  void aBatchAnswersEachStatementAsIfItRanAlone() throws Exception {
    try (Connection db = CLUSTER.connect(1)) {
      run(db, "CREATE TABLE alone (note VARCHAR(3) DEFAULT 'new', n SMALLINT, id INT PRIMARY KEY)");
      run(db, "INSERT INTO alone VALUES ('old', 0, 2)");
      PreparedStatement skip =
          db.prepareStatement("INSERT INTO alone (id, n) VALUES (?, ?) ON CONFLICT DO NOTHING");
      addRows(skip, 1, 4, 1);
      addRows(skip, 3, 5, 2);
      assertThat(skip.executeBatch()).containsExactly(1, 0, 1, 0, 1);

      PreparedStatement add =
          db.prepareStatement(
              "INSERT INTO alone (id, n) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = alone.n + excluded.n");
      addRows(add, 3, 6, 10);
      addRows(add, 4, 6, 100);
      assertThat(add.executeBatch()).hasSize(5).containsOnly(1);
      addRows(add, 1, 6, 1_000);
      addRows(add, 6, 7, 40_000);
      addRows(add, 7, 8, 0);
      assertThatThrownBy(add::executeBatch)
          .hasMessageContainingAll("Batch entry 5 ", "out of range");
      assertThat(rows(db, "SELECT id, n, note FROM alone ORDER BY id"))
          .containsExactly("1|1|new", "2|0|old", "3|11|new", "4|112|new", "5|110|new");
    }
  }

  private static void addRows(PreparedStatement insert, int from, int to, int n)
      throws SQLException {
    for (int id = from; id < to; id++) {
      insert.setInt(1, id);
      insert.setInt(2, n);
      insert.addBatch();
    }
  }

  @Test
  void aPreparedStatementNeverGivesRowsOfAnotherShape() throws Exception {
    try (Connection db = CLUSTER.connect(0, "&prepareThreshold=1");
        Connection other = CLUSTER.connect(0)) {
      // Outside a transaction the driver would prepare it again by itself.
      db.setAutoCommit(false);
      run(other, "CREATE TABLE reshaped (id INT PRIMARY KEY)");
      PreparedStatement select = db.prepareStatement("SELECT * FROM reshaped");
      select.execute();
      run(other, "DROP TABLE reshaped; CREATE TABLE reshaped (id TEXT PRIMARY KEY)");
      assertThat(error(select::execute).getMessage()).contains("must not change result type");
    }
  }

  @Test
  void metadataDescribesTablesAndViews() throws Exception {
    try (Connection db = CLUSTER.connect(2)) {
      run(db, "CREATE TABLE meta_t (b TEXT, a INT, amount NUMERIC(12, 2), PRIMARY KEY (a, b))");
      run(db, "CREATE MATERIALIZED VIEW meta_v AS SELECT a, count(*) FROM meta_t GROUP BY a");
      DatabaseMetaData meta = db.getMetaData();
      assertThat(pick(meta.getTables(null, "public", "meta%", null), "TABLE_NAME", "TABLE_TYPE"))
          .containsExactly("meta_t_pkey INDEX", "meta_v MATERIALIZED VIEW", "meta_t TABLE");
      assertThat(pick(meta.getTables(null, null, "meta%", new String[] {"TABLE"}), "TABLE_NAME"))
          .containsExactly("meta_t");
      assertThat(
              pick(
                  meta.getTables(null, null, "meta%", new String[] {"SYSTEM TABLE"}), "TABLE_NAME"))
          .isEmpty();
      assertThat(pick(meta.getTables(null, "other", "%", null), "TABLE_NAME")).isEmpty();
      assertThat(
              pick(
                  meta.getColumns("shop", null, "meta_t", "a%"),
                  "COLUMN_NAME",
                  "TYPE_NAME",
                  "COLUMN_SIZE",
                  "IS_NULLABLE"))
          .containsExactly("a int4 10 NO", "amount numeric 12 YES");
      assertThat(pick(meta.getPrimaryKeys(null, "public", "meta_t"), "COLUMN_NAME", "KEY_SEQ"))
          .containsExactly("a 1", "b 2");
      assertThat(rows(meta.getImportedKeys(null, "public", "meta_t"))).isEmpty();
      assertThat(pick(meta.getSchemas(), "TABLE_SCHEM"))
          .containsExactly("information_schema", "pg_catalog", "public");
      assertThat(rows(meta.getCatalogs())).containsExactly("shop");
      assertThat(db.getSchema()).isEqualTo("public");
      assertThat(db.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      assertThat(db.isValid(30)).isTrue();
    }
  }

  @Test
  void dashboardsFindTheirWay() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "CREATE TABLE shown (id BIGINT PRIMARY KEY, code VARCHAR(3))");
      assertThat(rows(db, "SELECT version()").getFirst()).startsWith("PostgreSQL 15");
      assertThat(number(db, "SELECT current_setting('server_version_num')::int / 100"))
          .isEqualTo(1500);
      assertThat(
              rows(
                  db,
                  "SELECT table_type FROM information_schema.tables WHERE table_name = 'shown'"))
          .containsExactly("BASE TABLE");
      assertThat(
              rows(
                  db,
                  "SELECT column_name, data_type, character_maximum_length FROM information_schema.columns WHERE table_name = 'shown' ORDER BY ordinal_position"))
          .containsExactly("id|bigint|null", "code|character varying|3");
      assertThat(rows(db, "SELECT count(*), count(*) FILTER (WHERE ready) FROM dunlin.nodes"))
          .containsExactly("3|1");
      assertThat(number(db, "SELECT count(*) FROM dunlin.shards"))
          .isEqualTo(number(db, "SELECT sum(shards_owned) FROM dunlin.nodes"));
    }
  }

  private static List<String> pick(ResultSet results, String... columns) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (results.next()) {
      StringJoiner row = new StringJoiner(" ");
      for (String column : columns) {
        row.add(results.getString(column));
      }
      rows.add(row.toString());
    }
    return rows;
  }

  @Test
  void aPreparedStatementFollowsANewColumn() throws Exception {
    try (Connection db = CLUSTER.connect(0, "&prepareThreshold=1")) {
      run(db, "CREATE TABLE growing (id INT PRIMARY KEY); INSERT INTO growing VALUES (1)");
      PreparedStatement all = db.prepareStatement("SELECT * FROM growing");
      assertThat(rows(all.executeQuery())).containsExactly("1");
      run(db, "ALTER TABLE growing ADD COLUMN n INT DEFAULT 7");
      assertThat(rows(all.executeQuery())).containsExactly("1|7");
    }
  }
}
