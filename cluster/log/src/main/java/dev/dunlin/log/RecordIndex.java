package dev.dunlin.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One shard's copy on this node: which records it has, and where they are.
 *
 * <p>Files are only appended to. A record that comes later replaces one with the same index and
 * another stamp, and all after it. Start-up applies the same rule, so it comes to the same history.
 */
final class RecordIndex {
  /** How a record fits. */
  enum Fit {
    /** It is here already, or has been trimmed. */
    KNOWN,
    /** The record before it is here. */
    NEXT,
    /** The record before it is not. */
    DETACHED
  }

  /** Where a record is. One that is not known to be synced is always in memory too. */
  static final class Slot {
    final Kind kind;
    final long packedPlace;
    final int length;
    @Nullable LogRecord inMemory;

    Slot(Header header, Place place, @Nullable LogRecord inMemory) {
      kind = header.kind();
      packedPlace = place.packed();
      length = header.length();
      this.inMemory = inMemory;
    }

    Slot(Slot other) {
      kind = other.kind;
      packedPlace = other.packedPlace;
      length = other.length;
      inMemory = other.inMemory;
    }
  }

  private final List<Slot> slots = new ArrayList<>();
  private Lineage lineage = new Lineage(Base.NONE);
  private long openEpoch = 1;
  private long released;

  /** The records up to here are synced, and no leader here has yet to commit them. */
  private long releasable;

  /** This process has learnt that its own records up to here are committed. */
  private long readable;

  private Mark committed = Mark.NONE;
  private long joined;
  private boolean beganEmpty;
  private @Nullable String damage;

  /** A history with all that the summary says, except its records. */
  static RecordIndex startOf(Summary summary) {
    RecordIndex recordIndex = new RecordIndex();
    recordIndex.moveBase(summary.lineage().base());
    recordIndex.noteCommitted(summary.committed());
    recordIndex.joined = summary.joined();
    recordIndex.beganEmpty = summary.beganEmpty();
    summary.damage().ifPresent(recordIndex::noteDamage);
    return recordIndex;
  }

  /** The same records, at the same places, for a half of the shard. */
  RecordIndex fork() {
    RecordIndex half = startOf(summary());
    half.lineage = lineage.copy();
    slots.forEach(slot -> half.slots.add(new Slot(slot)));
    half.openEpoch = openEpoch;
    half.released = released;
    half.releasable = releasable;
    half.readable = readable;
    return half;
  }

  Base base() {
    return lineage.base();
  }

  long last() {
    return lineage.last();
  }

  long stampAt(long index) {
    return lineage.stampAt(index);
  }

  /** The last index at which another copy is known to have the same record, or 0. */
  long sharedWith(Lineage other) {
    return lineage.sharedWith(other);
  }

  /** The last roster in which this node took the owner's records as a keeper, or 0. */
  long joined() {
    return joined;
  }

  /** The epoch of the record that would come next. */
  long openEpoch() {
    return openEpoch;
  }

  /** No later epoch has an input. */
  long lastInputEpoch() {
    long epoch = openEpoch;
    for (long index = last(); index > lineage.baseIndex(); index--) {
      if (slot(index).kind == Kind.INPUT) {
        return epoch;
      }
      epoch -= slot(index).kind == Kind.CLOSE ? 1 : 0;
    }
    return base().epoch();
  }

  Slot slot(long index) {
    return slots.get(Math.toIntExact(index - lineage.baseIndex() - 1));
  }

  /** The last close that is no later than either the epoch or the index, or else the base. */
  Base closeUpTo(long epochMax, long indexMax) {
    long found = lineage.baseIndex();
    long epoch = base().epoch();
    for (long index = found + 1; index <= indexMax && epoch < epochMax; index++) {
      if (slot(index).kind == Kind.CLOSE) {
        found = index;
        epoch++;
      }
    }
    return new Base(new Mark(stampAt(found), found), epoch);
  }

  Fit fit(Header header) {
    if (header.index() <= lineage.baseIndex() || lineage.has(header.stamp(), header.index())) {
      return Fit.KNOWN;
    }
    return lineage.has(header.previousStamp(), header.index() - 1) ? Fit.NEXT : Fit.DETACHED;
  }

  /** Adds a record that fits next. */
  void add(Header header, Place place, @Nullable LogRecord inMemory) {
    if (header.index() <= last()) {
      slots.subList((int) (header.index() - lineage.baseIndex() - 1), slots.size()).clear();
      released = Math.min(released, header.index() - 1);
      releasable = Math.min(releasable, header.index() - 1);
      readable = Math.min(readable, header.index() - 1);
    }
    slots.add(new Slot(header, place, inMemory));
    lineage.endWith(header.stamp(), header.index());
    openEpoch = header.kind() == Kind.CLOSE ? header.epoch() + 1 : header.epoch();
    noteCommitted(header);
  }

  /**
   * Moves to a later base. A copy that does not have that record is too old, or went another way
   * before it, and starts afresh. Returns whether it did.
   */
  boolean moveBase(Base base) {
    boolean isAfresh = !lineage.has(base.mark().stamp(), base.index());
    if (isAfresh) {
      slots.clear();
      lineage = new Lineage(base);
      openEpoch = base.epoch() + 1;
      released = base.index();
      releasable = 0;
      readable = 0;
    } else {
      slots.subList(0, (int) (base.index() - lineage.baseIndex())).clear();
      lineage.trimTo(base);
      released = Math.max(released, base.index());
    }
    noteCommitted(base.mark());
    return isAfresh;
  }

  /** Lets go of the memory of the records up to here, as far as {@link #allowRelease} has said. */
  void release(long through) {
    while (released < Math.min(through, releasable)) {
      slot(++released).inMemory = null;
    }
  }

  /** The records up to here are synced, and only readers may still want them in memory. */
  void allowRelease(long through) {
    releasable = Math.max(releasable, Math.min(through, last()));
  }

  /** The last record of this copy that any ballot is known to have committed, or 0. */
  long readable() {
    return readable;
  }

  void allowReading(long through) {
    readable = Math.max(readable, Math.min(through, last()));
  }

  void noteJoined(long roster) {
    joined = roster;
  }

  /** Returns whether there was any. */
  boolean forgetDamage() {
    boolean wasDamaged = damage != null;
    damage = null;
    return wasDamaged;
  }

  void noteCommitted(Header header) {
    // An owner counts as committed only records of its own stamp.
    if (header.committed() > 0) {
      noteCommitted(new Mark(header.stamp(), header.committed()));
    }
  }

  void noteCommitted(Mark mark) {
    if (mark.compareTo(committed) > 0) {
      committed = mark;
    }
  }

  void noteEmptyDisk() {
    beganEmpty = true;
  }

  void noteDamage(String how) {
    if (damage == null) {
      damage = how;
    }
  }

  void removeSegmentsInUse(Set<Integer> segments) {
    int previous = 0;
    for (Slot slot : slots) {
      int segment = Place.unpack(slot.packedPlace).segment();
      if (segment != previous) {
        segments.remove(segment);
        previous = segment;
      }
    }
  }

  Summary summary() {
    return new Summary(
        lineage.copy(), committed, joined, beganEmpty && joined == 0, Optional.ofNullable(damage));
  }
}
