package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.CatalogChange;
import dev.dunlin.plan.Relation;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the rows and bytes that this node has let in and whose results are not out yet. What a row
 * costs depends on the queries, so the bound on rows is learned: it grows while results come
 * promptly, and halves when they are late twice in a row. Late once says nothing, as that may be a
 * fault. That takes a second or more, in which rows that views multiply could fill the heap. So the
 * changes that they will cause are bounded too.
 */
final class WriteAdmission {
  private static final long ROWS_MIN = 2_000;
  private static final long ROWS_AT_START = 20_000;
  private static final long ROWS_MAX = 2_000_000;

  /** A large write is long on trial, and must not keep all others out meanwhile. */
  private static final long TRIAL_ROWS_MAX = 8_192;

  private static final long PROMPT_MILLIS = 600;
  private static final long LATE_MILLIS = 1_200;

  /**
   * In a lasting overload, each lucky epoch would raise the bound until results were late again. So
   * for this long after a halving it moves in small steps, and in both directions.
   */
  private static final long WARY_MILLIS = 30_000;

  private static final long WARY_STEP_DIVISOR = 4;

  /** While new owners catch up, it lets in this many times the learned bound on top of it. */
  private static final long BACKLOG_FACTOR = 8;

  /** A backlog that lasts longer than this is an overload. */
  private static final long BACKLOG_MILLIS_MAX = 30_000;

  /** What a row may cause in a table that has yet to show it. */
  private static final long UNKNOWN_ROW_BYTES = 2_000;

  static final int DISK_ROOM_PARTS = 4;

  /** The stored rows that writes change may take this many times as much as the writes. */
  private static final int WEIGHT_DIVISOR = 4;

  private static final int KNOWN_TABLES_MAX = 4_096;

  private record Held(long rows, long bytes) {}

  private record Saved(long rows, long bytes, long admittedAtMillis) {}

  private final long bytesMax;
  private final long causedBytesMax;

  private final NavigableMap<Long, Saved> byPosition = new TreeMap<>();
  private final Map<PendingWrite, Held> held = new HashMap<>();
  private final Map<RelationId, Long> rowsByTable = new HashMap<>();
  private final OverloadGrace overloadGrace = new OverloadGrace();
  private long rowsMax = ROWS_AT_START;
  private long rows;
  private @Nullable Catalog catalog;
  private boolean hasSeenResults;
  private long backlogRowsMax;
  private long backlogEndsAtMillis;
  private long cutAtMillis = Long.MIN_VALUE;

  /** When results were first seen to be late, unless they have been in time since. */
  private long lateAtMillis = Long.MAX_VALUE;

  private long disregardedUntilMillis = Long.MIN_VALUE;

  private long bytes;
  private long abandonedRows;
  private long abandonedBytes;

  WriteAdmission(Memory memory) {
    bytesMax = memory.unfinishedWriteBytesMax();
    causedBytesMax = memory.recentBytesMax() / 2;
  }

  boolean hasRoom(double bytesCausedByRow) {
    if (rows >= rowsMax + backlogRowsMax) {
      overloadGrace.noteWaitingWrite();
      return false;
    }
    return bytes < bytesMax
        && (rows < ROWS_MIN || (double) rows * bytesCausedByRow < (double) causedBytesMax);
  }

  /** Every gateway has the same room to go by, so each takes a small part of it. */
  boolean fitsOnDisk(long roomBytes, double bytesCausedByRow) {
    return (double) (WEIGHT_DIVISOR * bytes) + (double) rows * bytesCausedByRow
        < (double) roomBytes / DISK_ROOM_PARTS;
  }

  /**
   * Shards acknowledge writes long before their results come again. So writes are let in meanwhile,
   * as far as memory allows, and until that backlog has drained.
   */
  void allowBacklog(long nowMillis) {
    if (backlogRowsMax == 0) {
      backlogEndsAtMillis = nowMillis + BACKLOG_MILLIS_MAX;
    }
    // A process that has seen no result yet does not know how much memory a row takes.
    backlogRowsMax = hasSeenResults ? BACKLOG_FACTOR * rowsMax : 0;
  }

  /**
   * While one version stands still, the backlog says nothing of the load. So only memory bounds it,
   * however long that lasts.
   */
  void allowStorm(long nowMillis) {
    allowBacklog(nowMillis);
    backlogRowsMax = hasSeenResults ? backlogRowsMax + rows : 0;
    backlogEndsAtMillis = nowMillis + BACKLOG_MILLIS_MAX;
  }

  /**
   * Call after {@link #finished}, once the cluster has finished a version since its last outage.
   */
  void reviewBacklog(long nowMillis) {
    if (backlogRowsMax > 0) {
      disregardUntil(nowMillis);
      if (rows < rowsMax / 2 || nowMillis > backlogEndsAtMillis) {
        backlogRowsMax = 0;
      }
    }
  }

  /** Whether neither a recent overload nor the number of its rows can explain a version's delay. */
  boolean hasFewRowsThrough(long version, long nowMillis) {
    long unfinished =
        byPosition.headMap(version, true).values().stream().mapToLong(Saved::rows).sum();
    return cutAtMillis <= nowMillis - WARY_MILLIS && unfinished < rowsMax / 4;
  }

  boolean isIdle() {
    return rows == 0;
  }

  /** What was let in until now has waited for an outage to end, and teaches nothing. */
  void disregardUntil(long nowMillis) {
    disregardedUntilMillis = nowMillis;
    lateAtMillis = Long.MAX_VALUE;
  }

  /** A write that is on trial, or looks for its epoch, counts before its pieces are sent. */
  void hold(PendingWrite write, long weight) {
    Held more = new Held(Math.min(TRIAL_ROWS_MAX, write.rowCount()), weight / WEIGHT_DIVISOR);
    held.put(write, more);
    rows += more.rows();
    bytes += more.bytes();
  }

  /** Does nothing if the write is not held. */
  void release(PendingWrite write) {
    Held less = held.remove(write);
    if (less != null) {
      rows -= less.rows();
      bytes -= less.bytes();
    }
  }

  /** What rows have caused so far says nothing of a new view. */
  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  void noteViews(Catalog newest) {
    if (newest != catalog) {
      if (catalog == null || hasMoreViews(newest.changeSince(catalog))) {
        rowsByTable.clear();
      }
      catalog = newest;
    }
  }

  private static boolean hasMoreViews(CatalogChange change) {
    return change.come().stream().filter(Relation.View.class::isInstance).count()
        > change.gone().stream().filter(Relation.View.class::isInstance).count();
  }

  /**
   * What rows have lately caused was learned from other tables, whose rows may cost a hundredth of
   * this one's. So the bound starts low again when a table first gets many.
   */
  void noteRows(RelationId table, int count) {
    if (rowsByTable.size() > KNOWN_TABLES_MAX) {
      rowsByTable.clear();
    }
    long total = rowsByTable.merge(table, (long) count, Long::sum);
    if (total >= ROWS_MIN && total - count < ROWS_MIN) {
      rowsMax = Math.min(rowsMax, Math.max(ROWS_AT_START, causedBytesMax / UNKNOWN_ROW_BYTES));
      overloadGrace.forgetRate();
    }
  }

  void take(ShardWrite.Piece piece) {
    rows += piece.rowCount();
    bytes += bytesOf(piece);
  }

  private static long bytesOf(ShardWrite.Piece piece) {
    return piece.command().array().length + piece.weight() / WEIGHT_DIVISOR;
  }

  /** The piece may still wait for a disk or a worker, so it counts until the cluster moves on. */
  void abandon(ShardWrite.Piece piece) {
    abandonedRows += piece.rowCount();
    abandonedBytes += bytesOf(piece);
  }

  /** Rows that were taken are given back once their position is finished. */
  void saved(ShardWrite.Piece piece, long position, long admittedAtMillis) {
    byPosition.merge(
        position,
        new Saved(piece.rowCount(), bytesOf(piece), admittedAtMillis),
        (a, b) ->
            new Saved(
                a.rows() + b.rows(),
                a.bytes() + b.bytes(),
                Math.min(a.admittedAtMillis(), b.admittedAtMillis())));
  }

  /** {@code graceMillis} is how much longer results take for the size of the cluster alone. */
  void finished(long version, long nowMillis, long graceMillis) {
    rows -= abandonedRows;
    bytes -= abandonedBytes;
    abandonedRows = 0;
    abandonedBytes = 0;
    while (!byPosition.isEmpty() && byPosition.firstKey() <= version) {
      Saved done = byPosition.pollFirstEntry().getValue();
      if (done.admittedAtMillis() > disregardedUntilMillis) {
        learn(
            done,
            nowMillis - done.admittedAtMillis() - graceMillis - overloadGrace.millis(),
            nowMillis);
      }
      overloadGrace.finished(done.rows(), nowMillis);
      hasSeenResults = true;
      rows -= done.rows();
      bytes -= done.bytes();
    }
  }

  private void learn(Saved done, long waitMillis, long nowMillis) {
    boolean isWary = cutAtMillis > nowMillis - WARY_MILLIS;
    boolean followsCut = done.admittedAtMillis() > cutAtMillis;
    long step = isWary ? done.rows() / WARY_STEP_DIVISOR : done.rows();
    if (waitMillis > LATE_MILLIS) {
      if (done.admittedAtMillis() >= lateAtMillis && followsCut) {
        rowsMax = Math.max(ROWS_MIN, rowsMax / 2);
        cutAtMillis = nowMillis;
      }
      lateAtMillis = Math.min(lateAtMillis, nowMillis);
      return;
    }
    if (done.admittedAtMillis() >= lateAtMillis) {
      lateAtMillis = Long.MAX_VALUE;
    }
    if (waitMillis < PROMPT_MILLIS) {
      // At this pace, this many rows would just still be prompt. Grow towards that, step by step.
      long prompt = rows * PROMPT_MILLIS / Math.max(1, waitMillis);
      rowsMax = Math.clamp(Math.min(prompt, rowsMax + step), rowsMax, ROWS_MAX);
    } else if (isWary && followsCut) {
      rowsMax = Math.max(ROWS_MIN, rowsMax - step);
    }
  }
}
