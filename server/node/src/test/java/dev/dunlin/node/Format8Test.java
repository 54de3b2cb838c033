package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.checkAnswers;
import static dev.dunlin.node.ReleasedFolders.rows;
import static dev.dunlin.node.ScriptedFolders.SCHEMAS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the folders that {@code format-8/make.py} had the release of format 8 write. Their views
 * are not built again, so today's operators must read that release's stores, and replay its log.
 */
@Timeout(300)
final class Format8Test {
  private static final List<Address> NODES = Address.loopbackRange(11_501, 3);
  private static final String ANSWERS = "format-8/every-kind.txt";

  /** A rebuild would give a view its next query version. */
  private static final String QUERY_VERSIONS = "format-8/views.txt";

  @TempDir Path directory;

  private interface Scene {
    void run(TestCluster cluster, Statement sql) throws Exception;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyKindOfThingOpensWholeAndItsViewsGoOn(boolean isInterrupted) throws Exception {
    upgrade(
        "every-kind",
        isInterrupted,
        (cluster, sql) -> {
          checkAnswers(sql, QUERY_VERSIONS);
          for (String schema : SCHEMAS) {
            ScriptedFolders.repeatNamedWrites(sql, schema, true);
          }
          checkAnswers(sql, ANSWERS);
          for (String schema : SCHEMAS) {
            sql.execute("SET search_path = " + schema);
            ScriptedFolders.checkRulesStillHold(sql);
            ScriptedFolders.checkViewsAndIndexesFollow(sql);
            ScriptedFolders.checkRights(cluster, schema);
            // The views' texts have these names.
            sql.execute("ALTER TABLE payments RENAME card_id TO card");
            sql.execute("ALTER TABLE payments RENAME TO pay");
            correctInputsOfOperators(sql);
            checkViewsEqualTheirQueries(sql, schema);
          }
          cluster.restart(1);
          for (String schema : SCHEMAS) {
            sql.execute("SET search_path = " + schema);
            sql.execute("DELETE FROM buys WHERE id % 5 > 0");
            sql.execute("DELETE FROM visits WHERE card < 7");
            checkViewsEqualTheirQueries(sql, schema);
          }
          checkAnswers(sql, QUERY_VERSIONS);
        });
  }

  /** The kill came while a transaction was open, and four statements waited for backfills. */
  @Test
  void whatWasNotCommittedLeavesNothing() throws Exception {
    upgrade("unfinished", false, (_, sql) -> ScriptedFolders.checkNothingIsLeftUnfinished(sql));
  }

  private void upgrade(String name, boolean isInterrupted, Scene scene) throws Exception {
    ReleasedFolders.unzipInPlace("format-8/" + name + ".zip", directory);
    try (FileChannel _ = ReleasedFolders.lockPorts("format-8");
        TestCluster cluster = ReleasedFolders.upgrade(directory, NODES, isInterrupted);
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      scene.run(cluster, sql);
    }
  }

  /** It retracts stored rows, among them each group's extremes, and adds to stored groups. */
  private static void correctInputsOfOperators(Statement sql) throws SQLException {
    sql.execute("DELETE FROM buys WHERE amount > 93 OR amount < 4 OR shop = 6");
    sql.execute("UPDATE buys SET card = card % 5, amount = amount + 9 WHERE id % 3 = 0");
    sql.execute("UPDATE buys SET at = at - INTERVAL '50 minutes', shop = 9 WHERE id % 8 = 0");
    sql.execute("INSERT INTO buys VALUES (999, 3, 1, 91, 0.5, '2027-01-04 10:30', 'n0')");
    sql.execute("UPDATE shops SET tier = tier + 1, name = name || '!' WHERE id % 2 = 0");
    sql.execute("DELETE FROM shops WHERE id = 5");
    sql.execute("DELETE FROM visits WHERE seconds = 2 AND page = 'p0'");
    sql.execute("INSERT INTO visits VALUES (5, 'p1', 3), (2, 'p2', 1)");
  }

  private static void checkViewsEqualTheirQueries(Statement sql, String schema)
      throws SQLException {
    List<String> views =
        rows(
            sql,
            "SELECT schemaname || '.' || matviewname, definition FROM pg_matviews WHERE schemaname = '%s'"
                .formatted(schema));
    assertThat(views).isNotEmpty();
    for (String view : views) {
      String[] nameAndQuery = view.split("\\|", 2);
      assertThat(rows(sql, "TABLE " + nameAndQuery[0]))
          .as(nameAndQuery[0])
          .containsExactlyInAnyOrderElementsOf(rows(sql, nameAndQuery[1]));
    }
  }
}
