package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
  private final List<Runnable> wakeUps = new ArrayList<>();
  private final List<String> ran = new ArrayList<>();
  private final Arrivals arrivals = new Arrivals(wakeUps::add);

  @Test
  void anUrgentWriteTakesTheWaitingOnesWithItInOrder() {
    arrivals.setRoundDue(true);
    arrivals.add(() -> ran.add("put"), true);
    arrivals.follow(() -> ran.add("its acknowledgment"));
    assertThat(wakeUps).isEmpty();

    arrivals.add(() -> ran.add("commit"), false);
    wakeUps.forEach(Runnable::run);
    assertThat(ran).containsExactly("put", "its acknowledgment", "commit");
  }

  @Test
  void aWriteThatJustMissesItsRoundIsNotLeftWaiting() {
    arrivals.setRoundDue(true);
    arrivals.runAll();
    arrivals.add(() -> ran.add("late"), true);
    arrivals.setRoundDue(false);
    wakeUps.forEach(Runnable::run);
    assertThat(ran).containsExactly("late");
  }

  @Test
  void aFloodWakesTheEventLoopOnce() {
    arrivals.setRoundDue(true);
    for (int write = 0; write < 1000; write++) {
      arrivals.add(() -> {}, true);
    }
    assertThat(wakeUps).hasSize(1);
  }
}
