package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.checkAnswers;
import static dev.dunlin.node.ReleasedFolders.rows;
import static dev.dunlin.node.ScriptedFolders.SCHEMAS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.backup.Place;
import dev.dunlin.backup.Restore;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
  private static final int WEBHOOK_PORT = 11_506;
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

  @Test
  void operatorsThatHadMovedGoOn() throws Exception {
    upgrade(
        "moved",
        false,
        (_, sql) -> {
          checkAnswers(sql, "format-8/moved.txt");
          for (String schema : SCHEMAS) {
            sql.execute("SET search_path = " + schema);
            sql.execute("UPDATE pay SET card = 500 + id % 3 WHERE id % 701 = 0");
            sql.execute("UPDATE pay SET card = 4321 WHERE id BETWEEN 4322 AND 4328");
            sql.execute("DELETE FROM pay WHERE cents > 39990 OR cents < 5 OR id % 300 = 0");
            sql.execute("UPDATE merchants SET region = 5 WHERE id IN (1, 4)");
            sql.execute("UPDATE terminals SET kind = 9 WHERE id = 2");
            sql.execute("INSERT INTO merchants VALUES (22, 0)");
            checkViewsEqualTheirQueries(sql, schema);
          }
          assertThat(rows(sql, "SELECT DISTINCT query_version FROM dunlin.queries"))
              .containsExactly("1");
        });
  }

  /** Each resumes from before the last writes of that release, some of them only in its log. */
  @Test
  void subscribersAndSinksMissNoVersion() throws Exception {
    upgrade(
        "every-kind",
        false,
        (_, sql) -> {
          try (RecordingWebhook hook = new RecordingWebhook(WEBHOOK_PORT)) {
            for (String schema : SCHEMAS) {
              sql.execute(
                  "INSERT INTO %s.buys VALUES (999, 3, 1, 777, 0, '2027-01-04', '')"
                      .formatted(schema));
            }
            Map<String, List<String>> followed = ReleasedFolders.answers("format-8/followed.txt");
            for (String query : followed.keySet()) {
              checkResume(sql, query.substring(query.lastIndexOf(' ') + 1), followed.get(query));
            }
            for (String schema : SCHEMAS) {
              checkWebhook(hook, schema + "_hook");
            }
          }
        });
  }

  /** A rebuild binds the view's text again, and gives it today's plan version. */
  @Test
  void aSubscriberCrossesTheFirstRebuildOfAKeptView() throws Exception {
    upgrade(
        "every-kind",
        false,
        (_, sql) -> {
          sql.execute("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE saved.daily; FETCH 1 FROM c; COMMIT");
          List<String> before = rows(sql, "SELECT _version, * FROM saved.daily");
          sql.execute("ALTER TABLE saved.payments RESET (retention)");
          sql.execute("DELETE FROM saved.payments WHERE id % 3 = 0");
          assertThat(rows(sql, "SELECT DISTINCT _query_version > 1 FROM saved.daily"))
              .containsExactly("t");
          checkResume(sql, "saved.daily", before);
        });
  }

  @Test
  void itsBackupRestoresWhole() throws Exception {
    Path backup = directory.resolve("backup");
    ReleasedFolders.unzip("format-8/backup.zip", Files.createDirectory(backup));
    try (TestCluster cluster = TestCluster.start(directory.resolve("new"), 3);
        Place place = Place.of(backup.toString(), Map.of());
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      // The command would go on to wait for the sources, whose brokers are gone.
      Consumer<String> cutting =
          line -> {
            if (line.contains("all tables are restored")) {
              throw new CancellationException();
            }
          };
      assertThatThrownBy(() -> Restore.run(cluster.addresses(), Optional.empty(), place, cutting))
          .isInstanceOf(CancellationException.class);
      for (String schema : SCHEMAS) {
        ScriptedFolders.repeatNamedWrites(sql, schema, true);
      }
      checkAnswers(sql, ANSWERS);
    }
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

  /** {@code released} has rows after their version. A relation's first column is its key. */
  private static void checkResume(Statement sql, String relation, List<String> released)
      throws SQLException {
    Map<String, String> copy = new HashMap<>();
    released.stream().map(row -> row.split("\\|", 2)[1]).forEach(row -> copy.put(first(row), row));
    long last = Long.parseLong(rows(sql, "SELECT max(_version) FROM " + relation).getFirst());
    sql.execute("BEGIN");
    sql.execute(
        "DECLARE c CURSOR FOR SUBSCRIBE %s AFTER %s"
            .formatted(relation, first(released.getFirst())));
    for (long reached = 0; reached < last; ) {
      for (String change : rows(sql, "FETCH 1000 FROM c")) {
        String[] parts = change.split("\\|", 4);
        String row = parts[3];
        switch (parts[2]) {
          case "progress" -> reached = Long.parseLong(parts[0]);
          case "delete" -> assertThat(copy.remove(first(row))).as(change).isEqualTo(row);
          case "replace" -> assertThat(copy.put(first(row), row)).as(change).isNotNull();
          default -> assertThat(copy.put(first(row), row)).as(change).isNull();
        }
      }
    }
    sql.execute("COMMIT");
    assertThat(copy.values())
        .as(relation)
        .containsExactlyInAnyOrderElementsOf(rows(sql, "TABLE " + relation));
  }

  private static String first(String row) {
    return row.split("\\|", 2)[0];
  }

  /** The rows 201 and 302 came and went before the upgrade, so no snapshot would show them. */
  private static void checkWebhook(RecordingWebhook hook, String sink) throws InterruptedException {
    String sent = "";
    while (!sent.contains("\"id\":999")) {
      Thread.sleep(50);
      sent = hook.bodies.stream().filter(body -> body.contains(sink)).collect(Collectors.joining());
    }
    assertThat(sent).doesNotContain("\"snapshot\":true");
    for (int id : List.of(201, 302)) {
      assertThat(sent)
          .containsSubsequence(
              "\"insert\",\"_cause\":\"write\",\"id\":" + id,
              "\"delete\",\"_cause\":\"write\",\"id\":" + id);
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
