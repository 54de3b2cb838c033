package dev.dunlin.node.http;

import dev.dunlin.node.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives each class a cluster without credentials, and callers of two of its nodes. */
abstract class TwoCallers {
  @TempDir static Path folder;
  static TestCluster cluster;
  static Caller first;
  static Caller second;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(folder, 3);
    first = Caller.plain(cluster.port(0));
    second = Caller.plain(cluster.port(1));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }
}
