package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Mutation;
import java.util.Arrays;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SourcePlacesTest {
  private final SourcePlaces places = new SourcePlaces(SavedTree.empty());

  @Test
  void aRowIsTakenOnceHoweverItsReadersCutThePartition() {
    assertThat(sift(1, 0, true, 0, 3)).containsExactly(0, 3);
    assertThat(sift(1, 0, true, 3, 5, 8)).containsExactly(5, 8);
    assertThat(sift(1, 0, true, 0)).isEmpty();
    assertThat(sift(1, 0, true, 8, 9)).containsExactly(9);
    assertThat(sift(1, 1, true, 0)).containsExactly(0);
    assertThat(sift(2, 0, true, 0)).containsExactly(0);
  }

  @Test
  void aTruncateTakesAnyNumberOfPiecesUntilALaterRowHasCome() {
    assertThat(sift(1, 0, false, 4, 4)).containsExactly(4, 4);
    assertThat(sift(1, 0, false, 4)).containsExactly(4);
    assertThat(sift(1, 0, true, 7)).containsExactly(7);
    assertThat(sift(1, 0, false, 4)).isEmpty();
  }

  @Test
  void aLaterLeaderEpochMayUsePlacesAgainAndEndsTheEarlier() {
    assertThat(sift(1, 1L << 32, true, 5, 9)).containsExactly(5, 9);
    assertThat(sift(1, 2L << 32, true, 7)).containsExactly(7);
    assertThat(sift(1, 2L << 32, true, 7, 9)).containsExactly(9);
    assertThat(sift(1, 1L << 32, false, 10)).isEmpty();
  }

  @Test
  void aPlaceThatWasSavedWithNoEpochHoldsForEveryEpoch() {
    assertThat(sift(1, 3, true, 5)).containsExactly(5);
    assertThat(sift(1, 1L << 32 | 3, true, 3)).isEmpty();
    assertThat(sift(1, 4L << 32 | 3, true, 5, 7)).containsExactly(7);
  }

  /** Each row's one cell is its place. */
  private long[] sift(int source, long partition, boolean passes, long... given) {
    BatchBuilder rows = new BatchBuilder(Collections.nCopies(3, Type.BIGINT), 0);
    Arrays.stream(given).forEach(place -> rows.add(1, place, partition, place));
    return ((LongColumn)
            places.sift(new Mutation.Sourced(rows.build(), source, passes, false)).rows().column(0))
        .values();
  }
}
