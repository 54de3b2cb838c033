package dev.dunlin.node;

import java.nio.file.Path;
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
}
