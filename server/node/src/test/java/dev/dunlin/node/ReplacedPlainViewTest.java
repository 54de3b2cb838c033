package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.serve.login.Logins;
import dev.dunlin.serve.session.Command;
import dev.dunlin.serve.session.Session;
import dev.dunlin.serve.session.SimpleQuery;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node may hear that a plain view was replaced only while it waits to read for a statement. */
@Timeout(120)
class ReplacedPlainViewTest {
  private static final String DELETE = "DELETE FROM t WHERE id IN (SELECT id FROM chosen)";

  @TempDir static Path directory;
  private static TestCluster cluster;

  private boolean isReplaced;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(directory, 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void create() {
    run("DROP TABLE IF EXISTS t, ids, made CASCADE");
    run("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE ids (id INT PRIMARY KEY)");
    run("INSERT INTO t VALUES (1), (2); INSERT INTO ids VALUES (1), (2)");
    run("CREATE VIEW chosen AS SELECT id FROM ids WHERE id = 1");
  }

  @Test
  void aTableIsMadeFromTheNewQuery() {
    Database late =
        new ForwardingDatabase(cluster.database(0)) {
          @Override
          public CompletableFuture<Answer> read(Query query, long versionMin, boolean latest) {
            replaceOnce();
            return super.read(query, versionMin, latest);
          }
        };
    run(late, "CREATE TABLE made AS TABLE chosen");
    assertThat(onlyIdOf("made")).isEqualTo(2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {DELETE, "SET write_id = 'paged:1'; " + DELETE})
  void aWriteInPagesSearchesByTheNewQuery(String text) {
    Database late =
        new ForwardingDatabase(cluster.database(0)) {
          @Override
          public CompletableFuture<Answer> read(Query query, long versionMin, boolean latest) {
            return CompletableFuture.failedFuture(
                new SqlException(SqlState.LIMIT_EXCEEDED, "too many rows"));
          }

          @Override
          public CompletableFuture<Answer> readInPages(
              Query query, RelationId table, long versionMin) {
            replaceOnce();
            return super.readInPages(query, table, versionMin);
          }
        };
    run(late, text);
    assertThat(onlyIdOf("t")).isEqualTo(1L);
  }

  private void replaceOnce() {
    if (!isReplaced) {
      isReplaced = true;
      run("CREATE OR REPLACE VIEW chosen AS SELECT id FROM ids WHERE id = 2");
    }
  }

  private static Object onlyIdOf(String name) {
    Database database = cluster.database(0);
    Relation table = database.confirmCatalog().join().find(name).orElseThrow();
    Query all = new Query(table.scan(), table.fields(), List.of(), 0, Long.MAX_VALUE);
    Database.Answer answer = database.read(all, 0, false).join();
    assertThat(answer.rows().size()).isEqualTo(1);
    return answer.rows().row(0).getFirst();
  }

  private static void run(String text) {
    run(cluster.database(0), text);
  }

  private static void run(Database database, String text) {
    ClientMemory memory = new ClientMemory(64 << 20);
    try (Session session =
        new Session(
            database,
            new Logins(database, Optional.empty()).anonymous(),
            memory,
            new Backend(OutputStream.nullOutputStream(), memory),
            () -> {})) {
      new SimpleQuery(session, Command.parse(text)).run();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
