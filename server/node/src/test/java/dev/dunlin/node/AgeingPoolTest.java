package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class AgeingPoolTest {
  private final Queue<Runnable> running = new ArrayDeque<>();
  private long nowMillis;
  private int doneCount;
  private final AgeingPool pool = new AgeingPool(running::add, 6, () -> nowMillis);

  @Test
  void aBurstGetsOneThreadAndALastingLoadGetsAll() {
    submit(50);
    List<Integer> widths = new ArrayList<>();
    for (; nowMillis <= 1_200; nowMillis += 200) {
      running.remove().run();
      widths.add(running.size());
    }
    assertThat(widths).containsExactly(1, 1, 1, 2, 4, 6, 6);

    while (!running.isEmpty()) {
      running.remove().run();
    }
    assertThat(doneCount).isEqualTo(50);
    submit(50);
    assertThat(running).hasSize(1);
  }

  private void submit(int count) {
    for (int i = 0; i < count; i++) {
      pool.execute(() -> doneCount++);
    }
  }
}
