package dev.dunlin.node.postgres;

import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.dunlin.testkit.Step;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * What random histories have found. In the file, a history is a title and then one step a line.
 * With no probes, Dunlin may fail only where PostgreSQL does.
 */
class PastHistoriesTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @TestFactory
  Stream<DynamicTest> answersArePostgreSqls() throws IOException {
    try (InputStream file = getClass().getResourceAsStream("past-histories.txt")) {
      return Stream.of(new String(file.readAllBytes(), StandardCharsets.UTF_8).split("\n\n", -1))
          .map(history ->
              dynamicTest(history.lines().findFirst().orElseThrow(), () -> play(history)));
    }
  }

  private static void play(String history) throws Exception {
    try (Oracle oracle = new Oracle();
        Referee referee = new Referee(CLUSTER.nodes(), oracle, new Coverage())) {
      referee.play(history.lines().skip(1).map(Step::new).toList());
    }
  }
}
