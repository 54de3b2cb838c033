package dev.dunlin.engine.waits;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import java.util.List;

/**
 * Finds whether this node's machine gives it so little CPU that versions keep waiting for its
 * shard. Among a hundred machines there is often one such. It is only for clusters with guests,
 * where a shard's standby has nothing else to do, so that giving a shard up is cheap. A guest holds
 * up nobody, and is never marked.
 */
public final class Starvation {
  private static final long WINDOW_MILLIS = 1_000;

  /** The newest window's part in each mean. One long pause is then too little. */
  private static final double NEWEST_WEIGHT = 0.1;

  /** Of the time. A version blames one node, so a shortage that all share stays below this. */
  private static final double BLAMED_PART_MIN = 0.3;

  /** An event loop that loses less of its time is well. */
  private static final double LOST_PART_MIN = 0.05;

  /** A new node's or owner's event loop is busy until its code is compiled. */
  private static final long SETTLING_MILLIS = 20_000;

  /** More new ones in a window begin that time again. */
  private static final int FEW_RELATIONS = 5;

  private static final long FIRST_MARK_MILLIS = 120_000;
  private static final int MARK_GROWTH = 4;
  private static final long MARK_MILLIS_MAX = 3_600_000;

  /** A machine with a larger part of the members cannot be spared whole. */
  private static final int MACHINE_PARTS_MIN = 8;

  /**
   * Totals since the process began.
   *
   * @param lostMillis by which the event loop's ticks were overdue
   * @param blamedMillis of its steps that were the longest of their versions
   * @param areMostShort whether most shards are short of CPU now. Some node is always the last, and
   *     its shard would be no better off elsewhere
   * @param relationCount while it grows quickly, every event loop is busy with planning
   */
  public record Reading(
      long nowMillis,
      long lostMillis,
      long blamedMillis,
      boolean areMostShort,
      int relationCount) {}

  private Reading last;
  private double lostPart;
  private double blamedPart;
  private long settlesSinceMillis;
  private boolean wasOwner;
  private long markMillis = FIRST_MARK_MILLIS;
  private long markedUntilMillis = Long.MIN_VALUE;

  public Starvation(Reading first) {
    last = first;
    settlesSinceMillis = first.nowMillis();
  }

  public boolean isDue(long nowMillis) {
    return nowMillis - last.nowMillis() >= WINDOW_MILLIS;
  }

  /**
   * Returns whether the node should be marked slow. A version blames only one node, so an owner
   * that loses time also follows a slow one on its own machine.
   */
  public boolean judge(Reading reading, boolean isOwner, NodeId self, List<Member> members) {
    long now = reading.nowMillis();
    long length = now - last.nowMillis();
    if ((isOwner && !wasOwner) || reading.relationCount() > last.relationCount() + FEW_RELATIONS) {
      settlesSinceMillis = last.nowMillis();
      blamedPart = 0;
    }
    wasOwner = isOwner;
    long blamed =
        now - settlesSinceMillis < SETTLING_MILLIS || reading.areMostShort()
            ? 0
            : reading.blamedMillis() - last.blamedMillis();
    lostPart = mean(lostPart, reading.lostMillis() - last.lostMillis(), length);
    blamedPart = mean(blamedPart, blamed, length);
    last = reading;
    if (isOwner
        && now >= markedUntilMillis
        && lostPart >= LOST_PART_MIN
        && (blamedPart >= BLAMED_PART_MIN || hasSlowNeighbor(self, members))) {
      markedUntilMillis = now + markMillis;
      markMillis = Math.min(MARK_MILLIS_MAX, MARK_GROWTH * markMillis);
    }
    return now < markedUntilMillis;
  }

  private static double mean(double before, long millis, long lengthMillis) {
    return before + NEWEST_WEIGHT * (Math.min(1, (double) millis / (double) lengthMillis) - before);
  }

  private static boolean hasSlowNeighbor(NodeId self, List<Member> members) {
    String machine =
        members.stream().filter(one -> one.id().equals(self)).findAny().orElseThrow().machine();
    List<Member> sharing = members.stream().filter(one -> one.machine().equals(machine)).toList();
    return MACHINE_PARTS_MIN * sharing.size() <= members.size()
        && sharing.stream().anyMatch(one -> one.isUp() && one.slow() && !one.id().equals(self));
  }
}
