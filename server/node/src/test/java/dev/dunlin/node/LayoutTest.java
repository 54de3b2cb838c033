package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutTest {

  @ParameterizedTest
  @CsvSource({"1,64,3", "8,64,8", "1,65,1", "4,800,1", "16,100,4"})
  void largeClustersAreFoundedWithFewShards(int cores, int founders, int shardsPerNode) {
    assertThat(byDefault(cores, founders).shardsPerNode()).isEqualTo(shardsPerNode);
  }

  @ParameterizedTest
  @CsvSource({"1, 64, 1", "1, 65, 3", "3, 800, 3", "4, 800, 1"})
  void manySmallNodesShareTheirShardsUnlessToldOtherwise(
      int cores, int founders, int nodesPerShard) {
    assertThat(byDefault(cores, founders).nodesPerShard()).isEqualTo(nodesPerShard);
    assertThat(Layout.of(cores, founders, Optional.of(2), Optional.empty(), 32, false))
        .isEqualTo(new Layout(2, 32, false));
  }

  private static Layout byDefault(int cores, int founders) {
    return Layout.of(cores, founders, Optional.empty(), Optional.empty(), 32, false);
  }
}
