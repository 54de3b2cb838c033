package dev.dunlin.engine.waits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.waits.Starvation.Race;
import java.util.List;
import org.junit.jupiter.api.Test;

class StarvationTest {
  private static final int SHARDS = 266;
  private static final Race LEVEL = new Race(0, false, 0, SHARDS);
  private static final Race OUTRUN = new Race(600, false, 0, SHARDS);
  private static final Race DEPOSED = new Race(0, true, 22, SHARDS);
  private static final Race HOPELESS = new Race(5_000, true, 1, SHARDS);

  private final Starvation node = new Starvation();
  private long nowMillis;
  private long rosterGapMillis = Long.MAX_VALUE;
  private int newRelationsInTick;
  private int relationCount;
  private boolean isGranted = true;
  private boolean isSlow;
  private boolean hasAsked;

  @Test
  void anOwnerThatStaysBehindItsSpareAsksUntilSoonAfterThatHasEnded() {
    assertThat(run(7, OUTRUN)).isFalse();
    assertThat(run(2, OUTRUN)).isTrue();
    rosterGapMillis = 1_000;
    assertThat(run(100, OUTRUN)).isTrue();
    assertThat(run(9, LEVEL)).isTrue();
    assertThat(run(2, LEVEL)).isFalse();
  }

  @Test
  void eachFurtherMarkLastsLonger() {
    for (int seconds : List.of(10, 300, 1_200, 3_600, 3_600)) {
      assertThat(run(9, OUTRUN)).isTrue();
      assertThat(run(seconds - 1, LEVEL)).isTrue();
      assertThat(run(2, LEVEL)).isFalse();
    }
  }

  /** It would be granted when another mark ends, whatever had become of the spare. */
  @Test
  void aRequestThatIsNotGrantedEndsSoonAfterItsCause() {
    run(9, OUTRUN);
    run(11, LEVEL);
    isGranted = false;
    assertThat(run(9, OUTRUN)).isTrue();
    assertThat(run(11, LEVEL)).isFalse();
  }

  @Test
  void aLagThatComesAndGoesMarksNothing() {
    for (int times = 0; times < 10; times++) {
      run(5, OUTRUN);
      run(5, LEVEL);
    }
    assertThat(hasAsked).isFalse();
  }

  @Test
  void oneLongPauseMarksNothing() {
    run(1, LEVEL);
    nowMillis += 20_000;
    assertThat(run(3, OUTRUN)).isFalse();
  }

  @Test
  void theLastToPlanManyNewViewsIsNotMarked() {
    newRelationsInTick = 1;
    List.of(OUTRUN, DEPOSED, HOPELESS).forEach(race -> run(60, race));
    assertThat(hasAsked).isFalse();
  }

  @Test
  void nobodyAsksWhileRostersFollowEachOther() {
    for (long gapMillis : List.of(1_000, 5_000)) {
      rosterGapMillis = gapMillis;
      List.of(OUTRUN, DEPOSED).forEach(race -> run(100, race));
    }
    assertThat(hasAsked).isFalse();
  }

  @Test
  void anOwnerThatHoldsUpTheCheckpointsWaitsForNoRoster() {
    rosterGapMillis = 1_000;
    assertThat(run(8, OUTRUN)).isFalse();
    assertThat(run(1, HOPELESS)).isTrue();
  }

  @Test
  void anOwnerThatCanGetNoFurtherAsksAtOnce() {
    rosterGapMillis = 100;
    assertThat(run(1, Race.OVER)).isTrue();
  }

  @Test
  void takeoversCountOnlyWhileFewShardsHaveThem() {
    run(100, new Race(0, true, 23, SHARDS));
    run(100, new Race(0, true, 4, 10));
    assertThat(hasAsked).isFalse();
    assertThat(run(9, DEPOSED)).isTrue();
  }

  /** Returns the verdict after so many seconds. */
  private boolean run(int seconds, Race race) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      nowMillis += 100;
      relationCount += newRelationsInTick;
      isSlow =
          node.judge(
              new Starvation.Reading(
                  nowMillis,
                  race,
                  nowMillis / rosterGapMillis,
                  relationCount,
                  isSlow && isGranted));
      hasAsked |= isSlow;
    }
    return isSlow;
  }
}
