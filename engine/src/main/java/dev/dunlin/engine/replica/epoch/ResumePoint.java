package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.engine.replica.shadow.Lead;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What all owners have at the start of a routing term, and so what must be done again. Every owner
 * works it out from the same reports.
 *
 * @param safeCut the highest cut that anybody has evidence was safe. Every shard has it on disk,
 *     and nobody has thrown away a log record or an exchange message that comes after it
 * @param neededAfter for each shard of the ring, the last epoch whose exchange messages none of its
 *     runners needs
 * @param newestFinished the last epoch that any shard has finished
 * @param barriersAfter the last epoch whose barrier no node needs
 * @param firstLive the first epoch that no shard had closed
 * @param firstFed the first epoch whose changes go to subscribers' nodes in this term. Those that
 *     were on their way are sent again, since fetching them for each subscriber takes far longer
 * @param lastClosed the last epoch that every shard is known to have closed
 * @param commonEpoch the last epoch that every shard's log, as it is now, has closed
 * @param lastInputEpoch the last epoch in which any log has an input
 * @param outdated the ring indexes of shards whose logs have lost epochs that they once closed. No
 *     two shards are ever more than one epoch apart, so this shows disks that were rolled back
 * @param vetoers for each epoch that some log has open, the ring index of the first such shard
 */
record ResumePoint(
    long safeCut,
    LongColumn neededAfter,
    long newestFinished,
    long barriersAfter,
    long firstLive,
    long firstFed,
    long lastClosed,
    long commonEpoch,
    long lastInputEpoch,
    List<Integer> outdated,
    Set<Integer> vetoers) {
  private static final List<Type> TYPES = Collections.nCopies(8, Type.BIGINT);

  /** A node may still lack the feeds of so many epochs that every running shard has finished. */
  private static final long FEED_LAG_EPOCHS = 2;

  /** What the spares of the shard at a ring index must know. */
  Lead.Start startOf(int ringIndex) {
    long[] needs = neededAfter.values();
    return new Lead.Start(
        needs[ringIndex], Arrays.stream(needs).min().orElseThrow(), firstLive, firstFed);
  }

  private static long firstFed(long[] neededAfter, long safeCut, long firstLive) {
    long finished =
        Arrays.stream(neededAfter).filter(epoch -> epoch > safeCut).min().orElse(firstLive);
    return Math.max(safeCut, finished - FEED_LAG_EPOCHS) + 1;
  }

  /**
   * That of a runner which begins within the term: a spare, or a new owner.
   *
   * @param sentThrough it sends nothing of the epochs up to this one
   */
  static ResumePoint withinTerm(int shardCount, long safeCut, long sentThrough, long firstLive) {
    long[] neededAfter = new long[shardCount];
    Arrays.fill(neededAfter, sentThrough);
    return new ResumePoint(
        safeCut,
        new LongColumn(neededAfter),
        0,
        sentThrough,
        firstLive,
        sentThrough + 1,
        0,
        0,
        0,
        List.of(),
        Set.of());
  }

  /**
   * One shard's report.
   *
   * @param current the epoch whose barrier its node waits for
   * @param lastCut the last epoch that its holders have a delta for. A delta waits for that epoch's
   *     barrier, so every shard had closed it
   * @param sparesHeardThrough the last epoch of which all its spares have the rows
   */
  static List<Section> report(
      int ringIndex,
      long safeCut,
      long finished,
      long current,
      long openEpoch,
      long lastCut,
      long lastInputEpoch,
      long sparesHeardThrough) {
    return List.of(
        new Section(
            0,
            new Section.EveryNode(),
            Section.NO_FOLD,
            new BatchBuilder(TYPES, 1)
                .add(
                    1,
                    (long) ringIndex,
                    safeCut,
                    finished,
                    current,
                    openEpoch,
                    lastCut,
                    lastInputEpoch,
                    sparesHeardThrough)
                .build()));
  }

  static ResumePoint of(List<Section> sections) {
    Batch rows = sections.getFirst().rows();
    long[] ringIndexes = longs(rows, 0);
    long[] finished = longs(rows, 2);
    long[] sparesHeardThrough = longs(rows, 7);
    long safeCut = Arrays.stream(longs(rows, 1)).max().orElseThrow();
    long[] neededAfter = new long[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      neededAfter[(int) ringIndexes[row]] =
          Math.max(safeCut, Math.min(finished[row], sparesHeardThrough[row]));
    }
    long barriersAfter = Math.max(safeCut, Arrays.stream(longs(rows, 3)).min().orElseThrow() - 1);
    long[] open = longs(rows, 4);
    long firstLive = Arrays.stream(open).max().orElseThrow();
    // A shard closes an epoch only once it has heard that all closed the one before.
    long lastClosed =
        Math.max(
            Math.max(safeCut, firstLive - 2),
            Arrays.stream(longs(rows, 3)).max().orElseThrow() - 1);
    long closedByAll = Math.max(safeCut, Arrays.stream(longs(rows, 5)).max().orElseThrow());
    List<Integer> outdated =
        IntStream.range(0, rows.size())
            .filter(row -> open[row] < firstLive - 1 || open[row] <= closedByAll)
            .mapToObj(row -> (int) ringIndexes[row])
            .sorted()
            .toList();
    long commonEpoch = Arrays.stream(open).min().orElseThrow() - 1;
    Map<Long, Integer> vetoers = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      vetoers.merge(open[row], (int) ringIndexes[row], Math::min);
    }
    return new ResumePoint(
        safeCut,
        new LongColumn(neededAfter),
        Arrays.stream(finished).max().orElseThrow(),
        barriersAfter,
        firstLive,
        firstFed(neededAfter, safeCut, firstLive),
        lastClosed,
        commonEpoch,
        Arrays.stream(longs(rows, 6)).max().orElseThrow(),
        outdated,
        Set.copyOf(vetoers.values()));
  }

  private static long[] longs(Batch rows, int column) {
    return ((LongColumn) rows.column(column)).values();
  }
}
