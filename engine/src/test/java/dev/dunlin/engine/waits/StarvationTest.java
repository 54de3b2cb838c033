package dev.dunlin.engine.waits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.machine.protocol.Strain;
import java.util.List;
import org.junit.jupiter.api.Test;

class StarvationTest {
  private static final Strain WELL = new Strain(60, 2);

  private Starvation.Reading reading = new Starvation.Reading(0, 0, 0, 0, 0, true, false);
  private final Starvation node = new Starvation(reading);
  private List<Strain> spares = List.of(WELL);
  private boolean isOwner = true;
  private boolean isGranted = true;
  private boolean isMarked;
  private long rostersInEachSecond;
  private int newRelationCount;

  @Test
  void lastingLatenessMarksItForLongerEachTime() {
    assertThat(run(30, 0, 0.5)).isFalse();
    assertThat(run(8, 600, 0.5)).isTrue();
    assertThat(run(280, 0, 0.5)).isTrue();
    assertThat(run(30, 0, 0.5)).isFalse();
    assertThat(run(8, 600, 0.5)).isTrue();
    assertThat(run(1_000, 0, 0.5)).isTrue();
  }

  @Test
  void aCrowdedMachineMarksItOnlyIfASpareHasRoom() {
    spares = List.of(new Strain(80, 2), new Strain(40, 30));
    assertThat(run(100, 30, 0.85)).isFalse();
    spares = List.of();
    assertThat(run(10, 30, 0.85)).isFalse();
    spares = List.of(new Strain(80, 2), WELL);
    assertThat(run(15, 30, 0.85)).isFalse();
    assertThat(run(6, 30, 0.85)).isTrue();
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
  void nobodyAsksWhileRostersFollowEachOther() {
    rostersInEachSecond = 1;
    assertThat(run(100, 600, 1)).isFalse();
  }

  /** It would be granted when another mark ends, whatever had become of the spare. */
  @Test
  void aRequestThatIsNotGrantedIsWithdrawn() {
    isGranted = false;
    assertThat(run(21, 600, 1)).isTrue();
    assertThat(run(5, 600, 1)).isFalse();
  }

  @Test
  void aGuestIsNeverMarked() {
    isOwner = false;
    assertThat(run(100, 600, 1)).isFalse();
  }

  /** Returns the verdict after so many seconds, each with these readings. */
  private boolean run(int seconds, long lostMillis, double load) {
    for (int second = 0; second < seconds; second++) {
      reading =
          new Starvation.Reading(
              reading.nowMillis() + 1_000,
              reading.lostMillis() + lostMillis,
              load,
              reading.relationCount() + newRelationCount,
              reading.roster() + rostersInEachSecond,
              isOwner,
              isMarked && isGranted);
      isMarked = node.judge(reading, spares);
    }
    return isMarked;
  }
}
