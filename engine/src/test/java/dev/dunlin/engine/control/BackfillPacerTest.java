package dev.dunlin.engine.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Loop;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Scan;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.dataflow.SharedPlanner;
import dev.dunlin.dataflow.Survey;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.shard.ReadAheadReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One scan, on a cluster whose epochs take no time but for their steps. */
class BackfillPacerTest implements Loop {
  private static final RelationId TABLE = new RelationId(1);
  private static final long ROWS = 1_000_000;
  private static final Plan NO_SCANS = new SharedPlanner().plan();

  private final BackfillPacer pacer = new BackfillPacer(BuildSettings.DEFAULT, this, 20);
  private long epoch = 1;
  private long nowMillis;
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

  /**
   * A worker that takes 1 ms for 1,000 rows. The epoch before a step finishes with it, as where the
   * worker begins the next before it has ended the last.
   */
  @Test
  void stepsDoNotGrowWithTheLatenessThatTheyCause() {
    long rows = 1_000_000_000;
    for (int step = 0; step < 60; step++) {
      Scan scan = new Scan(0, cursor, Scan.TURN, Set.of(TABLE), false, Optional.empty(), List.of());
      pacer.observe(NO_SCANS, epoch + 1, epoch);
      cursor =
          pacer.step(List.of(scan), Map.of(TABLE, rows), Map.of(), Set.of()).getFirst().cursor();
      long millis = (cursor - scan.cursor()) * rows / Scan.TURN / 1_000;
      assertThat(millis).as("step %d", step).isLessThan(60);
      epoch += 2;
      pacer.observe(NO_SCANS, epoch, epoch - 2);
      pacer.observe(NO_SCANS, epoch + 1, epoch - 2);
      nowMillis += millis;
      pacer.noteInput(step + 1);
      pacer.observe(NO_SCANS, epoch + 1, epoch);
      pacer.weigh(List.of(new Survey.ScanStep(epoch, 0, 0)));
    }
    assertThat(cursor * rows / Scan.TURN).isGreaterThan(50 * 10_000);
  }

  @Test
  void aLongMoveGivesWayToABuildAndThenStartsSmall() {
    Scan.Feed move = new Scan.Feed(10, 1, false);
    Scan both = scanOf(0, List.of(), move, new Scan.Feed(20, 2, true));
    assertThat(take(Set.of(2), both)).extracting(BuildOrder.Move::feeds).contains(List.of(20));

    Scan shared = scanOf(0, List.of(), move);
    Scan own = scanOf(1, List.of(20), new Scan.Feed(20, 2, false));
    List<BuildOrder.Move> moves = List.of();
    for (int step = 0; step < 4; step++) {
      moves = take(Set.of(2), shared, own);
    }
    assertThat(rowsOf(moves.getFirst())).isEqualTo(256);
    assertThat(rowsOf(moves.getLast())).isGreaterThan(50_000);

    assertThat(rowsOf(take(Set.of(), shared).getFirst())).isEqualTo(32);
  }

  @Test
  void aMoveThatABuildNeedsGivesNoWay() {
    Scan needed = scanOf(0, List.of(), new Scan.Feed(10, 1, false), new Scan.Feed(20, 2, false));
    for (int step = 0; step < 3; step++) {
      var _ = take(Set.of(2), needed);
    }
    assertThat(take(Set.of(2), needed))
        .singleElement()
        .satisfies(move -> assertThat(rowsOf(move)).isGreaterThan(50_000));
  }

  /** A step may add 25 ms, and a thousand rows take one. */
  @ParameterizedTest
  @CsvSource({"1000, 12500", "500000, 25000"})
  void aDenseBuildLeavesHalfOfItsTimeToOneThatOnlyReads(double wantedRows, long stepRows) {
    List<Scan> scans = List.of(scanOf(0, List.of()), scanOf(1, List.of(20)));
    Map<Long, ReadAheadReport> ahead = Map.of(1L, new ReadAheadReport(1, 1, wantedRows, List.of()));
    long rows = 0;
    for (int step = 0; step < 8; step++) {
      rows = rowsOf(pacer.step(scans, Map.of(TABLE, ROWS), ahead, Set.of()).getFirst());
      finishStep(rows * 1_000);
    }
    assertThat(rows).isBetween(stepRows - 50, stepRows + 50);
  }

  private static Scan scanOf(long cursor, List<Integer> ownFeeds, Scan.Feed... feeds) {
    Scan.OfTable of = new Scan.OfTable(TABLE, ScanDemand.all(1), cursor, ownFeeds, Map.of());
    return new Scan(0, cursor, Scan.TURN, Set.of(TABLE), false, Optional.of(of), List.of(feeds));
  }

  /** Of a scan that was at the start. */
  private static long rowsOf(BuildOrder.Move move) {
    return move.cursor() * ROWS / Scan.TURN;
  }

  private List<BuildOrder.Move> take(Set<Integer> awaited, Scan... scans) {
    List<BuildOrder.Move> moves =
        pacer.step(List.of(scans), Map.of(TABLE, ROWS), Map.of(), awaited);
    finishStep(0);
    return moves;
  }

  private void finishStep(long cpuNanos) {
    epoch += 2;
    pacer.observe(NO_SCANS, epoch, epoch - 1);
    pacer.observe(NO_SCANS, epoch + 1, epoch);
    pacer.weigh(List.of(new Survey.ScanStep(epoch, 0, cpuNanos)));
  }

  /** Gives the rows that the step takes. */
  private long step(boolean isJoined) {
    end = isJoined ? cursor + Scan.TURN : end;
    Scan scan = new Scan(0, cursor, end, Set.of(TABLE), false, Optional.empty(), List.of());
    List<Scan> scans =
        hasAmplifiedScan
            ? List.of(scan, new Scan(1, 0, end, Set.of(TABLE), true, Optional.empty(), List.of()))
            : List.of(scan);
    cursor = take(Set.of(), scans.toArray(Scan[]::new)).getFirst().cursor();
    return (cursor - scan.cursor()) * ROWS / Scan.TURN;
  }

  @Override
  public long nowMillis() {
    return nowMillis;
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
