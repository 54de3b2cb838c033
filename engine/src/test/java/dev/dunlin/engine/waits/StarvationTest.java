package dev.dunlin.engine.waits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.machine.protocol.Strain;
import java.util.List;
import org.junit.jupiter.api.Test;

class StarvationTest {
  private static final Strain WELL = new Strain(60, 2);

  private Starvation.Reading reading = new Starvation.Reading(0, 0, 0, 0);
  private final Starvation node = new Starvation(reading);
  private List<Strain> spares = List.of(WELL);
  private boolean isOwner = true;
  private int newRelationCount;

  @Test
  void lastingLatenessMarksItForLongerEachTime() {
    assertThat(run(30, 0, 0.5)).isFalse();
    assertThat(run(8, 600, 0.5)).isTrue();
    assertThat(run(100, 0, 0.5)).isTrue();
    assertThat(run(30, 0, 0.5)).isFalse();
    assertThat(run(8, 600, 0.5)).isTrue();
    assertThat(run(400, 0, 0.5)).isTrue();
  }

  @Test
  void aCrowdedMachineMarksItOnlyIfASpareHasRoom() {
    spares = List.of(new Strain(80, 2), new Strain(40, 30));
    assertThat(run(100, 30, 0.85)).isFalse();
    spares = List.of();
    assertThat(run(10, 30, 0.85)).isFalse();
    spares = List.of(new Strain(80, 2), WELL);
    assertThat(run(1, 30, 0.85)).isTrue();
  }

  @Test
  void aNewOwnerOneLongPauseAndAShortageThatAllShareMarkNothing() {
    assertThat(run(8, 900, 1)).isFalse();
    assertThat(run(30, 0, 0.5)).isFalse();
    assertThat(run(1, 20_000, 0.5)).isFalse();
    spares = List.of(new Strain(95, 40));
    assertThat(run(300, 600, 1)).isFalse();
  }

  @Test
  void theLastToPlanManyNewViewsIsNotMarked() {
    newRelationCount = 50;
    assertThat(run(60, 600, 1)).isFalse();
  }

  @Test
  void aGuestIsNeverMarked() {
    isOwner = false;
    assertThat(run(100, 600, 1)).isFalse();
  }

  /** Returns the verdict after so many seconds, each with these readings. */
  private boolean run(int seconds, long lostMillis, double load) {
    boolean isMarked = false;
    for (int second = 0; second < seconds; second++) {
      reading =
          new Starvation.Reading(
              reading.nowMillis() + 1_000,
              reading.lostMillis() + lostMillis,
              load,
              reading.relationCount() + newRelationCount);
      isMarked = node.judge(reading, isOwner, spares);
    }
    return isMarked;
  }
}
