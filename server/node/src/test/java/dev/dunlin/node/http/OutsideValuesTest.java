package dev.dunlin.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.node.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** How values come in by COPY and HTTP, and how they leave as JSON. */
class OutsideValuesTest {
  private static TestCluster cluster;
  private static Caller node;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(directory, 3);
    node = Caller.plain(cluster.port(0));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void arraysLeaveAsJsonArrays() throws Exception {
    assertThat(node.sql("SELECT ARRAY[1, NULL], '{}'::text[], '{2027-01-01 10:00}'::timestamp[]"))
        .isEqualTo("[[[1,null],[],[\"2027-01-01T10:00:00\"]]]");
  }

  @Test
  void aResultSaysWhichNullsAreDocuments() throws Exception {
    assertThat(call("SELECT NULL::jsonb, 'null'::jsonb, ARRAY[NULL, 'null'::jsonb]", ""))
        .contains("\"rows\":[[null,null,[null,null]]],\"json_nulls\":[[0,1],[0,2,1]]");
    assertThat(call("SELECT NULL::jsonb", "")).doesNotContain("json_nulls");
  }

  @Test
  void aParameterIsReadAsAPostedValueIs() throws Exception {
    assertThat(call("SELECT jsonb_typeof(($1::jsonb[])[1])", "[\"1\"]")).contains("[[\"string\"]]");
    assertThat(call("SELECT $1::bytea", "[1, 2]")).contains("22P02");
    assertThat(call("SELECT $1::text[]", "[[\"a\"]]")).contains("22P02");
    assertThat(call("SELECT 2 = ANY($1)", "[1, 2]")).contains("[[true]]");
  }

  @Test
  void aListThatIsComparedWithDocumentsHoldsDocuments() throws Exception {
    for (String list : new String[] {"$1", "$1::jsonb[]"}) {
      String sql =
          "SELECT to_jsonb('17'::text) = ANY(?), '17'::jsonb = ANY(?), '[1]'::jsonb <> ALL(?)"
              .replace("?", list);
      assertThat(call(sql, "[\"17\"]")).contains("[[true,false,true]]");
      assertThat(call(sql, "[17, \"a\", [1]]")).contains("[[false,true,false]]");
    }
    assertThat(call("SELECT 17 = ANY($1), 'a' = ANY($2)", "[\"17\"], [\"a\"]"))
        .contains("[[true,true]]");
  }

  @Test
  void elementsHaveTheNotationAndTheZoneOfValues() throws Exception {
    node.sql("CREATE TABLE lists (amounts NUMERIC(8, 2)[], days DATE[], times TIMESTAMPTZ[])");
    copy(
        "lists",
        ", DELIMITER ';', DECIMAL ',', DATE_ORDER dmy",
        "{1.234,\"1,5\"};{01.02.2027};{2027-01-01 09:00}\n");
    assertThat(node.sql("SELECT concat(amounts, days, times[1] AT TIME ZONE 'UTC') FROM lists"))
        .isEqualTo("[[\"{1234.00,1.50}{2027-02-01}2027-01-01 00:00:00\"]]");
  }

  @Test
  void localFilesLoadOnBothWays() throws Exception {
    node.sql("CREATE TABLE entries (day DATE, amount NUMERIC(10, 2))");
    String german =
        "day;amount\n31.01.27;1 234,50\n31.1.2027;1\u00a0234,5\n31/01/2027;1\u202f234,5\n";
    String options = ", DELIMITER ';', HEADER, DECIMAL ',', DATE_ORDER dmy";
    assertThat(copy("entries", options, german)).contains("1970 to 2069");
    post("entries", "?delimiter=%3B&decimal=,&date_order=dmy", german);
    post(
        "entries",
        "?decimal=.&date_order=mdy",
        "day,amount\n1/31/27,\"1,234.50\"\n1/31/27,1'234.5\n");
    assertThat(node.sql("SELECT day, amount::text, count(*) FROM entries GROUP BY 1, 2"))
        .isEqualTo("[[\"2027-01-31\",\"1234.50\",8]]");
    assertThatThrownBy(() -> copy("entries", options, "day;amount\n01/31/2027;1\n"))
        .hasMessageContainingAll("\"01/31/2027\"", "DATE_ORDER dmy")
        .hasMessageNotContaining("2027-31-01");
    assertThatThrownBy(() -> copy("entries", options, "day;amount\n;1 23,5\n"))
        .hasMessageContainingAll("\"1 23,5\"", "DECIMAL");
    assertThat(post("entries", "", "day,amount\n31.01.2027,1\n,\"1,5\"\n"))
        .contains("DATE_ORDER", "DECIMAL");
  }

  @Test
  void aLoadTellsOfWhatItsFileMayNotMean() throws Exception {
    node.sql("CREATE TABLE shops (name TEXT, town TEXT, rate NUMERIC(4, 2), at TIMESTAMP)");
    assertThat(copy("shops", "", "a,b,1.5,\nc,\" \",,\n")).isEmpty();
    assertThat(copy("shops", "", "a,b,1,\n,,,\n,,,\n"))
        .containsOnlyOnce("empty")
        .contains("line 2");
    assertThat(
            node.post(
                    "/v1/tables/shops/rows",
                    "application/jsonl",
                    "{\"at\": \"2027-01-01T10:00:00.123456789\"}")
                .body())
        .contains("\"saved\":1", "rounded");
    String odd = "name,town,rate,at\na, b, 1.005, 2027-01-01 10:00+02\n";
    assertThat(copy("shops", ", HEADER", odd)).contains("space", "rounded", "offset");
    assertThat(post("shops", "", odd))
        .contains("\"saved\":1", "warnings", "space", "rounded", "offset");
  }

  /** The first text of each pair is exact, and the second would be rounded to the same key. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NUMERIC(5, 2)  | 1.000                    | 1.002
          NUMERIC(30, 2) | 1e0                      | 1.002
          VARCHAR(2)     | ab                       | 'ab '
          DATE[]         | {2027-01-01}             | {2027-01-01T11:00}
          DATE           | 2027-01-01 00:00         | 2027-01-01 11:00
          TIME           | 10:00                    | 2027-01-02 10:00
          TIME           | 10:00Z                   | 10:00+02
          TIMESTAMP      | 2027-01-01 10:00         | 2027-01-01 10:00:00.0000002
          TIMESTAMP      | 2027-01-01 10:00         | 2027-01-01 10:00+02
          TIMESTAMPTZ(0) | 2027-01-01 10:00:00.000Z | 2027-01-01 10:00:00.2Z
          """)
  void noUpsertRoundsAKey(String type, String exact, String other) throws Exception {
    node.sql("DROP TABLE IF EXISTS keyed");
    node.sql("CREATE TABLE keyed (k %s PRIMARY KEY, n INT) WITH (revision = 'n')".formatted(type));
    assertThat(post("keyed", "", "k,n\n%s,1\n%s,2\n".formatted(exact, other)))
        .contains("\"saved\":1", "22023");
    String lines =
        "{\"k\": \"%1$s\", \"n\": 3}\n{\"k\": \"%1$s\", \"_op\": \"delete\"}".formatted(other);
    assertThat(node.post("/v1/tables/keyed/rows", "application/jsonl", lines).body())
        .contains("\"saved\":0", "22023");
    assertThatThrownBy(() -> copy("keyed", "", other + ",4\n"))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("22023"));
    node.sql("INSERT INTO keyed VALUES ('%s', 1) ON CONFLICT DO NOTHING".formatted(exact));
    assertKeyIsRefused("INSERT INTO keyed VALUES ('%s', 5)".formatted(other));
    assertThat(node.sql("SELECT n FROM keyed")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          NUMERIC(5, 2) | 1.000                        | 1.002
          NUMERIC(5, 2) | 1.1::float8                  | 1.102::float8
          INT           | 1.0                          | 1.2
          BIGINT        | 1e15::float8                 | 1.2::real
          INT[]         | ARRAY[1.0]                   | ARRAY[1.2]
          VARCHAR(2)    | 'ab'::text                   | 'ab '::text
          DATE          | timestamp '2027-01-01 00:00' | timestamptz '2027-01-01 11:00Z'
          TIMESTAMP(0)  | date '2027-01-01'            | timestamp '2027-01-01 00:00:00.2'
          """)
  void norDoesAnInsertThatMayReplaceARow(String type, String exact, String other) throws Exception {
    node.sql("DROP TABLE IF EXISTS keyed, given");
    node.sql("CREATE TABLE keyed (k %s PRIMARY KEY, n INT) WITH (revision = 'n')".formatted(type));
    node.sql("CREATE TABLE given (n INT)");
    node.sql("INSERT INTO given VALUES (2)");
    String computed = "INSERT INTO keyed SELECT CASE WHEN n = 2 THEN %s END, n FROM given";
    node.sql("INSERT INTO keyed VALUES (%s, 1)".formatted(exact));
    node.sql(computed.formatted(exact));
    assertKeyIsRefused("INSERT INTO keyed VALUES (%s, 3)".formatted(other));
    assertKeyIsRefused(computed.formatted(other));
    assertThat(node.sql("SELECT n FROM keyed")).isEqualTo("[[2]]");
    node.sql("INSERT INTO keyed VALUES (CAST(%s AS %s), 3)".formatted(other, type));
  }

  @Test
  void norDoesAnyRowOfABatchOfParameters() throws Exception {
    node.sql("CREATE TABLE batched (k NUMERIC(5, 2) PRIMARY KEY, n INT) WITH (revision = 'n')");
    try (Connection db = cluster.connect(0);
        PreparedStatement insert = db.prepareStatement("INSERT INTO batched VALUES (?, ?)")) {
      for (int n = 0; n <= 10; n++) {
        insert.setBigDecimal(1, new BigDecimal(n < 10 ? "1.000" : "1.002"));
        insert.setInt(2, n);
        insert.addBatch();
      }
      assertThatThrownBy(insert::executeBatch).hasMessageContaining("rounded");
    }
  }

  private static void assertKeyIsRefused(String statement) throws Exception {
    try (Connection db = cluster.connect(0);
        PreparedStatement insert = db.prepareStatement(statement)) {
      assertThatThrownBy(insert::execute)
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("22023"));
    }
  }

  @Test
  void aBinaryCopyRoundsAKeyOnlyWhereItReplacesNoRow() throws Exception {
    node.sql("CREATE TABLE rounding (k NUMERIC(5, 2) PRIMARY KEY, n INT)");
    node.sql("CREATE TABLE revised (k NUMERIC(5, 2) PRIMARY KEY, n INT) WITH (revision = 'n')");
    copyBinary("1.001", "rounding");
    assertThatThrownBy(() -> copyBinary("1.002", "rounding")).hasMessageContaining("duplicate key");
    copyBinary("1.000", "revised");
    assertThatThrownBy(() -> copyBinary("1.002", "revised")).hasMessageContaining("rounded");
  }

  private static void copyBinary(String key, String table) throws Exception {
    try (Connection db = cluster.connect(0)) {
      CopyManager copy = db.unwrap(PGConnection.class).getCopyAPI();
      ByteArrayOutputStream data = new ByteArrayOutputStream();
      copy.copyOut("COPY (SELECT %s, 1) TO STDOUT (FORMAT binary)".formatted(key), data);
      copy.copyIn(
          "COPY %s FROM STDIN (FORMAT binary)".formatted(table),
          new ByteArrayInputStream(data.toByteArray()));
    }
  }

  @Test
  void aRefusalNamesItsLikelyCause() throws Exception {
    node.sql("CREATE TABLE counts (id INT, n INT)");
    assertThat(post("counts", "", "Report of May\nid,n\n1,1\n")).contains("title");
    assertThat(post("counts", "", "id,n\n1.0,1\n")).contains("no decimals");
  }

  @Test
  void aPostedRowMayMarkTheDocumentNull() throws Exception {
    node.sql("CREATE TABLE cards (id INT, doc JSONB, docs JSONB[])");
    String marked =
        """
        {"id": 1, "_json_null:doc": true, "doc": null, "docs": [null, null], "_json_null:docs[1]": true}
        {"id": 2, "doc": null, "docs": [null, null]}
        {"id": 3, "doc": null, "_json_null:doc": true}
        """;
    String path = "/v1/tables/cards/rows";
    assertThat(node.post(path, "application/jsonl", marked).body()).contains("\"saved\":3");
    assertThat(
            node.sql("SELECT doc IS NULL, docs[1] IS NULL, docs[2] IS NULL FROM cards ORDER BY id"))
        .isEqualTo("[[false,true,false],[true,true,true],[false,true,true]]");
    for (String other : new String[] {"id", "dog", "docs", "doc[0]", "docs[01]"}) {
      String row = "{\"id\": 4, \"_json_null:%s\": true}".formatted(other);
      assertThat(node.post(path, "application/jsonl", row).body()).contains("42703");
    }
  }

  private static String call(String sql, String parameters) throws Exception {
    return node.post(
            "/v1/sql",
            "application/json",
            "{\"sql\": \"%s\", \"params\": [%s]}".formatted(sql, parameters))
        .body();
  }

  private static String post(String table, String query, String data) throws Exception {
    return node.post("/v1/tables/" + table + "/rows" + query, "text/csv", data).body();
  }

  /** Gives the warnings. */
  private static String copy(String table, String options, String data) throws Exception {
    try (Connection db = cluster.connect(0)) {
      db.createStatement().execute("SET timezone = 'Asia/Tokyo'");
      db.unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY %s FROM STDIN (FORMAT csv%s)".formatted(table, options),
              new StringReader(data));
      StringBuilder all = new StringBuilder();
      for (SQLWarning each = db.getWarnings(); each != null; each = each.getNextWarning()) {
        all.append(each.getMessage()).append('\n');
      }
      return all.toString();
    }
  }
}
