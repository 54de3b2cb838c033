package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.backup.Backup;
import dev.dunlin.backup.Mover;
import dev.dunlin.backup.Place;
import dev.dunlin.backup.Restore;
import dev.dunlin.core.WireReader;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the folders of three nodes that commit 5bce8da wrote in format 4, before they were killed.
 * The scripts beside them made the data, and {@code answers.txt} is what that commit answered.
 * Those files must never change.
 */
final class ReleasedFormatTest {
  /** A folder names its node's address. */
  private static final List<Address> ADDRESSES = Address.loopbackRange(14_441, 3);

  private static final long LAST_VERSION_READ = 190;

  @TempDir Path directory;

  @Test
  void format4OpensWholeAndCarriesOn() throws IOException, SQLException {
    ReleasedFolders.unzip("format-4/folders.zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("format-4");
        TestCluster cluster = TestCluster.open(directory, ADDRESSES)) {
      try (Connection connection = cluster.connect(0);
          Statement sql = connection.createStatement()) {
        checkReleasedAnswers(sql);
        checkNamedWritesAreRemembered(sql);
        checkRulesOfTables(sql);
        checkReleasedAnswers(sql);
        reviseEveryTable(sql);
        checkViewsEqualTheirQueries(sql);
      }
      cluster.stopAll();
      cluster.startStopped();
      try (Connection connection = cluster.connect(1);
          Statement sql = connection.createStatement()) {
        checkNamedWritesAreRemembered(sql);
        checkViewsEqualTheirQueries(sql);
      }
    }
  }

  @Test
  void theNamesOfFormat4StayUsedThroughTwoRestoresAndARestart() throws Exception {
    ReleasedFolders.unzip("format-4/folders.zip", directory);
    try (TestCluster last = TestCluster.start(directory.resolve("last"), 3)) {
      try (TestCluster between = TestCluster.start(directory.resolve("between"), 3)) {
        try (FileChannel _ = ReleasedFolders.lockPorts("format-4");
            TestCluster first = TestCluster.open(directory, ADDRESSES)) {
          restore(first, between);
        }
        restore(between, last);
      }
      last.stopAll();
      last.startStopped();
      try (Connection connection = last.connect(0);
          Statement sql = connection.createStatement()) {
        checkNamedWritesAreRemembered(sql);
        sql.execute("SET write_id = 'till:4'");
        assertThat(sql.executeUpdate("INSERT INTO visits VALUES ('new', 1)")).isOne();
      }
    }
  }

  private void restore(TestCluster from, TestCluster to) throws IOException, InterruptedException {
    try (Place place =
        Place.of(Files.createTempDirectory(directory, "backup").toString(), Map.of())) {
      var _ = Backup.run(from.addresses(), Optional.empty(), place, _ -> {});
      Restore.Options expiring = new Restore.Options(Optional.empty(), true, Mover.COMMAND);
      var _ = Restore.run(to.addresses(), Optional.empty(), place, expiring, _ -> {});
    }
  }

  @Test
  void aFolderWithNoRoomToBeConvertedIsRefused() throws IOException {
    ReleasedFolders.unzip("format-4/folders.zip", directory);
    Path folder = directory.resolve("node-0");
    Path checkpoints = folder.resolve("checkpoints");
    assertThatThrownBy(() -> Format4Check.run(folder, checkpoints, Ballast.BYTES))
        .hasMessageContaining("The folder is unchanged");
    Format4Check.run(folder, checkpoints, 1L << 30);
  }

  @Test
  void salvageRaisesTheFormatOfItsFolderAndLosesNothing() throws Exception {
    ReleasedFolders.unzip("format-4/folders.zip", directory);
    Path survivor = directory.resolve("node-0");
    byte[] released = Files.readAllBytes(survivor.resolve("identity"));
    assertThatThrownBy(() -> Salvage.run(survivor, ADDRESSES.subList(1, 3), false))
        .hasMessageContaining("one of the survivors");
    assertThat(survivor.resolve("identity")).hasBinaryContent(released);

    Salvage.run(survivor, ADDRESSES, false);
    WireReader identity = new WireReader(Files.readAllBytes(survivor.resolve("identity")));
    assertThat(identity.readString()).isEqualTo("dunlin node");
    assertThat(identity.readInt()).isGreaterThan(5);

    try (FileChannel _ = ReleasedFolders.lockPorts("format-4");
        TestCluster cluster = TestCluster.open(directory, ADDRESSES);
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      checkReleasedAnswers(sql);
    }
  }

  private static void checkReleasedAnswers(Statement sql) throws IOException, SQLException {
    Map<String, List<String>> answers = ReleasedFolders.answers("format-4/answers.txt");
    for (String query : answers.keySet()) {
      if (query.endsWith("dunlin.query_versions")) {
        checkEachViewHasOneMoreVersion(sql, answers.get(query));
      } else {
        assertThat(rows(sql, query))
            .as(query)
            .containsExactlyInAnyOrderElementsOf(answers.get(query));
      }
    }
    assertThat(Long.parseLong(rows(sql, "SELECT max(_version) FROM late").getFirst()))
        .isGreaterThanOrEqualTo(LAST_VERSION_READ);
  }

  /** The upgrade has ended the versions that were live, and has built the next. */
  private static void checkEachViewHasOneMoreVersion(Statement sql, List<String> released)
      throws SQLException {
    assertThat(
            rows(
                sql,
                """
                SELECT name, v.query_version, v.first_version,
                  CASE WHEN v.query_version + 1 < q.query_version THEN v.last_version END
                FROM dunlin.query_versions v JOIN dunlin.queries q USING (name)
                WHERE v.query_version < q.query_version\
                """))
        .containsExactlyInAnyOrderElementsOf(released);
  }

  private static void checkNamedWritesAreRemembered(Statement sql) throws SQLException {
    String amounts = "SELECT id, amount FROM payments WHERE id IN (1, 2) ORDER BY id";
    List<String> before = rows(sql, amounts);
    checkIsRefused(sql, "till:1", "UPDATE payments SET amount = amount + 1 WHERE id = 1");
    checkIsRefused(sql, "till:2", "INSERT INTO visits VALUES ('named', 1), ('named', 1)");
    checkIsRefused(sql, "till:3", "UPDATE payments SET amount = amount + 1 WHERE id = 2");
    assertThat(rows(sql, amounts)).isEqualTo(before);
    assertThat(rows(sql, "SELECT count(*) FROM visits WHERE page = 'named'")).containsExactly("2");
  }

  /** Format 4 kept too little to tell a repeat from another write. */
  private static void checkIsRefused(Statement sql, String name, String write) throws SQLException {
    sql.execute("SET write_id = '" + name + "'");
    assertThatThrownBy(() -> sql.execute(write))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("72000"));
  }

  /** None of these writes may change anything. */
  private static void checkRulesOfTables(Statement sql) throws SQLException {
    assertThat(
            sql.executeUpdate("INSERT INTO orders VALUES (20, 6, 'x'), (3, 4, 'x'), (4, 4, 'x')"))
        .isZero();
    for (String refused :
        List.of(
            "INSERT INTO clicks VALUES (99, '1900-01-01')",
            "UPDATE payments SET amount = -1 WHERE id = 1")) {
      assertThatThrownBy(() -> sql.execute(refused))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("23514"));
    }
  }

  private static void reviseEveryTable(Statement sql) throws SQLException {
    sql.execute("DELETE FROM payments WHERE amount > 95 OR merchant = 4");
    sql.execute("UPDATE payments SET card = card % 5, amount = amount + 9 WHERE id % 3 = 0");
    sql.execute("INSERT INTO payments VALUES (999, 13, 1, 91, '2027-01-04 10:30')");
    sql.execute("UPDATE merchants SET tier = tier + 1 WHERE id % 2 = 0");
    sql.execute("DELETE FROM visits WHERE seconds = 2 AND page <> 'start'");
    sql.execute("INSERT INTO orders VALUES (11, 1, 'new'), (5, 9, 'paid')");
    sql.execute("DELETE FROM clicks WHERE id < 4");
    sql.execute("INSERT INTO late VALUES (3)");
  }

  private static void checkViewsEqualTheirQueries(Statement sql) throws SQLException {
    List<String> views = rows(sql, "SELECT name FROM dunlin.queries");
    assertThat(views).hasSize(18);
    for (String view : views) {
      String query =
          rows(sql, "SELECT sql FROM dunlin.queries WHERE name = '" + view + "'").getFirst();
      assertThat(rows(sql, "SELECT * FROM " + view))
          .as(view)
          .containsExactlyInAnyOrderElementsOf(rows(sql, query));
    }
  }
}
