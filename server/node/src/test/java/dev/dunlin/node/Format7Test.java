package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.assertFails;
import static dev.dunlin.node.ReleasedFolders.checkAnswers;
import static dev.dunlin.node.ReleasedFolders.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the folders that {@code format-7/make.py} had the release of format 7 write, and compares
 * them with that release's answers.
 */
@Timeout(240)
final class Format7Test {
  private static final List<Address> NODES = Address.loopbackRange(24_481, 3);
  private static final String ANSWERS = "format-7/every-kind.txt";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyKindOfThingOpensWhole(boolean isInterrupted) throws Exception {
    ReleasedFolders.unzip("format-7/every-kind.zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("format-7");
        TestCluster cluster = ReleasedFolders.upgrade(directory, NODES, isInterrupted)) {
      try (Connection connection = cluster.connect(0);
          Statement sql = connection.createStatement()) {
        checkAnswers(sql, ANSWERS);
        for (String schema : ScriptedFolders.SCHEMAS) {
          ScriptedFolders.repeatNamedWrites(sql, schema, false);
        }
        checkAnswers(sql, ANSWERS);
      }
      cluster.restart(0);
      try (Connection connection = cluster.connect(1);
          Statement sql = connection.createStatement()) {
        checkAnswers(sql, ANSWERS);
        for (String schema : ScriptedFolders.SCHEMAS) {
          sql.execute("SET search_path = " + schema);
          ScriptedFolders.checkRulesStillHold(sql);
          checkFunctionWithABuiltInName(sql);
          ScriptedFolders.checkViewsAndIndexesFollow(sql);
          ScriptedFolders.checkRights(cluster, schema);
        }
      }
    }
  }

  /** The kill came while a transaction was open, and four statements waited for backfills. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasNotCommittedLeavesNothing(boolean isInterrupted) throws Exception {
    ReleasedFolders.unzip("format-7/unfinished.zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("format-7");
        TestCluster cluster = ReleasedFolders.upgrade(directory, NODES, isInterrupted);
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      ScriptedFolders.checkNothingIsLeftUnfinished(sql);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "format-7/left-window.zip, false",
    "format-7/left-window.zip, true",
    "format-8/from-format-7.zip, false"
  })
  void aWindowThatHasLeftStaysAway(String folders, boolean isInterrupted) throws Exception {
    ReleasedFolders.unzip(folders, directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("format-7-window");
        TestCluster cluster =
            ReleasedFolders.upgrade(directory, Address.loopbackRange(11_481, 3), isInterrupted);
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      assertThat(rows(sql, "SELECT count FROM decades")).containsExactly("3");
      sql.execute("BEGIN");
      sql.execute("DELETE FROM pay WHERE id = 5");
      assertThat(rows(sql, "SELECT count FROM decades")).containsExactly("2");
    }
  }

  /** A function that has a built-in one's name is neither passed over nor lost. */
  private static void checkFunctionWithABuiltInName(Statement sql) throws SQLException {
    assertFails(sql, "SELECT scale(250)", "0A000");
    assertThat(rows(sql, "SELECT saved.scale(250) = 2.5, pg_catalog.scale(250), scale(2.5)"))
        .containsExactly("t|0|1");
  }
}
