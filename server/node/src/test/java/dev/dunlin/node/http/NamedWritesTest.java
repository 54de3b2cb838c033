package dev.dunlin.node.http;

import static dev.dunlin.node.http.Caller.LINES;
import static dev.dunlin.node.http.Caller.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;

/** A name stands for one request: a repeat gets the first answer, and any other is refused. */
@Timeout(120)
class NamedWritesTest extends TwoCallers {
  private static final String KEY = "Idempotency-Key";

  @Test
  void anotherBodyUnderAUsedKeyIsRefusedOnEveryShard() throws Exception {
    first.sql("CREATE TABLE loads (id INT PRIMARY KEY); CREATE TABLE twin (id INT PRIMARY KEY)");
    String answer = post(first, "loader:7", "loads", ids(1, 1)).body();
    assertReused(post(second, "loader:7", "loads", ids(101, 120)));
    for (int id = 2; id <= 20; id++) {
      assertReused(post(second, "loader:7", "loads", ids(id, id)));
    }
    assertReused(post(second, "loader:7", "twin", ids(1, 1)));
    assertReused(second.with(KEY, "loader:7").attempt("DELETE FROM loads"));
    assertThat(post(second, "loader:7", "loads", ids(1, 1)).body()).isEqualTo(answer);
    assertThat(first.sql("TABLE loads UNION ALL TABLE twin")).isEqualTo("[[1]]");

    first.sql("DROP TABLE loads; CREATE TABLE loads (id INT PRIMARY KEY)");
    assertThat(post(first, "loader:7", "loads", ids(1, 1)).body()).contains("40003");
    assertThat(first.sql("TABLE loads")).isEqualTo("[]");
  }

  @Test
  void aNameThatIsGivenAsASettingCoversTheBodyToo() throws Exception {
    first.sql("CREATE TABLE tills (n INT)");
    String path = "/v1/tables/tills/rows?write_id=tills:2";
    assertThat(first.post(path, LINES, "{\"n\": 1}").statusCode()).isEqualTo(200);
    assertReused(second.post(path, LINES, "{\"n\": 2}"));
  }

  @Test
  void aDefinitionCountsOnceUnderItsKey() throws Exception {
    first.sql("CREATE TABLE report (id INT)");
    String answer = first.with(KEY, "job:2").attempt("DROP TABLE report").body();
    first.sql("CREATE TABLE report AS SELECT 1 AS id");
    assertThat(second.with(KEY, "job:2").attempt("DROP TABLE report").body()).isEqualTo(answer);
    assertReused(second.with(KEY, "job:2").attempt("DELETE FROM report"));
    assertThat(first.sql("TABLE report")).isEqualTo("[[1]]");
  }

  @Test
  void aRequestThatLeavesItsTransactionOpenFails() throws Exception {
    first.sql("CREATE TABLE unsaved (id INT)");
    HttpResponse<String> response = first.attempt("BEGIN; INSERT INTO unsaved VALUES (1)");
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(json(response).get("error").get("code").asString()).isEqualTo("25000");
    assertThat(first.sql("TABLE unsaved")).isEqualTo("[]");
  }

  @Test
  void otherTextParametersOrCopyDataUnderAUsedNameAreRefused() throws Exception {
    first.sql("CREATE TABLE notes (id INT PRIMARY KEY, note TEXT)");
    try (Connection db = cluster.connect(2);
        Statement sql = db.createStatement();
        PreparedStatement insert = db.prepareStatement("INSERT INTO notes VALUES (1, ?)")) {
      insert.setString(1, "a");
      // The driver changes its way of sending a statement after the fifth time.
      for (int time = 0; time < 7; time++) {
        sql.execute("SET write_id = 'notes:1'");
        assertThat(insert.executeUpdate()).isEqualTo(1);
      }
      insert.setString(1, "b");
      sql.execute("SET write_id = 'notes:1'");
      assertReused(insert::execute);
      assertReused(() -> sql.execute("SET write_id = 'notes:1'; DELETE FROM notes WHERE id = 1"));

      assertThat(copy(db, "2,c\n")).isEqualTo(1);
      assertThat(copy(db, "2,c\n")).isEqualTo(1);
      assertReused(() -> copy(db, "2,d\n"));
    }
    assertThat(first.sql("TABLE notes ORDER BY id")).isEqualTo("[[1,\"a\"],[2,\"c\"]]");
  }

  @Test
  void aLineThatWasRefusedStaysRefusedOnceItsColumnExists() throws Exception {
    String body = "{\"id\":1,\"n\":1}\n{\"id\":2,\"n\":2,\"tip\":3}";
    for (String table : List.of("keyed", "keyless")) {
      first.sql(
          "CREATE TABLE %s (id INT %s, n INT)"
              .formatted(table, table.equals("keyed") ? "PRIMARY KEY" : ""));
      HttpResponse<String> answer = post(first, table, table, body);
      assertThat(answer.statusCode()).isEqualTo(422);
      second.sql("ALTER TABLE %s ADD COLUMN tip INT; UPDATE %s SET n = 9".formatted(table, table));
      HttpResponse<String> again = post(second, table, table, body);
      assertThat(again.statusCode()).isEqualTo(422);
      assertThat(again.body()).isEqualTo(answer.body());
      assertThat(first.sql("TABLE " + table)).isEqualTo("[[1,9,null]]");
    }
  }

  @Test
  void aRepeatedSearchGetsItsFirstCountAndVersion() throws Exception {
    first.sql("CREATE TABLE jobs (id INT PRIMARY KEY, n INT)");
    // Enough rows for several pieces on a shard.
    first.sql("INSERT INTO jobs SELECT i, i / 100000 FROM generate_series(1, 100005) i");
    List<String> writes =
        List.of(
            "UPDATE jobs SET n = 2 WHERE n = 1",
            "DELETE FROM jobs WHERE n = 0",
            "DELETE FROM jobs WHERE n = 7");
    List<String> commands = List.of("UPDATE 6", "DELETE 99999", "DELETE 0");
    for (int i = 0; i < writes.size(); i++) {
      String name = "jobs:" + i;
      HttpResponse<String> answer = first.with(KEY, name).attempt(writes.get(i));
      assertThat(json(answer).at("/results/0/command").stringValue()).isEqualTo(commands.get(i));
      String version = json(answer).get("version").toString();
      assertThat(second.with(KEY, name).attempt(writes.get(i)).body()).isEqualTo(answer.body());
      assertThat(
              second.sql(
                  "SET write_id = '%s'; %s; SHOW last_version".formatted(name, writes.get(i))))
          .isEqualTo("[[\"" + version + "\"]]");

      first.sql("INSERT INTO jobs SELECT -i, i % 10 FROM generate_series(1, 300) i");
      assertThat(second.with(KEY, name).attempt(writes.get(i)).body()).isEqualTo(answer.body());
      assertThat(json(first.attempt("DELETE FROM jobs WHERE id < 0 AND n = -id % 10")).toString())
          .contains("DELETE 300");
    }
  }

  @Test
  void aRepeatedInsertWhoseQueryGivesOtherRowsGetsItsFirstAnswer() throws Exception {
    first.sql("CREATE TABLE origin (id INT PRIMARY KEY); INSERT INTO origin VALUES (50)");
    first.sql("CREATE TABLE bag (id INT, at TIMESTAMP DEFAULT now())");
    String insert = "INSERT INTO bag (id) SELECT id FROM origin RETURNING id";
    String answer = first.with(KEY, "bag:1").attempt(insert).body();
    assertThat(answer).contains("[[50]]");
    assertThat(second.with(KEY, "bag:1").attempt(insert).body()).isEqualTo(answer);
    first.sql("INSERT INTO origin SELECT generate_series FROM generate_series(1, 40)");
    assertThat(second.with(KEY, "bag:1").attempt(insert).body()).isEqualTo(answer);
    first.sql("DELETE FROM origin");
    assertThat(second.with(KEY, "bag:1").attempt(insert).body()).isEqualTo(answer);
    assertThat(first.sql("SELECT id FROM bag")).isEqualTo("[[50]]");
  }

  @Test
  void aRepeatWhoseKeysFollowTheTimeIsNotApplied() throws Exception {
    first.sql("CREATE TABLE beats (at TIMESTAMPTZ PRIMARY KEY)");
    String insert = "INSERT INTO beats VALUES (now() + interval '1 hour')";
    first.with(KEY, "beats:1").sql(insert);
    for (int time = 0; time < 10; time++) {
      assertThat(second.with(KEY, "beats:1").attempt(insert).body()).contains("other keys");
    }
    assertThat(first.sql("SELECT count(*) FROM beats")).isEqualTo("[[1]]");
  }

  @Test
  void aRepeatReturnsItsFirstRowsAfterTheTableHasGainedAColumn() throws Exception {
    first.sql("CREATE TABLE grown (n INT); INSERT INTO grown VALUES (1)");
    String update = "UPDATE grown SET n = n + 1 RETURNING n, _version";
    String answer = first.with(KEY, "grown:1").attempt(update).body();
    first.sql("ALTER TABLE grown ADD COLUMN more BIGINT DEFAULT 77");
    assertThat(second.with(KEY, "grown:1").attempt(update).body()).isEqualTo(answer);
  }

  private static String ids(int from, int through) {
    return IntStream.rangeClosed(from, through)
        .mapToObj(id -> "{\"id\":" + id + "}\n")
        .collect(Collectors.joining());
  }

  private static HttpResponse<String> post(Caller node, String key, String table, String body)
      throws Exception {
    return node.with(KEY, key).post("/v1/tables/" + table + "/rows?outcomes=all", LINES, body);
  }

  private static long copy(Connection db, String csv) throws Exception {
    try (Statement sql = db.createStatement()) {
      sql.execute("SET write_id = 'notes:2'");
    }
    return db.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY notes FROM STDIN (FORMAT csv)", new StringReader(csv));
  }

  private static void assertReused(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
    assertThat(response.body()).contains("22023", "was used for another write");
  }

  private static void assertReused(ThrowingCallable write) {
    assertThatThrownBy(write)
        .isInstanceOf(SQLException.class)
        .hasMessageContaining("was used for another write");
  }
}
