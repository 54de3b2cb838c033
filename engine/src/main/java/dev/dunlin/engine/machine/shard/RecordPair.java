package dev.dunlin.engine.machine.shard;

import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;

/**
 * Says what is known of the order of two records of one key: the last that a source has saved, and
 * the next that it has read.
 *
 * <p>Only three things order them: their partition, their revisions, and that the next reached
 * Kafka after the last was saved. A timestamp proves nothing, since producers' clocks differ. It
 * can only cast doubt on those three, and choose the row that stays while the source is stalled.
 *
 * @param stamp the next record's version: see {@link Mutation.Sourced#appendedAfterVersions}
 */
record RecordPair(Entry last, Entry next, long stamp, Mutation.Sourced piece) {
  static final long NO_REVISION = Long.MIN_VALUE;

  /** The digest of a delete. */
  static final long DELETED = 0;

  /** Format 8 set this in a stamp's magnitude if the record came while there was no reader. */
  static final long UNWATCHED = 1L << 62;

  /** Entries store these by their places. */
  enum Doubt {
    /** All the key's other saved records are older than this one. */
    NONE,
    /** Another may be newer, and differs. The source must stall. */
    TIE,
    /**
     * Another may be newer, which has done no harm so far. It may be newer than the next record of
     * this partition too.
     */
    LATENT
  }

  /** What is kept of a record. The digest is of its row's values. */
  record Entry(
      long partition, long timestamp, long savedVersion, long revision, long digest, Doubt doubt) {}

  /**
   * @param keepsLast whether the last record keeps the key
   * @param leavesOut whether the table must not get the next record
   */
  record Verdict(Doubt doubt, boolean keepsLast, boolean leavesOut) {}

  Verdict judge(Level level) {
    boolean needsProof = level.isAtLeast(Level.V9);
    Doubt doubt = needsProof ? doubt() : wasTieBeforeLevel9() ? Doubt.TIE : Doubt.NONE;
    if (tableCompares()) {
      return new Verdict(doubt, !isHigher() && doubt != Doubt.TIE, false);
    }
    boolean leavesOut = looksOlder() && (!needsProof || doubt != Doubt.NONE || piece.winsTies());
    return new Verdict(doubt, leavesOut, leavesOut);
  }

  private Doubt doubt() {
    boolean isLater = seemsLater() ? !mayHaveBeenHidden() : !hasMoved() && last.doubt == Doubt.NONE;
    // A database may use a key again from any revision, so a lower one on a later event is no
    // proof.
    if (isFromDatabase() && tableCompares() && (clocksDisagree() || (isLater && !isHigher()))) {
      return Doubt.TIE;
    }
    if (last.doubt == Doubt.TIE && (!isLater || isFromDatabase())) {
      return Doubt.TIE;
    }
    if (isLater) {
      return Doubt.NONE;
    }
    if (revisionsDecide()) {
      // They did not if a delete lies between the two, which is then yet to be read.
      return isFromDatabase() ? Doubt.LATENT : Doubt.NONE;
    }
    return next.digest == last.digest ? Doubt.LATENT : Doubt.TIE;
  }

  private boolean revisionsDecide() {
    if (piece.winsTies()) {
      // The user has made the timestamps the revisions.
      return byTime() < 0 || (byTime() > 0 && !isMark(stamp));
    }
    boolean differ = next.revision != last.revision;
    return hasRevisions() && (isFromDatabase() ? differ && !hasDelete() : differ || hasDelete());
  }

  /** Timestamps decided, unless they were equal or the record came while there was no reader. */
  private boolean wasTieBeforeLevel9() {
    boolean wasTie = last.doubt == Doubt.TIE;
    if (tableCompares()) {
      return isFromDatabase() && (wasTie || clocksDisagree());
    }
    boolean isUnwatched =
        Math.abs(stamp) >= UNWATCHED
            && !seemsLater()
            && !piece.winsTies()
            && !(hasRevisions() && hasDelete());
    boolean mayBeOlder = hasMoved() && (stamp < 0 || !seemsLater()) && next.digest != last.digest;
    return looksOlder()
        ? mayBeOlder && isUnwatched
        : (wasTie && (byTime() == 0 || isFromDatabase() || isUnwatched))
            || (mayBeOlder && (isUnwatched || byTime() <= 0));
  }

  /** Whether the table itself keeps the higher of two different revisions. */
  private boolean tableCompares() {
    boolean mayStartAgain = isFromDatabase() && (!hasMoved() || last.digest == DELETED);
    return hasRevisions() && next.revision != last.revision && !mayStartAgain;
  }

  private boolean seemsLater() {
    return (Math.abs(stamp) & ~(UNWATCHED | Mutation.Sourced.BAD_RECORD)) >= last.savedVersion;
  }

  /** Whether a stamp is a bad record's. That changes nothing, so an older row would stay. */
  static boolean isMark(long stamp) {
    return (Math.abs(stamp) & Mutation.Sourced.BAD_RECORD) != 0;
  }

  private boolean mayHaveBeenHidden() {
    return hasMoved() && stamp < 0 && byTime() <= 0;
  }

  private boolean looksOlder() {
    return hasMoved() && !seemsLater() && byTime() < 0;
  }

  private boolean clocksDisagree() {
    return isHigher() ? byTime() < 0 : byTime() > 0;
  }

  private boolean isFromDatabase() {
    return piece.beatsTombstones();
  }

  private boolean hasMoved() {
    return next.partition != last.partition;
  }

  private boolean hasRevisions() {
    return next.revision != NO_REVISION && last.revision != NO_REVISION;
  }

  private boolean hasDelete() {
    return next.digest == DELETED || last.digest == DELETED;
  }

  private boolean isHigher() {
    return next.revision > last.revision;
  }

  private int byTime() {
    return Long.compare(next.timestamp, last.timestamp);
  }
}
