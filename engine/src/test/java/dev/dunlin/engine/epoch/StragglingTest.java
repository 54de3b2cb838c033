package dev.dunlin.engine.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A node with four workers, among four others that are all alike. */
class StragglingTest {
  private final List<Boolean> marks = new ArrayList<>();
  private final Straggling node = new Straggling(marks::add);

  @Test
  void aBusyNodeThatTakesThreeTimesAsLongIsSlowUntilItsLastShardCostsTheUsual() {
    run(3, 300, 900, 900, 900, 900);
    assertThat(marks).containsExactly(true);
    run(30, 300, 900);
    assertThat(marks).containsExactly(true);
    run(10, 300, 330);
    assertThat(marks).containsExactly(true, false);
  }

  @Test
  void overloadHotShardsAShortStallAndSlownessWithRoomToSpareAreLeftAlone() {
    run(30, 900, 999, 999, 999, 999);
    run(30, 450, 999, 999, 450, 450);
    run(2, 300, 900, 900, 900, 900);
    run(30, 50, 200, 200, 200, 200);
    assertThat(marks).isEmpty();
  }

  @Test
  void aSlowNodeThatHasLostAllItsShardsIsGivenAnotherTry() {
    run(3, 300, 900, 900, 900, 900);
    run(10, 160);
    assertThat(marks).containsExactly(true, false);
  }

  /** Some seconds in which the others' shards take {@code usualMillis} each. */
  private void run(int windows, long usualMillis, long... ownMillis) {
    Straggling other = new Straggling(_ -> {});
    other.measured(work(usualMillis), 1_000);
    for (int window = 0; window < windows; window++) {
      TreeMap<Long, Long> costs = new TreeMap<>(Map.of(other.cost().orElseThrow(), 4L));
      node.cost().ifPresent(cost -> costs.merge(cost, 1L, Long::sum));
      node.heard(costs);
      node.measured(work(ownMillis), 1_000);
    }
  }

  private static List<Straggling.Work> work(long... millis) {
    return Arrays.stream(millis).mapToObj(each -> new Straggling.Work(each, 0.05)).toList();
  }
}
