package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.TableWriter;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;

/** Revision columns, retention, tables with no key and ALTER TABLE, as clients meet them. */
@Timeout(120)
class TablesTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private Connection one;
  private Connection other;

  @BeforeEach
  void connect() throws SQLException {
    one = CLUSTER.connect(0);
    other = CLUSTER.connect(1);
  }

  @AfterEach
  void close() throws SQLException {
    one.close();
    other.close();
  }

  @Test
  void aTableWithTheNameOfACatalogTakesWrites() throws Exception {
    try (Connection sql = CLUSTER.connect(0)) {
      run(sql, "CREATE TABLE pg_class (id INT PRIMARY KEY, n INT)");
      run(sql, "INSERT INTO pg_class VALUES (1, 1), (2, 2), (3, 3)");
      run(sql, "UPDATE pg_class SET n = pg_class.n + 10 WHERE n < 3");
      run(sql, "DELETE FROM pg_class WHERE id = 1");
      assertThat(rows(sql, "TABLE public.pg_class")).containsExactlyInAnyOrder("2|12", "3|3");
      assertThat(stateOf(sql, "SUBSCRIBE pg_class")).isEqualTo("0A000");
      run(sql, "DROP TABLE pg_class");
    }
  }

  @Test
  void theHighestRevisionWinsInAnyOrder() throws Exception {
    run(
        one,
        "CREATE TABLE orders (id INT PRIMARY KEY, rev INT, state TEXT) WITH (revision = 'rev')");
    List<String> inputs =
        new ArrayList<>(
            List.of(
                "INSERT INTO orders VALUES (K, 1, 'new'), (-K, 1, 'new')",
                "INSERT INTO orders VALUES (K, 3, 'paid'), (K, 2, 'held'), (-K, 4, 'paid')",
                "DELETE FROM orders WHERE id IN (K, -K) AND rev <= 4",
                "INSERT INTO orders VALUES (K, 5, 'again') ON CONFLICT (id) DO UPDATE SET state = EXCLUDED.state"));
    Random random = new Random(1);
    for (int key = 1; key <= 30; key++) {
      Collections.shuffle(inputs, random);
      for (String input : inputs) {
        run(one, input.replace("K", Integer.toString(key)));
      }
    }
    assertThat(rows(other, "SELECT rev, state, min(id), count(*) FROM orders GROUP BY 1, 2"))
        .containsExactly("5|again|1|30");

    assertThat(stateOf(one, "INSERT INTO orders VALUES (1, 5, 'rival')")).isEqualTo("23505");
    assertThat(stateOf(one, "INSERT INTO orders VALUES (1, NULL, 'none')")).isEqualTo("23502");
    assertThat(run(one, "UPDATE orders SET rev = 4 WHERE id = 1")).isZero();
    assertThat(rows(one, "DELETE FROM orders WHERE id = 1 RETURNING state"))
        .containsExactly("again");
    assertThat(copy("orders", "1,5,replayed\n2,7,b\n2,6,a\n")).isEqualTo(1);
    assertThat(rows(one, "SELECT * FROM orders WHERE id < 3")).containsExactly("2|7|b");

    try (DunlinClient client = client()) {
      TableWriter orders = client.table("orders");
      orders.deleteAt(9, 100).join();
      orders.upsert(100, 8, "late").join();
      orders.upsert(101, 2, "second").join();
      orders.upsert(101, 1, "first").join();
    }
    assertThat(rows(one, "SELECT * FROM orders WHERE id >= 100")).containsExactly("101|2|second");
  }

  @Test
  void oldRowsExpireFromTablesAndViews() throws Exception {
    run(
        one,
        "CREATE TABLE clicks (id INT PRIMARY KEY, page TEXT, at TIMESTAMPTZ DEFAULT now()) WITH (event_time = 'at', retention = '1 hour')");
    String tooOld =
        "INSERT INTO clicks VALUES (7, 'a', now()), (8, 'a', now() - interval '2 hours'), (9, 'a', now())";
    assertThat(stateOf(other, tooOld)).isEqualTo("23514");
    run(one, "CREATE MATERIALIZED VIEW pages AS SELECT page, count(*) FROM clicks GROUP BY page");
    run(
        one,
        "INSERT INTO clicks VALUES (1, 'old', now() - interval '30 minutes'), (2, 'both', now() - interval '30 minutes'),"
            + " (3, 'both', DEFAULT), (4, 'future', '2099-01-01'), (5, 'wrong', DEFAULT), (6, 'undated', NULL)");
    assertThat(stateOf(one, "UPDATE clicks SET at = '2001-01-01' WHERE id = 3")).isEqualTo("23514");

    try (Follower pages = new Follower(CLUSTER.connect(2), "pages")) {
      assertThat(changes(pages, number(one, "SELECT max(_version) FROM pages"))).hasSize(5);
      run(one, "DELETE FROM clicks WHERE id = 5");
      run(one, "ALTER TABLE clicks SET (retention = '10 minutes')");
      while (number(other, "SELECT count(*) FROM clicks") > 3) {
        Thread.sleep(20);
      }
      assertThat(changes(pages, number(other, "SELECT max(_version) FROM pages")))
          .containsExactlyInAnyOrder("delete wrong|1", "expire old|1", "replace both|1");
    }
    assertThat(rows(one, "SELECT id FROM clicks")).containsExactly("3", "4", "6");

    try (DunlinClient client = client()) {
      TableWriter clicks = client.table("clicks");
      CompletableFuture<Long> fresh = clicks.upsert(10, "fresh", Instant.now());
      CompletableFuture<Long> old = clicks.upsert(11, "old", Instant.EPOCH);
      assertThat(fresh.join()).isPositive();
      assertThatThrownBy(old::join).hasMessageContaining("older than its retention");
    }
    run(one, "ALTER TABLE clicks RESET (retention)");
    assertThat(run(other, tooOld)).isEqualTo(3);
  }

  @Test
  void aTableWithNoKeyHoldsDuplicates() throws Exception {
    run(one, "CREATE TABLE notes (n INT, body TEXT NOT NULL)");
    run(
        one,
        "CREATE MATERIALIZED VIEW bodies AS SELECT body, count(*), sum(n) FROM notes GROUP BY body");
    assertThat(copy("notes", "1,same\n".repeat(1000))).isEqualTo(1000);
    for (Connection each : List.of(one, other)) {
      run(each, "SET write_id = 'notes:1'");
      assertThat(rows(each, "INSERT INTO notes VALUES (2, 'twice'), (2, 'twice') RETURNING *"))
          .containsExactly("2|twice", "2|twice");
      run(each, "SET write_id = 'notes:2'");
      assertThat(run(each, "UPDATE notes SET n = n + 1 WHERE body = 'same'")).isEqualTo(1000);
    }
    try (DunlinClient client = client()) {
      TableWriter notes = client.table("notes");
      notes.upsert(2, "twice").join();
      assertThatThrownBy(() -> notes.delete(2)).hasMessageContaining("no primary key");
    }
    assertThat(rows(one, "SELECT * FROM bodies ORDER BY 1"))
        .containsExactly("same|1000|2000", "twice|3|6");
    assertThat(
            run(one, "DELETE FROM notes WHERE body IN (SELECT body FROM bodies WHERE count > 5)"))
        .isEqualTo(1000);
    assertThat(SqlCluster.error(() -> run(one, "UPDATE notes SET body = NULL")).getDetail())
        .isEqualTo("Failing row contains (2, null).");
    run(one, "TRUNCATE notes");
    assertThat(rows(other, "SELECT * FROM bodies")).isEmpty();
  }

  @Test
  void aRepeatLeavesAloneTheRowsThatHaveComeToMatchSince() throws Exception {
    run(
        one,
        "CREATE TABLE jobs (id INT PRIMARY KEY, n INT CHECK (n < 9)); INSERT INTO jobs VALUES (0, 1)");
    List<String> writes =
        List.of(
            "SET write_id = 'jobs:1'; UPDATE jobs SET n = n + 1 WHERE n = 1",
            "SET write_id = 'jobs:2'; DELETE FROM jobs WHERE n = 3");
    for (String write : writes) {
      run(one, write);
    }
    run(one, "INSERT INTO jobs SELECT i, 1 + 2 * (i % 2) FROM generate_series(1, 200) i");
    for (String write : writes) {
      run(other, write);
    }
    assertThat(rows(one, "SELECT n, count(*) FROM jobs GROUP BY n ORDER BY n"))
        .containsExactly("1|100", "2|1", "3|100");

    // Shards that logged no rows must not make a refusal look like a write in part.
    run(one, "SET write_id = 'jobs:3'");
    assertThat(stateOf(one, "UPDATE jobs SET n = 9 WHERE n = 2")).isEqualTo("23514");
  }

  @Test
  void whatUsesATableCarriesOnWhenItGainsColumns() throws Exception {
    run(
        one,
        "CREATE TABLE cards (id INT PRIMARY KEY, owner TEXT); INSERT INTO cards VALUES (1, 'ann'), (2, 'bo')");
    run(
        one,
        "CREATE MATERIALIZED VIEW before AS SELECT a.*, b.id AS twin FROM cards a JOIN cards b USING (owner)");
    try (Follower follower = new Follower(CLUSTER.connect(2), "cards");
        PreparedStatement insert = other.prepareStatement("INSERT INTO cards VALUES (?, 'cy')");
        DunlinClient client = client()) {
      TableWriter writer = client.table("cards");
      for (int id = 10; id < 20; id++) {
        if (id == 17) {
          run(
              one,
              "ALTER TABLE cards ADD COLUMN tier TEXT NOT NULL DEFAULT 'basic', ADD score INT");
        }
        insert.setInt(1, id);
        insert.execute();
      }
      writer.upsert(3, "di").join();
      run(
          one,
          "CREATE MATERIALIZED VIEW after AS SELECT a.tier, count(*) FROM cards a JOIN cards b USING (id) GROUP BY 1");
      run(one, "UPDATE cards SET tier = 'gold', score = 7 WHERE id = 1");
      run(one, "DELETE FROM cards WHERE id > 10");
      long version = number(one, "UPDATE cards SET owner = 'bob' WHERE id = 2 RETURNING _version");
      assertThat(changes(follower, version))
          .hasSize(2 + 10 + 1 + 9 + 1)
          .contains("insert 3|di")
          .endsWith("replace 2|bob");
    }
    assertThat(rows(other, "SELECT * FROM cards"))
        .containsExactly("1|ann|gold|7", "2|bob|basic|null", "3|di|basic|null", "10|cy|basic|null");
    assertThat(rows(other, "SELECT * FROM before WHERE id = 1")).containsExactly("1|ann|1");
    assertThat(rows(other, "SELECT * FROM after")).containsExactly("basic|3", "gold|1");
    run(one, "CREATE OR REPLACE MATERIALIZED VIEW before AS SELECT id, score FROM cards");
    assertThat(rows(other, "SELECT * FROM before WHERE id = 1")).containsExactly("1|7");
    assertThat(stateOf(one, "ALTER TABLE cards ADD tier INT")).isEqualTo("42701");
    assertThat(stateOf(one, "ALTER TABLE after ADD n INT")).isEqualTo("42809");
    assertThat(stateOf(one, "UPDATE cards SET tier = NULL WHERE id = 1")).isEqualTo("23502");
  }

  @Test
  void aNamedRetryGetsTheDefaultsOfItsFirstTry() throws Exception {
    run(
        one,
        "CREATE TABLE visits (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), token TEXT DEFAULT gen_random_uuid(),"
            + " at TIMESTAMP NOT NULL DEFAULT now(), n INT)");
    List<List<String>> answers = new ArrayList<>();
    for (Connection each : List.of(one, other)) {
      run(each, "SET write_id = 'visits:1'");
      answers.add(rows(each, "INSERT INTO visits (n) VALUES (1), (1), (1) RETURNING *"));
    }
    assertThat(answers.getFirst()).containsExactlyInAnyOrderElementsOf(answers.getLast());
    copy("visits (n)", "2\n2\n");
    assertThat(
            rows(
                one,
                "SELECT count(*), count(DISTINCT token), bool_and(at > now() - interval '1 hour') FROM visits"))
        .containsExactly("5|5|t");

    run(
        one,
        "CREATE TABLE moments (at TIMESTAMPTZ PRIMARY KEY DEFAULT now()); SET write_id = 'visits:2'");
    assertThat(stateOf(one, "INSERT INTO moments DEFAULT VALUES")).isEqualTo("0A000");
  }

  @Test
  void writesReadOtherTablesAndObeyChecks() throws Exception {
    run(
        one,
        "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT CHECK (balance >= 0)); INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30)");
    run(one, "CREATE TABLE fees AS SELECT id, balance / 10 AS fee FROM accounts WHERE id < 3");
    assertThat(
            run(
                one,
                "UPDATE accounts a SET balance = balance - f.fee FROM fees f WHERE f.id = a.id"))
        .isEqualTo(2);
    run(
        one,
        "UPDATE fees SET fee = fee + (SELECT balance FROM accounts WHERE accounts.id = fees.id)");
    assertThat(rows(one, "SELECT * FROM fees")).containsExactly("1|10", "2|20");
    assertThat(
            SqlCluster.error(() -> run(one, "UPDATE accounts SET balance = balance - 10"))
                .getMessage())
        .contains("accounts_balance_check");
    assertThat(run(one, "DELETE FROM accounts USING fees WHERE fees.id = accounts.id AND fee > 10"))
        .isEqualTo(1);
    assertThat(rows(one, "SELECT * FROM accounts")).containsExactly("1|9", "3|30");
  }

  private long copy(String target, String csv) throws Exception {
    return one.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + target + " FROM STDIN (FORMAT csv)", new StringReader(csv));
  }

  private static DunlinClient client() {
    return DunlinClient.connect(List.of("127.0.0.1:" + CLUSTER.port(2)));
  }

  private static List<String> changes(Follower follower, long version) throws InterruptedException {
    return follower.through(version).stream().flatMap(List::stream).map(Object::toString).toList();
  }
}
