package dev.dunlin.engine.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A node with two workers and four shards, among four others that are all alike. */
class StragglingTest {
  private final List<Boolean> marks = new ArrayList<>();
  private final Straggling node = new Straggling(2, marks::add);

  @Test
  void aBusyNodeThatTakesThreeTimesAsLongIsSlowUntilItsLastShardCostsTheUsual() {
    run(3, 160, 480, 480, 480, 480);
    assertThat(marks).containsExactly(true);
    run(30, 160, 480);
    assertThat(marks).containsExactly(true);
    run(10, 160, 170);
    assertThat(marks).containsExactly(true, false);
  }

  @Test
  void overloadHotShardsAShortStallAndSlownessWithRoomToSpareAreLeftAlone() {
    run(30, 450, 500, 500, 500, 500);
    run(30, 100, 900, 900, 100, 100);
    run(2, 160, 480, 480, 480, 480);
    run(30, 50, 200, 200, 200, 200);
    assertThat(marks).isEmpty();
  }

  @Test
  void aSlowNodeThatHasLostAllItsShardsIsGivenAnotherTry() {
    run(3, 160, 480, 480, 480, 480);
    run(10, 160);
    assertThat(marks).containsExactly(true, false);
  }

  /** Some seconds in which the others' shards take {@code usualMillis} each. */
  private void run(int windows, long usualMillis, long... ownMillis) {
    Straggling other = new Straggling(2, _ -> {});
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
