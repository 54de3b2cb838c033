package dev.dunlin.engine.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Loop;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Scan;
import dev.dunlin.dataflow.SharedPlanner;
import dev.dunlin.dataflow.Survey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One scan of a million rows, on a cluster whose epochs take no time. */
class BackfillPacerTest implements Loop {
  private static final RelationId TABLE = new RelationId(1);
  private static final long ROWS = 1_000_000;
  private static final Plan NO_SCANS = new SharedPlanner().plan();

  private final BackfillPacer pacer = new BackfillPacer(BuildSettings.DEFAULT, this);
  private long epoch = 1;
  private long cursor;
  private long end;
  private boolean hasAmplifiedScan;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBuildEndsThoughAnotherJoinsAtEveryStep(boolean withAmplified) {
    hasAmplifiedScan = withAmplified;
    for (int step = 0; step < 100; step++) {
      assertThat(step(true)).isLessThanOrEqualTo(BuildSettings.DEFAULT.sliceRows());
    }
    assertThat(cursor).isGreaterThan(Scan.TURN);
  }

  @Test
  void aBuildThatJoinsACalmScanStartsSmall() {
    for (int step = 0; step < 14; step++) {

      step(true);
    }
    for (int step = 0; step < 8; step++) {
      step(false);
    }
    assertThat(step(true)).isEqualTo(32);
  }

  /** Gives the rows that the step takes. */
  private long step(boolean isJoined) {
    end = isJoined ? cursor + Scan.TURN : end;
    Scan scan = new Scan(0, cursor, end, Set.of(TABLE), false, Optional.empty());
    List<Scan> scans =
        hasAmplifiedScan
            ? List.of(scan, new Scan(1, 0, end, Set.of(TABLE), true, Optional.empty()))
            : List.of(scan);
    cursor = pacer.step(scans, Map.of(TABLE, ROWS), Map.of()).getFirst().cursor();
    epoch += 2;
    pacer.observe(NO_SCANS, epoch, epoch - 1);
    pacer.observe(NO_SCANS, epoch + 1, epoch);
    pacer.weigh(List.of(new Survey.ScanStep(epoch, 0, 0)));
    return (cursor - scan.cursor()) * ROWS / Scan.TURN;
  }

  @Override
  public long nowMillis() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException("the pacer sets no timers");
  }
}
