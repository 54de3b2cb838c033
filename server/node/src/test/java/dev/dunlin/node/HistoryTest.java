package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.assertFails;
import static dev.dunlin.node.ReleasedFolders.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.backup.Backup;
import dev.dunlin.backup.Place;
import dev.dunlin.backup.Restore;
import dev.dunlin.connect.kafka.ConnectorHost;
import dev.dunlin.core.disk.MemoryScratch;
import dev.dunlin.engine.api.Database;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A sink into a history, against the other features. */
@Timeout(240)
final class HistoryTest extends CaseTable {
  private static final String START =
      """
      CREATE TABLE t (k INT PRIMARY KEY, n INT, at TIMESTAMPTZ);
      INSERT INTO t VALUES (1, 10, now());
      CREATE MATERIALIZED VIEW v AS SELECT k, n FROM t;
      CREATE SINK s FROM v INTO h\
      """;

  private static final String FIRST = "1 snapshot insert - {k:1,n:10}";
  private static final String CHANGES =
      """
      SELECT replace(concat_ws(' ', query_version, cause, op,
        CASE op WHEN 'gap' THEN '-' ELSE coalesce(old_row::text, '-') END, coalesce(new_row::text, '-')), '"', '')
      FROM h ORDER BY version, op <> 'gap', op, key::text, old_row::text, new_row::text\
      """;

  /**
   * Each line is a statement, with the error that it must give after an arrow. A line that starts
   * with a digit is the history's next row, which is awaited.
   */
  private static final String CASES =
      """
      # corrections
      INSERT INTO t VALUES (2, 20)
      UPDATE t SET n = 21 WHERE k = 2
      DELETE FROM t WHERE k = 2
      1 write insert - {k:2,n:20}
      1 write replace {k:2,n:20} {k:2,n:21}
      1 write delete {k:2,n:21} -

      # a replace with the same columns
      CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k, n + 1 AS n FROM t
      2 query replace {k:1,n:10} {k:1,n:11}

      # two replaces with other columns, and rows that come and go around them
      INSERT INTO t VALUES (2, 20)
      CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k, n, -n AS m FROM t WHERE k > 1
      DELETE FROM t WHERE k = 2
      CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT n FROM t
      1 write insert - {k:2,n:20}
      2 query delete {k:1,n:10} -
      2 query replace {k:2,n:20} {k:2,n:20,m:-20}
      2 write delete {k:2,n:20,m:-20} -
      3 query insert - {n:10}

      # paused across a replace with other columns
      ALTER SINK s SET (paused = 'true')
      UPDATE t SET n = 11
      CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k, n AS m FROM t
      UPDATE t SET n = 12
      ALTER SINK s SET (paused = 'false')
      1 write replace {k:1,n:10} {k:1,n:11}
      2 query replace {k:1,n:11} {k:1,m:11}
      2 write replace {k:1,m:11} {k:1,m:12}

      # paused across two of those
      ALTER SINK s SET (paused = 'true')
      CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k, n AS m FROM t
      CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k, n AS o FROM t
      ALTER SINK s SET (paused = 'false')
      3 snapshot gap - -
      3 snapshot replace {k:1,n:10} {k:1,o:10}

      # migrations
      ALTER TABLE t RENAME n TO amount
      ALTER MATERIALIZED VIEW v RENAME TO w
      ALTER TABLE t ALTER amount TYPE BIGINT
      UPDATE t SET amount = 5000000000
      2 write replace {k:1,n:10} {k:1,n:5000000000}

      # the table's retention
      ALTER TABLE t SET (event_time = 'at', retention = '1 second')
      1 expiry expire {k:1,n:10} -

      # copies of a row with no key, and errors
      CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 100 / n AS q FROM t
      2 query delete {k:1,n:10} -
      2 query insert - {q:10}
      INSERT INTO t VALUES (2, 10), (3, 10), (4, 0), (5, 0)
      2 write error - -
      2 write error - -
      2 write insert - {q:10}
      2 write insert - {q:10}
      DROP SINK s
      DELETE FROM t WHERE k IN (2, 3, 4)
      CREATE SINK s FROM v INTO h
      2 snapshot gap - -
      2 snapshot clear - -
      2 snapshot delete {q:10} -
      2 snapshot delete {q:10} -

      # nobody else changes it
      INSERT INTO h SELECT version + 1, number, at, late, query_version, cause, op FROM h -> 42809
      UPDATE h SET op = 'x' -> 42809
      TRUNCATE h -> 42809
      DELETE FROM h_state -> 42809
      ALTER TABLE h ADD x INT -> 2BP01
      BEGIN; ALTER TABLE h_state ADD x INT -> 2BP01
      ROLLBACK
      ALTER TABLE h DROP late -> 2BP01
      ALTER TABLE h RENAME TO g -> 2BP01
      DROP TABLE h -> 2BP01
      DROP MATERIALIZED VIEW v -> 2BP01
      CREATE INDEX ON h (op)
      UPDATE t SET n = 11
      1 write replace {k:1,n:10} {k:1,n:11}

      # bad statements
      CREATE SINK x FROM v INTO h -> 2BP01
      CREATE SINK x FROM v INTO t -> 42P07
      CREATE SINK x FROM t INTO g -> 42809
      CREATE SINK x FROM missing INTO g -> 42P01
      CREATE SINK x FROM v INTO missing.g -> 3F000
      CREATE SINK x FROM v INTO g WITH (retention = '6m') -> 22023
      CREATE SINK x FROM v INTO g WITH (url = 'http://localhost') -> 0A000
      CREATE SINK x FROM v WITH (retention = '1 day') -> 0A000
      CREATE SINK x FROM v INTO a123456789b123456789c123456789d123456789e123456789f123456789 -> 42622
      CREATE SINK IF NOT EXISTS s FROM v INTO g
      BEGIN; CREATE SINK x FROM v INTO g; ROLLBACK
      SELECT * FROM g -> 42P01
      DROP SINK s
      CREATE SINK s FROM v INTO h WITH (retention = '1 day') -> 22023
      CREATE TABLE g_state (k INT)
      CREATE SINK x FROM v INTO g -> 42P07
      """;

  static Stream<Named<String>> cases() {
    return scriptsIn(CASES);
  }

  @ParameterizedTest
  @MethodSource("cases")
  void recordsEachChangeOnce(String script) throws Exception {
    try (Connection connection = cluster.connect(0);
        Statement sql = begin(connection)) {
      List<String> expected = new ArrayList<>(List.of(FIRST));
      assertThat(rows(sql, CHANGES)).isEqualTo(expected);
      for (String line : script.lines().toList()) {
        String[] parts = line.split(" -> ", 2);
        if (Character.isDigit(line.charAt(0))) {
          expected.add(line);
          await(sql, "SELECT count(*) >= %d FROM h".formatted(expected.size()));
        } else if (parts.length == 2) {
          assertFails(sql, parts[0], parts[1]);
        } else {
          sql.execute(line);
        }
      }
      assertThat(rows(sql, CHANGES)).isEqualTo(expected);
    }
  }

  @Test
  void oldRowsOutlastTheHistorysOwnRetention() throws Exception {
    try (Connection connection = cluster.connect(0);
        Statement sql = begin(connection)) {
      sql.execute("ALTER TABLE h SET (event_time = 'at', retention = '1 second')");
      await(sql, "SELECT count(*) = 0 FROM h");
      sql.execute("ALTER TABLE h RESET (retention)");
      sql.execute("UPDATE t SET n = 11");
      await(sql, "SELECT count(*) > 0 FROM h");
      assertThat(rows(sql, CHANGES)).containsExactly("1 write replace {k:1,n:10} {k:1,n:11}");
    }
  }

  @Test
  void aChangeHasTheTimeOfItsVersionThoughItIsRecordedLater() throws Exception {
    try (Connection connection = cluster.connect(0);
        Statement sql = begin(connection)) {
      sql.execute("ALTER SINK s SET (paused = 'true')");
      String before = rows(sql, "UPDATE t SET n = 11 RETURNING now()").getFirst();
      String version = rows(sql, "SHOW last_version").getFirst();
      for (int node = 0; node < cluster.size(); node++) {
        try (Connection other = cluster.connect(node);
            Statement there = other.createStatement()) {
          await(there, "SELECT max(version) >= %s FROM dunlin.version_waits".formatted(version));
        }
      }
      String after = rows(sql, "SELECT now()").getFirst();
      sql.execute("ALTER SINK s SET (paused = 'false')");
      await(sql, "SELECT count(*) = 2 FROM h");
      String timely =
          "SELECT version FROM h WHERE at BETWEEN '%s' AND '%s' AND NOT late"
              .formatted(before, after);
      assertThat(rows(sql, timely)).containsExactly(version);
    }
  }

  @Test
  void aViewThatReadsItsOwnHistoryStallsTheSink() throws Exception {
    try (Connection connection = cluster.connect(0);
        Statement sql = begin(connection)) {
      sql.execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) FROM h");
      await(sql, "SELECT last_error LIKE '%own history%' FROM dunlin.sinks");
      assertThat(rows(sql, CHANGES)).containsExactly(FIRST);
    }
  }

  @Test
  void twoWritersAtOnceRecordEachChangeOnce() throws Exception {
    List<ConnectorHost> rivals =
        IntStream.range(0, cluster.size())
            .mapToObj(node ->
                new ConnectorHost(
                    cluster.database(node), new MemoryScratch(() -> false), (_, _) -> {}))
            .toList();
    try (Connection connection = cluster.connect(0);
        Statement sql = begin(connection)) {
      sql.execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT n % 2 AS odd FROM t");
      for (int k = 2; k <= 100; k++) {
        sql.execute("INSERT INTO t VALUES (%d, %d)".formatted(k, k));
        assertThat(rows(sql, "SELECT count(*) FROM v")).containsExactly(Integer.toString(k));
      }
      await(sql, "SELECT count(*) >= 102 FROM h");
      assertThat(rows(sql, "SELECT count(*), (SELECT sum(copies) FROM h_state) FROM h"))
          .as("%s", rows(sql, "SELECT * FROM h WHERE cause <> 'write' ORDER BY 1, 2"))
          .containsExactly("102|100");
    } finally {
      rivals.forEach(ConnectorHost::close);
    }
  }

  /** The nodes' own writer may be too quick for every rival, and then the round is repeated. */
  @Test
  void aFirstSnapshotThatAnotherWriterOvertakesIsNotRecorded() throws Exception {
    for (int round = 0; !overtakesARival(); round++) {
      assertThat(round).as("rounds in which no rival was overtaken").isLessThan(200);
    }
  }

  private boolean overtakesARival() throws Exception {
    CountDownLatch isRecorded = new CountDownLatch(1);
    List<Rival> rivals = new ArrayList<>();
    try (Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      sql.execute("DROP TABLE IF EXISTS t, h, h_state, g_state CASCADE");
      for (int node = 0; node < cluster.size(); node++) {
        rivals.add(new Rival(cluster.database(node), isRecorded));
      }
      sql.execute(START);
      isRecorded.countDown();
      List<Rival> overtaken = rivals.stream().filter(rival -> rival.isOvertaken).toList();
      // A new version would move the position, and so fail a rival's commit for another reason.
      while (overtaken.stream().anyMatch(rival -> rival.reads.get() == Rival.READ_OF_THE_PUT)) {
        assertThat(rows(sql, "SELECT cause FROM h")).containsExactly("snapshot");
      }
      sql.execute("INSERT INTO t VALUES (2, 20)");
      await(sql, "SELECT count(*) > 0 FROM h WHERE cause = 'write'");
      assertThat(rows(sql, "SELECT cause FROM h ORDER BY 1")).containsExactly("snapshot", "write");
      return !overtaken.isEmpty();
    } finally {
      isRecorded.countDown();
      rivals.forEach(rival -> rival.host.close());
    }
  }

  /** A second writer, which stops just before it puts its position into the state table. */
  private final class Rival {
    static final int READ_OF_THE_PUT = 4;

    /** Only those that name the state table count. */
    final AtomicInteger reads = new AtomicInteger();

    final ConnectorHost host;

    /** Whether it stopped while there was no position, so that it has found none. */
    volatile boolean isOvertaken;

    Rival(Database database, CountDownLatch gate) {
      InvocationHandler stopping =
          (_, method, arguments) -> {
            if (method.getName().startsWith("read")
                && arguments[0].toString().contains("seen_copies")
                && reads.incrementAndGet() == READ_OF_THE_PUT) {
              try (Connection connection = cluster.connect(0);
                  Statement sql = connection.createStatement()) {
                isOvertaken = rows(sql, "TABLE h_state").isEmpty();
              }
              gate.await();
            }
            try {
              return method.invoke(database, arguments);
            } catch (InvocationTargetException failure) {
              throw failure.getCause();
            }
          };
      Object late =
          Proxy.newProxyInstance(
              Database.class.getClassLoader(), new Class<?>[] {Database.class}, stopping);
      host = new ConnectorHost((Database) late, new MemoryScratch(() -> false), (_, _) -> {});
    }
  }

  @Test
  void aFailoverAndAColdStartLoseAndRepeatNothing(@TempDir Path directory) throws Exception {
    try (TestCluster own = TestCluster.start(directory, 4)) {
      List<String> expected = new ArrayList<>();
      int writer;
      try (Connection connection = own.connect(0);
          Statement sql = begin(connection)) {
        writer = Integer.parseInt(rows(sql, "SELECT node_id FROM dunlin.sinks").getFirst());
        String address =
            rows(sql, "SELECT address FROM dunlin.nodes WHERE node_id = " + writer).getFirst();
        writer = own.addresses().indexOf(address);
      }
      int other = (writer + 1) % own.size();
      correct(own, other, expected);
      own.stop(writer);
      correct(own, other, expected);
      own.startStopped();
      correct(own, other, expected);
      own.stopAll();
      own.startStopped();
      correct(own, other, expected);
      try (Connection connection = own.connect(0);
          Statement sql = connection.createStatement()) {
        await(sql, "SELECT max((new_row->>'n')::int) = %d FROM h".formatted(10 + expected.size()));
        String later =
            "SELECT op, old_row->>'n', new_row->>'n' FROM h ORDER BY version, number OFFSET 1";
        assertThat(rows(sql, later)).isEqualTo(expected);
        String falling =
            "SELECT 1 FROM (SELECT at < lag(at) OVER (ORDER BY version) AS falls FROM h) WHERE falls";
        assertThat(rows(sql, falling)).isEmpty();
      }
    }
  }

  /** Each value is read back, so that it has a version of its own. */
  private static void correct(TestCluster nodes, int node, List<String> expected) throws Exception {
    for (int done = 0; done < 25; ) {
      int next = 11 + expected.size();
      try (Connection connection = nodes.connect(node);
          Statement sql = connection.createStatement()) {
        sql.execute("UPDATE t SET n = " + next);
        assertThat(rows(sql, "SELECT n FROM v")).containsExactly(Integer.toString(next));
        expected.add("replace|%d|%d".formatted(next - 1, next));
        done++;
      } catch (SQLException error) {
        assertThat(error.getSQLState()).isIn("57P03", "40003");
      }
    }
  }

  @Test
  void aRestoreKeepsItWithItsGrantsAndAuthorsAndItGoesOn(@TempDir Path directory) throws Exception {
    String authors =
        "SELECT query_version, author, changed_at FROM dunlin.query_versions WHERE name = 'v' AND query_version = 2";
    List<String> signed;
    try (Place place = Place.of(directory.resolve("backup").toString(), Map.of())) {
      try (TestCluster old = TestCluster.start(directory.resolve("old"), 3);
          Connection connection = old.connect(0);
          Statement sql = begin(connection)) {
        sql.execute("CREATE USER ann SUPERUSER; CREATE USER bob; GRANT SELECT ON v TO bob");
        try (Connection ann = connectAs(old, "ann");
            Statement hers = ann.createStatement()) {
          hers.execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k, n FROM t WHERE n > 0");
        }
        sql.execute("DROP USER ann");
        signed =
            rows(sql, authors + " AND changed_at BETWEEN now() - interval '5 minutes' AND now()");
        assertThat(signed).singleElement().asString().startsWith("2|ann|");
        old.stopAll();
        old.startStopped();
        try (Connection again = old.connect(0);
            Statement later = again.createStatement()) {
          assertThat(rows(later, authors)).isEqualTo(signed);
          later.execute("ALTER SINK s SET (paused = 'true')");
          later.execute("UPDATE t SET n = 11");
        }
        var _ = Backup.run(old.addresses(), Optional.empty(), place, _ -> {});
      }
      try (TestCluster next = TestCluster.start(directory.resolve("new"), 3)) {
        var _ = Restore.run(next.addresses(), Optional.empty(), place, _ -> {});
        try (Connection connection = next.connect(0);
            Statement sql = connection.createStatement();
            Connection bob = connectAs(next, "bob");
            Statement his = bob.createStatement()) {
          assertThat(rows(sql, authors)).isEqualTo(signed);
          sql.execute("ALTER SINK s SET (paused = 'false')");
          await(sql, "SELECT count(*) = 3 FROM h");
          sql.execute("DELETE FROM t");
          await(sql, "SELECT count(*) = 4 FROM h");
          assertThat(rows(sql, CHANGES))
              .containsExactly(
                  FIRST,
                  "3 snapshot gap - -",
                  "3 snapshot replace {k:1,n:10} {k:1,n:11}",
                  "3 write delete {k:1,n:11} -");
          assertFails(sql, "DELETE FROM h", "42809");
          assertThat(rows(his, "SELECT * FROM v")).isEmpty();
          for (String denied : List.of("TABLE h", "TABLE h_state", "CREATE SINK x FROM v INTO g")) {
            assertFails(his, denied, "42501");
          }
        }
      }
    }
  }

  static Connection connectAs(TestCluster nodes, String user) throws SQLException {
    return DriverManager.getConnection(nodes.jdbcUrl(0).replace("user=admin", "user=" + user));
  }

  private static Statement begin(Connection connection) throws SQLException {
    Statement sql = connection.createStatement();
    sql.execute("DROP TABLE IF EXISTS t, h, h_state, g_state CASCADE");
    sql.execute(START);
    return sql;
  }

  private static void await(Statement sql, String condition) throws Exception {
    for (int tries = 0; !rows(sql, condition).equals(List.of("t")); tries++) {
      assertThat(tries).as(() -> condition + " " + stateOf(sql)).isLessThan(3000);
      Thread.sleep(20);
    }
  }

  private static String stateOf(Statement sql) {
    try {
      return rows(sql, "SELECT state, last_error FROM dunlin.sinks") + " " + rows(sql, CHANGES);
    } catch (SQLException error) {
      return error.toString();
    }
  }
}
