package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.assertFails;
import static dev.dunlin.node.ReleasedFolders.post;
import static dev.dunlin.node.ReleasedFolders.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens folders that {@code upgrades/make.py} had the released builds write. Each has split its
 * shards, and has a log tail, a build under way, a suspended view, refused definitions, named
 * writes, a user, a source and a sink. In format-4-then-5, the first upgrade has damaged views.
 * Those under {@code format-6/} have been through that release too.
 */
@Timeout(240)
final class UpgradesTest {
  private static final List<Address> ADDRESSES = Address.loopbackRange(24_441, 4);
  private static final List<Address> SMALL = Address.loopbackRange(27_451, 3);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "upgrades/, format-4-in-steps, false",
    "upgrades/, format-4, true",
    "upgrades/, format-5, true",
    "upgrades/, format-4-then-5, false",
    "format-6/from-, format-4, false",
    "format-6/from-, format-5, true"
  })
  void oldFoldersOpenWhole(String prefix, String name, boolean isInterrupted)
      throws IOException, SQLException {
    ReleasedFolders.unzip(prefix + name + ".zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("upgrades");
        TestCluster cluster = TestCluster.open(directory, ADDRESSES)) {
      if (isInterrupted) {
        // The level has been logged, and the old tail is in no checkpoint yet.
        cluster.stopAll();
        cluster.startStopped();
      }
      try (Connection connection = cluster.connect(0);
          Statement sql = connection.createStatement()) {
        sql.execute("SET TIME ZONE 'UTC'");
        Map<String, List<String>> answers = ReleasedFolders.answers("upgrades/" + name + ".txt");
        for (String query : answers.keySet()) {
          assertThat(rows(sql, query))
              .as(query)
              .containsExactlyInAnyOrderElementsOf(answers.get(query));
        }
        checkViews(sql, name);
        checkRulesStillHold(sql, name);
        // The earlier release may have gone on from a copy of these folders, and used this version.
        long beforeSkip = cluster.database(0).knownNumbering().spans().get(1).firstEpoch() - 1;
        assertThatThrownBy(() ->
                sql.execute(
                    "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE payments AFTER %d; FETCH 1 FROM c"
                        .formatted(beforeSkip)))
            .hasMessageContaining("not in this cluster's history");
        checkOldNames(cluster, sql, name);
        sql.execute("DELETE FROM payments WHERE id % 4 = 1");
        sql.execute("INSERT INTO refunds VALUES (9, 1, 1), (10, 3, 1)");
      }
      cluster.restart(0);
      try (Connection connection = cluster.connect(1);
          Statement sql = connection.createStatement()) {
        checkViews(sql, name);
      }
    }
  }

  /** Of the two replaces under way, one cannot be built. Two views are suspended, with rows. */
  @ParameterizedTest
  @CsvSource({"unfinished-4, false", "unfinished-5, true"})
  void anUpgradeCostsNoViewThatWorkedAndNoLastRows(String name, boolean isInterrupted)
      throws Exception {
    ReleasedFolders.unzip("upgrades/" + name + ".zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("unfinished");
        TestCluster cluster = TestCluster.open(directory, Address.loopbackRange(27_441, 3))) {
      if (isInterrupted) {
        cluster.stopAll();
        cluster.startStopped();
      }
      try (Connection connection = cluster.connect(0);
          Statement sql = connection.createStatement()) {
        String unsettled =
            "SELECT 1 FROM dunlin.queries WHERE state = 'building' OR reason LIKE '%earlier release%'";
        while (!rows(sql, unsettled).isEmpty()) {
          Thread.sleep(100);
        }
        sql.execute("INSERT INTO other VALUES (0, 2)");
        assertThat(rows(sql, "TABLE fails")).containsExactly("6001");
        assertThat(rows(sql, "TABLE over_fails")).containsExactly("6002");
        assertThat(rows(sql, "TABLE works")).containsExactly("11|55");
        assertThat(rows(sql, "TABLE over_works")).containsExactly("12");
        sql.execute("INSERT INTO crowd VALUES (-4, 8)");
      }
      cluster.restart(0);
      try (Connection connection = cluster.connect(1);
          Statement sql = connection.createStatement()) {
        assertFails(sql, "TABLE pairs", "55000");
        sql.execute("SET read_mode = 'latest'");
        Map<String, List<String>> answers = ReleasedFolders.answers("upgrades/" + name + ".txt");
        for (String query : answers.keySet()) {
          if (name.endsWith("4")) {
            // Its operators' stores are not converted, which must not pass for a view with no rows.
            assertFails(sql, query, "55000");
          } else {
            assertThat(rows(sql, query))
                .as(query)
                .containsExactlyInAnyOrderElementsOf(answers.get(query));
          }
        }
      }
    }
  }

  /** They get new query versions when the view that they read is built again. */
  @Test
  void suspendedViewsOverALiveOneKeepTheirLastRows() throws Exception {
    ReleasedFolders.unzip("upgrades/over-live-5.zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("small");
        TestCluster cluster = TestCluster.open(directory, SMALL)) {
      Map<String, List<String>> answers = ReleasedFolders.answers("upgrades/over-live-5.txt");
      for (int node = 0; node < 2; node++) {
        try (Connection connection = cluster.connect(node);
            Statement sql = connection.createStatement()) {
          sql.execute("INSERT INTO crowd VALUES (%d, 7)".formatted(-4 - node));
          assertThat(rows(sql, "SELECT count(*) FROM base")).containsExactly("600" + (4 + node));
          assertFails(sql, "TABLE pairs", "55000");
          sql.execute("SET read_mode = 'latest'");
          for (String query : answers.keySet()) {
            assertThat(rows(sql, query))
                .as(query)
                .containsExactlyInAnyOrderElementsOf(answers.get(query));
          }
          assertThat(rows(sql, "SELECT _version, gap FROM gaps WHERE k = 7"))
              .containsExactly("18|1");
          assertThat(rows(sql, "SELECT name FROM dunlin.queries WHERE last_version > 0"))
              .containsExactlyInAnyOrder("pairs", "gaps");
        }
        cluster.restart(node);
      }
      try (Connection connection = cluster.connect(2);
          Statement sql = connection.createStatement()) {
        sql.execute("CREATE OR REPLACE MATERIALIZED VIEW gaps AS SELECT 7 AS k, 0 AS gap");
        assertThat(rows(sql, "TABLE gaps")).containsExactly("7|0");
      }
    }
  }

  /** Both releases saved the good lines under a name that was made from the bad lines' numbers. */
  @ParameterizedTest
  @CsvSource({"bad-lines-4, 72000", "bad-lines-5, 22P02"})
  void aPostThatHadBadLinesCountsOnce(String name, String state) throws Exception {
    ReleasedFolders.unzip("upgrades/" + name + ".zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("small");
        TestCluster cluster = TestCluster.open(directory, SMALL);
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      for (int node = 0; node < 2; node++) {
        assertThat(postWithBadLine(cluster.port(node), "feed", "till:1", 1)).contains(state);
        assertThat(postWithBadLine(cluster.port(node), "admin", "desk:1", 2)).contains(state);
        assertThat(postWithBadLine(cluster.port(node), "feed", "till:2", 3)).contains("22P02");
      }
      assertThat(rows(sql, "TABLE notes")).containsExactlyInAnyOrder("1", "2", "3");
    }
  }

  @ParameterizedTest
  @CsvSource({"bad-lines-4, 72000", "bad-lines-5, 22023"})
  void theKeyOfSuchAPostIsRefusedWhateverLinesAreBadNow(String name, String state)
      throws Exception {
    ReleasedFolders.unzip("upgrades/" + name + ".zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("small");
        TestCluster cluster = TestCluster.open(directory, SMALL);
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      assertThat(post(cluster.port(0), "feed", "notes", "till:1", "{\"n\": 1}\n")).contains(state);
      assertThat(post(cluster.port(1), "admin", "notes", "desk:1", "?\n{\"n\": 2}\n"))
          .contains(state);
      assertThat(rows(sql, "TABLE notes")).containsExactlyInAnyOrder("1", "2");
    }
  }

  private static String postWithBadLine(int port, String user, String key, int good)
      throws IOException, InterruptedException {
    return post(port, user, "notes", key, "{\"n\": " + good + "}\n{\"n\": \"bad\"}\n");
  }

  /** The table credits was mixed up too, and has been made again. */
  @Test
  void tablesThatTheLastUpgradeMixedUpAreRefusedUntilAccepted()
      throws IOException, InterruptedException {
    ReleasedFolders.unzip("upgrades/mixed-tables.zip", directory);
    byte[] identity = Files.readAllBytes(directory.resolve("identity"));
    try (DataFolder folder = DataFolder.open(directory)) {
      assertThatThrownBy(folder::readIdentity)
          .isInstanceOf(NodeException.class)
          .hasMessageContaining("each other's rows: debits, disputes.");
      assertThat(directory.resolve("identity")).hasBinaryContent(identity);
      System.setProperty(Format5Check.ACCEPT_PROPERTY, "true");
      try {
        assertThat(folder.readIdentity()).isPresent();
      } finally {
        System.clearProperty(Format5Check.ACCEPT_PROPERTY);
      }
      assertThat(folder.readIdentity()).isPresent();
    }
  }

  private static void checkViews(Statement sql, String name) throws SQLException {
    List<String> suspended =
        name.equals("format-5")
            ? List.of("runaway", "over_runaway")
            : List.of("runaway", "over_runaway", "refused");
    List<String> views = rows(sql, "SELECT DISTINCT name FROM dunlin.queries");
    assertThat(views)
        .contains("building")
        .hasSize(Map.of("format-4-then-5", 23, "format-4-in-steps", 42).getOrDefault(name, 22));
    for (String view : views) {
      if (suspended.contains(view)) {
        assertFails(sql, "TABLE " + view, "55000");
      } else {
        ReleasedFolders.assertEqualsItsQuery(sql, view);
      }
    }
  }

  private static void checkRulesStillHold(Statement sql, String name) throws SQLException {
    assertThat(sql.executeUpdate("INSERT INTO orders VALUES (3, 7, '2027-01-04')")).isZero();
    assertThat(rows(sql, "SELECT DISTINCT name FROM dunlin.sources")).containsExactly("incoming");
    assertThat(rows(sql, "SELECT name FROM dunlin.sinks")).containsExactly("outgoing");
    if (name.startsWith("format-4")) {
      assertThat(sql.executeUpdate("INSERT INTO checked VALUES (2, 'mail.com')")).isOne();
      assertFails(sql, "INSERT INTO checked VALUES (3, 'mail.org')", "23514");
    }
  }

  private static void checkOldNames(TestCluster cluster, Statement sql, String name)
      throws SQLException {
    sql.execute("SET write_id = 'loader:7'");
    boolean hasFormat4 = name.startsWith("format-4");
    if (hasFormat4) {
      assertFails(sql, "INSERT INTO loaded SELECT generate_series(101, 120)", "72000");
    } else {
      sql.execute("INSERT INTO loaded SELECT generate_series(1, 20)");
    }
    try (Connection feed =
            DriverManager.getConnection(cluster.jdbcUrl(2).replace("user=admin", "user=feed"));
        Statement own = feed.createStatement()) {
      String debit = "UPDATE accounts SET balance = balance - 10 WHERE id = 1";
      if (hasFormat4) {
        own.execute("SET write_id = 'till:1'");
        assertFails(own, debit, "72000");
        own.execute("BEGIN");
        own.execute("SET write_id = 'till:1'");
        assertFails(own, debit, "72000");
        own.execute("ROLLBACK");
      }
      // Format 5 has noted that the second name was an administrator's.
      for (int attempt = 0; attempt < 2; attempt++) {
        own.execute("SET write_id = '%s'".formatted(hasFormat4 ? "till:3" : "loader:7"));
        own.execute(debit);
      }
      assertThat(rows(own, "SELECT balance FROM accounts WHERE id = 1")).containsExactly("80");
    }
    assertThat(rows(sql, "SELECT count(*) FROM loaded")).containsExactly("20");
  }
}
