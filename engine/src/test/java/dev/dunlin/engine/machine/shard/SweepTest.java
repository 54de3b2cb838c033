package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.catalog.TableDates;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.RowSet;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SweepTest {
  private static final long LIFETIME_EPOCHS = 400;
  private static final int ROWS_PER_EPOCH = 500;
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT);

  private final RowSet rows = SavedTree.empty().open(1, Layout.keyed(List.of(0)).withTime(1));
  private final Sweep sweep = new Sweep(1);
  private final SweepPace pace = new SweepPace(sweep.progress(0, 0));
  private long nextKey;

  @Test
  void rowsLeaveEvenlyAndSoonWhileAsManyArrive() {
    LongSummaryStatistics sliceRows = new LongSummaryStatistics();
    long mostLateEpochs = 0;
    for (long epoch = 1; epoch <= 2 * LIFETIME_EPOCHS; epoch++) {
      if (epoch % TableDates.EXPIRY_PERIOD_EPOCHS != 0) {
        write(epoch, ROWS_PER_EPOCH, epoch);
      } else if (epoch - LIFETIME_EPOCHS > sweep.earliest()) {
        long[] times = expire(epoch, epoch - LIFETIME_EPOCHS);
        for (long time : times) {
          assertThat(time).isLessThan(epoch - LIFETIME_EPOCHS);
          mostLateEpochs = Math.max(mostLateEpochs, epoch - LIFETIME_EPOCHS - time);
        }
        sliceRows.accept(times.length);
      } else {
        pace.rest(progress());
      }
    }

    assertThat(mostLateEpochs).isLessThan(LIFETIME_EPOCHS / 10);
    assertThat(sliceRows.getMax()).isLessThan(2 * 3 * ROWS_PER_EPOCH);
    assertThat(sliceRows.getSum()).isGreaterThan(LIFETIME_EPOCHS / 4 * 3 * ROWS_PER_EPOCH * 9 / 10);
  }

  @Test
  void itRestsUntilTheEarliestRowIsDueAndNeverTakesANull() {
    write(1, 20_000, 5L);
    write(1, 20_000, 70L);
    write(1, 100, null);
    pace.rest(progress());
    long taken = 0;
    for (int slice = 0; sweep.earliest() < 50; slice++) {
      assertThat(slice).isLessThan(100);

      taken += expire(2, 50).length;
    }
    assertThat(taken).isEqualTo(20_000);

    // A turn that took rows looked at no others, so one more is needed to learn of those.
    for (int slice = 0; sweep.earliest() < 51; slice++) {
      assertThat(slice).isLessThan(100);
      assertThat(expire(2, 51)).isEmpty();
    }
    assertThat(sweep.earliest()).isEqualTo(70);
    write(3, 1, 60L);
    assertThat(sweep.earliest()).isEqualTo(60);
  }

  @Test
  void aWorkerThatStandsStillIsNotGivenTheSameLargeSliceAgain() {
    ExpiryPlan.Progress stalled = new ExpiryPlan.Progress(0, 100_000, 50_000, -1, 0, 0);
    assertThat(rowsOn(pace.next(stalled, true), stalled)).isBetween(50_000L, 52_000L);
    assertThat(rowsOn(pace.next(stalled, true), stalled)).isZero();
    assertThat(rowsOn(pace.next(stalled, false), stalled)).isLessThan(2_000);
  }

  @Test
  void expiryWaitsWhileResultsAreLateButOnlyForAnEighthOfTheRows() {
    for (long written = 10_000; written <= 200_000; written += 10_000) {
      ExpiryPlan.Progress now = new ExpiryPlan.Progress(0, 800_000, written, -1, 0, 0);
      long taken = rowsOn(pace.next(now, true), now);
      if (written <= 100_000) {
        assertThat(taken).isZero();
      } else if (written == 110_000) {
        assertThat(taken).isBetween(10_000L, 12_000L);
      }
    }
    ExpiryPlan.Progress fresh = new ExpiryPlan.Progress(0, 800_000, 210_000, -1, 0, 0);
    assertThat(rowsOn(pace.next(fresh, false), fresh)).isBetween(15_000L, 17_000L);
  }

  @Test
  void aSliceOfWideRowsHasFewOfThem() {
    ExpiryPlan.Progress wide = new ExpiryPlan.Progress(0, 4_000, 0, -1, 100_000, 0);
    assertThat(rowsOn(pace.next(wide, false), wide)).isBetween(10L, 30L);
  }

  private static long rowsOn(Arc arc, ExpiryPlan.Progress store) {
    return store.rowCount() * (arc.to() - arc.from()) / Arc.TURN;
  }

  private ExpiryPlan.Progress progress() {
    return sweep.progress(rows.latest().estimatedWeight(), 0);
  }

  private void write(long epoch, int count, @Nullable Long time) {
    BatchBuilder builder = new BatchBuilder(TYPES, count);
    IntStream.range(0, count).forEach(_ -> builder.add(1, nextKey++, time));
    Batch added = builder.build();
    rows.add(epoch, added);
    sweep.written(added);
  }

  private long[] expire(long epoch, long horizon) {
    List<Batch> taken =
        sweep.take(
            pace.next(progress(), false),
            horizon,
            (arc, times, out) -> rows.latest().within(times).scan(arc, out));
    taken.forEach(old -> rows.add(epoch, old.negate()));
    return taken.stream()
        .flatMapToLong(old -> Arrays.stream(((LongColumn) old.column(1)).values()))
        .toArray();
  }
}
