package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.Layout;
import dev.dunlin.node.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random histories against PostgreSQL. {@code node/random-cases.sh} runs more of them. */
class RandomHistoriesTest {
  private static final int HISTORIES_AT_ONCE = 6;

  @TempDir Path folder;

  @Test
  void onThreeNodes() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3)) {
      check(cluster, 1, 150);
    }
  }

  @Test
  void onNineNodesThatRelayForEachOther() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 9, new Layout(3, 3, false))) {
      check(cluster, 100, 3);
    }
  }

  @Test
  void onSixNodesOfWhichTwoOwnAShard() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 6, new Layout(1, 3, 3, false))) {
      check(cluster, 100, 3);
    }
  }

  private static void check(TestCluster cluster, long firstSeed, int count) throws Exception {
    RandomCases cases = new RandomCases(List.of(cluster));
    cases.run(firstSeed, count, HISTORIES_AT_ONCE);
    assertThat(cases.failedSeeds).as("seeds that failed, as printed above").isEmpty();
    assertThat(cases.coverage.count("reads of a relation, with rows")).isPositive();
    assertThat(cases.coverage.count("subscribers' copies")).isPositive();
    // PostgreSQL cannot confirm these refusals, and their views are not compared.
    assertThat(cases.coverage.count("views that are refused for a constant"))
        .isLessThanOrEqualTo(cases.coverage.cases() / 10);
    assertThat(cases.coverage.count("replaces refused for a dependent's errors"))
        .isLessThanOrEqualTo(cases.coverage.cases() / 50);
  }
}
