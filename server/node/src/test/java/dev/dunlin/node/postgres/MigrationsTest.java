package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Subscriber;
import dev.dunlin.client.TableWriter;
import dev.dunlin.testkit.PostgresServer;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Renames, and changes of columns, under live views. */
class MigrationsTest extends TwoSessions {
  private static final String TABLE =
      """
      CREATE TABLE t (junk TEXT NOT NULL DEFAULT 'j' CHECK (junk <> ''), id INT PRIMARY KEY, n INT NOT NULL DEFAULT 1 CHECK (n + 1 > 0),
        amount NUMERIC(4, 2) CHECK (amount >= 0), code VARCHAR(2) CHECK (code <> 'no'));
      INSERT INTO t VALUES ('a', 1, 10, 1.50, 'x'), ('b', 2, 20, 2.50, 'x')\
      """;

  @BeforeEach
  void createTable() throws SQLException {
    run(db, "DROP TABLE IF EXISTS t, u, w CASCADE");
    run(db, TABLE);
  }

  private static String outcome(Connection connection, String sql) {
    try {
      return sql.matches("(SELECT|TABLE) .*|.* RETURNING .*")
          ? rows(connection, sql).toString()
          : "" + run(connection, sql);
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }

  @Test
  void statementsEndAsInPostgres() throws SQLException {
    String script =
        """
        CREATE VIEW v AS SELECT t.id, code FROM public.t WHERE t.id > 0
        ALTER TABLE t RENAME code TO label
        ALTER TABLE t RENAME COLUMN junk TO code
        SELECT * FROM v ORDER BY 1
        ALTER TABLE t RENAME n TO id
        ALTER TABLE t RENAME nothing TO x
        ALTER TABLE t RENAME TO v
        ALTER TABLE t RENAME TO t
        ALTER VIEW t RENAME TO x
        ALTER TABLE nothing RENAME TO x
        ALTER TABLE IF EXISTS nothing DROP x
        ALTER TABLE t RENAME TO u
        TABLE t
        CREATE TABLE t (id INT, code TEXT)
        ALTER VIEW v RENAME TO v2
        SELECT * FROM v2 ORDER BY 1
        DROP TABLE u
        ALTER TABLE u DROP label
        ALTER TABLE u DROP COLUMN code, DROP IF EXISTS nothing
        ALTER TABLE u DROP code
        SELECT code FROM u
        SELECT * FROM v2 ORDER BY 1
        INSERT INTO u VALUES (3, 30, 3.50, 'y') RETURNING *
        INSERT INTO u VALUES (3, 31) ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING u.*
        INSERT INTO u SELECT id + 10, n, amount, label FROM u
        INSERT INTO u VALUES (4, 1, 1, 'z', 'more')
        SELECT a, b FROM u AS x (a, b) ORDER BY 1
        SELECT * FROM u NATURAL JOIN u AS x ORDER BY 1
        DELETE FROM u WHERE id = 11 RETURNING *
        ALTER TABLE u ADD code SMALLINT DEFAULT 5
        DROP VIEW v2
        INSERT INTO u (id, n) VALUES (5, NULL)
        ALTER TABLE u ALTER id DROP NOT NULL
        ALTER TABLE u ALTER n DROP NOT NULL, ALTER n TYPE bigint USING n::bigint, ALTER id SET DATA TYPE bigint
        ALTER TABLE u ALTER COLUMN amount TYPE numeric(18, 2), ALTER label TYPE text, ALTER code TYPE int
        INSERT INTO u VALUES (5000000000, 9000000000, 1234567890123456.78, 'longer', 70000), (5, NULL, NULL, NULL, DEFAULT)
        UPDATE u SET n = n * 1000000000 WHERE id = 1
        INSERT INTO u (id) VALUES (1)
        INSERT INTO u (id, n) VALUES (6, -9000000000)
        INSERT INTO u (id, amount) VALUES (6, -1234567890123456)
        INSERT INTO u (id, label) VALUES (6, 'no')
        ALTER TABLE u DROP CONSTRAINT t_code_check, ALTER n DROP DEFAULT, ALTER code SET DEFAULT 6
        ALTER TABLE u DROP CONSTRAINT t_code_check
        INSERT INTO u (id, label) VALUES (6, 'no')
        SELECT * FROM u ORDER BY 1
        SELECT column_name, ordinal_position, data_type, is_nullable FROM information_schema.columns WHERE table_name = 'u' ORDER BY 2
        SELECT attname, attnum FROM pg_attribute WHERE attrelid = 'u'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY 2
        INSERT INTO t VALUES (1, 'a'), (1, 'b')
        ALTER TABLE t DROP code, ALTER id TYPE bigint
        UPDATE t SET id = 5000000000
        TABLE t
        """;
    try (Connection postgres = PostgresServer.shared().connect()) {
      run(postgres, TABLE);
      script
          .lines()
          .forEach(sql -> assertThat(outcome(db, sql)).as(sql).isEqualTo(outcome(postgres, sql)));
    }
  }

  @Test
  void whatWouldNeedARewriteIsRefused() {
    for (String action :
        List.of(
            "ALTER n TYPE smallint",
            "ALTER n TYPE text",
            "ALTER amount TYPE numeric(9, 3)",
            "ALTER amount TYPE numeric(19, 2)",
            "ALTER junk TYPE varchar(9)",
            "ALTER n TYPE bigint USING n * 2",
            "ALTER code SET NOT NULL",
            "DROP id",
            "DROP junk, ADD x INT",
            "OWNER TO admin",
            "ALTER n SET STATISTICS 5")) {
      assertThat(stateOf(db, "ALTER TABLE t " + action)).as(action).isEqualTo("0A000");
    }
  }

  @Test
  void aRenameKeepsViewsAndTheirSubscribers() throws Exception {
    run(db, "CREATE MATERIALIZED VIEW sums AS SELECT code, sum(n) AS total FROM t GROUP BY 1");
    run(
        db,
        "CREATE MATERIALIZED VIEW shares AS SELECT id, 100 * n / total AS share FROM t JOIN sums USING (code)");
    try (Follower follower = new Follower(CLUSTER.connect(2), "shares")) {
      var _ = follower.through(0);
      run(
          db,
          "ALTER TABLE t RENAME n TO swap; ALTER TABLE t RENAME amount TO n; ALTER TABLE t RENAME TO u");
      run(db, "ALTER MATERIALIZED VIEW sums RENAME TO totals");
      run(db, "ALTER TABLE shares RENAME TO sums");
      assertThat(rows(other, "SELECT *, _query_version FROM sums ORDER BY 1"))
          .containsExactly("1|33|1", "2|66|1");
      // The view over it is bound again from a text in which every name has another meaning now.
      run(
          db,
          "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT code, 2 * sum(swap) AS total FROM u GROUP BY 1");
      assertThat(follower.through(number(db, "SHOW last_version")).getFirst())
          .map(Object::toString)
          .containsExactlyInAnyOrder("replace 1|16", "replace 2|33");
    }
    assertThat(rows(db, "SELECT definition FROM pg_matviews WHERE matviewname = 'sums'").getFirst())
        .contains("-- t is now named u\n", "-- t.n is now named swap\n");
  }

  @Test
  void onlyTheViewsThatUseAColumnAreBuiltAgain() throws SQLException {
    Map<String, String> views = new LinkedHashMap<>();
    run(db, "CREATE VIEW plain AS SELECT id, n, amount FROM t");
    views.put(
        "sums",
        "SELECT count(n) AS known, sum(n) AS total, max(amount * amount) AS square FROM plain");
    views.put("doubled", "SELECT total * 2 AS twice FROM sums");
    views.put("unmatched", "SELECT id FROM t WHERE id NOT IN (SELECT n FROM t)");
    views.put("codes", "SELECT code, count(*) FROM t GROUP BY 1");
    for (Map.Entry<String, String> view : views.entrySet()) {
      run(db, "CREATE MATERIALIZED VIEW %s AS %s".formatted(view.getKey(), view.getValue()));
    }
    run(
        db,
        "ALTER TABLE t ALTER n DROP NOT NULL, ALTER n TYPE bigint, ALTER amount TYPE numeric(18, 2), DROP junk");
    run(
        other,
        "INSERT INTO t VALUES (3, NULL, 9999999999999999.99, 'y'), (4, 9223372036854775806, 0, 'y')");
    assertThat(rows(db, "SELECT known, total FROM sums")).containsExactly("3|9223372036854775836");
    for (Map.Entry<String, String> view : views.entrySet()) {
      assertThat(rows(db, "TABLE " + view.getKey()))
          .containsExactlyInAnyOrderElementsOf(rows(db, view.getValue()));
    }
    assertThat(
            rows(db, "SELECT name FROM dunlin.query_versions WHERE query_version = 2 ORDER BY 1"))
        .containsExactly("doubled", "sums", "unmatched");
  }

  @Test
  void viewsStayRightWhileRowsFlowThroughEachKindOfMigration() throws Exception {
    run(
        db,
        "CREATE TABLE w (id INT PRIMARY KEY, label TEXT); INSERT INTO w SELECT g, 'w' || g % 3 FROM generate_series(0, 49) g");
    run(
        db,
        "INSERT INTO t (id, n, amount, code) SELECT g, g % 50, g % 99, g % 7 FROM generate_series(3, 60000) g");
    List<String> queries =
        List.of(
            "SELECT n, count(*), sum(amount), max(id) FROM t GROUP BY 1",
            "SELECT n, count(*) FROM t WHERE code = '3' GROUP BY 1",
            "SELECT label, count(*) FROM t LEFT JOIN w ON w.id = n GROUP BY 1",
            "SELECT label, sum(amount * amount) FROM t JOIN w ON w.id = n GROUP BY 1",
            "SELECT code, count(*) FROM t GROUP BY 1",
            "SELECT id, amount FROM t ORDER BY amount DESC, id DESC LIMIT 5");
    for (int v = 0; v < queries.size(); v++) {
      run(db, "CREATE MATERIALIZED VIEW v%d AS %s".formatted(v, queries.get(v)));
    }
    AtomicReference<String> values = new AtomicReference<>("%d, 7, 1");
    try (ExecutorService threads = Executors.newSingleThreadExecutor()) {
      Future<Integer> written =
          threads.submit(() -> {
            int id = 60_000;
            for (String row = values.get(); !row.isEmpty(); row = values.get()) {
              run(
                  other,
                  "INSERT INTO t (id, n, amount, code) VALUES (%s, '3')"
                      .formatted(row.formatted(++id)));
            }
            return id;
          });
      try {
        for (String step :
            List.of(
                "ALTER amount TYPE numeric(18, 2)|%d, 7, 1e15",
                "ALTER id TYPE bigint|50000%d, 7, 1e15",
                "DROP junk|%d, 8, 2",
                "ALTER n TYPE bigint|%d, 4294967303, 3",
                "ALTER n DROP NOT NULL|%d, NULL, 4")) {
          run(db, "ALTER TABLE t " + step.substring(0, step.indexOf('|')));
          values.set(step.substring(step.indexOf('|') + 1));
          long enough = number(db, "SELECT count(*) FROM t") + 5;
          while (!written.isDone() && number(db, "SELECT count(*) FROM t") < enough) {
            Thread.sleep(10);
          }
        }
      } finally {
        values.set("");
      }
      assertThat((long) written.get()).isEqualTo(number(db, "SELECT count(*) FROM t"));
    }
    run(db, "DELETE FROM t WHERE id % 2 = 0 AND id > 59000");
    for (int v = 0; v < queries.size(); v++) {
      assertThat(rows(db, "TABLE v" + v))
          .containsExactlyInAnyOrderElementsOf(rows(db, queries.get(v)));
    }
  }

  @Test
  void aViewThatCouldNotGoOnRefusesIt() throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT left(junk, n) FROM t");
    assertThat(stateOf(db, "ALTER TABLE t ALTER n TYPE bigint")).isEqualTo("2BP01");
    assertThat(stateOf(db, "ALTER TABLE t DROP junk")).isEqualTo("2BP01");
    assertThat(stateOf(db, "INSERT INTO t (id, n) VALUES (3, 9000000000)")).isEqualTo("22003");
  }

  /** Two authors take turns, so that an uncommitted view is in the way until one has to wait. */
  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE t ALTER id TYPE bigint, plain, ROLLBACK",
    "ALTER TABLE t ALTER n TYPE bigint, v, COMMIT",
    "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT min(n) AS n FROM t, v, COMMIT"
  })
  void newViewsDoNotStarveIt(String change, String read, String end) throws Exception {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT max(n) AS n FROM t");
    run(db, "CREATE VIEW plain AS SELECT id FROM t");
    run(db, "SET statement_timeout = '60s'");
    String create = "CREATE VIEW over_%d AS SELECT * FROM " + read;
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Connection third = CLUSTER.connect(2)) {
      List<Connection> authors = List.of(other, third);
      run(other, "BEGIN; " + create.formatted(0));
      Future<String> changed = threads.submit(() -> outcome(db, change));
      int count = 1;
      for (; !changed.isDone(); count++) {
        Connection next = authors.get(count % 2);
        String begin = "BEGIN; " + create.formatted(2 * count);
        Future<?> begun = threads.submit(() -> run(next, begin));
        try {
          begun.get(1, TimeUnit.SECONDS);
        } catch (TimeoutException _) {
          // It waits for the change, which waits for the other author.
        }
        run(authors.get((count + 1) % 2), create.formatted(2 * count - 1) + "; " + end);
        begun.get();
      }
      run(authors.get((count + 1) % 2), "COMMIT");
      assertThat(changed.get()).isEqualTo("0");
      String last = "SELECT * FROM over_" + 2 * (count - 1);
      assertThat(rows(db, last)).hasSameElementsAs(rows(db, "TABLE " + read));
    }
  }

  @Test
  void aTransactionsMigrationsCountAtItsCommit() throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT count(n) AS known, max(n) FROM t");
    String steps =
        """
        BEGIN; CREATE TABLE w (id INT PRIMARY KEY, n INT); ALTER TABLE w ALTER n TYPE bigint; INSERT INTO w VALUES (7, 7000000000);
        ALTER TABLE t ADD extra INT DEFAULT 4; UPDATE t SET extra = length(junk);
        ALTER TABLE t ALTER n TYPE bigint, ALTER n DROP NOT NULL; ALTER TABLE t DROP junk;
        ALTER TABLE t RENAME TO u; ALTER TABLE w RENAME TO t;
        CREATE MATERIALIZED VIEW late AS SELECT sum(t.n + u.extra) FROM t, u\
        """;
    run(db, steps);
    assertThat(rows(db, "TABLE late")).containsExactly("14000000002");
    assertThat(rows(other, "SELECT junk FROM t ORDER BY 1")).containsExactly("a", "b");
    run(db, "ROLLBACK");
    assertThat(stateOf(db, "TABLE u")).isEqualTo("42P01");

    run(db, steps + "; COMMIT");
    run(other, "INSERT INTO u (id, n) VALUES (3, NULL), (4, 9000000000)");
    assertThat(rows(other, "SELECT * FROM v, late")).containsExactly("3|9000000000|28000000010");
  }

  @Test
  void aTransactionCannotSaveWhatTheOldViewsWouldMisread() throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT count(n), max(amount * amount) FROM t");
    for (String steps :
        List.of(
            "ALTER TABLE t ALTER n DROP NOT NULL; UPDATE t SET n = NULL",
            "ALTER TABLE t ALTER amount TYPE numeric(18, 2); UPDATE t SET amount = 1e15")) {
      assertThat(stateOf(db, steps)).as(steps).isEqualTo("0A000");
    }
    assertThat(rows(other, "SELECT *, _query_version FROM v")).containsExactly("2|6.2500|1");
  }

  @Test
  void grantsAndOwnersGoWithTheRelation() throws SQLException {
    run(
        db,
        "CREATE USER ann; CREATE TABLE w (secret INT); GRANT SELECT ON t TO ann; GRANT CREATE ON SCHEMA public TO ann");
    try (Connection ann = CLUSTER.connect(1, "&user=ann")) {
      run(ann, "CREATE MATERIALIZED VIEW own AS SELECT count(*) FROM t");
      assertThat(stateOf(ann, "ALTER TABLE t RENAME TO u")).isEqualTo("42501");
      assertThat(stateOf(ann, "ALTER TABLE w DROP nothing")).isEqualTo("42501");
      run(db, "ALTER TABLE t RENAME TO u; ALTER TABLE w RENAME TO t");
      run(ann, "ALTER MATERIALIZED VIEW own RENAME TO mine");
      assertThat(rows(ann, "SELECT count FROM mine, u")).containsExactly("2", "2");
      assertThat(stateOf(ann, "TABLE t")).isEqualTo("42501");
      run(db, "REVOKE SELECT ON u FROM ann");
      assertThat(stateOf(ann, "TABLE mine")).isEqualTo("42501");
    } finally {
      run(db, "DROP TABLE IF EXISTS t, u CASCADE; DROP USER ann");
    }
  }

  @Test
  void writersCarryOnAndSubscribersOfTheTableAreTold() throws Exception {
    try (DunlinClient client = DunlinClient.connect(CLUSTER.nodes().addresses());
        Subscriber early = client.subscribe("t")) {
      TableWriter old = client.table("t");
      var _ = early.next();
      run(db, "ALTER TABLE t DROP junk, ALTER n TYPE bigint; ALTER TABLE t RENAME TO u");
      old.upsert("ignored", 3, 30, null, "o").get();
      client.table("u").upsert(4, 9_000_000_000L, null, "n").get();
      client.table("u").delete(2).get();
      var _ =
          db.unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY u FROM STDIN CSV", new StringReader("5,50,,c\n"));
      try (HttpClient http = HttpClient.newHttpClient()) {
        HttpRequest post =
            HttpRequest.newBuilder(
                    URI.create("http://127.0.0.1:%d/v1/tables/u/rows".formatted(CLUSTER.port(0))))
                .header("Content-Type", "application/x-ndjson")
                .POST(
                    HttpRequest.BodyPublishers.ofString(
                        "{\"id\":1,\"n\":11,\"amount\":null,\"code\":\"h\"}"))
                .build();
        assertThat(http.send(post, HttpResponse.BodyHandlers.ofString()).statusCode())
            .isEqualTo(200);
      }
      List<String> expected =
          List.of("1|11|null|h", "3|30|null|o", "4|9000000000|null|n", "5|50|null|c");
      assertThat(rows(db, "SELECT * FROM u ORDER BY 1")).isEqualTo(expected);
      try (Follower follower = new Follower(CLUSTER.connect(2), "u");
          Subscriber late = client.subscribe("u")) {
        assertThat(follower.through(follower.snapshotVersion()).getFirst())
            .map(change -> String.join("|", change.cells()))
            .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(late.next().rows().width()).isEqualTo(4);
        assertThat(late.relation().key()).contains(List.of(0));
      }
      assertThatThrownBy(
              () -> {
                while (early.next().rows().isEmpty()) {
                  // Only progress may come before the error.
                }
              })
          .hasMessageContaining("was dropped, or has another type");
    }
  }

  @Test
  void aWriterFromBeforeAChangeOfTypeIsRefused() throws Exception {
    try (DunlinClient client = DunlinClient.connect(CLUSTER.nodes().addresses())) {
      TableWriter old = client.table("t");
      run(
          db,
          "ALTER TABLE t ADD w int; UPDATE t SET w = length(code); ALTER TABLE t DROP code; ALTER TABLE t RENAME w TO code");
      for (int node = 0; node < 3; node++) {
        CLUSTER.nodes().database(node).confirmCatalog().get();
      }
      assertThatThrownBy(() -> old.upsert("j", 3, 30, null, "o").get())
          .hasMessageContaining("serialize");
      client.table("t").upsert("j", 4, 40, null, 7).get();
      assertThat(rows(db, "SELECT id, code FROM t ORDER BY 1"))
          .containsExactly("1|1", "2|1", "4|7");
    }
  }
}
