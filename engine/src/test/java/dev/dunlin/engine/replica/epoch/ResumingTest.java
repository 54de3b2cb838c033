package dev.dunlin.engine.replica.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Section;
import dev.dunlin.engine.Blanks;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.log.Entry;
import dev.dunlin.overlay.Shard;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The steps with which a routing term begins. */
class ResumingTest {
  private static final Shard WHOLE = Blanks.SHARD;
  private static final byte[] CUT = new Command.Cut().encode();

  private record Report(long safeCut, long finished, long current, long openEpoch, long lastCut) {
    Report(long safeCut, long finished, long current, long openEpoch) {
      this(safeCut, finished, current, openEpoch, safeCut);
    }
  }

  @Test
  void onlyTheNewOwnerNeedsTheEpochsSinceTheSafeCut() {
    ResumePoint point =
        of(new Report(40, 97, 100, 101), new Report(40, 0, 100, 100), new Report(40, 98, 99, 100));
    assertThat(point.firstFed()).isEqualTo(96);
    assertThat(point.neededAfter().values()).containsExactly(97, 40, 98);
    assertThat(point.barriersAfter()).isEqualTo(98);
    assertThat(point.firstLive()).isEqualTo(101);
    assertThat(point.newestFinished()).isEqualTo(98);
    assertThat(point.outdated()).isEmpty();
  }

  /** The dead owner's last barrier reached one node, which has let go of what came before. */
  @Test
  void aCutThatOnlyOneNodeKnowsToBeSafeIsWhereAllResume() {
    ResumePoint point = of(new Report(40, 0, 1, 100), new Report(80, 97, 100, 100));
    assertThat(point.safeCut()).isEqualTo(80);
    assertThat(point.neededAfter().values()).containsExactly(80, 97);
    assertThat(point.barriersAfter()).isEqualTo(80);
  }

  @Test
  void aLogThatIsTwoEpochsBehindWasRolledBack() {
    assertThat(of(new Report(40, 0, 1, 100), new Report(40, 0, 1, 98)).outdated())
        .containsExactly(1);
  }

  @Test
  void aLogThatHasNotClosedAnotherShardsCheckpointWasRolledBack() {
    assertThat(of(new Report(40, 0, 1, 100, 99), new Report(40, 0, 1, 99)).outdated())
        .containsExactly(1);
  }

  @Test
  void barriersComeFromTheLogAloneAndEachNoticeFromOneHalf() {
    List<Entry> log =
        List.of(
            new Entry.Close(7),
            new Entry.Input(8, ControlRecords.toLog(WHOLE, CUT)),
            new Entry.Close(8),
            new Entry.Input(9, ControlRecords.toLog(WHOLE, CUT)));
    assertThat(barriers(WHOLE.halves().getFirst(), log, Long.MAX_VALUE))
        .isEqualTo(Map.of(7L, List.of(), 8L, List.of(new Bytes(CUT))));
    assertThat(barriers(WHOLE.halves().getLast(), log, Long.MAX_VALUE))
        .isEqualTo(Map.of(7L, List.of(), 8L, List.of()));
    assertThat(barriers(WHOLE, log, 7)).containsOnlyKeys(7L);
  }

  /** Each entry is committed in a turn of its own. */
  private static Map<Long, List<Bytes>> barriers(Shard shard, List<Entry> log, long lastEpoch) {
    Deque<Entry> committed = new ArrayDeque<>();
    BarrierSource source = new BarrierSource(shard, committed::poll, lastEpoch);
    Map<Long, List<Bytes>> closed = new LinkedHashMap<>();
    for (Entry entry : log) {
      committed.add(entry);
      source.advance(closed::put);
    }
    return closed;
  }

  private static ResumePoint of(Report... reports) {
    List<Section> sections =
        IntStream.range(0, reports.length)
            .mapToObj(index ->
                ResumePoint.report(
                        index,
                        reports[index].safeCut(),
                        reports[index].finished(),
                        reports[index].current(),
                        reports[index].openEpoch(),
                        reports[index].lastCut(),
                        /* lastInputEpoch= */ 0,
                        /* sparesHeardThrough= */ Long.MAX_VALUE)
                    .getFirst())
            .toList();
    return ResumePoint.of(
        List.of(
            sections
                .getFirst()
                .withRows(Batch.concat(sections.stream().map(Section::rows).toList()))));
  }
}
