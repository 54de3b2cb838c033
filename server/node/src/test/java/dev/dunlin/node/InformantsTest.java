package dev.dunlin.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InformantsTest {
  private static final int FOUNDERS = 3_000;

  @Test
  void allFoundersHearFromTheFirstInThreeSteps() {
    assertThat(
            IntStream.range(0, FOUNDERS)
                .map(Entrance::informantOf)
                .map(Entrance::informantOf)
                .map(Entrance::informantOf))
        .containsOnly(0);
  }

  @Test
  void noMachineOf50FoundersIsCalledByManyMore() {
    var callersByMachine =
        IntStream.range(0, FOUNDERS)
            .boxed()
            .collect(groupingBy(place -> Entrance.informantOf(place) / 50, counting()));
    assertThat(callersByMachine.values()).allMatch(callers -> callers <= 100);
  }
}
