package dev.dunlin.engine.replica.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node with four workers, among four others that are all alike. */
class StragglingTest {
  private final List<Boolean> marks = new ArrayList<>();
  private final Straggling node = new Straggling(marks::add);
  private long epochMillis = 800;
  private long cpuMillis = 300;

  @BeforeEach
  void settle() {
    run(121, 300, 300, 300, 300, 300);
  }

  @Test
  void aBusyNodeThatTakesThreeTimesAsLongIsSlowForAMinute() {
    run(5, 300, 900, 900, 900, 900);
    assertThat(marks).containsExactly(true);
    run(59, 300);
    assertThat(marks).containsExactly(true);
    run(1, 300);
    assertThat(marks).containsExactly(true, false);
  }

  @Test
  void overloadHotShardsAShortStallAndAMachineThatIsOnlySlowerAreLeftAlone() {
    run(30, 900, 999, 999, 999, 999);
    run(30, 450, 999, 999, 450, 450);
    run(4, 300, 900, 900, 900, 900);
    run(30, 50, 200, 200, 200, 200);
    run(30, 280, 750, 750, 750, 750);
    run(30, 480, 960, 960, 960, 960);
    assertThat(marks).isEmpty();
  }

  @Test
  void aSlowNodeStaysWhileEpochsFinishInGoodTime() {
    epochMillis = 400;
    run(30, 300, 900, 900, 900, 900);
    assertThat(marks).isEmpty();
  }

  @Test
  void aNodeThatGetsItsCoresIsMerelyBusy() {
    cpuMillis = 550;
    run(30, 300, 999, 999, 999, 999);
    assertThat(marks).isEmpty();
  }

  @Test
  void aNodeThatHasJustInheritedAShardIsNotJudged() {
    run(120, 300, 900, 900, 900, 900, 900);
    assertThat(marks).isEmpty();
    run(5, 300, 900, 900, 900, 900, 900);
    assertThat(marks).containsExactly(true);
  }

  @Test
  void aNodeThatIsSlowAgainStaysMarkedLongerEachTime() {
    run(5, 300, 900, 900, 900, 900);
    run(70, 300);
    run(125, 300, 900, 900, 900, 900);
    run(239, 300);
    assertThat(marks).containsExactly(true, false, true);
    run(1, 300);
    assertThat(marks).containsExactly(true, false, true, false);
  }

  /** Some seconds in which the others' shards take {@code usualMillis} each. */
  private void run(int windows, long usualMillis, long... ownMillis) {
    Straggling other = new Straggling(_ -> {});
    other.measured(work(usualMillis), 500, 1_000);
    for (int window = 0; window < windows; window++) {
      TreeMap<Long, Long> costs = new TreeMap<>(Map.of(other.cost().orElseThrow(), 4L));
      node.cost().ifPresent(cost -> costs.merge(cost, 1L, Long::sum));
      node.heard(costs);
      node.waited(ownMillis.length == 0 ? 0 : epochMillis);
      node.measured(work(ownMillis), cpuMillis, 1_000);
    }
  }

  private static List<Straggling.Work> work(long... millis) {
    return Arrays.stream(millis).mapToObj(each -> new Straggling.Work(each, 0.05)).toList();
  }
}
