package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.NodeId;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.plan.StagingTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sizes the steps in which a committed stage's rows move, for one shard. Nobody knows beforehand
 * what views will make of a row, or on which shard. So the steps start small, and each follows from
 * the bytes that the last has caused here. A step ends at the nearest of all shards' ends, so the
 * shard that gets the most sets the pace.
 *
 * <p>A step is asked for at a version that has the last. Nothing here is saved: a new owner starts
 * small again.
 */
final class MovePace {
  /** The first step allows for so many copies of its table's widest row. */
  private static final int FIRST_COPIES = 1024;

  /** Each step is a sample of the next, which may have rarer and wider rows. */
  private static final int GROWTH_MAX = 4;

  /**
   * What views make cannot be traced to its input. So it is shared out by the bytes of input, and a
   * moved byte is taken to cost this many of another write's.
   */
  private static final int MOVED_WEIGHT = 16;

  /** Running totals of the shard's bytes: all, its tables' changes, and the moves among those. */
  private record Totals(long handled, long input, long moved) {
    double causedByMovesSince(Totals before) {
      long own = moved - before.moved;
      long others = input - before.input - own;
      double weight = (double) MOVED_WEIGHT * (double) own;
      return (double) (handled - before.handled)
          * (others > 0 ? weight / (weight + (double) others) : 1);
    }
  }

  /** One node's way round the circle, for some kinds of rows. */
  private record Pass(NodeId gateway, List<StagingTable.Kind> kinds) {}

  /**
   * @param lengthMin that of the first step. A build's work counts as the move's, and must not stop
   *     it
   */
  private record Step(long from, long length, long lengthMin, Totals before) {}

  private final StagedRows rows;
  private final Map<Pass, Step> lastSteps = new HashMap<>();
  private long movedBytes;

  MovePace(StagedRows rows) {
    this.rows = rows;
  }

  /** A move has made so many bytes of changes in a table. */
  void addMoved(long bytes) {
    movedBytes += bytes;
  }

  /** {@code stepBytes} is how much a step should cause on this shard. */
  Arc next(NodeId gateway, Question.StagedKeys question, Footprint footprint, long stepBytes) {
    Totals now = new Totals(footprint.handledBytes(), footprint.inputBytes(), movedBytes);
    Pass pass = new Pass(gateway, question.kinds());
    Step last = lastSteps.get(pass);
    long from = question.from();
    long lengthMin = last == null ? firstLength(stepBytes) : last.lengthMin();
    long length = lengthMin;
    if (last != null && from > last.from()) {
      double growth = (double) stepBytes / (1 + now.causedByMovesSince(last.before()));
      long taken = Math.min(last.length(), from - last.from());
      length = Math.max(lengthMin, (long) (Math.min(GROWTH_MAX, growth) * (double) taken));
    }
    length = Math.min(length, lengthOf(question.rowsMax()));
    lastSteps.put(pass, new Step(from, length, lengthMin, now));
    return new Arc(from, Math.min(Arc.TURN, from + length));
  }

  private long firstLength(long stepBytes) {
    long rowBytes = Math.max(rows.staged.widestRowBytes(), rows.target.widestRowBytes());
    return lengthOf(Math.clamp(stepBytes / FIRST_COPIES / rowBytes, 1, Integer.MAX_VALUE));
  }

  private long lengthOf(int rowCount) {
    long costRows = rows.searchedForKeys().rows().scanCostRows();
    return Math.max(1, Arc.TURN * rowCount / Math.max(1, costRows));
  }
}
