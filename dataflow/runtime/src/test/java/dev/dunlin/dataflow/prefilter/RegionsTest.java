package dev.dunlin.dataflow.prefilter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RegionsTest {
  private final Regions regions = new Regions();

  private record Filled(long region, int value) {}

  @Test
  void regionsStartAsZerosAndNeverOverlap() {
    Random random = new Random(1);
    List<Filled> lent = new ArrayList<>();
    for (int value = 1; value < 5_000; value++) {
      int length = Regions.LINE_INTS << random.nextInt(10);
      long region = regions.allocate(length);
      assertThat(contentsOf(region)).hasSize(length).containsOnly(0);
      int start = Regions.startOf(region);
      Arrays.fill(regions.pageOf(region), start, start + length, value);
      lent.add(new Filled(region, value));
      if (random.nextBoolean()) {
        regions.free(lent.remove(random.nextInt(lent.size())).region());
      }
    }
    lent.forEach(each -> assertThat(contentsOf(each.region())).containsOnly(each.value()));
  }

  @Test
  void thePagesOfOutgrownRegionsGo() {
    long[] small = LongStream.generate(() -> regions.allocate(32)).limit(10_000).toArray();
    for (long region : small) {
      regions.free(region);
      var _ = regions.allocate(64);
    }
    assertThat(regions.bytes()).isBetween(10_000L * 64 * 4, 10_100L * 64 * 4);
  }

  private int[] contentsOf(long region) {
    int start = Regions.startOf(region);
    return Arrays.copyOfRange(regions.pageOf(region), start, start + Regions.lengthOf(region));
  }
}
