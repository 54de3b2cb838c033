package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.assertFails;
import static dev.dunlin.node.ReleasedFolders.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Statement;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A test whose scripts take turns on one cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class CaseTable {
  TestCluster cluster;

  @BeforeAll
  void start(@TempDir Path directory) {
    cluster = TestCluster.start(directory, 3);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  /** Each paragraph is a script, under the name in its first line. */
  static Stream<Named<String>> scriptsIn(String table) {
    return Stream.of(table.split("\n\n"))
        .map(text -> text.split("\n", 2))
        .map(parts -> Named.of(parts[0], parts[1]));
  }

  /** Each line is a statement, with its rows after {@code =>}, or its error after {@code ->}. */
  static void play(Statement sql, String script) throws Exception {
    for (String line : script.lines().toList()) {
      String[] parts = line.split(" [-=]> ", 2);
      if (parts.length == 1) {
        sql.execute(line);
      } else if (line.contains(" -> ")) {
        assertFails(sql, parts[0], parts[1]);
      } else {
        assertSoon(sql, parts[0], parts[1]);
      }
    }
  }

  /** Expiry and histories follow a moment later. */
  static void assertSoon(Statement sql, String query, String expected) throws Exception {
    String found = String.join(",", rows(sql, query));
    for (int tries = 0; tries < 1500 && !found.equals(expected); tries++) {
      Thread.sleep(10);
      found = String.join(",", rows(sql, query));
    }
    assertThat(found).as(query).isEqualTo(expected);
  }
}
