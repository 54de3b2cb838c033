package dev.dunlin.store;

import dev.dunlin.core.Batch;
import dev.dunlin.segment.Positions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a table's oldest rows in memory, so that expiry need not look on disk. No cold row comes
 * before the frontier. When few rows are left in front of it, a <em>sweep</em> goes once round the
 * cold rows, skips the blocks that hold nothing old, and brings back the next stretch.
 */
final class Frontier {
  private static final Age FIRST = new Age(Long.MIN_VALUE, Long.MIN_VALUE);

  /** A stretch is this part of the cold rows. A longer one takes more memory and fewer reads. */
  private static final int STRETCHES = 128;

  private static final int STRETCHES_HELD_MAX = 3;
  private static final int SAMPLE_ROWS = 4096;

  /** Most blocks are skipped, so a step of a sweep covers this many steps of reading. */
  private static final int STEP_REACHES = 8;

  private final Tier tier;
  private final AgeIndex ages;
  private final Consumer<Batch> thaw;
  private Age frontier;

  /** Where the sweep that is under way will put the frontier. */
  private @Nullable Age target;

  private long cursor;

  /** A shard that only loads expires nothing. */
  private boolean isAsked;

  Frontier(Tier tier, AgeIndex ages, Consumer<Batch> thaw) {
    this.tier = tier;
    this.ages = ages;
    this.thaw = thaw;
    frontier = tier.hasRows() ? FIRST : Age.LAST;
  }

  /** All rows before this are in memory. */
  Age position() {
    isAsked = true;
    return frontier;
  }

  /** Rows of any age have gone to disk. */
  void reset() {
    frontier = FIRST;
    target = null;
    isAsked = false;
  }

  /** The age from which rows may go to disk. It retreats if too many are in front of it. */
  Age retreat(long hotRows) {
    Age limit = ages.exactlyAfter(STRETCHES_HELD_MAX * (1 + (tier.weight() + hotRows) / STRETCHES));
    frontier = frontier.orEarlier(limit);
    target = target == null ? null : target.orEarlier(limit);
    return target == null ? frontier : target;
  }

  /** Does a step of a sweep if one is due, and says whether it did. */
  boolean prepare() {
    if (target == null
        && isAsked
        && frontier.isBefore(Age.LAST)
        && !ages.exactlyAfter(tier.weight() / STRETCHES).isBefore(frontier)) {
      begin(FIRST);
    }
    if (target == null) {
      return false;
    }
    sweep(target);
    return true;
  }

  /** Brings all rows before an age into memory now. */
  void reach(Age end) {
    while (frontier.isBefore(end)) {
      sweep(target == null ? begin(end) : target);
    }
  }

  private Age begin(Age least) {
    Age next = endOfStretch();
    target = next.isBefore(least) ? least : next;
    cursor = 0;
    return target;
  }

  private void sweep(Age end) {
    long to = cursor;
    for (int reach = 0; reach < STEP_REACHES && to < Positions.END; reach++) {
      to = tier.store().reach(to);
    }
    Batch rows = tier.takeBefore(cursor, to, end);
    if (rows != null) {
      thaw.accept(rows);
    }
    cursor = to;
    if (cursor == Positions.END) {
      frontier = end;
      target = null;
    }
  }

  /** The first rows by hash are a fair sample of the ages. */
  private Age endOfStretch() {
    List<Age> sample = new ArrayList<>();
    for (long from = 0; from < Positions.END && sample.size() < SAMPLE_ROWS; ) {
      long to = tier.store().reach(from);
      Batch rows = tier.store().read(from, to);
      if (rows != null) {
        long[] hashes = tier.form.hashes(rows);
        for (int row = 0; row < hashes.length; row++) {
          sample.add(new Age(tier.form.time(rows, row), hashes[row]));
        }
      }
      from = to;
    }
    sample.sort(Comparator.comparingLong(Age::time).thenComparingLong(Age::hash));
    Age last = sample.isEmpty() ? Age.LAST : sample.get(sample.size() / STRETCHES);
    return last.next();
  }
}
