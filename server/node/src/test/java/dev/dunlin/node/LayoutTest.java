package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutTest {

  @ParameterizedTest
  @CsvSource({"1,64,3", "8,64,8", "1,65,1", "4,800,1", "16,100,4"})
  void largeClustersAreFoundedWithFewShards(int cores, int founders, int shardsPerNode) {
    assertThat(Layout.defaultShardsPerNode(cores, founders, 1)).isEqualTo(shardsPerNode);
  }
}
