package dev.dunlin.engine.waits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StarvationTest {
  private static final int NOBODY = -1;

  private Starvation.Reading reading = new Starvation.Reading(0, 0, 0, false, 0);
  private final Starvation node = new Starvation(reading);
  private List<Member> members = members(4, NOBODY);
  private boolean isOwner = true;
  private boolean areMostShort;
  private int newRelationCount;

  @Test
  void lastingBlameMarksItForLongerEachTime() {
    assertThat(run(30, 0, 0)).isFalse();
    assertThat(run(8, 600, 700)).isTrue();
    assertThat(run(100, 0, 0)).isTrue();
    assertThat(run(30, 0, 0)).isFalse();
    assertThat(run(8, 600, 700)).isTrue();
    assertThat(run(400, 0, 0)).isTrue();
  }

  @Test
  void aNewOwnerOneLongPauseAndAShortageThatAllShareMarkNothing() {
    assertThat(run(15, 900, 1_000)).isFalse();
    assertThat(run(30, 0, 0)).isFalse();
    assertThat(run(1, 1_000, 20_000)).isFalse();
    assertThat(run(300, 600, 150)).isFalse();
  }

  @Test
  void theLastOfManyBusyNodesIsNotMarked() {
    areMostShort = true;
    assertThat(run(100, 600, 700)).isFalse();
  }

  @Test
  void theLastToPlanManyNewViewsIsNotMarked() {
    newRelationCount = 50;
    assertThat(run(60, 600, 700)).isFalse();
  }

  @Test
  void aGuestIsNeverMarked() {
    isOwner = false;
    members = members(4, 1);
    assertThat(run(100, 600, 700)).isFalse();
  }

  @Test
  void anOwnerFollowsOnlyASlowNodeOfItsOwnSmallMachineAndOnlyIfItLosesTime() {
    members = members(4, 1);
    assertThat(run(30, 10, 0)).isFalse();
    members = members(4, 9);
    assertThat(run(30, 200, 0)).isFalse();
    members = members(40, 1);
    assertThat(run(30, 200, 0)).isFalse();
    members = members(4, 1);
    assertThat(run(1, 200, 0)).isTrue();
  }

  /** Returns the verdict after so many seconds, each with these times. */
  private boolean run(int seconds, long lostMillis, long blamedMillis) {
    boolean isMarked = false;
    for (int second = 0; second < seconds; second++) {
      reading =
          new Starvation.Reading(
              reading.nowMillis() + 1_000,
              reading.lostMillis() + lostMillis,
              reading.blamedMillis() + blamedMillis,
              areMostShort,
              reading.relationCount() + newRelationCount);
      isMarked = node.judge(reading, isOwner, new NodeId(0), members);
    }
    return isMarked;
  }

  private static List<Member> members(int onEachMachine, int slow) {
    return IntStream.range(0, 80)
        .mapToObj(i ->
            new Member(
                new NodeId(i), "n:" + i, "m" + i / onEachMachine, "", 1, false, false, i == slow))
        .toList();
  }
}
