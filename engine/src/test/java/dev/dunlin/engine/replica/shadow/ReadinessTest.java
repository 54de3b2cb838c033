package dev.dunlin.engine.replica.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  private final Readiness readiness = new Readiness();
  private long nowMillis;

  @Test
  void theTimeOfCopyingFilesUsesNoPatience() {
    nowMillis = 3_600_000;
    assertThat(readyFor()).isEmpty();
    run(1, 5_000);
    assertThat(readyFor()).isEmpty();
  }

  @Test
  void aShardWithNoWritesIsReadyAsSoonAsItIsLevel() {
    readiness.measured(0, nowMillis);
    assertThat(readyFor()).containsExactly(Urgency.values());
  }

  @Test
  void itMustKeepUpForASecondUnlessItsOwnerIsSlow() {
    run(10, 300);
    run(9, 50);
    assertThat(readyFor()).containsExactly(Urgency.SLOW_OWNER);
    run(1, 50);
    run(3, 300);
    assertThat(readyFor()).containsExactly(Urgency.values());
    run(1, 600);
    assertThat(readyFor()).isEmpty();
  }

  @Test
  void oneThatNeverKeepsUpRelievesALeavingNodeButNotABusyOne() {
    run(160, 450);
    assertThat(readyFor()).containsExactly(Urgency.SLOW_OWNER);
    run(1_000, 450);
    assertThat(readyFor())
        .doesNotContain(Urgency.BALANCE)
        .contains(Urgency.STOP, Urgency.DRAIN_OR_SPLIT);
  }

  @Test
  void aSteadyLagOnANoisyMachineIsAcceptedInTheEnd() {
    run(100, 300);
    assertThat(readyFor()).doesNotContain(Urgency.BALANCE);
    run(20, 300);
    assertThat(readyFor()).contains(Urgency.BALANCE);
  }

  /** So many tenths of a second with writes. */
  private void run(int ticks, long lagMillis) {
    readiness.asked(nowMillis);
    readiness.tookWrite();
    for (int tick = 0; tick < ticks; tick++) {
      nowMillis += 100;
      readiness.measured(lagMillis, nowMillis);
    }
  }

  private List<Urgency> readyFor() {
    return Stream.of(Urgency.values()).filter(each -> readiness.isReady(each, nowMillis)).toList();
  }
}
